package core

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// While data is arriving, jobs above their minimum power leave the heat for 1/minReceiveDivisor of the link rate.
	minReceiveDivisor = 16
	// overheadRequestPercent of Reading.OverheadHeat is for requests. The rest is for bursts and handshakes.
	overheadRequestPercent = 80
	// receiveMarginPercent of the free heat stays unused, for the bursts of a token bucket.
	receiveMarginPercent = 10
	// heatPollInterval is how often a cell that waits for heat to decay looks again.
	heatPollInterval = 100
)

// HeatDecayTime is for how long received bytes count toward a cell's heat.
const HeatDecayTime = 1_200

// Reading is what a cell senses.
type Reading struct {
	// Power and Heat are the limits less the safety share.
	Power, Heat int64
	// LinkRate is the backplane's rate in bytes per second.
	LinkRate int64
	// TransferHeat is the heat of receiving at LinkRate.
	TransferHeat int64
	// OverheadHeat is reserved for reception besides Heat, so that a full cell still stores checkpoints.
	OverheadHeat int64
	// IsDegraded means that the cell is about to fail.
	IsDegraded bool
}

type load struct{ power, heat int64 }

func (l load) add(other load) load      { return load{l.power + other.power, l.heat + other.heat} }
func (l load) subtract(other load) load { return load{l.power - other.power, l.heat - other.heat} }
func (l load) fitsIn(limit load) bool   { return l.power <= limit.power && l.heat <= limit.heat }

// scaleTo returns l at a lower power, with the heat rounded up.
func (l load) scaleTo(power int64) load {
	return load{power, (l.heat*power + l.power - 1) / l.power}
}

// scaleToFit returns l, whose power is positive, at the highest power that fits in limit.
func (l load) scaleToFit(limit load) load {
	power := min(l.power, limit.power)
	if l.heat > 0 {
		power = min(power, limit.heat*l.power/l.heat)
	}
	return l.scaleTo(power)
}

// budget divides the sensed limits. Jobs come first, by priority, and
// transfers receive at the rate that the remaining heat allows.
type budget struct {
	reading Reading
	// demand, granted and drawn are the totals of the jobs.
	demand, granted, drawn load
	draw                   Draw
	wakeAt                 int64

	drains                 []deviceDrain
	recentBytes, portLimit int64
	// freeHeat is what the jobs left at the last grant.
	freeHeat int64
}

// computeTransferHeat returns the heat of receiving byteCount in a second.
func (r Reading) computeTransferHeat(byteCount int64) int64 {
	return r.TransferHeat * min(byteCount, r.LinkRate) / max(1, r.LinkRate)
}

// SetReading sets the sensed limits.
func (c *Cell) SetReading(reading Reading) { c.budget.reading = reading }

// SetRecentBytes sets the bytes that the cell has received in the last HeatDecayTime, or has requested and awaits.
func (c *Cell) SetRecentBytes(byteCount int64) { c.budget.recentBytes = byteCount }

// SetPortLimit sets the bytes a second that the cell's port may still accept. Jobs leave their heat, although they may never arrive.
func (c *Cell) SetPortLimit(byteCount int64) { c.budget.portLimit = byteCount }

// GetFreeHeat returns the heat that the jobs leave for reception, once they have every increase that waits for heat to decay.
func (c *Cell) GetFreeHeat() int64 { return c.budget.freeHeat }

// IsShedding reports whether any job gets less than its profile grants.
func (c *Cell) IsShedding() bool { return c.budget.granted != c.budget.demand }

// updateDemand sets what the job's profile grants now, and wakes the job when that changes.
func (c *Cell) updateDemand(j *job) {
	var demand load
	if j.phase == phaseRunning && !j.isPausedForMove() && !j.isHeldForMove() {
		ledgerTime := c.getLedgerTime()
		for _, segment := range ledger.GetProfile(j.task) {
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
	c.publishTimeLimit(j)
}

func (c *Cell) setDemand(j *job, demand load) {
	demand = c.setEntitlement(j, demand)
	if demand.power == 0 && j.demand.power > 0 {
		c.recordDrain(j)
	}
	c.budget.demand = c.budget.demand.add(demand).subtract(j.demand)
	j.demand = demand
}

// enforceLimits grants power to the jobs, and the remaining heat to reception.
func (c *Cell) enforceLimits() {
	b := &c.budget
	b.wakeAt = Never
	limit := load{b.reading.Power, b.reading.Heat}
	preferredHeat := limit.heat
	if c.store.receptionCount > 0 {
		preferredHeat = max(0, limit.heat-b.reading.TransferHeat/minReceiveDivisor)
	}
	// Heat that has not decayed delays an increase, but takes nothing from a job.
	recentHeat := b.reading.computeTransferHeat(max(b.recentBytes, b.portLimit))
	presentLimit := c.subtractDrains(load{limit.power, min(limit.heat, max(b.granted.heat, b.reading.Heat-recentHeat))})
	jobHeat, isIncreaseDelayed := b.demand.heat, false
	if b.demand.fitsIn(presentLimit) && b.demand.heat <= preferredHeat {
		c.applyGrants(c.visitedJobs, nil)
		if c.IsShedding() { // A cut has ended.
			c.applyGrants(c.jobs.all, nil)
		}
	} else {
		jobs := slices.DeleteFunc(slices.Clone(c.jobs.all), func(j *job) bool { return j.demand == load{} && j.granted == load{} })
		grants := computeSheddingGrants(jobs, limit)
		jobHeat = throttleGrants(jobs, grants, preferredHeat)
		presentGrants := grants
		if isIncreaseDelayed = !sumLoads(grants).fitsIn(presentLimit); isIncreaseDelayed {
			// Increases wait, so that a new job does not displace one that runs.
			presentGrants = capGrants(jobs, grants, presentLimit, len(b.drains) > 0)
			b.wakeAt = c.now + heatPollInterval
			// Reception must not keep the heat that a drain leaves to the waiting jobs.
			jobHeat = min(limit.heat, jobHeat+c.sumDrains().heat)
		}
		c.applyGrants(jobs, presentGrants)
		for index, j := range jobs {
			j.isGrantDelayed = grants[index].power > 0 && presentGrants[index].power == 0
		}
	}
	b.freeHeat = b.reading.Heat - jobHeat
	draw := Draw{
		Power: b.drawn.power, Heat: b.drawn.heat,
		ReceiveRate: b.computeReceiveRate(isIncreaseDelayed), SendRate: c.computeSendRate(),
	}
	if draw != b.draw {
		b.draw = draw
		c.effects.SetDraw(draw)
	}
}

// computeReceiveRate returns the rate whose heat fits in freeHeat, or in the overhead. If isIncreaseDelayed, a job
// waits for the heat of the recent bytes to decay, so the rate leaves room for that heat too.
func (b *budget) computeReceiveRate(isIncreaseDelayed bool) int64 {
	freeHeat := b.freeHeat
	if freeHeat >= b.reading.TransferHeat {
		return b.reading.LinkRate
	}
	if freeHeat < b.reading.OverheadHeat {
		return b.reading.LinkRate * min(b.reading.OverheadHeat*overheadRequestPercent/100, b.reading.TransferHeat) / b.reading.TransferHeat
	}
	if isIncreaseDelayed {
		freeHeat = max(0, freeHeat-b.reading.computeTransferHeat(b.recentBytes))
	}
	return b.reading.LinkRate * (freeHeat * (100 - receiveMarginPercent) / 100) / b.reading.TransferHeat
}

// throttleGrants lowers grants, the last first, until their heat is at most maxHeat, and returns that heat.
// It takes no job below its minimum power: no reservation holds the heat of reception, so that must not suspend one.
func throttleGrants(jobs []*job, grants []load, maxHeat int64) int64 {
	heat := sumLoads(grants).heat
	for index := len(jobs) - 1; index >= 0 && heat > maxHeat; index-- {
		if j, grant := jobs[index], grants[index]; grant.heat > 0 {
			power := j.demand.scaleToFit(load{grant.power, max(0, grant.heat+maxHeat-heat)}).power
			grants[index] = j.demand.scaleTo(max(power, j.getMinimumPower()))
			heat += grants[index].heat - grant.heat
		}
	}
	return heat
}

func sumLoads(loads []load) (total load) {
	for _, l := range loads {
		total = total.add(l)
	}
	return total
}

// capGrants returns grants without the increases that do not fit in limit. With allowsPart, a job gets the part that fits, if that
// reaches its minimum. That is for a device's drain: heat decays within about a second, and each step of it would change the grant.
func capGrants(jobs []*job, grants []load, limit load, allowsPart bool) []load {
	capped := slices.Clone(grants)
	for index, j := range jobs {
		if j.granted.fitsIn(grants[index]) {
			capped[index] = j.granted
		}
	}
	total := sumLoads(capped)
	if !total.fitsIn(limit) { // A segment has more heat for less power.
		return computeSheddingGrants(jobs, limit)
	}
	for index, grant := range grants {
		if raised := total.add(grant).subtract(capped[index]); raised.fitsIn(limit) {
			capped[index], total = grant, raised
		} else if allowsPart {
			others := total.subtract(capped[index])
			if part := grant.scaleToFit(limit.subtract(others)); part.power >= max(jobs[index].getMinimumPower(), capped[index].power) {
				capped[index], total = part, others.add(part)
			}
		}
	}
	return capped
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
	c.budget.drawn = c.budget.drawn.add(computeDraw(j.origin.Spec, granted)).subtract(computeDraw(j.origin.Spec, j.granted))
	j.granted = granted
	if granted != j.demand {
		j.progressAt = max(j.progressAt, c.now+firstProgressDelay)
	}
	if !isSuspension && c.checkInterruption(j) {
		j.wakeBy(c.now + 1) // enforceContinuity then ends the instance, whose driver gets no power.
		return
	}
	if ledger.NeedsObject(j.origin.Spec) {
		c.setDriverPower(j)
	}
	if isSuspension && j.isLive() && !j.isPausedForMove() {
		if !j.isSuspended {
			j.isSuspended, j.suspendedAt = true, c.now
		}
		if c.checkInterruption(j) {
			j.wakeBy(c.now + 1)
		}
		j.grace.stopCounting(c.now)
		c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_PAUSED})
	} else if isResumption && j.isSuspended {
		j.isSuspended = false
		c.recordEvent(j, &umbrav1.JobEvent{Kind: umbrav1.JobEventKind_JOB_EVENT_KIND_RESUMED})
	}
}

// computeSheddingGrants sorts jobs by precedence, and returns their grants within limit. Within
// a shedding class, every job gets its minimum before any gets more.
func computeSheddingGrants(jobs []*job, limit load) []load {
	keys, order := make([]ledger.SheddingKey, len(jobs)), make([]int, len(jobs))
	for index, j := range jobs {
		keys[index], order[index] = j.getSheddingKey(), index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(keys[b].Compare(keys[a]), a-b) })
	unsorted := slices.Clone(jobs)
	for index, source := range order {
		jobs[index] = unsorted[source]
	}
	grants := make([]load, len(jobs))
	for start, end := 0, 0; start < len(jobs); start = end {
		for end < len(jobs) && keys[order[end]].Class == keys[order[start]].Class {
			end++
		}
		for index := start; index < end; index++ {
			if j := jobs[index]; j.demand.power > 0 {
				minimum := j.demand.scaleTo(j.getMinimumPower())
				if minimum.fitsIn(limit) {
					grants[index], limit = minimum, limit.subtract(minimum)
				}
			}
		}
		for index := start; index < end; index++ {
			if demand := jobs[index].demand; grants[index].power > 0 {
				limit = limit.add(grants[index])
				grants[index] = demand.scaleToFit(limit)
				limit = limit.subtract(grants[index])
			}
		}
	}
	return grants
}

// getMinimumPower returns the least of its demand with which the job runs.
func (j *job) getMinimumPower() int64 {
	return min(j.demand.power, cmp.Or(j.origin.Spec.MinPower, j.demand.power))
}

// getRecord returns the last record of the task of an instance that has been started.
func (j *job) getRecord() *ledgerpb.Task { return cmp.Or(j.task, j.origin) }

func (j *job) getSheddingKey() ledger.SheddingKey {
	return ledger.NewSheddingKey(j.getRecord(), ledger.GetRank(j.getRecord()))
}
