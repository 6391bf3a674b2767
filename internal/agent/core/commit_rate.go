package core

import "maps"

// Each checkpoint is a transaction in the shard's log. The jobs of one tenant on
// one cell may therefore begin one every commitSpacing milliseconds, after a burst of commitBurst.
const (
	commitSpacing = 20
	commitBurst   = 100
)

// commitLimiter holds, for each tenant, the time by which its token bucket is full again.
type commitLimiter map[string]int64

// reserveSlot returns the time from which the tenant may begin one more checkpoint.
func (l commitLimiter) reserveSlot(now int64, tenant string) int64 {
	refillAt, isKnown := l[tenant]
	if !isKnown {
		maps.DeleteFunc(l, func(_ string, refillAt int64) bool { return refillAt <= now })
	}
	l[tenant] = max(now, refillAt) + commitSpacing
	return max(now, l[tenant]-commitBurst*commitSpacing)
}

// beginCheckpoint begins a periodic or requested checkpoint once the job's slot
// has come. An instance's first needs none, since its admission is limited already.
func (c *Cell) beginCheckpoint(j *job, purpose Purpose) {
	if j.hasBegunCheckpoint && !j.hasCommitSlot {
		j.commitSlotAt, j.hasCommitSlot = c.commitLimiter.reserveSlot(c.now, j.task.Tenant), true
	}
	if j.hasCommitSlot && !c.isDue(j, j.commitSlotAt) {
		return
	}
	j.hasBegunCheckpoint, j.hasCommitSlot = true, false
	pending := &commit{purpose: purpose}
	if purpose == PurposePeriodic {
		pending.level = c.chooseLevel(j)
	}
	if pending.isPeriodicTransfer() && j.task.Spec.StateBytes > 0 {
		pending.pacedUntil = c.now + max(1, c.computePacingDelay(j))
	}
	j.commit = pending
}
