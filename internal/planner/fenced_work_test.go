package planner_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

// expiresInGap gives the job of a gapTest a deadline that passes in the gap.
func expiresInGap(spec *pb.Spec) {
	spec.Duration, spec.MaxDuration, spec.Deadline = 60*second, 60*second, spec.Deadline-10*hour+90*second
}

// loseCellsAtContact returns the platform without the job's cell and its partner, until both are fenced.
func (g *gapTest) loseCellsAtContact() {
	g.enterGap()
	g.endGap()
	for _, cell := range []string{"p0-c1", "p0-c2"} {
		if cell != g.getPartner() {
			g.returnCell(cell, &pb.ContactReport{})
		}
	}
	if g.advance(10 * second); g.state.Cell("p0-c0").Record.Liveness != pb.Liveness_LIVENESS_LOST {
		g.Fatalf("cell = %v, expected a lost one", g.state.Cell("p0-c0").Record)
	}
}

func (g *gapTest) expectCollectingFrom(cell string) {
	g.Helper()
	if g.expectCollecting(g.dispatched.Id); g.getTask().Cell != cell {
		g.Fatalf("task = %v, expected it to collect from %s", g.getTask(), cell)
	}
}

func (g *gapTest) expectRejection() {
	g.Helper()
	if task := g.takeLastRecord(g.dispatched.Id); task.Status != pb.Status_STATUS_REJECTED {
		g.Errorf("task = %v, expected a rejection", task)
	}
}

func (g *gapTest) reportMissingResult() {
	task := g.getTask()
	report := &pb.MissingResultReport{TaskId: task.Id, Epoch: task.Epoch}
	g.report(&pb.Report{Cell: task.Cell, Kind: &pb.Report_MissingResult{MissingResult: report}}, pb.Refusal_REFUSAL_NONE)
}

func TestUnreportedResultIsAwaitedForOneResetTimeoutThroughElections(t *testing.T) {
	g := newGapTest(t, 3, expiresInGap)
	g.loseCellsAtContact()

	for range 4 {
		g.planner.BecomeLeader(g.now)
		g.advance(liveness.ResetTimeout / 5)
		g.expectCollectingFrom("p0-c0")
	}
	g.advance(liveness.ResetTimeout/5 + 30*second)

	g.expectRejection()
}

func TestResultOfAFencedHandoffIsCollectedFromThePartner(t *testing.T) {
	for name, isSourceFirst := range map[string]bool{"the source returns first": true, "the partner returns first": false} {
		t.Run(name, func(t *testing.T) {
			g := newGapTest(t, 3, expiresInGap)
			g.loseCellsAtContact()
			if isSourceFirst {
				g.returnCell("p0-c0", &pb.ContactReport{Claims: []*pb.ClaimReport{g.newClaim(0)}})
				g.reportMissingResult()
			}

			g.returnCell(g.getPartner(), &pb.ContactReport{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 3}}})

			g.expectCollectingFrom(g.getPartner())
			exit := g.newSuccessReport(g.dispatched.Id, g.getTask().Epoch)
			exit.Cell = g.getPartner()
			g.report(exit, pb.Refusal_REFUSAL_NONE)
			if task := g.takeLastRecord(g.dispatched.Id); task.Status != pb.Status_STATUS_SUCCEEDED {
				t.Errorf("task = %v, expected a success", task)
			}
		})
	}
}

func TestTaskIsRejectedOnceNeitherCellHasItsResult(t *testing.T) {
	g := newGapTest(t, 3, expiresInGap)
	g.loseCellsAtContact()
	g.returnCell("p0-c0", &pb.ContactReport{})
	g.reportMissingResult()
	g.expectCollectingFrom(g.getPartner())

	g.returnCell(g.getPartner(), &pb.ContactReport{})
	g.reportMissingResult()

	g.expectRejection()
}

func TestFencedTaskWaitsForThePointsOfBothCells(t *testing.T) {
	g := newGapTest(t, 3)
	g.loseCellsAtContact()
	g.advance(30 * second)
	g.returnCell("p0-c0", &pb.ContactReport{Points: []*pb.CheckpointReport{g.newPoint(1, 20, "p0-c0")}})
	if g.advance(30 * second); ledger.IsStarted(g.getTask()) || ledger.GetResumePoint(g.getTask()).GetContent().GetSequence() != 20 {
		t.Fatalf("task = %v, expected it to wait with the point of sequence=20", g.getTask())
	}
	claim := g.newClaim(3)
	claim.LastPoint = g.newPoint(3, 90, g.getPartner())

	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})
	g.advance(2 * second)

	if task := g.getTask(); !ledger.IsStarted(task) || ledger.GetResumePoint(task).Content.Sequence != 90 || task.WorkDone != claim.LastPoint.Checkpoint.WorkDone {
		t.Errorf("task = %v, expected an instance that resumes from the point of sequence=90", task)
	}
}

func TestFencedTaskRestartsAfterItsWaitAndThenTakesNoPoint(t *testing.T) {
	g := newGapTest(t, 3)
	g.loseCellsAtContact()
	g.advance(liveness.ResetTimeout + 2*second)
	if !ledger.IsStarted(g.getTask()) {
		t.Fatalf("task = %v, expected a new instance", g.getTask())
	}

	g.returnCell("p0-c0", &pb.ContactReport{Points: []*pb.CheckpointReport{g.newPoint(1, 20, "p0-c0")}})

	if point := ledger.GetResumePoint(g.getTask()); point != nil {
		t.Errorf("resume point = %v, expected none", point)
	}
}

func TestJobOfACellThatIsLostInContactRestartsAtOnce(t *testing.T) {
	g := newGapTest(t, 3)
	g.silent["p0-c0"] = true

	g.advance(10 * second)

	if task := g.getTask(); !ledger.IsStarted(task) || task.Cell == "p0-c0" {
		t.Errorf("task = %v, expected an instance on another cell", task)
	}
}

func TestClaimThatDoesNotFitKeepsItsLastPoint(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	claim := g.newClaim(3)
	claim.LastPoint = g.newPoint(3, 90, g.getPartner())
	g.reconnect(g.getPartner(), 1)
	g.now = g.dispatched.Spec.Deadline - 30*minute
	g.planner.RecordHeartbeat(g.now, g.getPartner())

	g.reportContact(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})

	if task := g.getTask(); task.Epoch <= 3 || ledger.GetResumePoint(task).GetContent().GetSequence() != 90 {
		t.Errorf("task = %v, expected a fenced one with the point of sequence=90", task)
	}
}

func TestOfferedResultWaitsWhileItsSourceCanDeliverIt(t *testing.T) {
	g := newGapTest(t, 2)
	g.enterGap()
	g.endGap()
	dispatched := &pb.Instance{TaskId: g.dispatched.Id, Epoch: 1}
	g.returnCell("p0-c0", &pb.ContactReport{Ended: []*pb.Instance{dispatched}})
	g.returnCell(g.getPartner(), &pb.ContactReport{})
	offered := &pb.ClaimReport{HasJobEnded: true, Claim: &pb.Claim{Dispatched: dispatched, Epoch: 3, HasResult: true}}
	g.reportClaim(g.getPartner(), offered, pb.Refusal_REFUSAL_CONFLICT)

	g.silent["p0-c0"] = true
	g.advance(4 * second)

	g.reportClaim(g.getPartner(), offered, pb.Refusal_REFUSAL_NONE)
	g.expectInstance(g.getPartner(), 3)
}

func TestDelayedDiskFaultOfASilentCellDiscardsNoResult(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	g.enterGap()
	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: "no space"}}}, pb.Refusal_REFUSAL_NONE)
	g.endGap()
	g.returnCell("p0-c1", &pb.ContactReport{})

	g.advance(30 * second)

	g.expectCollectingFrom("p0-c0")
}

func TestResultOnAFaultyDiskIsAwaitedUntilItsCellCanReportARecovery(t *testing.T) {
	for name, hasRecovered := range map[string]bool{"recovered": true, "still faulty": false} {
		t.Run(name, func(t *testing.T) {
			g := newGapTest(t, 2, expiresInGap, func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
			reportDisk := func(fault string) {
				g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: fault}}}, pb.Refusal_REFUSAL_NONE)
			}
			g.enterGap()
			g.reportJobEnd(g.dispatched.Id)
			reportDisk("a sync blocks")
			g.execute(&pb.Command{Kind: &pb.Command_FenceCell{FenceCell: "p0-c0"}}, pb.Refusal_REFUSAL_NONE)
			g.advance(2 * liveness.ResetTimeout)
			g.expectCollectingFrom("p0-c0")

			g.returnCell(g.getPartner(), &pb.ContactReport{})
			g.returnCell("p0-c0", &pb.ContactReport{})
			g.publishSafetyShare("p0-c0") // The planner visits the cell.
			g.advance(second)
			if hasRecovered {
				reportDisk("")
			}

			if g.advance(minute); hasRecovered {
				g.expectCollectingFrom("p0-c0")
			} else {
				g.expectRejection()
			}
		})
	}
}

func TestPointIsKeptWhileNoCellCouldResumeWithoutIt(t *testing.T) {
	g := newGapTest(t, 2, func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
	g.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Checkpoint{Checkpoint: g.newPoint(1, 1, "p0-c0")}}, pb.Refusal_REFUSAL_NONE)
	g.enterGap()
	g.execute(&pb.Command{Kind: &pb.Command_FenceCell{FenceCell: "p0-c0"}}, pb.Refusal_REFUSAL_NONE)

	g.advance(minute)

	if ledger.GetResumePoint(g.getTask()) == nil {
		t.Errorf("task = %v, expected it to keep its point", g.getTask())
	}
}

func TestResultOfAClaimIsCollectedAlthoughItsResumePointCannotBeRecorded(t *testing.T) {
	g := newGapTest(t, 2, expiresInGap)
	g.enterGap()
	g.endGap()
	claim := g.newClaim(3)
	claim.HasJobEnded, claim.Claim.ResumePoint.Receipts = true, nil

	g.returnCell(g.getPartner(), &pb.ContactReport{Claims: []*pb.ClaimReport{claim}})

	g.expectCollectingFrom(g.getPartner())
}

func TestWipedCellDoesNotDiscardTheWorkOfAPartnerThatIsBeingReset(t *testing.T) {
	for name, editSpec := range map[string]func(*pb.Spec){"without time to run again": expiresInGap, "with that time": func(*pb.Spec) {}} {
		t.Run(name, func(t *testing.T) {
			g := newGapTest(t, 2, editSpec)
			g.enterGap()
			g.endGap()
			g.reconnect("p0-c0", 2)
			g.reportContact("p0-c0", &pb.ContactReport{})
			g.advance(10 * second)
			g.reportClaim("p0-c0", &pb.ClaimReport{IsLost: true, Claim: &pb.Claim{Dispatched: g.newClaim(0).Claim.Dispatched}}, pb.Refusal_REFUSAL_NONE)
			g.advance(20 * second)

			g.returnCell(g.getPartner(), &pb.ContactReport{Ended: []*pb.Instance{{TaskId: g.dispatched.Id, Epoch: 3}}})

			g.expectCollectingFrom(g.getPartner())
		})
	}
}

func TestTaskOfAPlatformThatIsLostAfterAGapWaitsForItsPoint(t *testing.T) {
	g := newGapTest(t, 3)
	g.execute(&pb.Command{Kind: &pb.Command_SetPolicy{SetPolicy: &pb.Policy{PlatformTimeout: 20 * second}}}, pb.Refusal_REFUSAL_NONE)
	g.enterGap()
	g.endGap()
	g.advance(40 * second)
	if task := g.getTask(); g.state.Cell("p0-c0").Record.Liveness != pb.Liveness_LIVENESS_LOST || ledger.IsStarted(task) {
		t.Fatalf("task = %v, expected it to wait for its lost cell", task)
	}

	g.returnCell("p0-c0", &pb.ContactReport{Points: []*pb.CheckpointReport{g.newPoint(1, 20, "p0-c0")}})
	g.returnCell(g.getPartner(), &pb.ContactReport{})
	g.advance(2 * second)

	if task := g.getTask(); !ledger.IsStarted(task) || ledger.GetResumePoint(task).GetContent().GetSequence() != 20 {
		t.Errorf("task = %v, expected an instance that resumes from the point of sequence=20", task)
	}
}

func TestLateProgressReportRejectsNoRunningJob(t *testing.T) {
	for lag, isRejected := range map[int64]bool{0: true, 19 * second: false} {
		d := newDataPlane(t, 2, 2)
		id := d.submit("p0-c0", func(spec *pb.Spec) {
			spec.Duration, spec.MaxDuration, spec.Deadline = 20*second, 20*second, d.now+40*second
		})
		reportProgress := func(workTime, time int64) {
			progress := &pb.ProgressReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}, WorkDone: 1e5 * workTime, Time: time}
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Progress{Progress: progress}}, pb.Refusal_REFUSAL_NONE)
		}
		d.advance(25 * second)
		d.planner.RecordLinkStatus(d.now, "p0-c0", liveness.LinkStatus{Allowance: 2 * second, Lag: lag})

		reportProgress(0, d.now-20*second) // The task gets a new profile, which lacks the time since then.
		reportProgress(second, d.now-lag)
		d.advance(2 * second)

		if task := d.state.Task(id); (task == nil) != isRejected {
			t.Errorf("lag=%d: task = %v, expected a rejection: %t", lag, task, isRejected)
		}
	}
}

func TestRejectionAwaitsAnExitThatASlowLinkMayBeCarrying(t *testing.T) {
	for name, test := range map[string]struct {
		link               liveness.LinkStatus
		isAwaited, hasExit bool
	}{
		"exit in transit":        {link: liveness.LinkStatus{Allowance: 2 * second, Lag: 20 * second}, isAwaited: true, hasExit: true},
		"exit on a fast link":    {link: liveness.LinkStatus{Lag: 20 * second}, isAwaited: true, hasExit: true},
		"no exit in transit":     {link: liveness.LinkStatus{Allowance: 2 * second, Lag: 20 * second}, isAwaited: true},
		"acknowledged the pause": {link: liveness.LinkStatus{Allowance: 2 * second, Lag: second}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 2, 2)
			id := d.submit("p0-c0", func(spec *pb.Spec) {
				spec.Duration, spec.MaxDuration, spec.Deadline = 50*second, 50*second, d.now+60*second
			})
			d.advance(40 * second)
			d.hasManualStops = true
			d.planner.RecordLinkStatus(d.now, "p0-c0", test.link)
			d.publishSafetyShare("p0-c0")

			d.advance(18 * second)

			expectedStatus := pb.Status_STATUS_REJECTED
			if test.isAwaited {
				d.expectCollecting(id)
				report := &pb.Report{Cell: "p0-c0", Kind: &pb.Report_MissingResult{MissingResult: &pb.MissingResultReport{TaskId: id, Epoch: d.state.Task(id).Epoch}}}
				if test.hasExit {
					report, expectedStatus = d.newSuccessReport(id, d.state.Task(id).Epoch), pb.Status_STATUS_SUCCEEDED
				}
				d.report(report, pb.Refusal_REFUSAL_NONE)
			}
			if task := d.takeLastRecord(id); task.Status != expectedStatus {
				t.Errorf("task = %v, expected status=%v", task, expectedStatus)
			}
		})
	}
}
