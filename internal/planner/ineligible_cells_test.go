package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCordonedCellsAttractNoOverflow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: "p0-c0"}})
	expectEqual(t, "pressure", s.planner.MeasurePressure(s.now), Pressure{})
}

func TestJobWithAStopSignalAvoidsAnAgentThatSendsNone(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.register("p3-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: cellStorage})
	s.publish("p3-c0", 2000)
	s.submit("plain", 100, minute, hour, asProgram, onPlatform("p3"))
	s.submit("signalled", 100, minute, hour, asProgram, onPlatform("p3"), withGracePeriod(second))
	s.expectStatus("plain", pb.Status_STATUS_STARTED)
	s.expectDecision("signalled", deferred, "NO_ELIGIBLE_CELL")
}
