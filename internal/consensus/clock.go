package consensus

import (
	"cmp"
	"time"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
)

const (
	// maxClockOffset is the largest difference between two wall clocks that agree.
	maxClockOffset = 500 * time.Millisecond
	// maxClockError bounds both the uncertainty of a usable sample, and that plus the offset of a clock that it confirms.
	maxClockError = time.Second
	// maxSlewPerTick is how fast trusted time follows a small correction of the wall clock.
	maxSlewPerTick = TickInterval / 10
	// A step of a majority's wall clocks reaches trusted time once it has lasted for as long as it is
	// large, or for maxStepDelay. A wrong step forward would expire every deadline that it passes,
	// so for such a step maxStepDelay begins only when no voter's wall clock shows trusted time any more.
	maxStepDelay = 15 * time.Second
	// resampleDelay is how long a replica that was paused or cut off waits for a voter that may contradict a step forward.
	resampleDelay = keepaliveTimeout + dialTimeout
)

// Instant is one reading of a server's clocks.
type Instant struct {
	// Monotonic has an arbitrary origin and never jumps.
	Monotonic           time.Duration
	WallUnixNanoseconds int64
}

func (i Instant) getWallOrigin() int64 { return i.WallUnixNanoseconds - int64(i.Monotonic) }

// clockMonitor derives trusted time from the monotonic clock.
//
// A wall clock is represented by its origin: the wall time at which this replica's
// monotonic clock read zero. An origin is constant until its clock is set, so a
// peer's recent sample can judge a jump of the local clock at once. Trusted time uses
// the last local origin that a majority agreed with, so no jump reaches it unchecked.
type clockMonitor struct {
	// previousOrigin is the origin before the last step. A return to it needs no delay.
	// It is 0 if that step was a correction: a return, or a step back from a time that most witnesses contradicted.
	origin, previousOrigin int64
	// step is the wall clock minus trusted time, if the two disagree, and has been so since steppedAt.
	// Replicas with the same step take the earliest steppedAt, so that a fault of one does not restart the delay.
	step, steppedAt time.Duration
	// heldUntil is maxStepDelay after the last time, during a step forward, at which
	// any replica with that step saw a voter's wall clock, or most witnesses, agree with trusted time.
	heldUntil time.Duration
	witnesses clockWitnesses
	// support is the recent readings of witnesses that showed trusted time, less those that did not. It is frozen during a step.
	support int32
	// lastStep is the result of LastClockStep. Its value is immutable.
	lastStep *ClockStep
	// A majority's wall clocks have agreed with this one from agreedSince to agreedAt, with no gap over peerTimeout.
	agreedSince, agreedAt time.Duration
	// isConfirmed says that a majority has agreed with origin and none has disagreed since.
	isConfirmed bool
	// isTrusted says that the wall clock also still agrees with origin, or has stepped with the majority.
	// It is also set, without isConfirmed, while peers that hold a step complete a majority for origin.
	isTrusted bool
}

// measureStep returns the wall clock with wallOrigin minus trusted time, or 0 if the two agree.
func (c *clockMonitor) measureStep(wallOrigin int64) time.Duration {
	if step := time.Duration(wallOrigin - c.origin); c.origin != 0 && step.Abs() > maxClockOffset {
		return step
	}
	return 0
}

// measureStepAge returns how long the present step has lasted, or 0 unless a majority shares it.
func (c *clockMonitor) measureStepAge(now Instant) time.Duration {
	if !c.isTrusted || c.step == 0 || (c.measureStep(now.getWallOrigin())-c.step).Abs() > maxClockOffset {
		return 0
	}
	return now.Monotonic - c.steppedAt
}

// measureHold returns the time until heldUntil, or 0 if that has passed.
func (c *clockMonitor) measureHold(now Instant) time.Duration {
	return max(0, c.heldUntil-now.Monotonic)
}

func (c *clockMonitor) recordAgreement(now Instant) {
	if now.Monotonic-c.agreedAt > peerTimeout {
		c.agreedSince = now.Monotonic
	}
	c.agreedAt = now.Monotonic
}

// isReturn reports whether the wall clock has undone the last step, which was therefore an error.
func (c *clockMonitor) isReturn(now Instant) bool {
	return c.previousOrigin != 0 && time.Duration(now.getWallOrigin()-c.previousOrigin).Abs() <= maxClockOffset
}

// isStepRecent reports whether the present step may still be an error that is about to be corrected.
func (c *clockMonitor) isStepRecent(now Instant, isUnanimous bool) bool {
	mayBeContradicted := c.step > 0 && (c.measureHold(now) > 0 || !isUnanimous && now.Monotonic-c.agreedSince < resampleDelay)
	age := now.Monotonic - c.steppedAt
	return c.step != 0 && !c.isReturn(now) && age < c.step.Abs() && (age < maxStepDelay || mayBeContradicted)
}

// clockSample bounds a peer's origin; the bounds differ by the round trip.
type clockSample struct {
	earliest, latest int64
	takenAt          time.Duration // monotonic
	step, stepAge    time.Duration // at takenAt
	// heldUntil counts from the ping, so that replicas that pass a hold back and forth never extend it.
	heldUntil time.Duration
}

func (s *clockSample) record(pong *consensuspb.Pong, sentAt, receivedAt time.Duration) {
	if receivedAt-sentAt <= maxClockError {
		*s = clockSample{
			earliest:  pong.GetWallUnixNanoseconds() - int64(receivedAt),
			latest:    pong.GetWallUnixNanoseconds() - int64(sentAt),
			takenAt:   receivedAt,
			step:      time.Duration(pong.GetClockStepNanoseconds()),
			stepAge:   time.Duration(pong.GetClockStepAgeNanoseconds()),
			heldUntil: sentAt + time.Duration(pong.GetClockHoldNanoseconds()),
		}
	}
}

func (s clockSample) refutes(origin int64) bool {
	return origin < s.earliest-int64(maxClockOffset) || origin > s.latest+int64(maxClockOffset)
}

// isConclusive is false if a long round trip hides whether origin is within maxClockError of the peer's.
func (s clockSample) isConclusive(origin int64) bool {
	return s.refutes(origin) || origin <= s.earliest+int64(maxClockError) && origin >= s.latest-int64(maxClockError)
}

// isHoldingTime reports whether the peer's wall clock has stepped, and its trusted time agrees with origin.
func (s clockSample) isHoldingTime(origin int64) bool {
	wallOrigin := origin + int64(s.step)
	return s.step != 0 && !s.refutes(wallOrigin) && s.isConclusive(wallOrigin)
}

func (n *Node) checkClock(now Instant) {
	clock, origin := &n.clock, now.getWallOrigin()
	step := clock.measureStep(origin)
	if (step - clock.step).Abs() > maxClockOffset {
		clock.steppedAt = now.Monotonic
	}
	clock.step = step
	clock.countWitnesses(now)
	n.adoptLeaderSupport()
	voters := n.newestMembership.GetVoters()
	// steppedCount is the part of agreeingCount whose trusted time has not followed the wall clock either.
	// If that is a minority, it is this replica's monotonic clock that is wrong, as after a suspension of its host.
	var agreeingCount, steppedCount, disagreeingCount int
	// refutingCount is the part of disagreeingCount whose clocks are trusted and have not stepped.
	var refutingCount int
	// holdingCount is the part of disagreeingCount whose trusted time agrees with this wall clock.
	var holdingCount int
	var peerStep int64
	for _, name := range voters {
		switch peer := n.peers.getPeer(name); {
		case name == n.name:
			agreeingCount, steppedCount = agreeingCount+1, steppedCount+1
		case peer.clock == clockSample{} || now.Monotonic-peer.clock.takenAt > peerTimeout || !peer.clock.isConclusive(origin):
		case peer.clock.refutes(origin):
			disagreeingCount++
			if step > 0 && !peer.clock.refutes(clock.origin) {
				clock.heldUntil = max(clock.heldUntil, peer.clock.takenAt+maxStepDelay)
			}
			if peer.clock.isHoldingTime(origin) {
				holdingCount++
			}
			if peer.pong.GetClockTrusted() && peer.pong.GetClockStepNanoseconds() == 0 {
				refutingCount++
			}
		case peer.pong.GetClockStepNanoseconds() != 0:
			agreeingCount = agreeingCount + 1
			steppedCount = steppedCount + 1
			peerStep = peer.pong.GetClockStepNanoseconds()
			clock.heldUntil = max(clock.heldUntil, peer.clock.heldUntil)
			if peer.clock.stepAge > 0 {
				clock.steppedAt = min(clock.steppedAt, peer.clock.takenAt-peer.clock.stepAge)
			}
		default:
			agreeingCount++
		}
	}
	majority := computeMajority(len(voters))
	if refutingCount >= majority {
		// The delay of a step does not run while only a minority has it.
		clock.steppedAt = now.Monotonic
	}
	if agreeingCount >= majority {
		clock.recordAgreement(now)
	}
	isStepRecent := clock.isStepRecent(now, agreeingCount == len(voters))
	// A replica that has just started reports no step. During a hold, that does not show that it has followed one.
	isHeld := agreeingCount >= majority && clock.measureHold(now) > 0
	drift := time.Duration(origin - clock.origin)
	isTrusted := clock.isConfirmed && step == 0
	switch {
	case agreeingCount >= majority && isTrusted:
		clock.origin += int64(max(-maxSlewPerTick, min(drift, maxSlewPerTick)))
	case steppedCount >= majority && isStepRecent:
		clock.isConfirmed, isTrusted = true, true
	case (steppedCount >= majority || isHeld) && clock.origin == 0 && peerStep != 0:
		// This replica has started during a step, and takes the time that its peers have kept.
		clock.origin = origin - peerStep
		clock.isConfirmed = true
		isTrusted = true
	case (agreeingCount >= majority && steppedCount+disagreeingCount >= majority || isHeld) && isStepRecent:
		// The next samples of the disagreeing peers may show the same step.
	case agreeingCount >= majority:
		if step != 0 {
			isReturn := clock.isReturn(now)
			clock.previousOrigin, clock.lastStep = clock.origin, nil
			if isReturn || step < 0 && clock.support < 0 {
				clock.previousOrigin = 0
			}
			if !isReturn {
				clock.lastStep = &ClockStep{
					OldTime: computeTime(clock.origin, now), NewTime: computeTime(origin, now),
					WasOldTimeWitnessed: clock.support > 0 && step.Abs() > 2*witnessTolerance,
				}
			}
			clock.step, clock.support = 0, 0
			n.logger.Warn("trusted time follows a step of the majority's wall clocks", "step", step)
		}
		clock.origin = origin
		clock.isConfirmed = true
		isTrusted = true
	case disagreeingCount >= majority:
		clock.isConfirmed, isTrusted = false, false
	case step == 0 && agreeingCount+holdingCount >= majority:
		// Too few replicas with the step are left to confirm each other, but they confirm this clock.
		clock.origin, isTrusted = cmp.Or(clock.origin, origin), true
	case clock.origin == 0 && peerStep > 0 && clock.measureHold(now) > 0:
		// This replica has started while a minority holds its step. It holds the step too, unconfirmed, so that restarts do not lose it.
		clock.origin = origin - peerStep
	}
	if clock.isTrusted && !isTrusted {
		n.logger.Error("the wall clock disagrees with the majority", "drift", drift, "disagreeing_count", disagreeingCount)
	}
	clock.isTrusted = isTrusted
}

// Now returns the time that a majority has confirmed. On a ready leader it is always
// such a time, whatever the local wall clock does. It can step back by as much as the
// majority's clocks do, and between leaders by up to a second.
func (n *Node) Now() time.Time { return computeTime(n.clock.origin, n.config.Clock()) }

// ClockStep is a discontinuity of [Node.Now], in either direction.
type ClockStep struct {
	OldTime, NewTime time.Time
	// WasOldTimeWitnessed says that most witnesses showed the old time until the step. Otherwise the step is most likely a correction.
	WasOldTimeWitnessed bool
}

// LastClockStep returns the last step since this replica's start. It is nil if there was none, or if that step has undone the one before.
func (n *Node) LastClockStep() *ClockStep { return n.clock.lastStep }

// computeTime returns the time of the clock with origin, or of the wall clock while origin is 0.
func computeTime(origin int64, now Instant) time.Time {
	if origin == 0 {
		return time.Unix(0, now.WallUnixNanoseconds)
	}
	return time.Unix(0, origin+int64(now.Monotonic))
}
