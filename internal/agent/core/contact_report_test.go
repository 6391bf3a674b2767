package core_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/driver"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// register is connect after a registration that announces a ContactReport, which it returns.
func (h *harness) register(records ...proto.Message) *pb.ContactReport {
	h.Helper()
	if !h.cell.AnnounceContactReport() {
		h.Fatal("AnnounceContactReport() = false, expected true")
	}
	h.reports = nil
	h.connect(records...)
	if len(h.reports) == 0 || h.reports[0].GetContact() == nil {
		h.Fatalf("reports = %v, expected the first to be a ContactReport", h.reports)
	}
	return takeReport(h, (*pb.Report).GetContact)
}

// resumeAfterReset returns a cell whose job runs under the grant 2, and its stored records.
func resumeAfterReset(t *testing.T) (*harness, *pb.Task, *pb.Object) {
	h, _, schedule := startGrantedJob(t)
	h.saveLocalPoint(1)
	h = h.restart(schedule)
	h.completeClaim()
	h.complete(core.OperationStart, core.Result{})
	return h, schedule.Tasks[0], schedule.Objects[0]
}

func TestContactReportListsAJobThatBackfillHasStarted(t *testing.T) {
	task := newDispatchedTask(1, hour)
	h := newHarness(t, task)
	h.disconnect()
	h.elapse(second)

	if report := h.register(task); len(report.Started) != 1 || report.Started[0].WorkDone == 0 {
		t.Errorf("report = %v, expected the start of task 1 and its work", report)
	}
}

func TestClaimIsRepeatedOnlyAfterTheContactReportIsAnswered(t *testing.T) {
	h, task, object := resumeAfterReset(t)
	if report := h.register(task, object); len(report.Claims) != 1 || report.Claims[0].Claim.Epoch != 2 {
		t.Fatalf("report = %v, expected the claim of epoch 2", report)
	}
	h.elapse(10 * second)
	takeReport(h, (*pb.Report).GetContact)
	if claims := takeReports(h, (*pb.Report).GetClaim); len(claims) > 0 {
		t.Fatalf("claims = %v, expected none", claims)
	}

	for number := range h.lastNumber {
		h.cell.ApplyResult(h.now, number+1)
	}
	h.cell.Advance(h.now)

	takeReport(h, (*pb.Report).GetClaim)
}

func TestPointOfAFencedInstanceIsReportedUntilItIsAnswered(t *testing.T) {
	h, _, _ := startGrantedJob(t)
	h.saveLocalPoint(1)

	for range 2 {
		if report := h.register(); len(report.Points) != 1 || report.Points[0].Instance.Epoch != 1 {
			t.Fatalf("report = %v, expected the point of epoch 1", report)
		}
		h.disconnect()
	}
}

func TestSuccessOfAFencedClaimIsKeptAndOffered(t *testing.T) {
	h, _, _ := resumeAfterReset(t)
	h.cell.NotifyExit(h.now, 1, 2, driver.Exit{})
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)

	report := h.register()

	if len(report.Ended) != 1 || report.Ended[0].Epoch != 2 || takeReport(h, (*pb.Report).GetJobEnd).Instance.Epoch != 2 {
		t.Errorf("report = %v, expected the end of epoch 2, and then its offer", report)
	}
	h.expectNoOperation(core.OperationStop)
	h.expectNoOperation(core.OperationDelete)
}

func TestClaimThatIsFencedWhileItWaitsIsReportedAgain(t *testing.T) {
	h, task, object := resumeAfterReset(t)
	h.saveLocalPoint(2)
	h.connect(task, object)
	takeReport(h, (*pb.Report).GetClaim)
	h.cell.ApplyRefusal(h.now, h.lastNumber, pb.Refusal_REFUSAL_CONFLICT)

	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{1}})

	if report := takeReport(h, (*pb.Report).GetClaim); report.LastPoint.GetInstance().GetEpoch() != 2 {
		t.Errorf("report = %v, expected the point of epoch 2", report)
	}
}

func TestPointThatFollowsTheReportOfARefusedClaimIsReported(t *testing.T) {
	h, task, object := resumeAfterReset(t)
	h.cell.RequestLocalPoint(1, 2)
	h.cell.Advance(h.now)
	h.connect(task, object)
	takeReport(h, (*pb.Report).GetClaim)
	claimNumber := h.lastNumber
	h.capture(core.PurposePeriodic)

	h.cell.ApplyResult(h.now, claimNumber)
	h.apply(&agentpb.ScheduleUpdate{RemovedTaskIds: []uint64{1}})

	if report := takeReport(h, (*pb.Report).GetClaim); report.LastPoint.GetInstance().GetEpoch() != 2 {
		t.Errorf("report = %v, expected the point of epoch 2", report)
	}
}

func TestPointOfAFencedClaimOutlastsAnUnansweredContactReport(t *testing.T) {
	h, _, object := resumeAfterReset(t)
	h.saveLocalPoint(2)
	h.register(object)

	h.disconnect()

	if report := h.register(object); len(report.Points) != 1 || report.Points[0].Instance.Epoch != 2 {
		t.Errorf("report = %v, expected the point of epoch 2", report)
	}
}

func TestRestartedAgentClaimsNoJobThatAwaitsItsPartner(t *testing.T) {
	h, _, schedule := startGrantedJob(t)
	h.saveLocalPoint(1)
	schedule.Tasks[0].Dispatch.AwaitsPartner = true

	if h = h.restart(schedule); h.cell.HasClaim(1) {
		t.Error("HasClaim(1) = true, expected no claim of a job that may be released")
	}
}

func TestReleaseOfALostInstanceHasItsLastPoint(t *testing.T) {
	h, _, schedule := startGrantedJob(t)
	h.saveLocalPoint(1)
	h = h.restart(nil)
	task := proto.CloneOf(schedule.Tasks[0])
	task.Dispatch.AwaitsPartner = true

	h.connect(task, schedule.Objects[0])

	if report := takeReport(h, (*pb.Report).GetClaim); report.Claim.Epoch != 0 || report.LastPoint.GetInstance().GetEpoch() != 1 {
		t.Errorf("report = %v, expected a release with the point of epoch 1", report)
	}
}

func TestCellReleasesALostInstanceThatAwaitsItsPartner(t *testing.T) {
	task := newTask(1, 100*watt, hour)
	task.Dispatch = &pb.Dispatch{Epoch: 1, ResetEpoch: 2, Partner: "a", AwaitsPartner: true}

	h := newHarness(t, task, newObject(1, nil))

	h.expectNoOperation(core.OperationStart)
	if report := takeReport(h, (*pb.Report).GetClaim); report.Claim.Epoch != 0 || report.Claim.ResumePoint != nil {
		t.Errorf("report = %v, expected a release without a resume point", report)
	}
}

func TestJobIsNotHandedOffToARevokedPartner(t *testing.T) {
	h, task, schedule := startGrantedJob(t)
	task.Dispatch.PartnerRevokedAt = 1
	h.connect(task, schedule.Objects[0])
	h.disconnect()

	h.degrade()

	if move := h.cell.FindTask(1).Move; move != nil {
		t.Errorf("move = %v, expected none", move)
	}
}

func TestResultOfAClaimOutlastsADuplicateAgent(t *testing.T) {
	h, task, object := resumeAfterReset(t)
	h.cell.NotifyExit(h.now, 1, 2, driver.Exit{})
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)

	h.cell.Relinquish()
	h.elapse(second)

	if report := h.register(task, object); len(report.Claims) != 1 || !report.Claims[0].HasJobEnded {
		t.Errorf("report = %v, expected the claim of a job that has ended", report)
	}
}

func TestObsoleteClaimDoesNotLetALostEpochStartAgain(t *testing.T) {
	h, _, object := resumeAfterReset(t)
	task := newTask(1, 100*watt, hour)
	task.Epoch, task.Dispatch = 4, &pb.Dispatch{Epoch: 4, ResetEpoch: 5, Partner: "a", AwaitsPartner: true}

	h.connect(task, object)
	h.complete(core.OperationStop, core.Result{})

	h.expectNoOperation(core.OperationStart)
	if report := takeReport(h, (*pb.Report).GetClaim); report.Claim.Dispatched.Epoch != 4 || report.Claim.Epoch != 0 {
		t.Errorf("report = %v, expected the release of epoch 4", report)
	}
}

func TestJobThatTheLedgerShowsAsExitedIsNotStarted(t *testing.T) {
	task := newTask(1, 100*watt, hour)
	task.Phase = pb.Phase_PHASE_EXITED

	h := newHarness(t, task, newObject(1, nil))

	h.expectNoOperation(core.OperationStart)
	takeReport(h, (*pb.Report).GetMissingResult)
}

func TestLaterPointsDoNotDeleteThePointOfAReportedClaim(t *testing.T) {
	h, task, object := resumeAfterReset(t)
	h.saveLocalPoint(2)
	reported := h.register(task, object).Claims[0].LastPoint.Checkpoint.Content

	for range 3 {
		h.cell.RequestLocalPoint(1, 2)
		h.disconnect()
		h.elapse(second)
		if obsolete := h.findOperation(core.OperationCapture).Obsolete; proto.Equal(obsolete, reported) {
			t.Fatalf("a capture deletes the reported point %v", reported)
		}
		h.capture(core.PurposePeriodic)
	}
}
