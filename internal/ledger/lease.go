package ledger

import (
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
	budget             *timeline.Timeline
	count, lenderCount int
	footprint          timeline.Load
	// evictionCount counts the other instances for which HasScheduledEviction holds.
	evictionCount int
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

// HasLeases reports whether an instance on the cell has a lease.
func (c *Cell) HasLeases() bool { return c.leases.count > 0 }

// HasRevocableInstances reports whether IsRevocable holds for a task of the cell.
func (c *Cell) HasRevocableInstances() bool { return c.leases.count+c.leases.evictionCount > 0 }

// GetAdmissibleFootprint returns the footprint that a reservation can take at present: the vacant and the leased one.
func (c *Cell) GetAdmissibleFootprint() timeline.Load {
	if c.leases.count == 0 {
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

// countTask adds task, an instance on the layer's cell or moving to it, multiplied by sign, which is 1 or -1.
func (l *leaseLayer) countTask(task *ledgerpb.Task, cellName string, sign int64) {
	isRevocable := task.Cell == cellName && IsRevocable(task)
	isLessee := isRevocable && task.Lease != nil
	if isRevocable && !isLessee {
		l.evictionCount += int(sign)
	}
	if !isLessee && !IsLending(task) {
		return
	}
	if l.budget == nil {
		budget := timeline.New()
		l.budget = &budget
	}
	AddLeasedLoad(l.budget, task, cellName, sign)
	if IsLending(task) {
		l.lenderCount += int(sign)
	}
	if isLessee {
		footprint := GetInstanceFootprint(task.Spec).Times(sign)
		l.count, l.footprint = l.count+int(sign), l.footprint.Plus(footprint)
		l.budget.Add(0, timeline.Forever, footprint)
	}
	if l.count+l.lenderCount == 0 {
		l.budget = nil
	}
}

// checkLeases returns an error if the cell's leases need more than its reservations leave free or lend.
func (c *Cell) checkLeases(now int64) error {
	if c.leases.count == 0 {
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
