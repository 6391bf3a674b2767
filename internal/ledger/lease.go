package ledger

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A cell has two layers. Cell.Timeline has the reservations, and alone decides whether another is admitted.
// The lease layer has the power, heat and footprint of the instances that run on a lease. Apply requires that the
// power and heat of both fit the limits, so the transaction that takes leased load also shortens the lease.

// leaseLayer sums the leases of a cell.
type leaseLayer struct {
	// budget has no limits. It is nil while the cell has neither a lease nor a lender.
	budget *timeline.Timeline
	// lessees is in order of id.
	lessees     []InstanceSummary
	lenderCount int
	footprint   timeline.Load
	// evictionCount counts the other instances for which HasScheduledEviction holds.
	evictionCount int
	// unstableCount counts the revocable instances for which HasStableLease does not hold.
	unstableCount int
}

// GetProfile returns the segments that the task's job follows on its cell: those of its lease or of its reservation.
func GetProfile(task *ledgerpb.Task) []*ledgerpb.Segment {
	if task.Lease != nil {
		return task.Lease.Segments
	}
	return task.Reservation
}

// IsRevocable reports whether the task's instance holds its footprint only for as long as no reservation needs it.
func IsRevocable(task *ledgerpb.Task) bool {
	return task.Lease != nil && IsStarted(task) && !IsEvicted(task) || HasScheduledEviction(task)
}

// HasSuspendableLease reports whether the task, a revocable instance, has a lease that may end without notice, and no scheduled eviction.
func HasSuspendableLease(task *ledgerpb.Task) bool {
	return task.Lease != nil && !HasScheduledEviction(task) && !task.Spec.ForbidSuspension && !SavesOnStopSignal(task)
}

// HasStableLease reports whether the task, a revocable instance, keeps its lease and its footprint unchanged for as long as they fit its cell.
// That is a suspendable lease that its quota allows and, if it is borrowed, that covers the job's work.
func HasStableLease(task *ledgerpb.Task) bool {
	if !HasSuspendableLease(task) {
		return false
	}
	lease := task.Lease
	if count := len(lease.Segments); count > 0 && lease.Segments[count-1].End > lease.ExpiresAt {
		return false
	}
	return !lease.IsBorrowed || HasJobExited(task) || EstimateWorkDone(task, timeline.Forever) >= ComputeTotalWork(task)
}

// HasUnstableInstances reports whether the cell has a revocable instance for which HasStableLease does not hold.
func (c *Cell) HasUnstableInstances() bool { return c.leases.unstableCount > 0 }

// HasLeases reports whether an instance on the cell has a lease.
func (c *Cell) HasLeases() bool { return len(c.leases.lessees) > 0 }

// HasRevocableInstances reports whether IsRevocable holds for a task of the cell.
func (c *Cell) HasRevocableInstances() bool { return c.HasLeases() || c.leases.evictionCount > 0 }

// GetAdmissibleFootprint returns the footprint that a reservation can take at present: the vacant and the leased one.
func (c *Cell) GetAdmissibleFootprint() timeline.Load {
	if !c.HasLeases() {
		return c.GetVacancy()
	}
	leased := c.leases.footprint
	leased.Set(timeline.Slots, min(leased.Get(timeline.Slots), MaxSlotWaiters))
	return c.GetVacancy().Plus(leased)
}

// AddLeases adds to budget what the cell's leases have from now on, less what is lent to them.
func (c *Cell) AddLeases(budget *timeline.Timeline, now int64) {
	for grant := range c.leases.listGrants(now) {
		grant.Load.Power, grant.Load.Heat = max(0, grant.Load.Power), max(0, grant.Load.Heat)
		budget.AddGrant(grant)
	}
}

// CopyLeasedBudget sets budget to the cell's timeline from now on, with AddLeases.
func (c *Cell) CopyLeasedBudget(budget *timeline.Timeline, now int64) {
	budget.CopySum(&c.Timeline, c.leases.getBudget(), now, 0)
}

// listGrants yields the sum of the leases from now on.
func (l *leaseLayer) listGrants(now int64) iter.Seq[timeline.Grant] {
	return func(yield func(timeline.Grant) bool) {
		if l.budget == nil {
			return
		}
		steps := l.budget.Steps(now)
		for index := range steps {
			grant := timeline.Grant{Start: max(now, steps[index].Start), End: timeline.Forever, Load: steps[index].Reserved}
			if index+1 < len(steps) {
				grant.End = steps[index+1].Start
			}
			if !yield(grant) {
				return
			}
		}
	}
}

// CopyLeaseLayer sets layer to the sum of the cell's leases from now on, less what is lent to them.
func (c *Cell) CopyLeaseLayer(layer *timeline.Timeline, now int64) {
	layer.CopyFrom(c.leases.getBudget(), now)
}

// emptyBudget is only read.
var emptyBudget = timeline.New()

func (l *leaseLayer) getBudget() *timeline.Timeline { return cmp.Or(l.budget, &emptyBudget) }

func isLessee(task *ledgerpb.Task, cellName string) bool {
	return task.GetLease() != nil && task.Cell == cellName && IsRevocable(task)
}

// ReplaceLeasedLoad replaces old by task in layer, the lease layer of the named cell. Each is nil, or on that cell or moving to it.
func ReplaceLeasedLoad(layer *timeline.Timeline, old, task *ledgerpb.Task, cellName string) {
	layer.Add(0, timeline.Forever, getLeasedFootprint(task, cellName).Minus(getLeasedFootprint(old, cellName)))
	hasOld, hasNew := isLessee(old, cellName) || IsLending(old), isLessee(task, cellName) || IsLending(task)
	if hasOld && hasNew && old.Cell == cellName && task.Cell == cellName && old.NeededPower == task.NeededPower &&
		(old.Lease == nil) == (task.Lease == nil) && haveEqualSegments(GetProfile(old), GetProfile(task)) {
		return
	}
	if hasOld {
		AddLeasedLoad(layer, old, cellName, -1)
	}
	if hasNew {
		AddLeasedLoad(layer, task, cellName, 1)
	}
}

func getLeasedFootprint(task *ledgerpb.Task, cellName string) timeline.Load {
	if !isLessee(task, cellName) {
		return timeline.Load{}
	}
	return GetInstanceFootprint(task.Spec)
}

// countTask adds task, an instance on the layer's cell or moving to it, to the counts, multiplied by sign, which is 1 or -1.
func (l *leaseLayer) countTask(task *ledgerpb.Task, cellName string, sign int64) {
	if task.Cell == cellName && IsRevocable(task) {
		if !HasStableLease(task) {
			l.unstableCount += int(sign)
		}
		if task.Lease == nil {
			l.evictionCount += int(sign)
		}
	}
	if IsLending(task) {
		l.lenderCount += int(sign)
	}
	if isLessee(task, cellName) {
		l.footprint = l.footprint.Plus(GetInstanceFootprint(task.Spec).Times(sign))
		l.countLessee(task.Id, sign)
	}
}

// replaceLoad completes the replacement of old by task, after countTask of both. It takes the arguments of ReplaceLeasedLoad.
func (l *leaseLayer) replaceLoad(old, task *ledgerpb.Task, cellName string) {
	if len(l.lessees)+l.lenderCount == 0 {
		l.budget = nil
		return
	}
	if l.budget == nil {
		budget := timeline.New()
		l.budget = &budget
	}
	ReplaceLeasedLoad(l.budget, old, task, cellName)
}

// checkLeases returns an error if the cell's leases need more than its reservations leave free or lend.
func (c *Cell) checkLeases(now int64) error {
	if !c.HasLeases() {
		return nil
	}
	if fitsDraw, _ := c.Timeline.CheckLayer(c.leases.budget, now); fitsDraw {
		return nil
	}
	for grant := range c.leases.listGrants(now) {
		grant.Load = timeline.Load{Power: grant.Load.Power, Heat: grant.Load.Heat}
		if shortfall, time := c.Timeline.FindShortfall(grant); shortfall.IsFound() {
			return fmt.Errorf("leases: %w", describeShortfall(c, time, shortfall))
		}
	}
	return nil
}
