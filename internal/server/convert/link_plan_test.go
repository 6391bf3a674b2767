package convert

import (
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDescribeContactNamesTheNextContactAndThatOfTheResult(t *testing.T) {
	getTime := func(hour int) int64 { return time.Date(2100, time.January, 1, hour, 0, 0, 0, time.UTC).UnixMilli() }
	// The contacts last from 2:00 to 3:00 and from 5:00 to 6:00.
	steps := []*ledgerpb.LinkStep{
		{Start: getTime(0)}, {Start: getTime(2), BitsPerSecond: 1e9}, {Start: getTime(3)}, {Start: getTime(5), BitsPerSecond: 1e9}, {Start: getTime(6)},
	}
	const gapText = "; the platform is out of contact until 2100-01-01T02:00:00Z"
	for name, testCase := range map[string]struct {
		hour, windowEndHour     int
		isEstimated, isUnlikely bool
		expected                string
	}{
		"exit in this gap":       {hour: 1, windowEndHour: 1, expected: gapText + ", and the result is expected from 2100-01-01T02:00:00Z"},
		"exit in the next gap":   {hour: 1, windowEndHour: 4, expected: gapText + ", and the result is expected from 2100-01-01T05:00:00Z"},
		"exit after all":         {hour: 1, windowEndHour: 7, expected: gapText},
		"unlikely window":        {hour: 1, windowEndHour: 1, isUnlikely: true, expected: gapText},
		"estimated plan":         {hour: 1, windowEndHour: 7, isEstimated: true, expected: gapText + " by an estimate from its last contacts"},
		"in a planned contact":   {hour: 2, windowEndHour: 4},
		"after the last contact": {hour: 7, windowEndHour: 8, expected: "; its link plan has no further contact"},
	} {
		plan := &ledgerpb.LinkPlan{GroundLink: steps, IsGroundLinkEstimated: testCase.isEstimated}
		task := &ledgerpb.Task{Decision: &ledgerpb.Decision{WindowEnd: getTime(testCase.windowEndHour), WindowUnlikely: testCase.isUnlikely}}
		if actual := DescribeContact(plan, task, getTime(testCase.hour)); actual != testCase.expected {
			t.Errorf("%s: text = %q, expected %q", name, actual, testCase.expected)
		}
	}
}
