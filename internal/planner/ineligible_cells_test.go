package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func TestCordonedCellsAttractNoOverflow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p0-c0"}})
	expectEqual(t, "pressure", s.planner.MeasurePressure(s.now), Pressure{})
	expectEqual(t, "service time", s.planner.ListCellClasses(s.now)[0].JobServiceAt, timeline.Forever)
}
