package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// returnWithOfferedResult ends a gap in which the job has succeeded, and returns its instance and its partner's claim of the result.
func (g *gapTest) returnWithOfferedResult() (*pb.Instance, *pb.ClaimReport) {
	g.enterGap()
	g.endGap()
	dispatched := &pb.Instance{TaskId: g.dispatched.Id, Epoch: 1}
	return dispatched, &pb.ClaimReport{HasJobEnded: true, Claim: &pb.Claim{Dispatched: dispatched, Epoch: 3, HasResult: true}}
}

func TestSourceDeliversAResultThatItsPartnerHasLost(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	dispatched, claim := g.returnWithOfferedResult()
	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{dispatched}})
	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: dispatched}}}, pb.Refusal_REFUSAL_CONFLICT)

	g.replaceDisks(g.getPartner())

	g.expectCollectingFrom("p0-c0")
}

func TestPartnerDeliversAResultThatItsSourceHasLost(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	dispatched, claim := g.returnWithOfferedResult()
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{dispatched}})
	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})

	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: &pb.ExitReport{Instance: dispatched, Interrupted: true}}}, pb.Refusal_REFUSAL_NONE)

	g.expectCollectingFrom(g.getPartner())
}
