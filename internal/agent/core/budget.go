package core

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
)

const (
	// While data is arriving, jobs leave the heat for at least 1/minReceiveDivisor
	// of the link rate, so that a full cell still stores checkpoints.
	minReceiveDivisor = 16
	// receiveMarginPercent of the free heat stays unused, for the bursts of a token bucket.
	receiveMarginPercent = 10
)

// Reading is what a cell senses.
type Reading struct {
	// Power and Heat are the limits less the safety share.
	Power, Heat int64
	// LinkRate is the backplane's rate in bytes per second.
	LinkRate int64
	// TransferHeat is the heat of receiving at LinkRate.
	TransferHeat int64
}

type load struct{ power, heat int64 }

func (l load) add(other load) load      { return load{l.power + other.power, l.heat + other.heat} }
func (l load) subtract(other load) load { return load{l.power - other.power, l.heat - other.heat} }
func (l load) fitsIn(limit load) bool   { return l.power <= limit.power && l.heat <= limit.heat }

// scaleTo returns l at a lower power, with the heat rounded up.
func (l load) scaleTo(power int64) load {
	return load{power, (l.heat*power + l.power - 1) / l.power}
}

// budget divides the sensed limits. Jobs come first, by priority, and
// transfers receive at the rate that the remaining heat allows.
type budget struct {
	reading Reading
	// demand and granted are the totals of the jobs.
	demand, granted load
	draw            Draw
}

// SetReading sets the sensed limits.
func (c *Cell) SetReading(reading Reading) { c.budget.reading = reading }

// updateDemand sets what the job's profile grants now, and wakes the job when that changes.
func (c *Cell) updateDemand(j *job) {
	var demand load
	if j.phase == phaseRunning && !j.isPausedForMove() {
		ledgerTime := c.getLedgerTime()
		for _, segment := range j.task.Reservation {
			if segment.End <= ledgerTime {
				continue
			}
			if segment.Start > ledgerTime {
				j.wakeBy(segment.Start - c.clockOffset)
			} else {
				demand = load{segment.Power, segment.Heat}
				j.wakeBy(segment.End - c.clockOffset)
			}
			break
		}
	}
	if demand.power == 0 {
		demand = load{}
	}
	c.setDemand(j, demand)
}

func (c *Cell) setDemand(j *job, demand load) {
	c.budget.demand = c.budget.demand.add(demand).subtract(j.demand)
	j.demand = demand
}

// enforceLimits grants power to the jobs, and the remaining heat to reception.
func (c *Cell) enforceLimits() {
	b := &c.budget
	limit := load{b.reading.Power, b.reading.Heat}
	if c.store.receptionCount > 0 {
		limit.heat = max(0, limit.heat-b.reading.TransferHeat/minReceiveDivisor)
	}
	if b.demand.fitsIn(limit) {
		c.applyGrants(c.visitedJobs, nil)
		if b.granted != b.demand { // A cut has ended.
			c.applyGrants(c.jobs, nil)
		}
	} else {
		jobs := slices.DeleteFunc(slices.Clone(c.jobs), func(j *job) bool { return j.demand == load{} && j.granted == load{} })
		c.applyGrants(jobs, shed(jobs, limit))
	}
	draw := Draw{Power: b.granted.power, Heat: b.granted.heat, ReceiveRate: b.reading.LinkRate}
	usableHeat := (b.reading.Heat - b.granted.heat) * (100 - receiveMarginPercent) / 100
	if freeHeat := b.reading.Heat - b.granted.heat; freeHeat < b.reading.TransferHeat {
		draw.ReceiveRate = b.reading.LinkRate * usableHeat / b.reading.TransferHeat
	}
	if draw != b.draw {
		b.draw = draw
		c.effects.SetDraw(draw)
	}
}

// applyGrants gives each job its entry in grants, or its demand if grants is
// nil. Decreases come first, so the draw is never above both the old and the new total.
func (c *Cell) applyGrants(jobs []*job, grants []load) {
	for _, isDecrease := range [...]bool{true, false} {
		for index, j := range jobs {
			granted := j.demand
			if grants != nil {
				granted = grants[index]
			}
			if granted != j.granted && (granted.power < j.granted.power) == isDecrease {
				c.grantPower(j, granted)
			}
		}
	}
}

func (c *Cell) grantPower(j *job, granted load) {
	if granted == j.granted {
		return
	}
	c.visitJob(j)
	isSuspension, isResumption := granted.power == 0, j.granted.power == 0
	c.budget.granted = c.budget.granted.add(granted).subtract(j.granted)
	j.granted = granted
	if granted != j.demand {
		j.progressAt = max(j.progressAt, c.now+firstProgressDelay)
	}
	if ledger.NeedsObject(j.origin.Spec) {
		c.effects.SetPowerShare(j.id, float64(granted.power)/float64(j.origin.Spec.Power))
	}
	if isSuspension && j.phase == phaseRunning && !j.isPausedForMove() {
		j.isSuspended = true
		c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_PAUSED})
	} else if isResumption && j.isSuspended {
		j.isSuspended = false
		c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_RESUMED})
	}
}

// shed sorts jobs by precedence, and returns their grants within limit. Within
// a priority class, every job gets its minimum before any gets more.
func shed(jobs []*job, limit load) []load {
	slices.SortStableFunc(jobs, func(a, b *job) int {
		first, second := a.origin.Spec, b.origin.Spec
		return cmp.Or(cmp.Compare(second.Priority, first.Priority),
			compareBooleans(second.ForbidSuspension, first.ForbidSuspension), cmp.Compare(first.Deadline, second.Deadline))
	})
	grants := make([]load, len(jobs))
	for start, end := 0, 0; start < len(jobs); start = end {
		for end < len(jobs) && jobs[end].origin.Spec.Priority == jobs[start].origin.Spec.Priority {
			end++
		}
		for index := start; index < end; index++ {
			if j := jobs[index]; j.demand.power > 0 {
				minimum := j.demand.scaleTo(min(j.demand.power, cmp.Or(j.origin.Spec.MinPower, j.demand.power)))
				if minimum.fitsIn(limit) {
					grants[index], limit = minimum, limit.subtract(minimum)
				}
			}
		}
		for index := start; index < end; index++ {
			if demand := jobs[index].demand; grants[index].power > 0 {
				limit = limit.add(grants[index])
				power := min(demand.power, limit.power)
				if demand.heat > 0 {
					power = min(power, limit.heat*demand.power/demand.heat)
				}
				grants[index] = demand.scaleTo(power)
				limit = limit.subtract(grants[index])
			}
		}
	}
	return grants
}

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
