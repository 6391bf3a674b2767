package gateway

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// maxClientConnections bounds the memory of the connections without a node's certificate.
const maxClientConnections = 16384

// connectionTable bounds the connections of API clients, so that the store, the
// log and the nodes always have file descriptors. A new connection is never
// refused. It displaces the oldest one of the account that has the most, so a
// flood closes only its own connections. The zero value is valid.
type connectionTable struct {
	mutex sync.Mutex
	count int
	// byAccount holds lists of *trackedConn, oldest first.
	byAccount map[string]*list.List
}

// trackedConn is an accepted connection. It belongs to the account "" until one of its calls has another.
type trackedConn struct {
	orderedConn
	gateway   *Gateway
	isClosed  atomic.Bool
	isClaimed atomic.Bool
	// peerWatch is set if the peer is a node.
	peerWatch atomic.Pointer[pki.PeerWatch]

	// connectionTable.mutex guards account and element, which is nil outside the table.
	account string
	element *list.Element
	// unreadResponses.mutex guards responses, which holds *responseCharge.
	responses list.List
}

// trackedAddr leads from the local address of a call to its connection.
type trackedAddr struct {
	net.Addr
	connection *trackedConn
}

func (c *trackedConn) LocalAddr() net.Addr { return trackedAddr{c.Conn.LocalAddr(), c} }

func (c *trackedConn) Close() error {
	c.isClosed.Store(true)
	if watch := c.peerWatch.Swap(nil); watch != nil {
		watch.Stop()
	}
	c.gateway.connections.remove(c)
	c.gateway.responses.releaseConnection(c)
	return c.orderedConn.Close()
}

func (c *trackedConn) watchPeer(state tls.ConnectionState) {
	c.peerWatch.Store(c.gateway.config.Credentials.WatchPeer(state, c))
}

// AssignAccount names whom the call of ctx and its responses count against.
// The first call that has an account also assigns it to its connection.
func AssignAccount(ctx context.Context, account string) {
	if meter := getCallMeter(ctx); meter != nil {
		meter.account = account
		if c := meter.connection; !c.isClaimed.Load() && !c.isClaimed.Swap(true) {
			c.gateway.connections.reassign(c, account)
		}
	}
}

// computeConnectionLimit gives clients at most half of the process's descriptors.
func computeConnectionLimit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return maxClientConnections
	}
	return int(min(limit.Cur/2, maxClientConnections))
}

// add inserts connection, and returns those that the caller must close to stay within maxCount.
func (t *connectionTable) add(connection *trackedConn, maxCount int) (displaced []*trackedConn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.count >= max(1, maxCount) {
		oldest := t.findLargestAccount().Front().Value.(*trackedConn)
		t.unlink(oldest)
		displaced = append(displaced, oldest)
	}
	t.link(connection, "")
	return displaced
}

func (t *connectionTable) findLargestAccount() *list.List {
	largest := t.byAccount[""]
	for _, connections := range t.byAccount {
		if largest == nil || connections.Len() > largest.Len() {
			largest = connections
		}
	}
	return largest
}

func (t *connectionTable) reassign(connection *trackedConn, account string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection.element != nil {
		t.unlink(connection)
		t.link(connection, account)
	}
}

func (t *connectionTable) remove(connection *trackedConn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if connection.element != nil {
		t.unlink(connection)
	}
}

func (t *connectionTable) link(connection *trackedConn, account string) {
	if t.byAccount == nil {
		t.byAccount = map[string]*list.List{}
	}
	if t.byAccount[account] == nil {
		t.byAccount[account] = list.New()
	}
	connection.account, connection.element = account, t.byAccount[account].PushBack(connection)
	t.count++
}

func (t *connectionTable) unlink(connection *trackedConn) {
	connections := t.byAccount[connection.account]
	connections.Remove(connection.element)
	if connections.Len() == 0 {
		delete(t.byAccount, connection.account)
	}
	connection.element = nil
	t.count--
}
