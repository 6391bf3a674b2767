package agent

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A session that its server has ended is reopened after electionDelay and a random part of reconnectSpread, or the fleet's
	// TLS handshakes would starve the election. A server that lacks the CPU time for that rate paces its handshakes itself.
	electionDelay   = 100 * time.Millisecond
	reconnectSpread = 600 * time.Millisecond
	// sessionInterval is the mean time between new sessions that a busy leader and its network absorb.
	sessionInterval = 1500 * time.Microsecond
	// The spread is at least the window over reconnectWindowDivisor, which is 0.6 s for 6,400 sessions; see journal/scale-10x.md.
	reconnectWindowDivisor = 16
	// assumedShardCells applies until a leader has told its number of cells.
	assumedShardCells = 2000
	// A server that times out just after another named it as the leader is slow, not gone.
	// Each such timeout lengthens the next ones by timeoutStep.
	timeoutStep = 2500 * time.Millisecond
	// maxTimeoutGrowth leaves time for two servers that hang within the default cell timeout of 8 s.
	maxTimeoutGrowth = 3 * time.Second
	// timeoutSeriesGap is the time without a timeout that ends a series.
	timeoutSeriesGap = 30 * time.Second
	// One in longAttemptPeriod attempts in a row gets longConnectTimeout, in case the round trip has grown beyond the others' timeout.
	longAttemptPeriod  = 8
	longConnectTimeout = 10 * time.Second
)

// computeConnectTimeout returns the timeout of the attempt after timeoutCount timeouts in a row, before any extension.
func computeConnectTimeout(timeoutCount int) time.Duration {
	if timeoutCount%longAttemptPeriod == longAttemptPeriod-1 {
		return longConnectTimeout
	}
	return connectTimeout
}

// reconnector chooses the server, the delay and the timeouts of a session's next attempt.
//
// A refused connection is cheap, and is repeated within a second. A timeout may mean
// that the whole fleet is cut off or reconnecting, and attempts that come faster than
// they complete would then all time out, for good. So each timeout is extended by a
// random part of the window in which the leader can take every session of its shard.
// That paces attempts as a backoff would, but a connection that recovers is kept.
type reconnector struct {
	// chooseServer returns the server with the given index in an endless rotation.
	chooseServer func(index int) string
	serverIndex  int
	// cellCount cells share the session, so there are that many times fewer sessions.
	cellCount, shardCellCount int

	address string
	// leader is the server of the last session. Every other attempt after a timeout goes there, which saves a redirect.
	leader       string
	isRedirected bool
	failureCount int
	// timeoutCount counts the attempts that have timed out since a server answered.
	timeoutCount int
	// unreachableLeader is the last leader, or a server that another named, if it did not answer. The next server that answers relays the session to it.
	unreachableLeader string
	// redirector is the server whose redirect is being followed, unless it has already declined to relay to that address.
	redirector string
	// timeoutGrowth holds for slowServer, until timeoutSeriesGap after timedOutAt.
	slowServer    string
	timeoutGrowth time.Duration
	timedOutAt    time.Time
}

// attemptResult is how one stream ended.
type attemptResult struct {
	// wasConnected is true if a leader answered.
	wasConnected bool
	wasRelayed   bool
	hasTimedOut  bool
	redirect     string
}

func newReconnector(chooseServer func(int) string, cellCount int) *reconnector {
	r := &reconnector{chooseServer: chooseServer, serverIndex: rand.N(1 << 16), cellCount: cellCount, shardCellCount: assumedShardCells}
	r.address = chooseServer(r.serverIndex)
	return r
}

func (r *reconnector) getWindow() time.Duration {
	return sessionInterval * time.Duration(r.shardCellCount/r.cellCount)
}

// drawTimeoutExtension returns the time to add to the timeouts of one attempt.
func (r *reconnector) drawTimeoutExtension() time.Duration { return rand.N(r.getWindow() + 1) }

// getTimeoutGrowth returns the further time that the present server gets for having been a slow leader. It gets none
// unless another has just named it, or a few silent servers would keep a cell from the leader until it is fenced.
func (r *reconnector) getTimeoutGrowth() time.Duration {
	if !r.isRedirected {
		return 0
	}
	return r.getServerGrowth(r.address)
}

func (r *reconnector) getServerGrowth(address string) time.Duration {
	if address != r.slowServer || time.Since(r.timedOutAt) > timeoutSeriesGap {
		return 0
	}
	return r.timeoutGrowth
}

// getSessionGrowth is getTimeoutGrowth once the server has answered. It replaces the attempt to return to that server, and so is no longer.
func (r *reconnector) getSessionGrowth(isRelayed bool) time.Duration {
	if isRelayed {
		return min(r.getServerGrowth(r.unreachableLeader), connectTimeout)
	}
	return min(r.getServerGrowth(r.address), connectTimeout)
}

// recordResult updates what is known about the server of the last attempt.
func (r *reconnector) recordResult(last attemptResult) {
	if last.wasConnected || last.redirect != "" {
		r.timeoutCount = 0
	} else if last.hasTimedOut {
		r.timeoutCount++
	}
	if last.wasConnected {
		r.leader = r.address
	}
	if !r.isRedirected || last.wasConnected {
		r.redirector = ""
		if last.redirect != "" && last.redirect != r.unreachableLeader {
			r.redirector = r.address
		}
	}
	hasUsedGrowth := last.hasTimedOut && r.getServerGrowth(r.address) > 0
	switch {
	case last.wasConnected && last.wasRelayed:
		r.leader = ""
	case last.wasConnected && hasUsedGrowth:
		r.unreachableLeader = r.address
	case last.wasConnected || last.wasRelayed || last.redirect != "":
		r.unreachableLeader = ""
	case r.isRedirected:
		r.leader, r.unreachableLeader = "", r.address
		if last.hasTimedOut {
			r.timeoutGrowth, r.timedOutAt = min(r.getTimeoutGrowth()+timeoutStep, maxTimeoutGrowth), time.Now()
			r.slowServer = r.address
		}
	case last.hasTimedOut && r.address == r.leader:
		r.unreachableLeader = r.address
	}
	if hasUsedGrowth {
		r.leader = ""
	}
}

// planAttempt sets the address of the next attempt, and returns the delay before it.
func (r *reconnector) planAttempt(last attemptResult) (delay time.Duration) {
	r.recordResult(last)
	if last.wasConnected {
		r.failureCount, r.isRedirected = 0, false
		if !last.hasTimedOut {
			delay = electionDelay + rand.N(max(reconnectSpread/time.Duration(r.cellCount), r.getWindow()/reconnectWindowDivisor))
		}
	}
	// A redirect is not followed twice in a row, so a cycle of them cannot spin.
	r.isRedirected = last.redirect != "" && last.redirect != r.address && !r.isRedirected
	if r.isRedirected {
		r.address = last.redirect
		return delay
	}
	delay += computeRetryDelay(r.failureCount)
	r.failureCount++
	if last.hasTimedOut && r.leader != "" && r.leader != r.address {
		r.address = r.leader
		return delay
	}
	if last.redirect == "" && r.redirector != "" {
		r.address = r.redirector
		return delay
	}
	skipped := []string{r.unreachableLeader}
	// A server whose redirect was not followed keeps its turn, since it may be the only one that knows the leader.
	if last.redirect == "" || last.redirect == r.address {
		skipped = append(skipped, r.address)
	}
	for range len(skipped) + 1 {
		r.serverIndex++
		if r.address = r.chooseServer(r.serverIndex); !slices.Contains(skipped, r.address) {
			break
		}
	}
	return delay
}
