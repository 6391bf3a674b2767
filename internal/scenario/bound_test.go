package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func newTask(id string, at, powerWatts, durationSeconds, deadlineSeconds float64) *Submit {
	return &Submit{
		Header: Header{At: at}, TaskKey: TaskKey{"tenant", id},
		PowerWatts: powerWatts, HeatWatts: new(0.0), DurationSeconds: durationSeconds, DeadlineSeconds: deadlineSeconds,
	}
}

func computeTestBound(t *testing.T, fleet Fleet, endSeconds float64, events ...Event) Bound {
	t.Helper()
	slices.SortStableFunc(events, func(a, b Event) int { return int(a.GetTime() - b.GetTime()) })
	bound, err := ComputeBound(writeScenario(t, Scenario{fleet, slices.Values(append(events, &End{Header{At: endSeconds}}))}))
	if err != nil {
		t.Fatal(err)
	}
	return bound
}

func TestBoundOfSmallScenarios(t *testing.T) {
	repeatTask := func(count int, change func(*Submit)) (events []Event) {
		for i := range count {
			task := newTask(strconv.Itoa(i), 0, 900, 10, 10)
			change(task)
			events = append(events, task)
		}
		return events
	}
	key := TaskKey{"tenant", "a"}
	// Two cells, each with 1800 W of power and 1700 W of heat for customers.
	for name, test := range map[string]struct {
		events   []Event
		expected float64
	}{
		"a retry counts once":      {[]Event{newTask("a", 0, 100, 10, 20), newTask("a", 1, 100, 10, 20)}, 1000},
		"deadline too near":        {[]Event{newTask("a", 0, 100, 10, 9)}, 0},
		"finish after the end":     {[]Event{newTask("a", 115, 100, 10, 100)}, 0},
		"cancelled in time":        {[]Event{newTask("a", 0, 100, 10, 20), &Cancel{Header{At: 9}, key}}, 0},
		"cancelled too late":       {[]Event{newTask("a", 0, 100, 10, 20), &Cancel{Header{At: 11}, key}}, 1000},
		"never approved":           {[]Event{newTask("a", 0, 1000, 10, 20)}, 0},
		"approved":                 {[]Event{newTask("a", 0, 1000, 10, 20), &Approve{Header{At: 5}, key, true}}, 10_000},
		"larger than a cell":       {[]Event{newTask("a", 0, 1801, 10, 20), &Approve{Header{At: 5}, key, true}}, 0},
		"power within the windows": {repeatTask(10, func(*Submit) {}), 36_000},
		"heat":                     {repeatTask(4, func(task *Submit) { task.HeatWatts = new(1700.0) }), 18_000},
		"pinned":                   {repeatTask(4, func(task *Submit) { task.Platforms = []string{"p1"} }), 18_000},
		"during a ramp":            {append(repeatTask(10, func(*Submit) {}), newPowerLimit("p0", 0, 0.1, 10, 0)), 27_000},
	} {
		if actual := computeTestBound(t, NewFleet(2, 1), 120, test.events...).WattSeconds; math.Abs(actual-test.expected) > 0.01 {
			t.Errorf("%s: bound = %g, expected %g", name, actual, test.expected)
		}
	}
}

// computeMaxFlow returns the most work that fluid jobs can do in whole seconds
// under one budget, as the minimum over every cut of the seconds.
func computeMaxFlow(tasks []*Submit, secondCount int, budgetWatts float64) float64 {
	minimum := math.Inf(1)
	for cut := range 1 << secondCount {
		capacity := 0.0
		for second := range secondCount {
			capacity += budgetWatts * float64(cut>>second&1)
		}
		for _, task := range tasks {
			secondsOutside := 0
			for second := int(task.At); second < int(task.At+task.DeadlineSeconds); second++ {
				secondsOutside += 1 - cut>>second&1
			}
			capacity += task.PowerWatts * min(task.DurationSeconds, float64(secondsOutside))
		}
		minimum = min(minimum, capacity)
	}
	return minimum
}

func TestBoundIsAtLeastAndCloseToTheExactFluidOptimum(t *testing.T) {
	const secondCount = 12
	var boundSum, optimumSum float64
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		var tasks []*Submit
		var events []Event
		for i := range 4 + random.IntN(16) {
			at := random.IntN(secondCount)
			window := 1 + random.IntN(secondCount-at)
			task := newTask(strconv.Itoa(i), float64(at), float64(100+random.IntN(800)), float64(1+random.IntN(window)), float64(window))
			tasks, events = append(tasks, task), append(events, task)
		}
		bound, optimum := computeTestBound(t, NewFleet(1, 1), secondCount, events...).WattSeconds, computeMaxFlow(tasks, secondCount, 1800)
		if bound < optimum-0.01 {
			t.Errorf("seed %d: bound = %g, below the optimum %g", seed, bound, optimum)
		}
		boundSum, optimumSum = boundSum+bound, optimumSum+optimum
	}
	if t.Logf("bound / optimum = %.5f", boundSum/optimumSum); boundSum > 1.01*optimumSum {
		t.Errorf("the bounds total %g, expected within 1%% of the optimum %g", boundSum, optimumSum)
	}
}
