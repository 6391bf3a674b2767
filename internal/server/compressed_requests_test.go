package server

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/provision"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
)

func TestCompressedRequestCountsWithItsDecompressedSize(t *testing.T) {
	t.Parallel()
	caller := startTestCluster(t, 1, provision.Options{}).newCaller("anonymous")
	countAdmittedWatches := func(requestBytes, level, attemptCount int) (admittedCount int) {
		var compressed bytes.Buffer
		writer := require.Value(gzip.NewWriterLevel(&compressed, level))
		require.Value(writer.Write(require.Value(proto.Marshal(addPadding(&grpc_health_v1.HealthCheckRequest{}, requestBytes)))))
		requireCode(t, codes.OK, writer.Close())
		body := append(binary.BigEndian.AppendUint32([]byte{1}, uint32(compressed.Len())), compressed.Bytes()...)
		for range attemptCount {
			request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+caller.address+grpc_health_v1.Health_Watch_FullMethodName, bytes.NewReader(body)))
			request.Header = http.Header{"Content-Type": {"application/connect+proto"}, "Connect-Content-Encoding": {"gzip"}}
			response, err := caller.httpClient.Do(request)
			require.NoError(t, err)
			t.Cleanup(func() { response.Body.Close() })
			if !strings.Contains(readEnvelope(response.Body), "resource_exhausted") {
				admittedCount++
			}
		}
		return admittedCount
	}

	if count := countAdmittedWatches(20<<10, gzip.NoCompression, 20); count != 20 {
		t.Errorf("%d small requests were admitted, expected 20", count)
	}
	const largeBytes = 15 << 20
	const expected = gateway.MaxShareBytes / largeBytes
	if count := countAdmittedWatches(largeBytes, gzip.BestSpeed, expected+2); count != expected {
		t.Errorf("%d large requests were admitted, expected %d", count, expected)
	}
}
