package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func TestLateReportOfAReplacedAgentVoidsNoClaim(t *testing.T) {
	for kind, newReport := range map[string]func(*gapTest, *pb.Instance) *pb.Report{
		"failure": func(_ *gapTest, instance *pb.Instance) *pb.Report {
			return &pb.Report{Kind: &pb.Report_Exit{Exit: &pb.ExitReport{Instance: instance, ExitCode: 1}}}
		},
		"end": func(_ *gapTest, instance *pb.Instance) *pb.Report {
			return &pb.Report{Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: instance}}}
		},
		"version": func(g *gapTest, instance *pb.Instance) *pb.Report {
			return &pb.Report{Kind: &pb.Report_Checkpoint{Checkpoint: g.newPoint(instance.Epoch, 20, "p0-c0")}}
		},
	} {
		for order, isRegistrationFirst := range map[string]bool{"after the registration": true, "before the registration": false} {
			t.Run(kind+" "+order, func(t *testing.T) {
				g := newGapTest(t, 2)
				g.enterGap()
				g.endGap()
				g.returnCell(g.getPartner(), &pb.ContactReport{})
				register := func() {
					g.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
						Cell: "p0-c0", Platform: "p0", AwaitsSchedule: true, AnnouncesContactReport: true, Agent: &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 40},
					}}}, pb.Refusal_REFUSAL_NONE)
				}
				if isRegistrationFirst {
					register()
				} else { // The status of a request from before the gap.
					g.planner.RecordLinkStatus(g.now, "p0-c0", liveness.LinkStatus{AwaitsSchedule: true})
				}

				report := newReport(g, &pb.Instance{TaskId: g.dispatched.Id, Epoch: 1})
				report.Cell = "p0-c0"
				g.execute(&pb.Command{Kind: &pb.Command_Report{Report: report}}, pb.Refusal_REFUSAL_EXHAUSTED)
				if !isRegistrationFirst {
					register()
				}
				g.reportContact("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{g.newResetClaim()}})

				g.expectInstance("p0-c0", 2)
				g.expectResumePoint(10)
			})
		}
	}
}
