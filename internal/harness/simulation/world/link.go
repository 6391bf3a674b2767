package world

import (
	"cmp"
	"time"
)

// Link is a platform's ground link or crosslink. The zero value is ideal.
type Link struct {
	RoundTrip time.Duration
	// BytesPerSecond caps each direction. Zero means no cap.
	BytesPerSecond int64
	// CappedUntil, unless it is 0, is when BytesPerSecond ceases to hold up the bytes already queued.
	CappedUntil time.Duration
	LossPercent int
	// Until DownUntil the link drops packets, and streams wait.
	DownUntil time.Duration
	// busyUntil is the end of the queue away from the platform, and of that toward it.
	busyUntil [2]time.Duration
}

// Hop is one direction of a link.
type Hop struct {
	*Link
	IsInbound bool
}

// packetBytes is the size of a message whose size is not given.
const packetBytes = 100

// CrossLinks queues byteCount bytes on each link between two hosts. It returns the delay that
// the links add, which includes the rest of a gap, and whether they lose a first attempt.
func (n *Network) CrossLinks(from, to string, byteCount int64) (delay time.Duration, isLost bool) {
	arrival := n.world.now
	for _, hop := range n.FindHops(from, to) {
		isLost = isLost || hop.DownUntil > arrival || hop.LossPercent > 0 && n.world.DrawPercent(hop.LossPercent)
		arrival = max(arrival, hop.DownUntil)
		if hop.BytesPerSecond > 0 {
			busyUntil := &hop.busyUntil[0]
			if hop.IsInbound {
				busyUntil = &hop.busyUntil[1]
			}
			*busyUntil = max(arrival, *busyUntil) + time.Duration(byteCount)*time.Second/time.Duration(hop.BytesPerSecond)
			arrival = max(arrival, min(*busyUntil, cmp.Or(hop.CappedUntil, *busyUntil)))
		}
		arrival += hop.RoundTrip / 2
	}
	return arrival - n.world.now, isLost
}

// IsInGap reports whether a link between two hosts is down.
func (n *Network) IsInGap(from, to string) bool {
	for _, hop := range n.FindHops(from, to) {
		if hop.DownUntil > n.world.now {
			return true
		}
	}
	return false
}
