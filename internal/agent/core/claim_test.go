package core_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// startGrantedJob starts a job with the grants 2 and 3 and the partner "a", and takes it out of contact.
func startGrantedJob(t *testing.T) (*harness, *pb.Task, *agentpb.ScheduleUpdate) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Phase, task.Dispatch = pb.Phase_PHASE_ACTIVE, &pb.Dispatch{Epoch: 1, ResetEpoch: 2, Partner: "a"}
	h.put(task)
	h.disconnect()
	return h, task, h.complete(core.OperationStoreSchedule, core.Result{}).Schedule
}

func (h *harness) restart(schedule *agentpb.ScheduleUpdate) *harness {
	return newDisconnectedHarness(h.TB, core.Config{StoredObjects: []uint64{1}, Exits: []*pb.ExitReport{h.savedExits[1]}, Schedule: schedule})
}

// completeClaim follows a restart. The partner does not have the job, and the claim becomes durable.
func (h *harness) completeClaim() {
	h.Helper()
	h.complete(core.OperationOffer, core.Result{Status: core.StatusFailed})
	h.expectNoOperation(core.OperationStart)
	h.complete(core.OperationSync, core.Result{})
}

func TestRestartedAgentReleasesAJobThatItsPartnerHas(t *testing.T) {
	h, task, schedule := startGrantedJob(t)
	h.saveLocalPoint(1)
	h = h.restart(schedule)

	if inquiry := h.complete(core.OperationOffer, core.Result{}).Offer.Inquiry; inquiry.GetTaskId() != task.Id || inquiry.Epoch != task.Epoch {
		t.Errorf("inquiry = %v, expected the dispatched instance", inquiry)
	}

	h.elapse(10 * second)
	h.expectNoOperation(core.OperationSync)
	h.expectNoOperation(core.OperationStart)
	h.connect(schedule.Tasks[0], schedule.Objects[0])
	if report := takeReport(h, (*pb.Report).GetClaim); report.Claim.Epoch != 0 || report.LastPoint.GetInstance().GetEpoch() != task.Epoch {
		t.Errorf("report = %v, expected a release with the last point", report)
	}
}

func TestRestartedAgentResumesItsJobOutOfContactOnce(t *testing.T) {
	h, _, schedule := startGrantedJob(t)
	h.waitForCapture()
	h.capture(core.PurposePeriodic)

	h = h.restart(schedule)
	h.completeClaim()
	if task := h.complete(core.OperationStart, core.Result{}).Task; task.Epoch != 2 || task.Recovery.Points[0].Content.Sequence != 1 {
		t.Errorf("started task = %v, expected epoch 2 and the point of sequence 1", task)
	}
	h.expectPower(100 * watt)

	h = h.restart(schedule)
	h.elapse(10 * second)
	h.expectPower(0)
	h.connect(schedule.Tasks[0], schedule.Objects[0])
	if report := takeReport(h, (*pb.Report).GetClaim); !report.IsLost || report.Claim.Epoch != 2 {
		t.Errorf("report = %v, expected the lost instance of epoch 2", report)
	}
}

func TestStoredScheduleOmitsSecretsAndEndsAtContact(t *testing.T) {
	task, secretTask := newDispatchedTask(1, hour), newDispatchedTask(2, hour)
	secretTask.Spec.Exec = &umbrav1.ExecJob{Secrets: map[string]string{"KEY": "value"}}
	h := newHarness(t, task, secretTask)
	h.disconnect()
	if stored := h.complete(core.OperationStoreSchedule, core.Result{}).Schedule; len(stored.Tasks) != 1 || stored.Tasks[0].Id != task.Id {
		t.Errorf("stored tasks = %v, expected only task %d", stored.Tasks, task.Id)
	}
	h.connect()
	if stored := h.complete(core.OperationStoreSchedule, core.Result{}).Schedule; stored != nil {
		t.Errorf("stored schedule = %v, expected its deletion", stored)
	}
}

func TestStoredScheduleDeletesNoObject(t *testing.T) {
	h := newDisconnectedHarness(t, core.Config{StoredObjects: []uint64{7}, Schedule: &agentpb.ScheduleUpdate{Record: &pb.Cell{}, Objects: []*pb.Object{{Id: 7}}}})
	h.elapse(hour)
	h.expectNoOperation(core.OperationDelete)
}

func (h *harness) degrade() {
	reading := defaultReading
	reading.IsDegraded = true
	h.setReading(reading)
	h.elapse(3 * second)
}

func TestHandoffIsOfferedOnlyAfterItsReleaseIsDurable(t *testing.T) {
	h, _, schedule := startGrantedJob(t)
	h.degrade()
	for _, purpose := range []core.Purpose{core.PurposePrecopy, core.PurposeHandoff} {
		h.capture(purpose)
		h.replicate("a")
	}
	h.expectPower(0)

	h.complete(core.OperationSync, core.Result{Status: core.StatusFailed})
	h.elapse(second)
	h.expectNoOperation(core.OperationOffer)
	h.complete(core.OperationSync, core.Result{})

	if point := h.complete(core.OperationOffer, core.Result{}).Offer.ResumePoint; point.Checkpoint.Content.Sequence != 2 || len(point.Receipts) != 2 {
		t.Errorf("offered point = %v, expected sequence 2 with two receipts", point)
	}
	h = h.restart(schedule)
	h.elapse(10 * second)
	h.expectNoOperation(core.OperationSync)
	h.expectPower(0)
}

func TestJobContinuesIfItsPartnerDoesNotVerifyItsState(t *testing.T) {
	h, _, _ := startGrantedJob(t)
	h.degrade()
	h.capture(core.PurposePrecopy)
	h.replicate("a")
	h.capture(core.PurposeHandoff)
	h.replicate()

	h.elapse(10)

	h.expectPower(100 * watt)
	h.expectNoOperation(core.OperationSync)
}

func TestPartnerTakesOnlyItsOwnOffers(t *testing.T) {
	h := newHarness(t)
	h.disconnect()
	task := newDispatchedTask(1, 0)
	task.Cell, task.Dispatch.ResetEpoch, task.Dispatch.Partner = "a", 2, self
	offer := &pb.HandoffOffer{Task: task}
	if h.cell.AcceptHandoff("b", offer) == nil {
		t.Error("the offer of a task on cell a was accepted from cell b")
	}
	for range 2 {
		if err := h.cell.AcceptHandoff("a", offer); err != nil {
			t.Fatal(err)
		}
		h.cell.Advance(h.now)
	}
	h.expectPower(0)

	h.complete(core.OperationSync, core.Result{})

	h.expectPower(600 * watt)
}

func TestPartnerAcceptsOnlyTheInquiryForAJobThatItHasClaimed(t *testing.T) {
	h := newHarness(t)
	h.disconnect()
	task := newDispatchedTask(1, 0)
	task.Cell, task.Dispatch.ResetEpoch, task.Dispatch.Partner = "a", 2, self
	expectAnswer := func(epoch uint64, expected bool) {
		t.Helper()
		if err := h.cell.AcceptHandoff("a", &pb.HandoffOffer{Inquiry: &pb.Instance{TaskId: task.Id, Epoch: epoch}}); (err == nil) != expected {
			t.Errorf("inquiry for epoch=%d: error = %v, expected an acceptance: %t", epoch, err, expected)
		}
	}
	expectAnswer(task.Epoch, false)

	require.NoError(t, h.cell.AcceptHandoff("a", &pb.HandoffOffer{Task: task}))

	expectAnswer(task.Epoch, true)
	expectAnswer(task.Epoch+4, false)
}

// startGrantedProgram is startGrantedJob for a program of 60 s that has run for 20 s without saving.
func startGrantedProgram(t *testing.T, deadline int64, stopSignal string) *harness {
	h := newHarness(t)
	task := newTask(1, 100*watt, 60*second)
	task.Spec.Exec, task.Spec.StateBytes, task.Spec.Deadline, task.Spec.StopSignal = &umbrav1.ExecJob{}, 20e6, deadline, stopSignal
	task.Phase, task.Dispatch = pb.Phase_PHASE_ACTIVE, &pb.Dispatch{Epoch: 1, ResetEpoch: 2, Partner: "a"}
	h.put(task, newObject(1, nil))
	h.complete(core.OperationStart, core.Result{})
	h.disconnect()
	h.elapse(20 * second)
	h.degrade()
	return h
}

// completeHandoffWithoutSave lets the partner verify versions that lack all of the program's work.
func (h *harness) completeHandoffWithoutSave() {
	for operation := h.findOperation(core.OperationCapture); operation != nil; operation = h.findOperation(core.OperationCapture) {
		h.complete(core.OperationCapture, core.Result{Content: newContent(1, operation.Content.Sequence), UnsavedWork: operation.WorkDone})
		h.replicate("a")
	}
}

func TestProgramStaysOnADegradedCellIfARestartWouldBeLate(t *testing.T) {
	h := startGrantedProgram(t, 70*second, "")
	h.expectNoOperation(core.OperationCapture)
	h.expectPower(100 * watt)

	h = startGrantedProgram(t, 70*second, "SIGTERM")
	h.completeHandoffWithoutSave()
	h.elapse(10)
	h.expectNoOperation(core.OperationSync)
	h.expectPower(100 * watt)
}

func TestReleasedProgramKeepsItsLogs(t *testing.T) {
	h := startGrantedProgram(t, hour, "")
	h.completeHandoffWithoutSave()
	h.complete(core.OperationSync, core.Result{})
	h.complete(core.OperationOffer, core.Result{})

	if !h.complete(core.OperationStop, core.Result{}).KeepsLogs {
		t.Error("KeepsLogs = false for a released instance, expected true")
	}
}

func TestPartnerThatLosesAClaimedResultDoesNotRunTheJobUnderThatEpoch(t *testing.T) {
	h, object := newHarness(t), newObject(1, nil)
	h.put(object)
	h.disconnect()
	task := newDispatchedTask(1, 0)
	task.Spec.StateBytes, task.Cell, task.Dispatch.ResetEpoch, task.Dispatch.Partner = 20e6, "a", 2, self
	exit := &pb.ExitReport{Instance: &pb.Instance{TaskId: 1, Epoch: 1}, Result: &pb.Checkpoint{Content: newContent(1, 1)}}
	if err := h.cell.AcceptHandoff("a", &pb.HandoffOffer{Task: task, Exit: exit}); err != nil {
		t.Fatal(err)
	}
	h.cell.Advance(h.now)
	h.capture(core.PurposeResult)
	h.connect(object)
	takeReport(h, (*pb.Report).GetClaim)

	h.complete(core.OperationReplicate, core.Result{Status: core.StatusLost, Message: "a chunk is corrupt"})
	h.elapse(10)
	adopted := proto.CloneOf(task)
	adopted.Cell, adopted.Epoch, adopted.Phase, adopted.Reservation, adopted.Dispatch = self, 3, pb.Phase_PHASE_EXITED, nil, &pb.Dispatch{Epoch: 3}
	h.put(adopted)

	h.expectNoOperation(core.OperationStart)
	if report := takeReport(h, (*pb.Report).GetExit); !report.Interrupted || report.Instance.Epoch != 3 {
		t.Errorf("report = %v, expected an interruption of epoch 3", report)
	}
}

func TestResultOfAnAdoptedClaimSurvivesARestart(t *testing.T) {
	dispatched, claimed := &pb.Instance{TaskId: 1, Epoch: 1}, &pb.Instance{TaskId: 1, Epoch: 3}
	exit := &pb.ExitReport{Instance: claimed, Claim: &pb.Claim{Dispatched: dispatched, Epoch: claimed.Epoch, HasResult: true}}
	h := newDisconnectedHarness(t, core.Config{Exits: []*pb.ExitReport{exit}})
	if retained := h.cell.ListRetained(); len(retained) != 2 || retained[0].Epoch != dispatched.Epoch || retained[1].Epoch != claimed.Epoch {
		t.Fatalf("retained instances = %v, expected %v and %v, since the ledger may show either", retained, dispatched, claimed)
	}

	adopted := newTask(1, watt, second)
	adopted.Epoch = claimed.Epoch
	h.connect(adopted)

	if report := takeReport(h, (*pb.Report).GetExit); report.Instance.Epoch != claimed.Epoch || report.Interrupted {
		t.Errorf("exit = %v, expected the success of epoch %d", report, claimed.Epoch)
	}
}

func TestPartnerStartsAJobThatHasOutlastedItsDuration(t *testing.T) {
	h := newHarness(t)
	h.disconnect()
	task := newDispatchedTask(1, 0)
	task.Spec.MayOverrun, task.Cell, task.Dispatch.ResetEpoch, task.Dispatch.Partner = true, "a", 2, self
	task.Lease, task.Reservation = &pb.Lease{Segments: task.Reservation}, nil
	require.NoError(t, h.cell.AcceptHandoff("a", &pb.HandoffOffer{Task: task}))
	h.cell.Advance(h.now)

	h.complete(core.OperationSync, core.Result{})
	h.elapse(second)

	h.expectPower(task.Spec.Power)
	h.elapse(task.Lease.Segments[0].End - h.now)
	h.expectPower(0) // Only the lease counts toward the tenant's quota.
}

func TestScheduleIsStoredAroundTheStartOfAPlannedGap(t *testing.T) {
	task := newDispatchedTask(1, hour)
	h := newHarness(t, task)
	h.apply(&agentpb.ScheduleUpdate{Flags: &agentpb.ScheduleFlags{NextGapAt: h.now + 60*second}})
	h.elapse(49 * second)
	h.expectNoOperation(core.OperationStoreSchedule)
	expectStoredTaskCount := func(expected int) {
		t.Helper()
		if stored := h.complete(core.OperationStoreSchedule, core.Result{}).Schedule; len(stored.GetTasks()) != expected {
			t.Errorf("stored schedule = %v, expected %d tasks", stored, expected)
		}
		h.expectNoOperation(core.OperationStoreSchedule)
	}

	h.elapse(second)
	expectStoredTaskCount(1)

	h.put(newDispatchedTask(2, hour))
	expectStoredTaskCount(2)

	h.elapse(20 * second) // The session outlasts the plan.
	expectStoredTaskCount(0)
}

func TestAgentThatRestartsBeforeItNoticesAGapResumesFromItsReportedVersion(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, hour)
	task.Phase, task.Dispatch = pb.Phase_PHASE_ACTIVE, &pb.Dispatch{Epoch: 1, ResetEpoch: 2}
	h.apply(&agentpb.ScheduleUpdate{Flags: &agentpb.ScheduleFlags{NextGapAt: h.now + second}}, task)
	schedule := h.complete(core.OperationStoreSchedule, core.Result{}).Schedule
	h.cell.RequestCheckpoint(1, 1)
	h.cell.Advance(h.now)
	h.capture(core.PurposeRequested)

	h = h.restart(schedule)

	h.complete(core.OperationSync, core.Result{})
	if task := h.complete(core.OperationStart, core.Result{}).Task; task.Epoch != 2 || ledger.GetResumePoint(task).GetContent().GetSequence() != 1 {
		t.Errorf("started task = %v, expected epoch 2 and the point of sequence 1", task)
	}
}

func TestDegradedCellOffersALateResultInContact(t *testing.T) {
	h := newHarness(t)
	task, _ := h.startJob(1, second)
	task.Phase, task.Dispatch = pb.Phase_PHASE_ACTIVE, &pb.Dispatch{Epoch: 1, ResetEpoch: 2, Partner: "a"}
	h.put(task)
	h.setReading(core.Reading{Power: 1000 * watt, Heat: 1000 * watt, IsDegraded: true})
	h.elapse(second)
	h.capture(core.PurposeResult)

	h.elapse(second)
	h.complete(core.OperationReplicate, core.Result{Status: core.StatusFailed}) // The cell has cancelled the copy to all replicas.
	h.replicate("a")
	h.complete(core.OperationOffer, core.Result{})

	if cells := h.findOperation(core.OperationReplicate).Cells; len(cells) != 2 {
		t.Errorf("chain after the offer = %v, expected both other replicas", cells)
	}
}
