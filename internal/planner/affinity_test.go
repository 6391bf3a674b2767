package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestUnpinnedTaskLeavesAPlatformInDemandToPinnedOnes(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("pinned", 400, minute, hour, onPlatform("p0"))
	s.submit("later", 400, minute, hour, onPlatform("p0"), func(spec *pb.Spec) { spec.EarliestStart = s.now + 10*minute })
	s.submitMany("other", 2, 300, minute, hour, onCell("p1-c0"))

	expectEqual(t, "cell", s.submit("unpinned", 100, minute, hour).Cell, "p1-c0")
}

func TestHotTaskLeavesAHotCellToCoolOnes(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.publishEdited(func(telemetry *pb.Telemetry) { telemetry.HeatLimit = 900 * watt })
	s.submitMany("other", 4, 350, minute, hour, onCell("p0-c1"))

	expectEqual(t, "cell of the hot task", s.submit("hot", 100, minute, hour, withHeat(100)).Cell, "p0-c1")
	expectEqual(t, "cell of the cool task", s.submit("cool", 100, minute, hour, withHeat(20)).Cell, "p0-c0")
}

func TestPlatformInDemandIsNotLeftIdle(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submitMany("later", 20, 400, minute, 2*hour, onPlatform("p0"), func(spec *pb.Spec) { spec.EarliestStart = s.now + hour })
	s.submitMany("unpinned", 60, 100, minute, hour)

	expectEqual(t, "running power", s.sumPower("unpinned"), 2*1800)
}
