package replication

import "testing"

// Young's interval is 1,000 in each case.
func TestIntervalDividesRemainingTime(t *testing.T) {
	for name, test := range map[string]struct {
		age, remainingTime float64
		hasCopy            bool
		expected           float64
	}{
		"three parts":                    {0, 3300, false, 1100},
		"the same after the first copy":  {200, 2000, true, 1100},
		"a single copy is half way":      {0, 900, false, 450},
		"no further copy before the end": {700, 500, true, 1200},
		"an overdue copy is due at once": {9000, 2000, false, 1000},
	} {
		model := &lossModel{stateBytes: 10_000, dirtyBytes: 1000, desiredInterval: 10, maxInterval: 1e6, offCellAge: test.age, remainingTime: test.remainingTime}

		if actual, _ := model.evaluateLevel(500, 1, model.desiredInterval, test.hasCopy); actual != test.expected {
			t.Errorf("%s: interval = %v, expected %v", name, actual, test.expected)
		}
	}
}
