package planner

import (
	"cmp"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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

func TestTilesThatTheCellsInContactCannotFinishFillAGap(t *testing.T) {
	s := newTestShard(t, 4, 1)
	for _, platform := range []string{"p1", "p2", "p3"} {
		s.setLinkPlanSetting(&pb.LinkPlan{Platform: platform, GroundLink: []*pb.LinkStep{{Start: s.now + 10*second}, {Start: s.now + 50*second, BitsPerSecond: 1e9}}})
	}
	s.submitMany("tile", 210, 200, 10*second, 85*second, dependingOn())
	s.submit("mosaic", 800, 3*second, 85*second, dependingOn(listRequestIDs("tile", 210)...))
	s.advance(10 * second)
	s.silentCells = map[string]bool{"p1-c0": true, "p2-c0": true, "p3-c0": true}
	s.advance(40 * second)

	s.silentCells = nil
	s.advance(35 * second)

	s.expectStatus("mosaic", pb.Status_STATUS_SUCCEEDED)
}
