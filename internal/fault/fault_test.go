package fault

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// newConnPair returns a wrapped connection and its unwrapped peer.
func newConnPair(t *testing.T, injector *Injector) (local, remote net.Conn) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	local, err = injector.DialContext(t.Context(), "tcp", socket.Addr().String())
	require.NoError(t, err)
	remote, err = socket.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { injector.Close(); local.Close(); remote.Close() })
	return local, remote
}

func expectReadTimeout(t *testing.T, conn net.Conn) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
	if _, err := conn.Read(make([]byte, 8)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read error = %v, expected a timeout", err)
	}
	require.NoError(t, conn.SetReadDeadline(time.Time{}))
}

func expectText(t *testing.T, writer, reader net.Conn, expected string, beforeRead func()) {
	t.Helper()
	_, err := io.WriteString(writer, expected)
	require.NoError(t, err)
	beforeRead()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || string(actual) != expected {
		t.Fatalf("ReadFull = %q, %v, expected %q", actual, err, expected)
	}
}

func TestOneWayPartitionHoldsBytesUntilItEnds(t *testing.T) {
	injector := NewInjector()
	local, remote := newConnPair(t, injector)
	injector.SetState(State{BlockInbound: true})
	expectText(t, local, remote, "outbound", func() {})
	expectText(t, remote, local, "inbound", func() {
		expectReadTimeout(t, local)
		injector.SetState(State{})
	})
}

func TestIsolationHidesClose(t *testing.T) {
	injector := NewInjector()
	local, remote := newConnPair(t, injector)
	injector.SetState(State{BlockInbound: true, BlockOutbound: true})
	require.NoError(t, local.Close())
	expectReadTimeout(t, remote)
	injector.SetState(State{})
	if _, err := remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("Read error = %v, expected EOF", err)
	}
}

func TestReachableHostIsNotIsolated(t *testing.T) {
	injector := NewInjector()
	local, remote := newConnPair(t, injector)
	injector.SetState(State{BlockInbound: true, BlockOutbound: true, ReachableHost: "127.0.0.1"})
	expectText(t, remote, local, "request", func() {})
}

func newControlledInjector(t *testing.T) (*Injector, Controller) {
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", 200))
	require.NoError(t, os.Mkdir(directory, 0o700))
	controller := Controller{SocketPath: filepath.Join(directory, "fault.sock")}
	injector, err := Listen(controller.SocketPath)
	require.NoError(t, err)
	t.Cleanup(func() { injector.Close() })
	return injector, controller
}

func TestControllerSetsClockAndDiskThroughLongSocketPath(t *testing.T) {
	injector, controller := newControlledInjector(t)
	file, err := injector.WrapFS(vfs.NewMem()).Create("log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	const syncDelay = 30 * time.Millisecond
	require.NoError(t, controller.SetState(t.Context(), State{ClockOffset: time.Hour, DiskFull: true, SyncDelay: syncDelay}))

	if offset := time.Until(injector.Now()); offset < 59*time.Minute {
		t.Errorf("clock offset = %v, expected 1h", offset)
	}
	if _, err := file.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Write error = %v, expected ENOSPC", err)
	}
	start := time.Now()
	require.NoError(t, file.SyncData())
	if elapsed := time.Since(start); elapsed < syncDelay {
		t.Errorf("SyncData took %v, expected at least %v", elapsed, syncDelay)
	}
}

func TestBreakpointHoldsUntilRelease(t *testing.T) {
	injector, controller := newControlledInjector(t)
	breakpoint, err := controller.SetBreakpoint(t.Context(), PointPaused)
	require.NoError(t, err)
	expected := Move{SourceCell: "p0-c0", TargetCell: "p1-c0"}
	passed := make(chan struct{})
	go func() {
		injector.ReachPoint(t.Context(), PointReserved, Move{})
		injector.ReachPoint(t.Context(), PointPaused, expected)
		close(passed)
	}()
	if actual, err := breakpoint.Wait(); err != nil || actual != expected {
		t.Fatalf("Wait = %v, %v, expected %v", actual, err, expected)
	}
	select {
	case <-passed:
		t.Fatal("ReachPoint returned before Release")
	case <-time.After(20 * time.Millisecond):
	}
	breakpoint.Release()
	<-passed
}
