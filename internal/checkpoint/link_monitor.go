package checkpoint

import (
	"maps"
	"sync"
	"time"
)

// These constants count heartbeat intervals, which are 1 s by default.
const (
	// A link is congested while its delay is at least congestedDelayIntervals, which exceeds the round trip of any idle link.
	congestedDelayIntervals = 2
	maxDelayIntervals       = 30
	// The delay is the longest of the present period of delayPeriodIntervals and the previous one.
	delayPeriodIntervals = 15
	// A peer is silent after silenceIntervals, and two delays, without a byte.
	silenceIntervals = 3
)

// The window is the number of transfers that a cell has in progress. See transferQueue.
const (
	minWindow = 2
	maxWindow = 16
)

// peerStatus is what the last two periods have shown of the path to a peer.
type peerStatus int

const (
	// peerResponsive has completed a dial or a push, and has sent no late bytes. While no link is congested, every peer has this status.
	peerResponsive peerStatus = iota
	// peerUnmeasured may be behind a congested link, which may be the cell's own.
	peerUnmeasured
	// peerCongested has sent bytes whose delay showed congestion.
	peerCongested
)

type peerSamples struct{ answeredAt, congestedAt time.Time }

// linkMonitor measures the congestion of a cell's links, which no cell sees directly. Its samples
// are the bytes that arrive late, so a dead peer or link, which sends none, never looks congested.
type linkMonitor struct {
	stallTimeout time.Duration

	mutex sync.Mutex
	// delays holds the longest delay of the period that lasts until periodEnd, and of the previous one.
	delays    [2]time.Duration
	periodEnd time.Time
	// congestedAt is the time of the last delay that showed congestion.
	congestedAt time.Time
	// window applies to the peers that are not peerResponsive. It was last halved at halvedAt.
	window   float64
	halvedAt time.Time
	// peers is by name.
	peers map[string]peerSamples
}

func (m *linkMonitor) getHeartbeatInterval() time.Duration {
	return m.stallTimeout / heartbeatsPerTimeout
}

// recordDelay records that bytes of the named peer have arrived that much later than they would have on an ideal link.
func (m *linkMonitor) recordDelay(peerName string, delay time.Duration) {
	if delay <= 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	window := m.getWindowLocked(now)
	m.delays[0] = max(m.delays[0], min(delay, maxDelayIntervals*m.getHeartbeatInterval()))
	if !m.isCongestedBy(delay) {
		return
	}
	m.congestedAt, m.peers[peerName] = now, peerSamples{congestedAt: now}
	if now.Add(-delay).After(m.halvedAt) { // A wait that began before the last halving does not show its effect.
		m.window, m.halvedAt = max(window/2, minWindow), now
	}
}

// recordAnswer records that a dial or a push to the named peer has succeeded.
func (m *linkMonitor) recordAnswer(peerName string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.peers[peerName] = peerSamples{answeredAt: time.Now(), congestedAt: m.peers[peerName].congestedAt}
}

// recordSuccess grows the window by one for each window of successful transfers to congested peers.
func (m *linkMonitor) recordSuccess(peerName string) {
	m.recordAnswer(peerName)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRecent(m.peers[peerName].congestedAt, time.Now()) {
		m.window = min(m.window+1/max(m.window, minWindow), maxWindow)
	}
}

func (m *linkMonitor) isRecent(sampledAt, now time.Time) bool {
	return now.Sub(sampledAt) < 2*delayPeriodIntervals*m.getHeartbeatInterval()
}

// getPeerStatuses returns the status of each peer by name, or nil if no link is congested. A peer without an entry is peerUnmeasured.
func (m *linkMonitor) getPeerStatuses(now time.Time) map[string]peerStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isCongestedBy(m.getDelayLocked(now)) {
		return nil
	}
	maps.DeleteFunc(m.peers, func(_ string, samples peerSamples) bool {
		return !m.isRecent(samples.answeredAt, now) && !m.isRecent(samples.congestedAt, now)
	})
	statuses := make(map[string]peerStatus, len(m.peers))
	for name, samples := range m.peers {
		if statuses[name] = peerResponsive; m.isRecent(samples.congestedAt, now) {
			statuses[name] = peerCongested
		}
	}
	return statuses
}

func (m *linkMonitor) getDelayLocked(now time.Time) time.Duration {
	period := delayPeriodIntervals * m.getHeartbeatInterval()
	if now.Sub(m.periodEnd) >= period {
		m.delays, m.periodEnd = [2]time.Duration{}, now.Add(period)
	} else if !now.Before(m.periodEnd) {
		m.delays, m.periodEnd = [2]time.Duration{0, m.delays[0]}, m.periodEnd.Add(period)
	}
	return max(m.delays[0], m.delays[1])
}

func (m *linkMonitor) getDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getDelayLocked(time.Now())
}

func (m *linkMonitor) isCongestedBy(delay time.Duration) bool {
	return delay >= congestedDelayIntervals*m.getHeartbeatInterval()
}

// wasCongestedSince reports whether the link has been congested after start, or in the two periods before it.
func (m *linkMonitor) wasCongestedSince(start time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isRecent(m.congestedAt, start)
}

func (m *linkMonitor) getWindowLocked(now time.Time) float64 {
	if !m.isCongestedBy(m.getDelayLocked(now)) {
		return maxWindow
	}
	return m.window
}

// getLimits returns the window, and the time without a byte after which a peer is silent.
func (m *linkMonitor) getLimits(now time.Time) (window int, silence time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int(m.getWindowLocked(now)), silenceIntervals*m.getHeartbeatInterval() + 2*m.getDelayLocked(now)
}

// getTimeout returns for how long a peer may send nothing. An answer queues in both directions, and the queues may be growing.
func (m *linkMonitor) getTimeout() time.Duration { return m.stallTimeout + 3*m.getDelay() }
