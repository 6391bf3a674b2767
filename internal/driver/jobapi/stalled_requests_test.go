package jobapi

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

// pipeListener is a backlog of in-memory connections, which let the clock of synctest advance.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

func (l pipeListener) dialPipe(context.Context, string, string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	l <- serverEnd
	return clientEnd, nil
}

func TestStalledRequestsDoNotBlockTheSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := make(pipeListener, maxConnectionCount)
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
		})}
		go Serve(server, listener)
		defer server.Close()
		client := &Client{http.Client{Transport: &http.Transport{DialContext: listener.dialPipe, DisableKeepAlives: true}, Timeout: time.Hour}}

		for range maxConnectionCount {
			require.NoError(t, client.Checkpoint(t.Context()))
			connection := require.Value(listener.dialPipe(t.Context(), "", ""))
			require.Value(io.WriteString(connection, "PUT "+OutputPrefix+"name HTTP/1.1\r\nHost: job\r\nContent-Length: 1\r\n\r\n"))
		}

		require.ExpectedFailure(t, "stalled-requests-block-job-socket", client.Checkpoint(t.Context()))
	})
}
