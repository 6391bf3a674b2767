package core

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startLead is how long before its reservation a dispatched instance is created.
const startLead = 100

// backfill gives the power that reservations leave unused to dispatched jobs while the cell is out of contact. Such a
// lease is computed afresh in each Advance, from what every profile leaves of the sensed limits, so it takes nothing from a reservation.
type backfill struct {
	// hasLeases is set if a job may have hasBackfill.
	hasLeases bool
	// record is the cell's last record.
	record     *ledgerpb.Cell
	candidates []*job
}

// isStartDue reports whether the instance that the job's record names is to be created. A job that was handed off needs a lease.
func (c *Cell) isStartDue(j *job) bool {
	dispatch := ledger.GetDispatch(j.task)
	if !c.haveProducersSucceeded(j) {
		return false
	}
	return dispatch == nil || j.task.Phase == ledger.PhaseSaving || j.earlyEpoch == j.task.Epoch ||
		(j.claim == nil || j.claim.offered == nil) && c.isDue(j, dispatch.Start-startLead-c.clockOffset)
}

// stageInputs fetches the inputs of a job whose start is not due, while their holders are reachable.
func (c *Cell) stageInputs(j *job) {
	producerCount := len(ledger.GetProducers(j.task))
	if (j.prepared == nil || producerCount < j.preparedProducerCount) && len(j.task.Spec.Inputs) > 0 && (j.claim == nil || j.claim.offered == nil || c.hasCapacityForHandoff(j)) {
		j.prepared, j.directoryOwner, j.preparedProducerCount = &ledgerpb.Content{}, j.task, producerCount
		c.startJobOperation(j, &Operation{Kind: OperationPrepare})
	}
}

// advanceBackfill replaces the leases, and returns when it must be called again.
func (c *Cell) advanceBackfill() (wakeAt int64) {
	b := &c.backfill
	if c.isSynchronized && !b.hasLeases {
		return Never
	}
	b.candidates, b.hasLeases = b.candidates[:0], false
	var borrowed load
	for _, j := range c.jobs.all {
		if j.hasBackfill {
			j.hasBackfill = false
			c.visitJob(j)
			c.updateDemand(j)
		}
		if ledger.IsBorrowing(j.task) {
			borrowed = borrowed.add(j.demand)
		}
		if !c.isSynchronized && c.isOwner(j) && c.mayTakeLease(j) {
			b.candidates = append(b.candidates, j)
		}
	}
	if len(b.candidates) == 0 {
		return Never
	}
	slices.SortStableFunc(b.candidates, compareBackfillOrder)
	free, wakeAt := c.findSpareLoad()
	for _, j := range b.candidates {
		maxPower, changesAt := c.findLeaseLimit(j)
		wakeAt = min(wakeAt, changesAt)
		if earliestAt := j.task.Spec.EarliestStart - c.clockOffset; earliestAt > c.now {
			wakeAt = min(wakeAt, earliestAt)
		} else if c.hasOutlastedProfile(j) {
			// Borrowers may overbook the whole gap. Shedding decides between them and this job.
			free = free.subtract(c.leaseSpareLoad(j, maxPower, free.add(borrowed)))
		} else {
			free = free.subtract(c.leaseSpareLoad(j, maxPower, free))
		}
	}
	return wakeAt
}

// hasOutlastedProfile reports whether the job, which may take a lease, is running although its profile has ended.
func (c *Cell) hasOutlastedProfile(j *job) bool {
	return j.phase == phaseRunning && j.claim == nil && ledger.SumWork(ledger.GetProfile(j.task), c.getLedgerTime(), Never) == 0
}

// mayTakeLease reports whether the job, whose task the cell owns, could use power now.
func (c *Cell) mayTakeLease(j *job) bool {
	switch {
	case j.hasEnded || j.phase == phaseExited || j.isPausedForMove() || j.isHeldForMove():
		return false
	case j.phase == phaseAbsent && (j.operation != nil || !c.haveProducersSucceeded(j)), c.stored.isRestored && j.claim == nil:
		return false
	case j.claim != nil && j.claim.offered != nil:
		return j.claim.offered.Phase == ledger.PhaseActive && (j.phase != phaseAbsent || c.hasCapacityForHandoff(j))
	}
	return ledger.MayBackfill(j.task)
}

// findLeaseLimit returns the most power that a lease may give the job now, and when that next changes. A job that was handed
// off without the right to backfill, such as an overrun, keeps to the profile of its source, which its tenant's quota covers.
func (c *Cell) findLeaseLimit(j *job) (power, changesAt int64) {
	if j.claim == nil || j.claim.offered == nil || ledger.MayBackfill(j.claim.offered) {
		return j.task.Spec.Power, Never
	}
	for _, segment := range ledger.GetProfile(j.claim.offered) {
		if ledgerTime := c.getLedgerTime(); ledgerTime < segment.Start {
			return 0, segment.Start - c.clockOffset
		} else if ledgerTime < segment.End {
			return segment.Power, segment.End - c.clockOffset
		}
	}
	return 0, Never
}

// compareBackfillOrder puts the jobs that have begun first, and then follows the committed starts.
func compareBackfillOrder(a, b *job) int {
	return cmp.Or(cmp.Compare(b.phase, a.phase), cmp.Compare(a.task.Dispatch.Start, b.task.Dispatch.Start))
}

// findSpareLoad returns what the profiles leave of the sensed limits, and when a maintenance window next changes that.
func (c *Cell) findSpareLoad() (free load, changesAt int64) {
	reading := c.budget.reading
	free = load{reading.Power, reading.Heat - reading.TransferHeat/minReceiveDivisor}.subtract(c.budget.demand)
	for _, window := range c.backfill.record.GetMaintenanceWindows() {
		if ledgerTime := c.getLedgerTime(); ledgerTime < window.Start {
			return free, window.Start - c.clockOffset
		} else if ledgerTime < window.End {
			return load{}, window.End - c.clockOffset
		}
	}
	return free, Never
}

// leaseSpareLoad raises the job toward maxPower within free, or starts it early, and returns the load that this takes.
func (c *Cell) leaseSpareLoad(j *job, maxPower int64, free load) load {
	spec, available := j.task.Spec, free.add(j.demand)
	power := min(maxPower, available.power)
	if spec.Heat > 0 {
		power = min(power, available.heat*spec.Power/spec.Heat)
	}
	maxWork := getMaxWork(spec)
	// A lease may end at any time, so a job that must not be suspended gets one only to continue.
	needsReservation := spec.ForbidSuspension && j.granted.power == 0
	if power <= j.demand.power || power < cmp.Or(spec.MinPower, spec.Power) || needsReservation ||
		c.getLedgerTime() >= spec.Deadline || !spec.MayOverrun && j.workDone >= maxWork {
		return load{}
	}
	leased := load{spec.Power, spec.Heat}.scaleTo(power)
	taken := leased.subtract(j.demand)
	if j.phase == phaseAbsent {
		j.earlyEpoch = j.task.Epoch
		c.advanceJob(j)
	}
	if j.phase == phaseRunning {
		c.visitJob(j)
		c.setDemand(j, leased)
		j.hasBackfill, j.hasUnreportedWork, c.backfill.hasLeases = true, true, true
		j.wakeBy(spec.Deadline - c.clockOffset)
		if !spec.MayOverrun {
			j.wakeBy(c.now + max(1, (maxWork-j.workDone)/power))
		}
	}
	return taken
}
