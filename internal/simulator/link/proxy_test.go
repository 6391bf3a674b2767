package link

import (
	"encoding/json"
	"io"
	"net"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// failingListener fails its first failureCount calls of Accept.
type failingListener struct {
	net.Listener
	failureCount int
}

func (l *failingListener) Accept() (net.Conn, error) {
	if l.failureCount--; l.failureCount >= 0 {
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

// requestLink starts a proxy whose every connection takes route, and sends it one request.
func requestLink(t *testing.T, acceptFailureCount int, route *Route) *net.UnixConn {
	address := &net.UnixAddr{Net: "unix", Name: filepath.Join(t.TempDir(), "s")}
	listener := &failingListener{require.Value(net.ListenUnix("unix", address)), acceptFailureCount}
	var server sync.WaitGroup
	server.Go(func() { Serve(t.Context(), listener, func(fault.LinkRequest) *Route { return route }) })
	t.Cleanup(server.Wait)
	client := require.Value(net.DialUnix("unix", nil, address))
	t.Cleanup(func() { client.Close() })
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	require.Value(client.Write(require.Value(json.Marshal(fault.LinkRequest{}))))
	return client
}

func TestProxyAcceptsAfterErrors(t *testing.T) {
	answer, err := io.ReadAll(requestLink(t, 2, nil))

	if err != nil || string(answer) != string(fault.LinkDirect) {
		t.Errorf("answer = %q, %v, expected %q", answer, err, fault.LinkDirect)
	}
}

func TestProxyClosesAbandonedDialInGap(t *testing.T) {
	path := newPath(scenario.LinkConditions{}, time.Hour)
	client := requestLink(t, 0, &Route{path, path})

	require.NoError(t, client.CloseWrite())

	if answer, err := io.ReadAll(client); err != nil || len(answer) > 0 {
		t.Errorf("answer = %q, %v, expected the end of the connection", answer, err)
	}
}
