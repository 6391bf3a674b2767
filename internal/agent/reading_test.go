package agent

import (
	"math"
	"testing"
)

func TestInvalidReadingLeavesJobsNothing(t *testing.T) {
	for _, test := range []struct{ limit, safetyShare, expected int64 }{
		{2000, 200, 1800}, {100, 200, 0}, {math.MinInt64, 200, 0}, {2000, math.MinInt64, 0}, {2000, -1, 0},
	} {
		if actual := subtractSafetyShare(test.limit, test.safetyShare); actual != test.expected {
			t.Errorf("subtractSafetyShare(%d, %d) = %d, expected %d", test.limit, test.safetyShare, actual, test.expected)
		}
	}
}
