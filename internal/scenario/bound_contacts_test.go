package scenario

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func newGroundGap(platformIndex int, start, end float64) *Link {
	return &Link{Header: Header{At: start}, Kind: LinkGround, Platforms: []string{FormatPlatformName(platformIndex)}, IsDown: true, ForSeconds: new(end - start)}
}

func TestContactBoundOfSmallScenarios(t *testing.T) {
	// Each task needs a quarter of the fleet's 3,600 W from its arrival to its deadline.
	listTasks := func(count int, at float64, platforms ...string) (events []Event) {
		for index := range count {
			task := newTask(strconv.Itoa(index), at, 900, 10, 10)
			task.Platforms = platforms
			events = append(events, task)
		}
		return events
	}
	for name, test := range map[string]struct {
		events                     []Event
		expected, expectedContacts float64
	}{
		"no gap":                  {listTasks(4, 20), 36_000, 36_000},
		"arrivals before the gap": {append(listTasks(4, 20), newGroundGap(0, 20, 60)), 36_000, 36_000},
		"arrivals in the gap":     {append(listTasks(4, 20), newGroundGap(0, 10, 60)), 36_000, 18_000},
		"no platform in contact":  {append(listTasks(4, 20), newGroundGap(0, 10, 60), newGroundGap(1, 10, 21)), 36_000, 0},
		"pinned in the gap":       {append(listTasks(1, 20, "p0"), newGroundGap(0, 10, 60)), 9_000, 0},
	} {
		bound := computeTestBound(t, NewFleet(2, 1), 120, test.events...)
		if math.Abs(bound.WattSeconds-test.expected) > 0.01 || math.Abs(bound.WithContacts-test.expectedContacts) > 0.01 {
			t.Errorf("%s: bounds = %g and %g, expected %g and %g", name, bound.WattSeconds, bound.WithContacts, test.expected, test.expectedContacts)
		}
	}
}

// computeContactMaxFlow returns the most work that fluid jobs can do in whole seconds on platforms of budgetWatts, each with one of gaps, as the minimum over
// every cut of the platforms' seconds. A platform runs no task that arrives in its gap before the gap's end. A task without enough seconds is left out.
func computeContactMaxFlow(tasks []*Submit, gaps []*Link, secondCount int, budgetWatts float64) float64 {
	countSecondsOutside := func(task *Submit, cut int) (count float64) {
		for second := int(task.At); second < int(task.At+task.DeadlineSeconds); second++ {
			for platformIndex, gap := range gaps {
				isKnown := task.At <= gap.At || float64(second) >= gap.At+*gap.ForSeconds
				if isKnown && cut>>(platformIndex*secondCount+second)&1 == 0 {
					count++
					break
				}
			}
		}
		return count
	}
	minimum := math.Inf(1)
	for cut := range 1 << (len(gaps) * secondCount) {
		capacity := 0.0
		for index := range len(gaps) * secondCount {
			capacity += budgetWatts * float64(cut>>index&1)
		}
		for _, task := range tasks {
			if countSecondsOutside(task, 0) >= task.DurationSeconds {
				capacity += task.PowerWatts * min(task.DurationSeconds, countSecondsOutside(task, cut))
			}
		}
		minimum = min(minimum, capacity)
	}
	return minimum
}

func TestContactBoundIsAtLeastAndCloseToTheExactFluidOptimum(t *testing.T) {
	const platformCount, secondCount = 2, 6
	var plainSum, boundSum, optimumSum float64
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var tasks []*Submit
		var gaps []*Link
		var events []Event
		for platformIndex := range platformCount {
			start := random.IntN(secondCount - 2)
			gap := newGroundGap(platformIndex, float64(start), float64(start+2+random.IntN(secondCount-start-1)))
			gaps, events = append(gaps, gap), append(events, gap)
		}
		for index := range 8 + random.IntN(24) {
			at := random.IntN(secondCount)
			window := 1 + random.IntN(secondCount-at)
			task := newTask(strconv.Itoa(index), float64(at), float64(100+random.IntN(800)), float64(1+random.IntN(window)), float64(window))
			tasks, events = append(tasks, task), append(events, task)
		}
		bound, optimum := computeTestBound(t, NewFleet(platformCount, 1), secondCount, events...), computeContactMaxFlow(tasks, gaps, secondCount, 1800)
		if bound.WithContacts < optimum-0.01 {
			t.Errorf("seed %d: bound = %g, below the optimum %g", seed, bound.WithContacts, optimum)
		}
		plainSum, boundSum, optimumSum = plainSum+bound.WattSeconds, boundSum+bound.WithContacts, optimumSum+optimum
	}
	if t.Logf("bound / optimum = %.4f, and %.4f without contacts", boundSum/optimumSum, plainSum/optimumSum); boundSum > 1.05*optimumSum {
		t.Errorf("the bounds total %g, expected within 5%% of the optimum %g", boundSum, optimumSum)
	}
}
