package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAgentOverheadShedsJobsAndSurvivesARegistration(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("a", 1800, hour, 3*hour, withMinPower(900), withHeat(1000))
	expectEqual(t, "power without an overhead", s.sumPower("a"), 1800)
	cell := s.state.Cell("p0-c0")
	agent, limit := ledger.CopyMessage(cell.Record.Agent), cell.Timeline.At(s.now).Limit

	report := &pb.Report{Cell: cell.Name, Kind: &pb.Report_Overhead{Overhead: &pb.OverheadReport{Power: 2 * watt, Heat: 3 * watt}}}
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: report}})
	s.register(cell.Name, agent)

	limit.Power, limit.Heat = limit.Power-2*watt, limit.Heat-3*watt
	expectEqual(t, "limit", cell.Timeline.At(s.now).Limit, limit)
	expectEqual(t, "job is throttled", s.sumPower("a") >= 900 && s.sumPower("a") <= 1798, true)
}
