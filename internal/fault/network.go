package fault

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// DialContext is net.Dialer.DialContext with the result wrapped by WrapConn.
// It stalls while either direction is blocked, as a TCP handshake would.
func (i *Injector) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	for i != nil {
		version := i.current.Load()
		if !version.BlockInbound && !version.BlockOutbound {
			break
		}
		select {
		case <-version.replaced:
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial", Net: network, Err: ctx.Err()}
		}
	}
	conn, err := i.dialThroughLink(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return i.WrapConn(conn), nil
}

// WrapListener returns a listener whose connections are wrapped by WrapConn.
func (i *Injector) WrapListener(inner net.Listener) net.Listener {
	if i == nil {
		return inner
	}
	return &listener{Listener: inner, injector: i}
}

type listener struct {
	net.Listener
	injector *Injector
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.injector.WrapConn(conn), nil
}

// WrapConn returns a connection that obeys State.BlockInbound and State.BlockOutbound. Wrap below TLS.
func (i *Injector) WrapConn(inner net.Conn) net.Conn {
	if i == nil {
		return inner
	}
	host, _, _ := net.SplitHostPort(inner.RemoteAddr().String())
	return &stallingConn{Conn: inner, injector: i, remoteHost: host, changed: make(chan struct{})}
}

type direction int

const (
	inbound direction = iota
	outbound
)

// stallingConn imitates TCP over a lost link. No byte is dropped and neither
// side gets an error: data, end of file and the local Close are all held back
// until the link returns, while deadlines still expire.
type stallingConn struct {
	net.Conn
	injector   *Injector
	remoteHost string

	readMutex sync.Mutex
	// heldBytes arrived in a read that was in progress when the link was lost.
	heldBytes []byte

	mutex     sync.Mutex
	deadlines [2]time.Time
	isClosed  bool
	// changed closes when deadlines or isClosed change.
	changed chan struct{}
}

func (c *stallingConn) isBlocked(version *stateVersion, way direction) bool {
	blocked := [2]bool{inbound: version.BlockInbound, outbound: version.BlockOutbound}
	return blocked[way] && (version.ReachableHost == "" || version.ReachableHost != c.remoteHost)
}

// waitForLink returns nil once traffic may pass in the given direction.
func (c *stallingConn) waitForLink(way direction) error {
	for {
		c.mutex.Lock()
		deadline, isClosed, changed := c.deadlines[way], c.isClosed, c.changed
		c.mutex.Unlock()
		if isClosed {
			return net.ErrClosed
		}
		version := c.injector.current.Load()
		if !c.isBlocked(version, way) {
			return nil
		}
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-version.replaced:
		case <-changed:
		case <-expired:
			return os.ErrDeadlineExceeded
		}
	}
}

func (c *stallingConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if err := c.waitForLink(inbound); err != nil {
		return 0, err
	}
	if len(c.heldBytes) > 0 {
		byteCount := copy(buffer, c.heldBytes)
		c.heldBytes = c.heldBytes[byteCount:]
		return byteCount, nil
	}
	byteCount, readErr := c.Conn.Read(buffer)
	if err := c.waitForLink(inbound); err != nil {
		c.heldBytes = append(c.heldBytes, buffer[:byteCount]...)
		return 0, err
	}
	return byteCount, readErr
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if err := c.waitForLink(outbound); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *stallingConn) Close() error {
	c.update(func() { c.isClosed = true })
	version := c.injector.current.Load()
	if !c.isBlocked(version, outbound) {
		return c.Conn.Close()
	}
	go func() {
		for ; c.isBlocked(version, outbound); version = c.injector.current.Load() {
			<-version.replaced
		}
		c.Conn.Close()
	}()
	// An expired deadline ends the calls that are inside the inner connection.
	return c.Conn.SetDeadline(time.Now())
}

// SyscallConn returns the socket of the inner connection.
func (c *stallingConn) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *stallingConn) SetDeadline(deadline time.Time) error {
	c.update(func() { c.deadlines = [2]time.Time{deadline, deadline} })
	return c.Conn.SetDeadline(deadline)
}

func (c *stallingConn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.deadlines[inbound] = deadline })
	return c.Conn.SetReadDeadline(deadline)
}

func (c *stallingConn) SetWriteDeadline(deadline time.Time) error {
	c.update(func() { c.deadlines[outbound] = deadline })
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *stallingConn) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
	close(c.changed)
	c.changed = make(chan struct{})
}

// ListenNetwork is net.Listen with WrapListener.
func (i *Injector) ListenNetwork(network, address string) (net.Listener, error) {
	inner, err := net.Listen(network, address)
	if err != nil {
		return nil, err
	}
	return i.WrapListener(inner), nil
}
