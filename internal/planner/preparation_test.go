package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPreparationIsRecordedWithoutADecision(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("slow", 100, 60_000, 600_000)
	started := s.tasks["slow"]
	for _, isPreparing := range []bool{true, true, false} {
		report := &pb.PreparationReport{Instance: &pb.Instance{TaskId: started.Id, Epoch: started.Epoch}, IsPreparing: isPreparing}
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: started.Cell, Kind: &pb.Report_Preparation{Preparation: report}}}})
		expectEqual(t, "is preparing", s.tasks["slow"].PreparingEpoch == started.Epoch, isPreparing)
	}
	expectEqual(t, "revision", s.tasks["slow"].Revision, started.Revision+2)
	expectEqual(t, "decision version", s.tasks["slow"].Decision.Version, started.Decision.Version)
}
