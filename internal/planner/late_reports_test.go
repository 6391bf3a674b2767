package planner_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

// newResetClaim returns the claim of p0-c0 after a reset, from the point of sequence 10.
func (g *gapTest) newResetClaim() *pb.ClaimReport {
	claim := g.newClaim(2)
	claim.Claim.ResumePoint = g.newPoint(1, 10, "p0-c0")
	return claim
}

func (g *gapTest) expectResumePoint(expectedSequence uint64) {
	g.Helper()
	if task := g.getTask(); ledger.GetResumePoint(task).GetContent().GetSequence() != expectedSequence {
		g.Fatalf("task = %v, expected the resume point of sequence=%d", task, expectedSequence)
	}
}

func (g *gapTest) fenceCell(cell string) {
	g.execute(&pb.Command{Kind: &pb.Command_FenceCell{FenceCell: cell}}, pb.Refusal_REFUSAL_NONE)
}

func TestLateRegistrationOfAnEarlierProcessVoidsNoClaim(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	g.returnCell(g.getPartner(), &pb.ContactReport{})
	for bootID := range uint64(2) {
		g.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
			Cell: "p0-c0", Platform: "p0", AwaitsSchedule: true, AnnouncesContactReport: true, Agent: &pb.Agent{DiskId: 1, BootId: 2 + bootID, StorageBytes: 1 << 40},
		}}}, pb.Refusal_REFUSAL_NONE)
	}

	g.reportContact("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{g.newResetClaim()}})

	g.expectInstance("p0-c0", 2)
	g.expectResumePoint(10)
}

func TestLostClaimOfAPartnerKeepsTheResultOfARolledBackCell(t *testing.T) {
	for name, order := range map[string][]int{"the job's cell reports first": {0, 1}, "the partner reports first": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			g := newGapTest(t, 2)
			g.enterGap()
			g.endGap()
			result, lost := g.newResetClaim(), g.newClaim(3)
			result.HasJobEnded, lost.IsLost = true, true
			cells := []string{"p0-c0", g.getPartner()}
			reports := []*pb.ContactReport{{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 2}}, Claims: []*pb.ClaimReport{result}}, {Claims: []*pb.ClaimReport{lost}}}
			for _, cell := range cells {
				g.reconnect(cell, 1)
			}

			for _, index := range order {
				g.reportContact(cells[index], reports[index])
			}

			if task := g.getTask(); !ledger.IsCollecting(task) || task.Cell != "p0-c0" {
				t.Errorf("task = %v, expected it to collect the result of p0-c0", task)
			}
		})
	}
}

func TestClaimFromAnObsoletePointKeepsItsLastPoint(t *testing.T) {
	for name, hasFailed := range map[string]bool{"running": false, "failed": true} {
		t.Run(name, func(t *testing.T) {
			g := newGapTest(t, 2)
			g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Checkpoint{Checkpoint: g.newPoint(1, 11, "p0-c0")}}, pb.Refusal_REFUSAL_NONE)
			g.enterGap()
			g.endGap()
			g.returnCell(g.getPartner(), &pb.ContactReport{})
			claim := g.newResetClaim()
			claim.LastPoint, claim.HasJobEnded = g.newPoint(2, 50, "p0-c0"), hasFailed

			g.returnCell("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})

			g.expectResumePoint(50)
		})
	}
}

func TestRetainedClaimIsNotTakenForAResult(t *testing.T) {
	g := newGapTest(t, 2, func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
	g.setDraining(g.getPartner(), true)
	g.advance(2 * second)
	g.enterGap()
	g.fenceCell("p0-c0")
	g.endGap()
	claim := g.newResetClaim()

	g.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
		Cell: "p0-c0", Platform: "p0", AwaitsSchedule: true, AnnouncesContactReport: true, Retained: []*pb.Instance{claim.Claim.Dispatched},
		Agent: &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 40},
	}}}, pb.Refusal_REFUSAL_NONE)

	if task := g.getTask(); ledger.IsStarted(task) {
		t.Errorf("task = %v, expected it to await the report of its cell", task)
	}
}

// The gap is announced too late for a dispatch, and the job's only point is on its own cell.
func TestJobWithoutADispatchWaitsForACellThatIsLostAfterAGap(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Duration, spec.MaxDuration = minute, minute })
	d.advance(50 * second)
	point := d.newPointReport(id)
	d.report(point, pb.Refusal_REFUSAL_NONE)
	d.silencePlatform("p0")
	d.planGroundLink(0, 20*second)
	d.advance(20 * second)
	d.silent["p0-c1"] = false
	d.advance(230 * second)
	if task := d.state.Task(id); d.state.Cell("p0-c0").Record.Liveness != pb.Liveness_LIVENESS_LOST || ledger.IsStarted(task) {
		t.Fatalf("task = %v, expected it to wait for its lost cell", task)
	}

	d.silent["p0-c0"] = false
	d.register("p0-c0", 1, 1, &pb.Instance{TaskId: id, Epoch: 1})

	d.expectCollecting(id)
}

func TestClockStepDoesNotEndTheWaitForALostCell(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Duration, spec.MaxDuration, spec.Deadline = minute, minute, d.now+70*second })
	d.advance(20 * second)
	d.silent["p0-c0"] = true
	d.advance(20 * second)
	d.expectCollecting(id)

	d.planner.RecordClockStep(d.now, d.now+hour, false)
	d.now += hour
	d.advance(minute)

	d.expectCollecting(id)
	if d.advance(5 * minute); d.state.Task(id) != nil {
		t.Errorf("task = %v, expected a rejection after the timeout", d.state.Task(id))
	}
}

func TestReleaseRecordsThePointOfALostInstance(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	g.returnCell(g.getPartner(), &pb.ContactReport{})
	release := &pb.ClaimReport{IsLost: true, Claim: &pb.Claim{Dispatched: g.newClaim(0).Claim.Dispatched}, LastPoint: g.newPoint(1, 20, "p0-c0")}

	g.returnCell("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{release}})

	g.expectInstance("p0-c0", 4)
	g.expectResumePoint(20)
}

func TestLaterDeadlineProlongsTheWaitForALostCell(t *testing.T) {
	g := newGapTest(t, 2, func(spec *pb.Spec) { spec.Deadline -= 9*hour - 3*minute })
	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Checkpoint{Checkpoint: g.newPoint(1, 60, "p0-c0")}}, pb.Refusal_REFUSAL_NONE)
	g.enterGap()
	g.fenceCell("p0-c0")
	g.advance(10 * second)

	key := &pb.TaskKey{Tenant: g.dispatched.Tenant, RequestId: g.dispatched.RequestId}
	g.execute(&pb.Command{Kind: &pb.Command_Update{Update: &pb.AmendCommand{Key: key, Changes: &pb.Amendment{Deadline: g.now + 10*hour}}}}, pb.Refusal_REFUSAL_NONE)
	g.advance(100 * second)

	if g.expectResumePoint(60); ledger.IsStarted(g.getTask()) {
		t.Errorf("task = %v, expected it to wait for its lost cell", g.getTask())
	}
}

// The point has 1 s of work, which alone is worth a wait of 4 s.
func TestPointIsKeptWhileItsTaskWaitsForLaterWork(t *testing.T) {
	g := newGapTest(t, 2)
	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Checkpoint{Checkpoint: g.newPoint(1, 1, "p0-c0")}}, pb.Refusal_REFUSAL_NONE)
	g.enterGap()

	g.fenceCell("p0-c0")
	g.advance(minute)

	g.expectResumePoint(1)
}

func TestPartnerDeliversTheResultOfAJobWhoseCellHasMissedItsFence(t *testing.T) {
	g := newGapTest(t, 2, func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
	g.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: g.getPartner()}}, pb.Refusal_REFUSAL_NONE)
	g.quarantineHolder("p0-c0")
	g.advance(15 * second)
	if task := g.getTask(); ledger.GetFencedInstance(task) == nil {
		t.Fatalf("task = %v, expected a fence before the gap", task)
	}
	g.enterGap()
	g.endGap()

	g.returnCell(g.getPartner(), &pb.ContactReport{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 3}}})

	g.expectCollectingFrom(g.getPartner())
}

func TestPartnerKeepsItsResultWhileAFencedCellDeliversTheSame(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.fenceCell("p0-c0")
	g.endGap()
	id, offered := g.dispatched.Id, &pb.Instance{TaskId: g.dispatched.Id, Epoch: 3}
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{{TaskId: id, Epoch: 1}}})
	g.returnCell(g.getPartner(), &pb.ContactReport{Ended: []*pb.Instance{offered}})
	g.report(&pb.Report{Cell: g.getPartner(), Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: offered}}}, pb.Refusal_REFUSAL_CONFLICT)

	g.replaceDisks("p0-c0")

	if task := g.getTask(); !ledger.IsCollecting(task) || task.Cell != g.getPartner() {
		t.Errorf("task = %v, expected it to collect the result of %s", task, g.getPartner())
	}
}

func TestResultOfARolledBackCellCountsAlthoughItLacksTheCheckpoint(t *testing.T) {
	g := newGapTest(t, 2)
	id := g.dispatched.Id
	g.checkpoint(id)
	g.enterGap()
	g.endGap()
	g.returnCell(g.getPartner(), &pb.ContactReport{})
	claim := g.newClaim(2)
	claim.Claim.ResumePoint, claim.HasJobEnded = &pb.CheckpointReport{}, true
	g.returnCell("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})
	g.expectCollecting(id)
	report := g.newSuccessReport(id, g.getTask().Epoch)
	report.GetExit().Result.Ancestry = &pb.Ancestry{Executions: []*pb.Execution{{Epoch: 2, Sequence: 1}}}

	var violation error
	if result := g.planner.Execute(g.now, &pb.Command{Kind: &pb.Command_Report{Report: report}}); result.Refusal != pb.Refusal_REFUSAL_NONE {
		violation = errors.New(result.Message)
	}

	require.ExpectedFailure(t, "rollback-voids-result", violation)
}

func TestOfferThatThePartnerIsStillStoringOutlastsItsSource(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 1}}})
	g.returnCell(g.getPartner(), &pb.ContactReport{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 3}}})

	interruption := &pb.ExitReport{Instance: &pb.Instance{TaskId: g.dispatched.Id, Epoch: 1}, ExitCode: -1, Interrupted: true}
	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: interruption}}, pb.Refusal_REFUSAL_NONE)

	if task := g.getTask(); !ledger.IsCollecting(task) || task.Cell != g.getPartner() {
		t.Errorf("task = %v, expected it to collect the result of %s", task, g.getPartner())
	}
}

func TestRestartedCellWaitsForAPartnerWhoseSlowLinkHidesItsSilence(t *testing.T) {
	g := newGapTest(t, 2)
	g.planner.RecordLinkStatus(g.now, g.getPartner(), liveness.LinkStatus{Allowance: 10 * second})
	g.silencePlatform("p0")
	g.advance(8 * second)
	g.reconnect("p0-c0", 2)
	g.reportContact("p0-c0", &pb.ContactReport{})
	g.reportClaim("p0-c0", &pb.ClaimReport{IsLost: true, Claim: &pb.Claim{Dispatched: g.newClaim(0).Claim.Dispatched}}, pb.Refusal_REFUSAL_CONFLICT)

	g.returnPartnerWithJob()

	g.expectInstance(g.getPartner(), 3)
}

func TestRepeatedRegistrationConnectsNoCellThatAwaitsAPartner(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()

	g.register("p0-c0", 2, 2)
	g.register("p0-c0", 2, 2)

	if record := g.state.Cell("p0-c0").Record; record.Liveness != pb.Liveness_LIVENESS_UNREACHABLE {
		t.Errorf("cell = %v, expected an unreachable one", record)
	}
}

func TestTaskAwaitsTheAnswerOfALostCellThatReturnsWithAFaultyDisk(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	id := d.submit("p0-c0", func(spec *pb.Spec) { spec.Duration, spec.MaxDuration, spec.Deadline = minute, minute, d.now+70*second })
	d.advance(20 * second)
	d.silent["p0-c0"] = true
	d.advance(20 * second)

	d.quarantineHolder("p0-c0")
	d.silent["p0-c0"] = false
	d.advance(10 * second)

	d.expectCollecting(id)
}

func TestResultOfARolledBackCellPrecedesAJobOnItsPartner(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	result := g.newResetClaim()
	result.HasJobEnded, result.HasSucceeded = true, true
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 2}}, Claims: []*pb.ClaimReport{result}})

	g.returnPartnerWithJob()

	g.expectInstance("p0-c0", 2)
	if !ledger.HasJobExited(g.getTask()) {
		t.Errorf("task = %v, expected one whose job has exited", g.getTask())
	}
}

func TestResultOfARolledBackCellThatFollowsTheClaimOfItsPartner(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	g.returnPartnerWithJob()
	result := g.newResetClaim()
	result.HasJobEnded, result.HasSucceeded = true, true

	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 2}}, Claims: []*pb.ClaimReport{result}})

	var violation error
	if task := g.getTask(); !ledger.HasJobExited(task) {
		violation = fmt.Errorf("the job runs on %s under epoch=%d, expected the result of p0-c0", task.Cell, task.Epoch)
	}
	require.ExpectedFailure(t, "late-report-loses-work", violation)
}

func TestFailureOfARolledBackCellYieldsToAJobOnItsPartner(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	failure := g.newResetClaim()
	failure.HasJobEnded = true
	g.returnCell("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{failure}})

	g.returnPartnerWithJob()

	g.expectInstance(g.getPartner(), 3)
}

func TestPointOfARolledBackCellPrecedesAnEarlyFailureOnItsPartner(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	own, handoff := g.newResetClaim(), g.newClaim(3)
	own.LastPoint, handoff.HasJobEnded = g.newPoint(2, 40, "p0-c0"), true
	g.returnCell("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{own}})

	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{handoff}})

	g.expectInstance("p0-c0", 2)
}

func TestPartnerDeliversTheResultOfAProcessThatWasReplaced(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	g.returnCell(g.getPartner(), &pb.ContactReport{})
	g.register("p0-c0", 2, 2)
	offer := g.newClaim(3)
	offer.Claim.ResumePoint, offer.Claim.HasResult, offer.HasJobEnded = nil, true, true

	g.planner.Execute(g.now, &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: g.getPartner(), Kind: &pb.Report_Claim{Claim: offer}}}})

	var violation error
	if task := g.getTask(); !ledger.HasJobExited(task) {
		violation = fmt.Errorf("the job runs again under epoch=%d, expected the result that its partner has", task.Epoch)
	}
	require.ExpectedFailure(t, "late-report-loses-work", violation)
}

// newExpiredClaim returns the claim of a partner that has suspended the job at its deadline.
func (g *gapTest) newExpiredClaim() *pb.ClaimReport {
	claim := g.newClaim(3)
	claim.HasLogs, claim.Timeout = true, &pb.ExitReport{IsTimedOut: true, ExitedAt: g.dispatched.Spec.Deadline}
	return claim
}

func TestClaimThatHasTimedOutInAGapDeliversItsExit(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	g.enterGap()
	g.endGap()

	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{g.newExpiredClaim()}})

	if g.expectInstance(g.getPartner(), 3); !ledger.HasJobExited(g.getTask()) {
		t.Errorf("task = %v, expected one whose job has exited", g.getTask())
	}
}

func TestClaimThatHasTimedOutContinuesUnderALaterDeadline(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	g.enterGap()
	key := &pb.TaskKey{Tenant: g.dispatched.Tenant, RequestId: g.dispatched.RequestId}
	g.execute(&pb.Command{Kind: &pb.Command_Update{Update: &pb.AmendCommand{Key: key, Changes: &pb.Amendment{Deadline: g.now + 10*hour}}}}, pb.Refusal_REFUSAL_NONE)
	g.endGap()

	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{g.newExpiredClaim()}})

	if g.expectInstance(g.getPartner(), 3); ledger.HasJobExited(g.getTask()) {
		t.Errorf("task = %v, expected one whose job continues", g.getTask())
	}
}

func TestCellKeepsTheLogsOfAClaimThatIsNotAdopted(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.fenceCell("p0-c0")
	g.endGap()
	claim := g.newClaim(3)
	claim.HasLogs = true

	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})

	if object := g.state.Object(g.dispatched.Id); !ledger.HasUnsavedLogs(object, g.getPartner()) {
		t.Errorf("object = %v, expected it to name the logs of %s", object, g.getPartner())
	}
}

func TestNeighborDeliversTheLateResultOfADegradedCellThatDies(t *testing.T) {
	d := newDataPlane(t, 3, 2)
	id := d.submit("p0-c0")
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_JobEnd{JobEnd: &pb.JobEndReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}}}}, pb.Refusal_REFUSAL_NONE)
	reportDelay := func() {
		d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_ReplicaFailure{ReplicaFailure: &pb.ReplicaFailureReport{ObjectId: id}}}, pb.Refusal_REFUSAL_NONE)
	}
	if reportDelay(); ledger.GetPartner(d.state.Task(id)) != "" {
		t.Fatalf("task = %v, expected no partner on a healthy cell", d.state.Task(id))
	}

	d.publish("p0-c0", true)
	reportDelay()
	claim := &pb.Claim{Dispatched: &pb.Instance{TaskId: id, Epoch: 1}, Epoch: ledger.GetGrantedEpoch(d.state.Task(id), "p0-c1"), HasResult: true}
	d.report(&pb.Report{Cell: "p0-c1", Kind: &pb.Report_Claim{Claim: &pb.ClaimReport{Claim: claim, HasJobEnded: true}}}, pb.Refusal_REFUSAL_CONFLICT)
	d.silent["p0-c0"] = true
	d.advance(10 * second)

	if d.expectCollecting(id); d.state.Task(id).Cell != "p0-c1" {
		t.Errorf("task = %v, expected it to collect from p0-c1", d.state.Task(id))
	}
}

func TestRejectionAwaitsTheResultOfAClaimThatHasWaitedForThePartner(t *testing.T) {
	g := newGapTest(t, 2, func(spec *pb.Spec) {
		spec.Duration, spec.MaxDuration, spec.Deadline = 60*second, 60*second, spec.Deadline-10*hour+125*second
	})
	g.hasManualStops = true
	g.advance(19 * second)
	g.silencePlatform("p0")
	g.publishSafetyShare("p0-c0")
	g.endGap()
	result := g.newResetClaim()
	result.HasJobEnded, result.HasSucceeded = true, true
	g.returnCell("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{result}})
	g.returnCell(g.getPartner(), &pb.ContactReport{})

	g.advance(2 * second)

	g.expectCollectingFrom("p0-c0")
}
