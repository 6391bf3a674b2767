package consensus

import "time"

const (
	// maxClockOffset is the largest difference between two wall clocks that agree.
	maxClockOffset = 500 * time.Millisecond
	// maxClockRoundTrip bounds the uncertainty of a usable sample.
	maxClockRoundTrip = time.Second
	// maxSlewPerTick is how fast trusted time follows a small correction of the wall clock.
	maxSlewPerTick = TickInterval / 10
)

// Instant is one reading of a server's clocks.
type Instant struct {
	// Monotonic has an arbitrary origin and never jumps.
	Monotonic           time.Duration
	WallUnixNanoseconds int64
}

// clockMonitor derives trusted time from the monotonic clock.
//
// A wall clock is represented by its origin: the wall time at which this replica's
// monotonic clock read zero. An origin is constant until its clock is set, so a
// peer's recent sample can judge a jump of the local clock at once. Trusted time uses
// the last local origin that a majority agreed with, so no jump reaches it unchecked.
type clockMonitor struct {
	origin int64
	// isVouched says that a majority has agreed with origin and none has disagreed since.
	isVouched bool
	// isTrusted says that the wall clock also still agrees with origin.
	isTrusted bool
}

// clockSample bounds a peer's origin; the bounds differ by the round trip.
type clockSample struct {
	earliest, latest int64
	takenAt          time.Duration // monotonic
}

func (s *clockSample) record(wallUnixNanoseconds int64, sentAt, receivedAt time.Duration) {
	if receivedAt-sentAt <= maxClockRoundTrip {
		*s = clockSample{wallUnixNanoseconds - int64(receivedAt), wallUnixNanoseconds - int64(sentAt), receivedAt}
	}
}

func (s clockSample) agreesWith(origin int64) bool {
	return origin >= s.earliest-int64(maxClockOffset) && origin <= s.latest+int64(maxClockOffset)
}

func (n *Node) checkClock(now Instant) {
	clock, origin := &n.clock, now.WallUnixNanoseconds-int64(now.Monotonic)
	voters := n.newestMembership.GetVoters()
	var agreeingCount, disagreeingCount int
	for _, name := range voters {
		switch sample := n.peers.getPeer(name).clock; {
		case name == n.name:
			agreeingCount++
		case sample == clockSample{} || now.Monotonic-sample.takenAt > peerTimeout:
		case sample.agreesWith(origin):
			agreeingCount++
		default:
			disagreeingCount++
		}
	}
	drift := time.Duration(origin - clock.origin)
	isContinuous := clock.isVouched && drift.Abs() <= maxClockOffset
	switch majority := computeMajority(len(voters)); {
	case agreeingCount >= majority && isContinuous:
		clock.origin += int64(max(-maxSlewPerTick, min(drift, maxSlewPerTick)))
	case agreeingCount >= majority:
		clock.origin, clock.isVouched, isContinuous = origin, true, true
	case disagreeingCount >= majority:
		clock.isVouched, isContinuous = false, false
	}
	if clock.isTrusted && !isContinuous {
		n.logger.Error("the wall clock disagrees with the majority", "drift", drift, "disagreeing_count", disagreeingCount)
	}
	clock.isTrusted = isContinuous
}

// Now returns the time that a majority has vouched for. On a ready leader it is always
// such a time, whatever the local wall clock does. It can step back by as much as the
// majority's clocks do, and between leaders by up to a second.
func (n *Node) Now() time.Time { return computeTime(n.clock.origin, n.config.Clock()) }

// computeTime returns the time of the clock with origin, or of the wall clock while origin is 0.
func computeTime(origin int64, now Instant) time.Time {
	if origin == 0 {
		return time.Unix(0, now.WallUnixNanoseconds)
	}
	return time.Unix(0, origin+int64(now.Monotonic))
}
