package gateway

import (
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func openConnectionPair(t *testing.T) (local *orderedConn, remote net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if remote, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	local = &orderedConn{Conn: accepted}
	t.Cleanup(func() { local.Close(); remote.Close() })
	return local, remote
}

func TestDuplicatesAreOrderedBoundedAndReleased(t *testing.T) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	if limit.Cur < minDescriptorLimit {
		sandboxtest.SkipIfUnavailable(t, fmt.Errorf("descriptor limit = %d, expected at least %d", limit.Cur, minDescriptorLimit))
	}
	singleDescriptor := descriptorRange{start: clientDescriptors.end + 1, end: clientDescriptors.end}
	raw, rawRemote := openConnectionPair(t)
	client, _ := openConnectionPair(t)
	excess, excessRemote := openConnectionPair(t)
	raw.duplicateInto(rawDescriptors)
	client.duplicateInto(singleDescriptor)
	excess.duplicateInto(singleDescriptor)

	if raw, client, excess := raw.duplicate.Load(), client.duplicate.Load(), excess.duplicate.Load(); raw <= client || client == 0 || excess != 0 {
		t.Errorf("duplicates raw=%d client=%d excess=%d, expected raw > client > 0 and excess = 0", raw, client, excess)
	}
	for local, remote := range map[net.Conn]net.Conn{raw: rawRemote, excess: excessRemote} {
		if err := errors.Join(local.Close(), remote.SetReadDeadline(time.Now().Add(time.Minute))); err != nil {
			t.Fatal(err)
		}
		if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("Read after the peer's Close: error = %v, expected %v", err, io.EOF)
		}
	}
}
