package timeline

import (
	"cmp"
	"math"
	"math/bits"
)

const (
	// MaxGrants bounds the length of a profile that Fit returns.
	MaxGrants = 128
	// exactGrantCount is how many grants of a profile use all the power that is
	// free. Later ones round it down to an eighth of the demand, to stay few.
	exactGrantCount = 8
	// A timeline with more than maxUnfragmentedSteps steps ahead is fragmented. A cell of 60 jobs of hours has about 100.
	maxUnfragmentedSteps = 192
	resolutionDivisor    = 4
)

// Grant is a constant load over [Start, End). A profile is a sequence of grants in ascending order.
type Grant struct {
	Start, End int64
	Load       Load
}

// Demand describes the profiles that a job can follow.
type Demand struct {
	// Load is the job's draw at full power. Heat scales with the granted power.
	Load     Load
	MinPower int64
	// Work is the integral of power that the profile must provide.
	Work int64
	// The profile lies in [Start, End), and its first grant begins by LatestStart.
	Start, LatestStart, End int64
	// MinRun is the shortest run that is worth a suspension after it.
	MinRun int64
	// Resolution, unless it is 0, is for how long more power must stay free on a fragmented timeline before the profile takes it. At a time
	// d after Start, it is at most d/resolutionDivisor. Each short grant would leave shorter gaps for the next profile; see journal/scale-10x.md.
	Resolution int64
	// IsContinuous forbids gaps between grants.
	IsContinuous bool
	// Headroom is left free in every step that the profile uses.
	Headroom Load
	// OptionalHeadroom is the part of Headroom that a job gives up instead of its profile. Fit ignores it.
	OptionalHeadroom Load
	Ceiling          Ceiling
	// Footprint must be free from the first grant to the end of the last, gaps included.
	Footprint Load
	// OccupiedFrom, unless it is 0, is an earlier time from which the job occupies Footprint.
	OccupiedFrom int64
}

// Ceiling lowers the limits that a profile counts on, from Start on. It has no effect if Start is 0.
type Ceiling struct{ Start, Power, Heat int64 }

// ScaleLoad returns the job's load at the given power.
func (d *Demand) ScaleLoad(power int64) Load {
	if power == d.Load.Power {
		return d.Load
	}
	return Load{Power: power, Heat: MulDiv(d.Load.Heat, power, d.Load.Power)}
}

// GetOccupation returns the footprint over the interval in which a job with profile occupies it.
func (d *Demand) GetOccupation(profile []Grant) Grant {
	return Grant{cmp.Or(d.OccupiedFrom, profile[0].Start), profile[len(profile)-1].End, d.Footprint}
}

// findPower returns the highest power that the job can draw in step from start on, or 0.
func (d *Demand) findPower(step *Step, start int64) int64 {
	powerLimit, heatLimit := step.Limit.Power, step.Limit.Heat
	if ceiling := &d.Ceiling; ceiling.Start != 0 && start >= ceiling.Start {
		powerLimit, heatLimit = min(powerLimit, ceiling.Power), min(heatLimit, ceiling.Heat)
	}
	power, freeHeat := min(d.Load.Power, powerLimit-step.Reserved.Power-d.Headroom.Power), heatLimit-step.Reserved.Heat
	if heat := max(0, freeHeat-d.Headroom.Heat); heat < d.Load.Heat && power >= d.MinPower {
		power = min(power, MulDiv(d.Load.Power, heat, d.Load.Heat))
	}
	if power < d.MinPower || freeHeat < 0 && d.Load.Heat > 0 {
		return 0
	}
	return power
}

// findLastingPower returns how much of power, which is free at start, stays free in laterSteps for as long as Resolution requires.
func (d *Demand) findLastingPower(power, start int64, laterSteps []Step) int64 {
	end := start + min(d.Resolution, (start-d.Start)/resolutionDivisor)
	for index := 0; index < len(laterSteps) && laterSteps[index].Start < end && power > 0; index++ {
		power = min(power, d.findPower(&laterSteps[index], max(start, laterSteps[index].Start)))
	}
	return power
}

// lacksDraw reports whether the step has less free power or heat than load.
func (s *Step) lacksDraw(load *Load) bool {
	return s.Limit.Power-s.Reserved.Power < load.Power || max(0, s.Limit.Heat-s.Reserved.Heat) < load.Heat
}

// smoothPower returns the power to grant after a grant of previous, where
// available is free. It changes the level only if it must, or for a real gain.
func (d *Demand) smoothPower(available, previous int64, grantCount int) int64 {
	switch {
	case available == d.Load.Power:
		return available
	case previous > 0 && previous <= available && available-previous < d.Load.Power/4:
		return previous
	case grantCount >= exactGrantCount:
		return max(d.MinPower, available-available%(d.Load.Power/8+1))
	}
	return available
}

// Fit returns a profile for demand within the free load, or false. The profile
// runs as early and as fast as it can. It reuses the storage of profile.
func (t *Timeline) Fit(demand *Demand, profile []Grant) ([]Grant, bool) {
	if demand.OccupiedFrom != 0 && !t.CanReserve(Grant{demand.OccupiedFrom, demand.Start, demand.Footprint}) {
		return profile[:0], false
	}
	// Most demands fit as they are, which takes no division for each step.
	end, load := demand.Start+DivideUp(demand.Work, demand.Load.Power), demand.Load
	load.add(&demand.Headroom)
	load.add(&demand.Footprint)
	if demand.Start <= demand.LatestStart && end <= demand.End && demand.Ceiling.Start == 0 && t.findShortStep(demand.Start, end, &load) == nil {
		return append(profile[:0], Grant{demand.Start, end, demand.Load}), true
	}
	return t.fitStepByStep(demand, profile[:0])
}

func (t *Timeline) fitStepByStep(demand *Demand, profile []Grant) ([]Grant, bool) {
	remaining := demand.Work
	// A run is a sequence of grants without a gap; run indexes the current one.
	run, remainingBeforeRun := 0, remaining
	latest := demand.End - DivideUp(remaining, demand.Load.Power)
	steps, hasFootprint := t.Steps(demand.Start), !demand.Footprint.footprint.isZero()
	minLoad := demand.ScaleLoad(demand.MinPower)
	minLoad.Power += demand.Headroom.Power
	for index, end := 0, demand.Start; index < len(steps); {
		if run == len(profile) && (!hasFootprint || run == 0 && demand.OccupiedFrom == 0) {
			// Before a run, only the power and the heat of a step matter. On a full cell this skips most steps.
			bound := latest
			if run == 0 {
				bound = min(bound, demand.LatestStart)
			}
			for index+1 < len(steps) && end <= bound && steps[index].lacksDraw(&minLoad) {
				index++
				end = steps[index].Start
			}
		}
		step, start := &steps[index], end
		end = Forever
		if index+1 < len(steps) {
			end = steps[index+1].Start
		}
		if start < demand.Ceiling.Start && demand.Ceiling.Start < end {
			end = demand.Ceiling.Start
		} else {
			index++
		}
		if start > latest || len(profile) == 0 && start > demand.LatestStart {
			break
		}
		power := demand.findPower(step, start)
		// Before its first grant, a job that cannot run needs no footprint either.
		if hasFootprint && (power > 0 || len(profile) > 0 || demand.OccupiedFrom != 0) && step.lacksFootprint(&demand.Footprint.footprint) &&
			demand.Footprint.findShortResource(&step.Limit, &step.Reserved) != NoResource {
			if demand.OccupiedFrom != 0 {
				break
			}
			// The job cannot stay on the cell across this step, so it begins after it.
			profile = profile[:0]
			remaining, power = demand.Work, 0
			latest = demand.End - DivideUp(remaining, demand.Load.Power)
		}
		var previous int64
		if run < len(profile) {
			previous = profile[len(profile)-1].Load.Power
		}
		if demand.Resolution > 0 && power > previous && len(steps) > maxUnfragmentedSteps {
			power = max(previous, demand.findLastingPower(power, start, steps[index:]))
		}
		if power == 0 {
			if run < len(profile) && (demand.IsContinuous || start-profile[run].Start < demand.MinRun) {
				profile, remaining = profile[:run], remainingBeforeRun
				latest = demand.End - DivideUp(remaining, demand.Load.Power)
			}
			run, remainingBeforeRun = len(profile), remaining
			continue
		}
		power = demand.smoothPower(power, previous, len(profile))
		if power != previous {
			if len(profile) == MaxGrants {
				break
			}
			profile = append(profile, Grant{Start: start, Load: demand.ScaleLoad(power)})
		}
		grant := &profile[len(profile)-1]
		if needed := DivideUp(remaining, power); needed <= end-start {
			grant.End = start + needed
			return profile, grant.End <= demand.End
		}
		grant.End = end
		remaining -= power * (end - start)
		latest = demand.End - DivideUp(remaining, demand.Load.Power)
	}
	return profile[:0], false
}

// AddGrant reserves grant.
func (t *Timeline) AddGrant(grant Grant) { t.Add(grant.Start, grant.End, grant.Load) }

// RemoveGrant releases a grant that AddGrant reserved.
func (t *Timeline) RemoveGrant(grant Grant) { t.Remove(grant.Start, grant.End, grant.Load) }

// AddProfile reserves every grant of profile.
func (t *Timeline) AddProfile(profile []Grant) {
	for _, grant := range profile {
		t.AddGrant(grant)
	}
}

// RemoveProfile releases a profile that AddProfile reserved.
func (t *Timeline) RemoveProfile(profile []Grant) {
	for _, grant := range profile {
		t.RemoveGrant(grant)
	}
}

// MulDiv returns a x b / c for non-negative a and b and positive c, rounded
// down. It saturates instead of overflowing.
func MulDiv(a, b, c int64) int64 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	if high >= uint64(c) {
		return math.MaxInt64
	}
	quotient, _ := bits.Div64(high, low, uint64(c))
	return int64(min(quotient, math.MaxInt64))
}

// DivideUp returns a / b for non-negative a and positive b, rounded up.
func DivideUp(a, b int64) int64 { return (a + b - 1) / b }
