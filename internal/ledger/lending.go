package ledger

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// An instance lends the part of its profile that exceeds its needed power. That is a negative load in the lease layer, so it
// serves only leases. The ledger's figures are a plan: the agent alone knows the present draw, and takes power from the leases first.

// IsBorrowing reports whether the task has a lease although it is entitled to a reservation.
func IsBorrowing(task *ledgerpb.Task) bool { return task.GetLease().GetIsBorrowed() }

// GetMinNeededPower returns the least power that a job keeps on a cell with devices, which may be nil. It bounds the power that
// a cell's jobs declare, as a multiple of its limit. It includes the whole power of the job's devices, which no cap lowers.
func GetMinNeededPower(spec *ledgerpb.Spec, devices *ledgerpb.Devices) int64 {
	devicePower := min(spec.Power, GetDevicePower(devices, spec))
	return devicePower + timeline.DivideUp(spec.Power-devicePower, 3)
}

// GetNeededLoad returns the part of granted, a load of the task's profile, that its job needs.
func GetNeededLoad(task *ledgerpb.Task, granted timeline.Load) timeline.Load {
	if task.NeededPower == 0 || granted.Power <= task.NeededPower {
		return granted
	}
	return timeline.Load{Power: task.NeededPower, Heat: timeline.DivideUp(granted.Heat*task.NeededPower, granted.Power)}
}

// IsLending reports whether the task, which may be nil, has an instance that needs less than it declares.
func IsLending(task *ledgerpb.Task) bool { return IsStarted(task) && task.NeededPower != 0 }

// AddLeasedLoad adds to budget, multiplied by sign, the power and heat that task has in the lease layer of the named cell, which is its cell
// or move target: what it needs of its lease, or the negative of what it does not need of its reservation.
func AddLeasedLoad(budget *timeline.Timeline, task *ledgerpb.Task, cellName string, sign int64) {
	segments, isLease := GetProfile(task), task.Lease != nil
	if task.Cell != cellName {
		segments, isLease = task.Move.GetReservation(), false
	}
	for _, segment := range segments {
		granted := timeline.Load{Power: segment.Power, Heat: segment.Heat}
		load := GetNeededLoad(task, granted)
		if !isLease {
			load = load.Minus(granted)
		}
		budget.Add(segment.Start, segment.End, load.Times(sign))
	}
}

// HasLenders reports whether IsLending holds for a task of the cell.
func (c *Cell) HasLenders() bool { return c.leases.lenderCount > 0 }

// GetSpareLoad returns what a new lease could have at time.
func (c *Cell) GetSpareLoad(time int64) timeline.Load {
	free := c.Timeline.At(time).Free()
	if c.leases.budget == nil {
		return free
	}
	return free.Minus(c.leases.budget.At(time).Reserved)
}

// FindNextSpareChange returns the first time after time at which GetSpareLoad may change, or timeline.Forever. The cell has lenders.
func (c *Cell) FindNextSpareChange(time int64) int64 {
	next := int64(timeline.Forever)
	for _, steps := range [...][]timeline.Step{c.Timeline.Steps(time), c.leases.budget.Steps(time)} {
		if len(steps) > 1 {
			next = min(next, steps[1].Start)
		}
	}
	return next
}

// CopySpareBudget sets budget to the reservations and the lease layer from now on, in which a new lease must fit.
func (c *Cell) CopySpareBudget(budget *timeline.Timeline, now int64) {
	budget.CopySum(&c.Timeline, c.leases.getBudget(), now, timeline.NoMinimum)
}
