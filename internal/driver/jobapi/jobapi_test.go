package jobapi

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestIdleConnectionsDoNotBlockTheSocket(t *testing.T) {
	listener := require.Value(net.Listen("unix", "")) // The kernel chooses an abstract address.
	t.Setenv(SocketVariable, listener.Addr().String())
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	go Serve(server, listener)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()

	for range 2 * maxConnectionCount {
		client := require.Value(NewClient())
		require.NoError(t, client.StageOutput(ctx, "name", strings.NewReader("content")))
		require.NoError(t, client.Checkpoint(ctx))
	}
}
