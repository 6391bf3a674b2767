package consensus

import "time"

const (
	minLeaderTimeout = 150 * time.Millisecond
	// The timeout includes four round trips, but beyond maxRoundTripAllowance only two. Those cover a fast
	// retransmission, which the following heartbeats trigger. journal/leader-region.md has the measurements.
	maxRoundTripAllowance = 320 * time.Millisecond
	// A leader may be delayFactor times as late as any recent message or tick.
	delayFactor = 5
	// The peak delay falls by a factor of e in delayDecayTime, which is about the period of the garbage collector.
	delayDecayTime = 8 * time.Second
	// initialPeakDelay applies to a replica that has observed nothing yet.
	initialPeakDelay = 60 * time.Millisecond
)

// failureDetector estimates how long a live leader may send nothing.
//
// A pause and a starved process differ only in their length, so the timeout follows the delays
// that this replica has recently observed: those of a leader's messages, and those of its own
// ticks, since replicas often share a host or a load. journal/failure-detection.md has the measurements.
type failureDetector struct{ peakDelay time.Duration }

// recordInterval notes the time between two events that should be expectedInterval apart.
// One beyond electionTimeout is a failure, and says nothing about a live peer.
func (d *failureDetector) recordInterval(interval, expectedInterval time.Duration) {
	if interval < electionTimeout {
		d.peakDelay = max(d.peakDelay, interval-expectedInterval)
	}
}

func (d *failureDetector) decayPeak(elapsed time.Duration) {
	d.peakDelay -= d.peakDelay * elapsed / delayDecayTime
}

// recordLeaderMessage takes an append or a heartbeat of any term. A
// leader that was replaced while it was only slow so raises the next timeout.
func (n *Node) recordLeaderMessage(sender *peer) {
	if sender.lastLeaderMessageAt != 0 {
		n.detector.recordInterval(n.uptime-sender.lastLeaderMessageAt, heartbeatInterval+TickInterval)
	}
	sender.lastLeaderMessageAt = n.uptime
}

// computeLeaderTimeout returns the time without a message after which this follower campaigns.
func (n *Node) computeLeaderTimeout() time.Duration {
	return n.detector.computeTimeout(n.peers.getPeer(n.leader).roundTrip)
}

// computeTimeout returns the timeout for a leader at the given roundTrip.
func (d *failureDetector) computeTimeout(roundTrip time.Duration) time.Duration {
	timeout := min(4*roundTrip, max(2*roundTrip, maxRoundTripAllowance)) + delayFactor*d.peakDelay
	return min(max(timeout, minLeaderTimeout), electionTimeout)
}
