package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLateFailureOfAReplacedAgentVoidsNoClaim(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	g.returnCell(g.getPartner(), &pb.ContactReport{})
	g.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: "p0-c0", Platform: "p0", AwaitsSchedule: true, AnnouncesContactReport: true, Agent: &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 40},
	}}}, pb.Refusal_REFUSAL_NONE)

	exit := &pb.ExitReport{Instance: &pb.Instance{TaskId: g.dispatched.Id, Epoch: 1}, ExitCode: 1}
	g.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: exit}}}}, pb.Refusal_REFUSAL_EXHAUSTED)
	g.reportContact("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{g.newResetClaim()}})

	g.expectInstance("p0-c0", 2)
	g.expectResumePoint(10)
}
