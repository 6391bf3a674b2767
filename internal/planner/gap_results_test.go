package planner

import (
	"cmp"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func TestProducerAvoidsAGapThatWouldDelayItsResult(t *testing.T) {
	for name, test := range map[string]struct {
		timeout         int64
		platforms       []specOption
		busyTime        int64
		backlogPlatform string
		isDispatched    bool
	}{
		"needed before the contact":       {timeout: 130 * second},
		"needed before a second contact":  {timeout: 220 * second},
		"needed after a second contact":   {timeout: 260 * second, isDispatched: true},
		"the other cell stays full":       {timeout: 220 * second, busyTime: 10 * minute, isDispatched: true},
		"the backlog cannot fill the gap": {timeout: 220 * second, backlogPlatform: "p1", isDispatched: true},
		"no other cell that it could use": {timeout: 220 * second, platforms: []specOption{onPlatform("p0")}, isDispatched: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 2, 1)
			s.planGap(20*second, 120*second)
			s.submit("busy-p0", 1800, 15*second, 16*second, onPlatform("p0"))
			busyTime := cmp.Or(test.busyTime, 40*second)
			s.submit("busy-p1", 1800, busyTime, busyTime+second, onPlatform("p1"))
			s.submitMany("backlog", 2*minShortBacklog, 800, minute, 24*hour, asBatch, onPlatform(cmp.Or(test.backlogPlatform, "p0")))
			s.submit("tile", 800, 10*second, test.timeout, append(test.platforms, asBatch, dependingOn())...)
			s.submit("mosaic", 800, 10*second, test.timeout, asBatch, onPlatform("p1"), dependingOn("tile"))

			s.advance(19 * second)

			expectEqual(t, "has an instance", ledger.IsStarted(s.tasks["tile"]), test.isDispatched)
		})
	}
}
