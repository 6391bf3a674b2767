package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// In a long backlog, nine of ten plans of preemption would fail, each after it has read and refitted the tasks of a cell.
// A sum predicts that: the work that the cell's limits allow by some time, less what its tasks cannot postpone beyond it.
// The sums are in watts and watt-milliseconds.

// obligation summarizes a task's reservation, as if its work were spread evenly from start to end.
type obligation struct {
	id               uint64
	start, end, work int64
	// dueAt is the latest end of a profile that postpones the task.
	dueAt       int64
	power, heat int32
	canRelocate bool
}

// obligationIndex holds the obligations of a cell. It exists only from a search on that cell until obligationLifetime after the last.
type obligationIndex struct {
	obligations []obligation
	usedAt      int64
}

// countTask adds or removes the task, as sign is 1 or -1. x may be nil.
func (x *obligationIndex) countTask(task *ledgerpb.Task, sign int64) {
	switch {
	case x == nil || len(task.Reservation) == 0 || ledger.IsOverrunning(task):
	case sign > 0:
		x.obligations = append(x.obligations, newObligation(task))
	default:
		index, last := slices.IndexFunc(x.obligations, func(entry obligation) bool { return entry.id == task.Id }), len(x.obligations)-1
		x.obligations[index] = x.obligations[last]
		x.obligations = x.obligations[:last]
	}
}

func newObligation(task *ledgerpb.Task) obligation {
	spec, end := task.Spec, lifecycle.GetReservationEnd(task)
	start := min(max(task.Reservation[0].Start, task.WorkTime), end-1)
	result := obligation{
		id: task.Id, start: start, end: end, work: ledger.SumWork(task.Reservation, start, end) / 1000, dueAt: end,
		power: int32(min(estimates.ToWatts(spec.Power), maxSummedWatts)), heat: int32(min(spec.Heat/1000, maxSummedWatts)),
	}
	if ledger.IsStarted(task) && task.Move == nil && !spec.ForbidSuspension && spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL {
		result.canRelocate = len(spec.Platforms) == 0
		if spec.Deadline-end > minRun {
			result.dueAt = spec.Deadline - lifecycle.MinFinishMargin
		}
	}
	return result
}

// maxSummedWatts and maxPlanHorizon keep the sums from overflowing.
const maxSummedWatts = 1 << 20

func (c *cellEntry) getObligations(now int64) []obligation {
	if c.obligations == nil {
		c.obligations = &obligationIndex{}
		for task := range c.Tasks() {
			if task.Cell == c.name {
				c.obligations.countTask(task, 1)
			}
		}
	}
	c.obligations.usedAt = now
	return c.obligations.obligations
}

func (c *cellEntry) expireObligations(now int64) {
	if c.obligations != nil && now > c.obligations.usedAt+obligationLifetime {
		c.obligations = nil
	}
}

// horizon is a time by which the work on a cell is summed. power and heat are what remains of the limits' integrals until then.
type horizon struct{ time, power, heat int64 }

// hasSpareWork reports whether the cell's tasks can probably yield enough for demand, by the end of demand and by some later times.
// Tasks of at most relocatedPower may leave the cell.
func (c *cellEntry) hasSpareWork(now int64, demand *timeline.Demand, relocatedPower int64) bool {
	length := min(demand.End-now, maxPlanHorizon)
	horizons := [...]horizon{{time: now + length}, {time: now + length*3/2}, {time: now + 2*length}, {time: now + 4*length}}
	c.integrateLimits(now, horizons[:])
	neededPower := demand.Work/1000 + horizons[0].power/100*unusablePercent
	neededHeat := timeline.MulDiv(demand.Work/1000, demand.Load.Heat, demand.Load.Power) + horizons[0].heat/100*unusablePercent
	for _, task := range c.getObligations(now) {
		if task.end <= now || task.canRelocate && 1000*int64(task.power) <= relocatedPower {
			continue
		}
		work := timeline.MulDiv(task.work, task.end-max(now, task.start), task.end-task.start)
		for index := range horizons {
			if dueWork := work - int64(task.power)*min(max(0, task.dueAt-horizons[index].time), maxPlanHorizon); dueWork > 0 {
				horizons[index].power -= dueWork
				horizons[index].heat -= timeline.MulDiv(dueWork, int64(task.heat), int64(task.power))
			}
		}
	}
	return !slices.ContainsFunc(horizons[:], func(spare horizon) bool {
		return spare.power < neededPower || demand.Load.Heat > 0 && spare.heat < neededHeat
	})
}

// integrateLimits sets the power and the heat of horizons, which are in ascending order of time.
func (c *cellEntry) integrateLimits(now int64, horizons []horizon) {
	limits, sum := c.GetCustomerLimits(), horizon{time: now}
	for index := range horizons {
		for len(limits) > 0 && sum.time < horizons[index].time {
			limit, end := &limits[0].Load, horizons[index].time
			if len(limits) > 1 && limits[1].Start <= end {
				limits, end = limits[1:], max(now, limits[1].Start)
			}
			sum = horizon{end, sum.power + min(limit.Power/1000, maxSummedWatts)*(end-sum.time), sum.heat + min(limit.Heat/1000, maxSummedWatts)*(end-sum.time)}
		}
		horizons[index].power, horizons[index].heat = sum.power, sum.heat
	}
}
