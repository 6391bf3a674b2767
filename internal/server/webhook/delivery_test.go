package webhook

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestStalledHandshakeLeavesNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, receiver := net.Pipe()
		defer receiver.Close()
		webhooks := &Webhooks{}
		webhooks.Dial = func(context.Context, string, string) (net.Conn, error) { return connection, nil }
		request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://receiver.invalid", nil))
		go func() {
			if response, err := webhooks.newHTTPClient().Do(request); err == nil {
				response.Body.Close()
				t.Error("the request has succeeded, expected a timeout")
			}
		}()

		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(2*requestTimeout)))
		if _, err := io.ReadAll(receiver); err != nil {
			t.Errorf("read error = %v, expected the connection to be closed", err)
		}
	})
}
