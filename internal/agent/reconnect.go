package agent

import (
	"math/rand/v2"
	"time"
)

const (
	// A lost session is reopened after electionDelay and a random part of
	// reconnectSpread, or the fleet's TLS handshakes would starve the election.
	electionDelay   = 100 * time.Millisecond
	reconnectSpread = 600 * time.Millisecond
	// sessionInterval is the mean time between new sessions that a busy leader and its network absorb.
	sessionInterval = 3 * time.Millisecond
	// assumedShardCells applies until a leader has told its number of cells.
	assumedShardCells = 2000
)

// reconnector chooses the server and the delay of a session's next attempt.
//
// A refused connection is cheap, and is repeated within a second. A timeout may
// mean that the whole fleet is reconnecting: attempts that come faster than they
// complete then all time out, for good. So each timeout doubles the delay, up to
// the window in which the leader can take every session of its shard.
type reconnector struct {
	// chooseServer returns the server with the given index in an endless rotation.
	chooseServer func(index int) string
	serverIndex  int
	// cellCount cells share the session, so there are that many times fewer sessions.
	cellCount, shardCellCount int

	address string
	// leader is the server of the last session. Every other attempt after a timeout goes there, which saves a redirect.
	leader                     string
	isRedirected               bool
	failureCount, timeoutCount int
}

// attemptResult is how one stream ended.
type attemptResult struct {
	// connectedTime is 0 unless a leader answered.
	connectedTime time.Duration
	hasTimedOut   bool
	redirect      string
}

func newReconnector(chooseServer func(int) string, cellCount int) *reconnector {
	r := &reconnector{chooseServer: chooseServer, serverIndex: rand.N(1 << 16), cellCount: cellCount, shardCellCount: assumedShardCells}
	r.address = chooseServer(r.serverIndex)
	return r
}

func (r *reconnector) getWindow() time.Duration {
	return sessionInterval * time.Duration(r.shardCellCount/r.cellCount)
}

// planAttempt sets the address of the next attempt, and returns the delay before it.
func (r *reconnector) planAttempt(last attemptResult) (delay time.Duration) {
	if last.connectedTime > 0 {
		r.leader, r.failureCount, r.isRedirected = r.address, 0, false
		// A session that soon timed out again was part of the same congestion.
		if !last.hasTimedOut || last.connectedTime > r.getWindow() {
			r.timeoutCount = 0
		}
		delay = electionDelay + rand.N(max(reconnectSpread/time.Duration(r.cellCount), r.getWindow()/8))
	}
	// A redirect is not followed twice in a row, so a cycle of them cannot spin.
	if r.isRedirected = last.redirect != "" && last.redirect != r.address && !r.isRedirected; r.isRedirected {
		r.address = last.redirect
		return delay
	}
	delay += computeRetryDelay(r.failureCount)
	r.failureCount++
	if last.hasTimedOut {
		if r.timeoutCount++; r.timeoutCount > 1 && r.getWindow() > time.Second {
			delay += rand.N(min(r.getWindow(), time.Second<<min(r.timeoutCount, 8)))
		}
		if r.leader != "" && r.leader != r.address {
			r.address = r.leader
			return delay
		}
	}
	if r.serverIndex++; r.chooseServer(r.serverIndex) == r.address {
		r.serverIndex++
	}
	r.address = r.chooseServer(r.serverIndex)
	return delay
}
