package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
)

func TestProducerAvoidsAGapThatWouldDelayItsResult(t *testing.T) {
	for name, test := range map[string]struct {
		timeout      int64
		platforms    []specOption
		isDispatched bool
	}{
		"needed before the contact":       {timeout: 130 * second},
		"needed before a second contact":  {timeout: 220 * second},
		"needed after a second contact":   {timeout: 260 * second, isDispatched: true},
		"no other cell that it could use": {timeout: 220 * second, platforms: []specOption{onPlatform("p0")}, isDispatched: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 2, 1)
			s.planGap(20*second, 120*second)
			s.submit("busy-p0", 1800, 15*second, 16*second, onPlatform("p0"))
			s.submit("busy-p1", 1800, 40*second, 41*second, onPlatform("p1"))
			s.submitMany("backlog", minShortBacklog, 800, minute, 24*hour, asBatch, onPlatform("p1"))
			s.submit("tile", 800, 10*second, test.timeout, append(test.platforms, asBatch, dependingOn())...)
			s.submit("mosaic", 800, 10*second, test.timeout, asBatch, onPlatform("p1"), dependingOn("tile"))

			s.advance(19 * second)

			expectEqual(t, "has an instance", ledger.IsStarted(s.tasks["tile"]), test.isDispatched)
		})
	}
}
