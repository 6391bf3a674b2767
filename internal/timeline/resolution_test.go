package timeline

import "testing"

func TestResolutionSkipsDistantShortGapsOnlyOnAFragmentedTimeline(t *testing.T) {
	// Power is free for the first gapLength of each period, and after the last.
	const period, gapLength = 100, 10
	for name, test := range map[string]struct {
		periodCount, resolution int64
		expectedGrantCount      int
	}{
		"no resolution":    {maxUnfragmentedSteps/2 + 1, 0, maxUnfragmentedSteps/2 + 2},
		"few steps":        {maxUnfragmentedSteps/2 - 1, 2 * gapLength, maxUnfragmentedSteps / 2},
		"gaps long enough": {maxUnfragmentedSteps/2 + 1, gapLength, maxUnfragmentedSteps/2 + 2},
		"gaps too short":   {maxUnfragmentedSteps/2 + 1, 2 * gapLength, 2},
	} {
		budget, load := New(), Load{Power: 5}
		budget.SetLimits([]Limit{{Load: load}})
		for index := range test.periodCount {
			budget.Add(index*period+gapLength, (index+1)*period, load)
		}
		demand := Demand{Load: load, MinPower: load.Power, Work: 1e6, LatestStart: Forever, End: Forever, Resolution: test.resolution}

		profile, found := budget.Fit(&demand, nil)

		if !found || len(profile) != test.expectedGrantCount || profile[0] != (Grant{0, gapLength, load}) {
			t.Errorf("%s: profile = %v, expected %d grants of which the first fills the present gap", name, profile, test.expectedGrantCount)
		}
	}
}
