package timeline

import (
	"math"
	"math/bits"
)

const (
	// MaxGrants bounds the length of a profile that Fit returns.
	MaxGrants = 128
	// exactGrantCount is how many grants of a profile use all the power that is
	// free. Later ones round it down to an eighth of the demand, to stay few.
	exactGrantCount = 8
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
	// IsContinuous forbids gaps between grants.
	IsContinuous bool
	// Headroom is left free in every step that the profile uses.
	Headroom Load
}

// ScaleLoad returns the job's load at the given power.
func (d *Demand) ScaleLoad(power int64) Load {
	if power == d.Load.Power {
		return d.Load
	}
	return Load{power, MulDiv(d.Load.Heat, power, d.Load.Power)}
}

// findPower returns the highest power that the job can draw from free, or 0.
func (d *Demand) findPower(free Load) int64 {
	power := min(d.Load.Power, free.Power-d.Headroom.Power)
	if heat := max(0, free.Heat-d.Headroom.Heat); heat < d.Load.Heat && power >= d.MinPower {
		power = min(power, MulDiv(d.Load.Power, heat, d.Load.Heat))
	}
	if power < d.MinPower || free.Heat < 0 {
		return 0
	}
	return power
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
	// Most demands fit as they are, which takes no division for each step.
	grant := Grant{demand.Start, demand.Start + DivideUp(demand.Work, demand.Load.Power), demand.Load}
	if grant.Start <= demand.LatestStart && grant.End <= demand.End && t.hasRoom(grant.Start, grant.End, grant.Load.Plus(demand.Headroom)) {
		return append(profile[:0], grant), true
	}
	return t.fitStepByStep(demand, profile[:0])
}

func (t *Timeline) fitStepByStep(demand *Demand, profile []Grant) ([]Grant, bool) {
	remaining := demand.Work
	// A run is a sequence of grants without a gap; run indexes the current one.
	run, remainingBeforeRun := 0, remaining
	latest := demand.End - DivideUp(remaining, demand.Load.Power)
	steps := t.Steps(demand.Start)
	for index := range steps {
		start, end := max(steps[index].Start, demand.Start), int64(Forever)
		if index == 0 {
			start = demand.Start
		}
		if index+1 < len(steps) {
			end = steps[index+1].Start
		}
		if start > latest || len(profile) == 0 && start > demand.LatestStart {
			break
		}
		power := demand.findPower(steps[index].Free())
		if power == 0 {
			if run < len(profile) && (demand.IsContinuous || start-profile[run].Start < demand.MinRun) {
				profile, remaining = profile[:run], remainingBeforeRun
				latest = demand.End - DivideUp(remaining, demand.Load.Power)
			}
			run, remainingBeforeRun = len(profile), remaining
			continue
		}
		var previous int64
		if run < len(profile) {
			previous = profile[len(profile)-1].Load.Power
		}
		if power = demand.smoothPower(power, previous, len(profile)); power != previous {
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

// AddProfile reserves every grant of profile.
func (t *Timeline) AddProfile(profile []Grant) {
	for _, grant := range profile {
		t.Add(grant.Start, grant.End, grant.Load)
	}
}

// RemoveProfile releases a profile that AddProfile reserved.
func (t *Timeline) RemoveProfile(profile []Grant) {
	for _, grant := range profile {
		t.Remove(grant.Start, grant.End, grant.Load)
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
