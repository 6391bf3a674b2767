package planner_test

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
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

func TestResultOutlastsAQuarantineUntilItsCellFailsToSend(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Duration, spec.MaxDuration = second, second })
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}}}}, pb.Refusal_REFUSAL_NONE)
	record := lifecycle.CopyCell(d.state.Cell("p0-c0").Record)
	record.Quarantine = &pb.Quarantine{Reason: "4 consecutive copies to the cell failed", StartedAt: d.now, ExpiresAt: d.now + minute}
	change, err := d.state.Apply(&pb.Transaction{Sequence: d.state.Sequence() + 1, Time: d.now, Cells: []*pb.Cell{record}})
	require.NoError(t, err)
	d.planner.Observe(change)
	d.advance(5 * second)

	for failureCount := range ledger.RequiredCopies {
		if epoch := d.state.Task(id).Epoch; epoch != 1 {
			t.Fatalf("epoch = %d after %d failed copies, expected 1", epoch, failureCount)
		}
		replicas := d.state.Object(id).Replicas
		peer := replicas[slices.IndexFunc(replicas, func(replica *pb.Replica) bool { return replica.Cell != "p0-c0" && !replica.Retiring })]
		d.report(newReplicaFailureReport("p0-c0", id, peer.Cell), pb.Refusal_REFUSAL_NONE)
	}

	if task := d.state.Task(id); task.Cell == "p0-c0" {
		t.Errorf("task = %v, expected it to leave the cell that cannot send", task)
	}
}
