package timeline

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// horizon is the last time at which the tests change a timeline.
const horizon = 200

// naiveTimeline has one step for each unit of time.
type naiveTimeline [horizon + 1]Step

func drawLoad(random *rand.Rand, limit int64) Load {
	return Load{Power: random.Int64N(limit), Heat: random.Int64N(limit)}
}

func drawFootprint(random *rand.Rand, limit int64) Load {
	return Load{footprint: Footprint{Memory: random.Int64N(limit), Storage: random.Int64N(limit), Slots: random.Int64N(limit)}}
}

// changeBoth applies one random change to both timelines.
func changeBoth(random *rand.Rand, timeline *Timeline, naive *naiveTimeline) {
	start := random.Int64N(horizon)
	end := start + random.Int64N(horizon-start+1)
	if random.IntN(4) == 0 {
		before, after := drawLoad(random, 200).Plus(drawFootprint(random, 200)), drawLoad(random, 200).Plus(drawFootprint(random, 200))
		timeline.SetLimits([]Limit{{start, before}, {end + 1 - end/horizon, after}})
		for time := range naive {
			if naive[time].Limit = before; int64(time) >= end+1-end/horizon {
				naive[time].Limit = after
			}
		}
		return
	}
	load := drawLoad(random, 30).Plus(drawFootprint(random, 15))
	timeline.Add(start, end, load)
	if random.IntN(3) == 0 {
		timeline.Remove(start, end, load)
		return
	}
	for time := start; time < end; time++ {
		naive[time].Reserved = naive[time].Reserved.Plus(load)
	}
}

func TestTimelineMatchesNaiveSteps(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		timeline, naive, now := New(), &naiveTimeline{}, int64(0)
		for range 30 {
			changeBoth(random, &timeline, naive)
			now += random.Int64N(4)
			timeline.Trim(now)
			var copied Timeline
			copied.CopyFrom(&timeline, now)
			minimum, overcommitAt := naive[now].Free(), int64(-1)
			for time := now; time <= horizon; time++ {
				if step, copiedStep := timeline.At(time), copied.At(time); !haveEqualLoads(&step, &naive[time]) || !haveEqualLoads(&copiedStep, &naive[time]) {
					t.Fatalf("seed %d: step at %d = %+v, copy %+v, expected %+v", seed, time, timeline.At(time), copied.At(time), naive[time])
				}
				free := naive[time].Free()
				minimum = minimum.Min(free)
				if actual := timeline.MinimumFree(now, time+1); actual != minimum {
					t.Fatalf("seed %d: MinimumFree(%d, %d) = %+v, expected %+v", seed, now, time+1, actual, minimum)
				}
				if overcommitAt < 0 && (free.Power < 0 || free.Heat < 0) {
					overcommitAt = time
				}
			}
			if step, found := timeline.FindOvercommit(now); found != (overcommitAt >= 0) || found && max(now, step.Start) != overcommitAt {
				t.Fatalf("seed %d: FindOvercommit = %+v, %v, expected time %d", seed, step, found, overcommitAt)
			}
			for steps := timeline.Steps(now); len(steps) > 1; steps = steps[1:] {
				if haveEqualLoads(&steps[0], &steps[1]) {
					t.Fatalf("seed %d: adjacent steps are equal: %+v", seed, steps[:2])
				}
			}
		}
	}
}

func TestFitsLimitsPredictsAnOvercommit(t *testing.T) {
	counts := map[bool]int{}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		timeline, from := New(), random.Int64N(horizon)
		for range 10 {
			changeBoth(random, &timeline, &naiveTimeline{})
		}
		var limits []Limit
		for start := random.Int64N(horizon); start < horizon+20; start += 1 + random.Int64N(horizon) {
			limits = append(limits, Limit{start, drawLoad(random, 100)})
		}
		fits := timeline.FitsLimits(limits, from)
		timeline.SetLimits(limits)
		if _, found := timeline.FindOvercommit(from); fits == found {
			t.Fatalf("seed %d: FitsLimits = %v, expected %v", seed, fits, !found)
		}
		counts[fits]++
	}
	if min(counts[false], counts[true]) < 100 {
		t.Errorf("counts by result = %v, expected at least 100 of each", counts)
	}
}

// findNaiveEnd returns when a rigid job that runs in every unit of time that fits it ends, or Forever.
func findNaiveEnd(naive *naiveTimeline, demand *Demand) int64 {
	remaining := demand.Work
	for time := demand.Start; time < demand.End; time++ {
		if !demand.Footprint.FitsIn(naive[time].Free()) {
			remaining = demand.Work
		} else if demand.Load.FitsIn(naive[time].Free()) {
			remaining -= demand.Load.Power
		} else if demand.IsContinuous {
			remaining = demand.Work
		}
		if remaining <= 0 {
			return time + 1
		}
	}
	return Forever
}

func TestFitIsValidAndForRigidJobsEarliest(t *testing.T) {
	foundCount := 0
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 1))
		timeline, naive := New(), &naiveTimeline{}
		for range 12 {
			changeBoth(random, &timeline, naive)
		}
		load, isRigid := drawLoad(random, 60).Plus(Load{Power: 1}), seed%2 == 0
		demand := &Demand{
			Load: load, MinPower: load.Power, Work: 1 + random.Int64N(60*load.Power),
			Start: random.Int64N(50), LatestStart: Forever, End: horizon - random.Int64N(50), IsContinuous: random.IntN(3) == 0,
		}
		if seed%3 == 0 {
			demand.Footprint = drawFootprint(random, 20)
		}
		if !isRigid {
			demand.MinPower, demand.MinRun, demand.LatestStart = 1+random.Int64N(load.Power), random.Int64N(10), demand.Start+random.Int64N(100)
			demand.Headroom = drawLoad(random, 5)
		}
		profile, found := timeline.Fit(demand, nil)
		if expected, _ := timeline.fitStepByStep(demand, nil); found && !slices.Equal(profile, expected) {
			t.Fatalf("seed %d: Fit(%+v) = %+v, expected %+v as without its fast path", seed, demand, profile, expected)
		}
		if expected := findNaiveEnd(naive, demand); isRigid && (found != (expected != Forever) || found && profile[len(profile)-1].End != expected) {
			t.Fatalf("seed %d: Fit(%+v) = %+v, expected the end %d", seed, demand, profile, expected)
		}
		if !found {
			continue
		}
		foundCount++
		if occupation := demand.GetOccupation(profile); !occupation.Load.FitsIn(timeline.MinimumFree(occupation.Start, occupation.End)) {
			t.Fatalf("seed %d: the footprint of %+v is not free throughout %+v", seed, demand, profile)
		}
		work, previousEnd := int64(0), demand.Start
		for index, grant := range profile {
			isOrdered := grant.Start >= previousEnd && grant.End > grant.Start && grant.End <= demand.End && profile[0].Start <= demand.LatestStart
			if !isOrdered || grant.Load.Power < demand.MinPower || grant.Load != demand.ScaleLoad(min(grant.Load.Power, load.Power)) ||
				!grant.Load.FitsIn(timeline.MinimumFree(grant.Start, grant.End)) || index > 0 && demand.IsContinuous && grant.Start != previousEnd {
				t.Fatalf("seed %d: grant %d of %+v breaks %+v", seed, index, profile, demand)
			}
			work, previousEnd = work+grant.Load.Power*(grant.End-grant.Start), grant.End
		}
		if work < demand.Work || work >= demand.Work+load.Power {
			t.Fatalf("seed %d: work = %d, expected %d rounded up", seed, work, demand.Work)
		}
	}
	if foundCount < 5_000 {
		t.Errorf("%d demands fitted, expected at least 5000", foundCount)
	}
}

func TestFitStaysBelowCeilingFromItsStart(t *testing.T) {
	timeline := New()
	timeline.SetLimits([]Limit{{Start: 0, Load: Load{Power: 100, Heat: 100}}})
	demand := &Demand{Load: Load{Power: 80}, MinPower: 40, Work: 80*10 + 50*20, LatestStart: Forever, End: horizon, Ceiling: Ceiling{Start: 10, Power: 50, Heat: 100}}

	profile, found := timeline.Fit(demand, nil)

	if expected := []Grant{{0, 10, Load{Power: 80}}, {10, 30, Load{Power: 50}}}; !found || !slices.Equal(profile, expected) {
		t.Errorf("Fit = %+v, expected %+v", profile, expected)
	}
}

func TestFindShortfallNamesTheResourceAndItsDeficit(t *testing.T) {
	free := Load{Power: 10, Heat: 10, footprint: Footprint{Memory: 10, Storage: -5, Slots: 10}}
	for load, expected := range map[Load]Shortfall{
		{Power: 10, Heat: 10, footprint: Footprint{Memory: 10, Slots: 10}}: noShortfall,
		{Power: 11, Heat: 12}:              {Power, 11, 10},
		{Heat: 12}:                         {Heat, 12, 10},
		{footprint: Footprint{Memory: 13}}: {Memory, 13, 10},
		{footprint: Footprint{Storage: 1}}: {Storage, 1, -5},
		{footprint: Footprint{Slots: 14}}:  {Slots, 14, 10},
	} {
		if actual := load.FindShortfall(free); actual != expected {
			t.Errorf("shortfall of %+v = %+v, expected %+v", load, actual, expected)
		}
	}
}

func TestMulDivSaturates(t *testing.T) {
	for _, test := range []struct{ a, b, c, expected int64 }{{7, 3, 2, 10}, {1e12, 1e12, 1e9, 1e15}, {1e12, 1e12, 1, math.MaxInt64}, {1 << 62, 3, 1, math.MaxInt64}} {
		if actual := MulDiv(test.a, test.b, test.c); actual != test.expected {
			t.Errorf("MulDiv(%d, %d, %d) = %d, expected %d", test.a, test.b, test.c, actual, test.expected)
		}
	}
}
