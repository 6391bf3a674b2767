package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// request is the only message that a controller sends on a connection. The
// injector answers with its Counters once it is in force. For a breakpoint
// it then sends a Move, and holds the point until the connection closes.
type request struct {
	State      *State `json:"state,omitempty"`
	Breakpoint Point  `json:"breakpoint,omitempty"`
}

// Counters shows that a fault has taken effect. They run from the start of the process.
type Counters struct {
	CorruptedWrites int64 `json:"corrupted_writes"`
}

// Listen returns an injector that is controlled through a Unix socket at
// socketPath, which it replaces. An empty socketPath returns a nil injector.
func Listen(socketPath string) (*Injector, error) {
	if socketPath == "" {
		return nil, nil
	}
	socket, err := ListenUnix(socketPath)
	if err != nil {
		return nil, fmt.Errorf("listen on fault socket %s: %w", socketPath, err)
	}
	injector := NewInjector()
	injector.listener = socket
	injector.name, injector.linkSocketPath = filepath.Base(socketPath), filepath.Join(filepath.Dir(socketPath), LinkSocketName)
	go func() {
		for conn, err := socket.Accept(); err == nil; conn, err = socket.Accept() {
			go injector.serveRequest(conn)
		}
	}()
	return injector, nil
}

// ListenUnix replaces the socket at socketPath with one that only this user may use.
func ListenUnix(socketPath string) (*net.UnixListener, error) {
	if info, err := os.Lstat(socketPath); err == nil && info.Mode().Type() == fs.ModeSocket {
		os.Remove(socketPath)
	}
	socket, err := withShortPath(socketPath, func(path string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	})
	if err != nil {
		return nil, err
	}
	socket.SetUnlinkOnClose(false) // The short path is no longer valid.
	if err := os.Chmod(socketPath, 0o600); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

func dialUnix(ctx context.Context, socketPath string) (net.Conn, error) {
	return withShortPath(socketPath, func(path string) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", path) })
}

// Close closes the control socket and ends every fault.
func (i *Injector) Close() error {
	if i == nil {
		return nil
	}
	i.SetState(State{})
	if i.listener == nil {
		return nil
	}
	return i.listener.Close()
}

func (i *Injector) serveRequest(conn net.Conn) {
	defer conn.Close()
	var received request
	if json.NewDecoder(conn).Decode(&received) != nil {
		return
	}
	encoder := json.NewEncoder(conn)
	if received.State != nil {
		i.SetState(*received.State)
	}
	if received.Breakpoint == "" {
		_ = encoder.Encode(i.getCounters()) // A controller that misses the answer reports it.
		return
	}
	added := i.addBreakpoint(received.Breakpoint)
	defer i.releaseBreakpoint(received.Breakpoint, added)
	_ = encoder.Encode(i.getCounters())
	go func() {
		select {
		case move := <-added.reached:
			_ = encoder.Encode(move)
		case <-added.released:
		}
	}()
	_, _ = io.Copy(io.Discard, conn)
}

// withShortPath calls open with a path that is equivalent to path and fits in
// the 108 bytes of a socket address, however deep the directory is.
func withShortPath[T any](path string, open func(string) (T, error)) (result T, err error) {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return result, err
	}
	defer directory.Close()
	return open(fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path)))
}

// Controller sets the faults of the process that listens on SocketPath.
type Controller struct{ SocketPath string }

// SetState replaces the faults in force. A restarted process begins with none.
func (c Controller) SetState(ctx context.Context, state State) error {
	conn, _, err := c.sendRequest(ctx, request{State: &state}, new(Counters))
	if err != nil {
		return err
	}
	return conn.Close()
}

// ReadCounters returns the process's counters.
func (c Controller) ReadCounters(ctx context.Context) (counters Counters, err error) {
	conn, _, err := c.sendRequest(ctx, request{}, &counters)
	if err != nil {
		return counters, err
	}
	return counters, conn.Close()
}

// FindProcessID returns the ID of the process that listens on the socket, even if it is paused.
func (c Controller) FindProcessID() (int, error) {
	descriptor, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	defer syscall.Close(descriptor)
	return withShortPath(c.SocketPath, func(path string) (int, error) {
		if err := syscall.Connect(descriptor, &syscall.SockaddrUnix{Name: path}); err != nil {
			return 0, err
		}
		credentials, err := syscall.GetsockoptUcred(descriptor, syscall.SOL_SOCKET, syscall.SO_PEERCRED)
		if err != nil {
			return 0, err
		}
		return int(credentials.Pid), nil
	})
}

// Breakpoint holds the first goroutine of a process that reaches a point.
type Breakpoint struct {
	conn    net.Conn
	decoder *json.Decoder
}

// SetBreakpoint returns once the breakpoint is in force.
func (c Controller) SetBreakpoint(ctx context.Context, point Point) (*Breakpoint, error) {
	conn, decoder, err := c.sendRequest(ctx, request{Breakpoint: point}, new(Counters))
	if err != nil {
		return nil, err
	}
	return &Breakpoint{conn, decoder}, nil
}

// Wait blocks until the point is reached. It fails if the process ends or Release is called first.
func (b *Breakpoint) Wait() (Move, error) {
	var move Move
	err := b.decoder.Decode(&move)
	return move, err
}

// Release removes the breakpoint and lets the process continue.
func (b *Breakpoint) Release() { b.conn.Close() }

func (c Controller) sendRequest(ctx context.Context, sent request, answer *Counters) (net.Conn, *json.Decoder, error) {
	conn, err := dialUnix(ctx, c.SocketPath)
	if err != nil {
		return nil, nil, fmt.Errorf("dial fault socket %s: %w", c.SocketPath, err)
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	decoder := json.NewDecoder(conn)
	if err = json.NewEncoder(conn).Encode(sent); err == nil {
		err = decoder.Decode(answer)
	}
	if err != nil {
		conn.Close()
		return nil, nil, fmt.Errorf("call fault socket %s: %w", c.SocketPath, err)
	}
	return conn, decoder, nil
}
