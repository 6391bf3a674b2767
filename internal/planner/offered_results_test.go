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

func TestSourceDeliversAResultThatTheAdoptedPartnerReportsAsMissing(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	dispatched, claim := g.returnWithOfferedResult()
	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{dispatched}})

	g.reportMissingResult()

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

func TestRevokedPartnerOfAnEndedJobIsKeptUntilItHasReported(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	dispatched, claim := g.returnWithOfferedResult()
	g.setDraining(g.getPartner(), true)
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{dispatched}})
	g.advance(4 * second)

	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: &pb.ExitReport{Instance: dispatched, Interrupted: true}}}, pb.Refusal_REFUSAL_NONE)
	g.returnCell(g.getPartner(), &pb.ContactReport{Ended: []*pb.Instance{{TaskId: dispatched.TaskId, Epoch: claim.Claim.Epoch}}})

	g.expectCollectingFrom(g.getPartner())
}

// endJobInContact has the job end before the gap, and returns its instance.
func (g *gapTest) endJobInContact() *pb.Instance {
	instance := &pb.Instance{TaskId: g.dispatched.Id, Epoch: 1}
	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: instance}}}, pb.Refusal_REFUSAL_NONE)
	return instance
}

func TestPartnerInContactIsAskedIfTheSourceReportsItsResultAsLost(t *testing.T) {
	g := newGapTest(t, 2)

	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: &pb.ExitReport{Instance: g.endJobInContact(), Interrupted: true}}}, pb.Refusal_REFUSAL_NONE)

	g.expectCollectingFrom(g.getPartner())
	g.reportMissingResult()
	g.advance(5 * second)
	if task := g.getTask(); !ledger.IsStarted(task) || ledger.IsCollecting(task) {
		t.Errorf("task = %v, expected an instance that runs the job again", task)
	}
}

func TestRestartAwaitsTheClaimOfAResultThatAFencedSourceHasJustOffered(t *testing.T) {
	g := newGapTest(t, 2)
	g.endJobInContact()

	g.quarantineHolder("p0-c0")
	g.fenceCell("p0-c0")
	g.advance(second)
	g.offerResult(g.getPartner(), &pb.Instance{TaskId: g.dispatched.Id, Epoch: 3})

	g.expectCollectingFrom(g.getPartner())
}

func TestTaskOfAFencedSourceRestartsIfItsPartnerClaimsNoResult(t *testing.T) {
	g := newGapTest(t, 2)
	g.endJobInContact()

	g.quarantineHolder("p0-c0")
	g.fenceCell("p0-c0")
	g.advance(5 * second)

	if task := g.getTask(); !ledger.IsStarted(task) || ledger.IsCollecting(task) {
		t.Errorf("task = %v, expected an instance that runs the job again", task)
	}
}

func TestPartnerIsAwaitedIfTheSourceReportsItsResultAsLost(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	dispatched, _ := g.returnWithOfferedResult()
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{dispatched}})

	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: &pb.ExitReport{Instance: dispatched, Interrupted: true}}}, pb.Refusal_REFUSAL_NONE)

	g.expectCollectingFrom(g.getPartner())
}

func TestDiskFaultDoesNotRejectAJobWhoseExitMayBeInTransit(t *testing.T) {
	for slack := int64(second); slack <= 2*second; slack += 50 {
		d := newDataPlane(t, 2, 2)
		d.advance(10 * second)
		id := d.submit("p0-c0", func(spec *pb.Spec) {
			spec.Duration, spec.MaxDuration, spec.Deadline = 10*second, 10*second, d.now+10*second+slack
		})
		d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: "no space"}}}, pb.Refusal_REFUSAL_NONE)

		d.advance(second)

		if task := d.takeLastRecord(id); task.Status == pb.Status_STATUS_REJECTED {
			t.Errorf("task with slack=%d = %v, expected it to keep its instance or to restart", slack, task)
		}
	}
}

func TestResultWithLittleSlackOutlastsAStallOfItsDisk(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	d.advance(10 * second)
	id := d.submit("p0-c0", func(spec *pb.Spec) {
		spec.Duration, spec.MaxDuration, spec.Deadline = minute, minute, d.now+2*minute+5*second
	})
	d.advance(59 * second)
	d.reportJobEnd(id)

	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: "a sync blocks"}}}, pb.Refusal_REFUSAL_NONE)
	d.advance(20 * second)

	if task := d.state.Task(id); task.GetEpoch() != 1 {
		t.Errorf("task = %v, expected it to await its result", task)
	}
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
