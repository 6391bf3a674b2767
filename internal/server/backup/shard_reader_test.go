package backup

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// fakeBackupService answers ReadChanges once wait has returned nil.
type fakeBackupService struct {
	umbrav1.UnimplementedBackupServiceServer
	wait func(context.Context) error
}

func (f fakeBackupService) ReadChanges(ctx context.Context, _ *umbrav1.ReadChangesRequest) (*umbrav1.ReadChangesResponse, error) {
	return &umbrav1.ReadChangesResponse{Sequence: 7}, f.wait(ctx)
}

// newFakeReader returns a reader of one server in memory for each of waits.
func newFakeReader(t *testing.T, waits ...func(context.Context) error) *shardReader {
	listeners, addresses := map[string]*bufconn.Listener{}, []string{"a:1", "b:1", "c:1"}[:len(waits)]
	for index, address := range addresses {
		server := grpc.NewServer()
		umbrav1.RegisterBackupServiceServer(server, fakeBackupService{wait: waits[index]})
		listener := bufconn.Listen(1 << 16)
		listeners[address] = listener
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	opened := require.Value(client.New(&client.Config{Endpoints: addresses}, client.Options{TLS: &tls.Config{MinVersion: tls.VersionTLS13}, DialOptions: []grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return listeners[address].DialContext(ctx)
		}),
	}}))
	t.Cleanup(func() { opened.Close() })
	reader := &shardReader{source: &source{logger: slog.New(slog.DiscardHandler), answeredAt: time.Now()}}
	reader.source.current.Store(&connections{target{addresses: addresses}, opened, client.NewTokenOption("")})
	return reader
}

func TestReaderStaysWithinASecondOfTheCommits(t *testing.T) {
	hang := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	refuse := func(context.Context) error { return status.Error(codes.Unauthenticated, "the key is unknown") }
	for name, test := range map[string]struct {
		first  func(context.Context) error
		outage time.Duration
	}{
		"hung server":                       {hang, 0},
		"hung server during an outage":      {hang, time.Minute},
		"outdated server during a failover": {refuse, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				outageEnd := time.Now().Add(test.outage)
				reader := newFakeReader(t, test.first, func(context.Context) error {
					if time.Now().Before(outageEnd) {
						return status.Error(codes.Unavailable, "the shard has no leader")
					}
					return nil
				})

				_, response, err := reader.readChanges(t.Context(), &umbrav1.ReadChangesRequest{})

				if lag := pollInterval + time.Since(outageEnd); err != nil || response.Sequence != 7 || lag >= time.Second {
					t.Errorf("response = %v with error %v and lag %v, expected sequence 7 within 1s", response, err, lag)
				}
			})
		})
	}
}
