package checkpoint

import (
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
	// window applies while the link is congested. It was last halved at halvedAt.
	window   float64
	halvedAt time.Time
}

func (m *linkMonitor) getHeartbeatInterval() time.Duration {
	return m.stallTimeout / heartbeatsPerTimeout
}

// recordDelay records that bytes have arrived that much later than they would have on an ideal link.
func (m *linkMonitor) recordDelay(delay time.Duration) {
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
	m.congestedAt = now
	if now.Add(-delay).After(m.halvedAt) { // A wait that began before the last halving does not show its effect.
		m.window, m.halvedAt = max(window/2, minWindow), now
	}
}

// recordSuccess grows the window by one for each window of successful transfers.
func (m *linkMonitor) recordSuccess() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.window = min(m.window+1/max(m.window, minWindow), maxWindow)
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
	return start.Sub(m.congestedAt) < 2*delayPeriodIntervals*m.getHeartbeatInterval()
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
