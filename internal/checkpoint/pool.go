package checkpoint

import (
	"container/list"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A connection takes new pushes for maxConnectionAge, which bounds for how long
	// it outlives the revocation of a certificate.
	maxConnectionAge = 3 * time.Minute
	// acceptorGracePeriod makes the dialer the side that gives a connection up.
	acceptorGracePeriod = 30 * time.Second
)

// ConnectionPool holds both ends of the connections whose push has succeeded. A new
// one costs four round trips and a TLS handshake, several times what a small push
// does. The transports of a process share a pool, as they do its file descriptors.
type ConnectionPool struct {
	capacity int

	mutex sync.Mutex
	// idle holds every *idleConnection, least recently used first.
	idle   list.List
	dialed map[route][]*idleConnection
}

type route struct {
	dialer *Transport
	peer   Peer
}

type idleConnection struct {
	net.Conn
	// route is zero for an accepted connection.
	route     route
	expiresAt time.Time
	expiry    *time.Timer
	// element is nil once the connection has left the pool.
	element *list.Element
}

// NewConnectionPool returns a pool of at most capacity idle connections.
func NewConnectionPool(capacity int) *ConnectionPool {
	return &ConnectionPool{capacity: capacity, dialed: map[route][]*idleConnection{}}
}

// addConnection has conn closed at expiresAt, or earlier if the pool is full, unless it is removed first.
func (p *ConnectionPool) addConnection(conn net.Conn, r route, expiresAt time.Time) *idleConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := &idleConnection{Conn: conn, route: r, expiresAt: expiresAt}
	added.element = p.idle.PushBack(added)
	added.expiry = time.AfterFunc(time.Until(expiresAt), func() {
		if p.removeConnection(added) {
			conn.Close()
		}
	})
	if r.dialer != nil {
		p.dialed[r] = append(p.dialed[r], added)
	}
	if p.idle.Len() > p.capacity {
		oldest := p.idle.Front().Value.(*idleConnection)
		p.unlinkConnection(oldest)
		go oldest.Close() // TLS writes an alert, which may block.
	}
	return added
}

// removeConnection reports whether the connection was still in the pool, and so is open.
func (p *ConnectionPool) removeConnection(c *idleConnection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isPooled := c.element != nil
	if isPooled {
		p.unlinkConnection(c)
	}
	return isPooled
}

// takeConnection returns an idle connection that was dialed on r, or nil. The peer may have closed it.
func (p *ConnectionPool) takeConnection(r route) *idleConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	candidates := p.dialed[r]
	if len(candidates) == 0 {
		return nil
	}
	newest := candidates[len(candidates)-1]
	p.unlinkConnection(newest)
	return newest
}

// closeConnections closes the idle connections that were dialed on r.
func (p *ConnectionPool) closeConnections(r route) {
	for idle := p.takeConnection(r); idle != nil; idle = p.takeConnection(r) {
		go idle.Close()
	}
}

func (p *ConnectionPool) unlinkConnection(c *idleConnection) {
	c.expiry.Stop()
	p.idle.Remove(c.element)
	c.element = nil
	if others := slices.DeleteFunc(p.dialed[c.route], func(other *idleConnection) bool { return other == c }); len(others) > 0 {
		p.dialed[c.route] = others
	} else {
		delete(p.dialed, c.route)
	}
}
