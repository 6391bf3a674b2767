package checkpoint

import (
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
	maxIdleConnections  = 64
)

// connectionPool holds the connections whose push has succeeded. A new one costs
// four round trips and a TLS handshake, several times what a small push does.
type connectionPool struct {
	mutex sync.Mutex
	idle  []*idleConnection // least recently used first
}

type idleConnection struct {
	net.Conn
	peer     Peer
	dialedAt time.Time
	expiry   *time.Timer
}

func (p *connectionPool) addConnection(peer Peer, conn net.Conn, dialedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == maxIdleConnections {
		p.idle[0].expiry.Reset(0)
		p.idle = slices.Delete(p.idle, 0, 1)
	}
	added := &idleConnection{Conn: conn, peer: peer, dialedAt: dialedAt}
	added.expiry = time.AfterFunc(maxConnectionAge-time.Since(dialedAt), func() {
		conn.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = slices.DeleteFunc(p.idle, func(other *idleConnection) bool { return other == added })
	})
	p.idle = append(p.idle, added)
}

// takeConnection returns an idle connection to peer, or nil. The peer may have closed it.
func (p *connectionPool) takeConnection(peer Peer) *idleConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, candidate := range slices.Backward(p.idle) {
		if candidate.peer == peer && candidate.expiry.Stop() {
			p.idle = slices.Delete(p.idle, index, index+1)
			return candidate
		}
	}
	return nil
}
