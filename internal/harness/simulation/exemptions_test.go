package simulation

import (
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newCheckerWithTasks returns a checker that has recorded tasks, and a copy of each for its next revision.
func newCheckerWithTasks(tasks ...*ledgerpb.Task) (*ledgerChecker, []*ledgerpb.Task) {
	checker := newLedgerChecker(&group{cluster: newCluster(world.New(1, nil), Counters{}, 3)}, map[string]uint32{})
	checker.findDisk = func(string) *cellDisk { return &cellDisk{} }
	var revisions []*ledgerpb.Task
	for _, task := range tasks {
		checker.recordTask(task)
		revisions = append(revisions, proto.CloneOf(task))
	}
	return checker, revisions
}

func expectViolation(t *testing.T, checker *ledgerChecker, isExpected bool) {
	t.Helper()
	if err := checker.cluster.Err(); (err != nil) != isExpected {
		t.Errorf("violation = %v, expected a violation: %t", err, isExpected)
	}
}

func newRunningTask(id uint64, requestID string) *ledgerpb.Task {
	return &ledgerpb.Task{
		Id: id, RequestId: requestID, Status: ledgerpb.Status_STATUS_STARTED, Phase: ledgerpb.Phase_PHASE_ACTIVE, Cell: "p0-c0", Epoch: 1,
		Spec:     &ledgerpb.Spec{Power: 1, Duration: 20_000, Deadline: 60_000},
		Decision: &ledgerpb.Decision{Version: 1}, Reservation: []*ledgerpb.Segment{{End: 20_000, Power: 1}},
	}
}

// endReservationAtWindow gives victim, whose job needs duration, no eviction and a reservation until window begins.
func endReservationAtWindow(victim, window *ledgerpb.Task, duration int64) {
	victim.Reservation, victim.Eviction, victim.Spec.Duration = []*ledgerpb.Segment{{End: window.Reservation[0].Start, Power: 1}}, nil, duration
}

func TestCheckerExemptsOnlyTheVictimOfARenewedWindow(t *testing.T) {
	for name, test := range map[string]struct {
		edit        func(victim, window *ledgerpb.Task)
		isViolation bool
	}{
		"eviction for the window":     {func(_, _ *ledgerpb.Task) {}, false},
		"eviction for another task":   {func(victim, _ *ledgerpb.Task) { victim.Eviction.BeneficiaryId = 9 }, true},
		"eviction for a later window": {func(victim, _ *ledgerpb.Task) { victim.Eviction.BeneficiaryId = 3 }, true},
		"eviction for an earlier one": {func(victim, _ *ledgerpb.Task) { victim.Eviction.BeneficiaryId = 4 }, false},
		"loss of the reserve alone":   {func(victim, window *ledgerpb.Task) { endReservationAtWindow(victim, window, 500) }, false},
		"loss of covered work":        {func(victim, window *ledgerpb.Task) { endReservationAtWindow(victim, window, 501) }, true},
		"loss of power alone":         {func(victim, _ *ledgerpb.Task) { victim.Eviction.TakesFootprint = false }, true},
		"window without a decision":   {func(_, window *ledgerpb.Task) { window.Decision.Version-- }, true},
		"ordinary window":             {func(_, window *ledgerpb.Task) { window.Spec.Priority = umbrav1.Priority_PRIORITY_STANDARD }, true},
		"window that leaves the cell": {func(_, window *ledgerpb.Task) { window.Cell = "p0-c1" }, true},
	} {
		t.Run(name, func(t *testing.T) {
			old := newRunningTask(2, "window")
			old.Status, old.Phase, old.Spec.Priority = ledgerpb.Status_STATUS_PENDING, ledgerpb.Phase_PHASE_RESERVED, umbrav1.Priority_PRIORITY_CRITICAL
			later, earlier := newRunningTask(3, "later"), newRunningTask(4, "earlier")
			later.Status, later.Phase, earlier.Status, earlier.Phase = old.Status, old.Phase, old.Status, old.Phase
			old.Reservation[0].Start, later.Reservation[0].Start = 500, 1_000
			checker, tasks := newCheckerWithTasks(newRunningTask(1, "victim"), old, later, earlier)
			victim, window := tasks[0], tasks[1]
			victim.Reservation, victim.Eviction = nil, &ledgerpb.Eviction{BeneficiaryId: window.Id, TakesFootprint: true}
			victim.Decision, window.Decision.Version = &ledgerpb.Decision{Version: 2, Reason: umbrav1.ReasonCode_REASON_CODE_PREEMPTED}, 2
			test.edit(victim, window)

			checker.checkPreemptions(&ledgerpb.Transaction{Tasks: tasks})

			expectViolation(t, checker, test.isViolation)
		})
	}
}

func TestCheckerExemptsOnlyAnExpiryNearTheDeadline(t *testing.T) {
	scheduled := &ledgerpb.Eviction{TakesFootprint: true}
	for name, test := range map[string]struct {
		deadline    int64
		oldEviction *ledgerpb.Eviction
		isViolation bool
	}{
		"deadline out of reach": {22_000, scheduled, false},
		"deadline within reach": {22_001, scheduled, true},
		"no scheduled eviction": {22_000, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			old := newRunningTask(1, "job")
			old.Spec.Deadline, old.Eviction, old.Reservation = test.deadline, test.oldEviction, nil
			checker, tasks := newCheckerWithTasks(old)
			tasks[0].Phase, tasks[0].Eviction = ledgerpb.Phase_PHASE_STOPPING, &ledgerpb.Eviction{
				Cause: ledgerpb.EvictionCause_EVICTION_CAUSE_EXPIRY, TakesFootprint: true,
				Reason: umbrav1.ReasonCode_REASON_CODE_PREEMPTED, Resource: umbrav1.Resource_RESOURCE_MEMORY,
			}

			checker.checkPreemptions(&ledgerpb.Transaction{Tasks: tasks})
			checker.checkPreemptions(&ledgerpb.Transaction{})

			expectViolation(t, checker, test.isViolation)
		})
	}
}

func TestCheckerLetsOnlyALostProducerDiscardAnEndedStage(t *testing.T) {
	for name, test := range map[string]struct {
		editProducer func(*ledgerpb.Task)
		isViolation  bool
	}{
		"fenced":    {func(producer *ledgerpb.Task) { producer.Epoch++ }, false},
		"failed":    {func(producer *ledgerpb.Task) { producer.Status = ledgerpb.Status_STATUS_FAILED }, false},
		"running":   {func(*ledgerpb.Task) {}, true},
		"succeeded": {func(producer *ledgerpb.Task) { producer.Status = ledgerpb.Status_STATUS_SUCCEEDED }, true},
	} {
		t.Run(name, func(t *testing.T) {
			old := newRunningTask(2, "stage")
			old.Phase, old.Spec.Pipeline = ledgerpb.Phase_PHASE_EXITED, &ledgerpb.Pipeline{BlockerIds: []uint64{1}}
			old.Dispatch = &ledgerpb.Dispatch{Producers: []*ledgerpb.Producer{{TaskId: 1, Epoch: 1}}}
			checker, tasks := newCheckerWithTasks(newRunningTask(1, "producer"), old)
			test.editProducer(tasks[0])
			tasks[1].Status, tasks[1].Epoch = ledgerpb.Status_STATUS_PENDING, 2
			checker.recordTransaction(&ledgerpb.Transaction{Tasks: tasks})

			checker.checkResult(old, tasks[1])

			expectViolation(t, checker, test.isViolation)
		})
	}
}

func TestCheckerLetsOnlyARestartOfItsOwnAgentDiscardAnEndedStage(t *testing.T) {
	for name, test := range map[string]struct {
		cellSuffix                          string
		isStage, isSaved, expectedViolation bool
	}{
		"stage on the restarted cell":       {"", true, false, false},
		"stage whose result is on the disk": {"", true, true, true},
		"stage on another cell":             {"-other", true, false, true},
		"other task on the restarted cell":  {"", false, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			old := newRunningTask(2, "stage")
			old.Phase = ledgerpb.Phase_PHASE_EXITED
			if test.isStage {
				old.Spec.Pipeline = &ledgerpb.Pipeline{BlockerIds: []uint64{1}}
				old.Dispatch = &ledgerpb.Dispatch{Producers: []*ledgerpb.Producer{{TaskId: 1, Epoch: 1}}}
			}
			checker, tasks := newCheckerWithTasks(newRunningTask(1, "producer"), old)
			tasks[1].Status, tasks[1].Epoch = ledgerpb.Status_STATUS_PENDING, 2
			restarted := &ledgerpb.Cell{Name: old.Cell + test.cellSuffix, Agent: &ledgerpb.Agent{BootId: 2, Address: old.Cell}}
			if test.isSaved {
				exits := map[uint64]*ledgerpb.ExitReport{old.Id: {Instance: &ledgerpb.Instance{TaskId: old.Id, Epoch: old.Epoch}}}
				checker.findDisk = func(string) *cellDisk { return &cellDisk{exits: exits} }
			}
			checker.recordTransaction(&ledgerpb.Transaction{Tasks: tasks, Cells: []*ledgerpb.Cell{restarted}})

			checker.checkResult(old, tasks[1])

			expectViolation(t, checker, test.expectedViolation)
		})
	}
}

func TestAwaitedPartnerExcusesADiscardedStageOnlyAfterARestart(t *testing.T) {
	for bootID, expectedViolation := range map[uint64]bool{1: true, 2: false} {
		old := newRunningTask(2, "stage")
		old.Phase, old.Spec.Pipeline = ledgerpb.Phase_PHASE_EXITED, &ledgerpb.Pipeline{BlockerIds: []uint64{1}}
		old.Dispatch = &ledgerpb.Dispatch{Epoch: 1, AwaitsPartner: true, Producers: []*ledgerpb.Producer{{TaskId: 1, Epoch: 1}}}
		checker, tasks := newCheckerWithTasks(newRunningTask(1, "producer"), old)
		checker.exitBootIDs[old.Id], checker.cells[old.Cell] = 1, &ledgerpb.Cell{Agent: &ledgerpb.Agent{BootId: bootID}}
		tasks[1].Status, tasks[1].Epoch = ledgerpb.Status_STATUS_PENDING, 2
		checker.recordTransaction(&ledgerpb.Transaction{Tasks: tasks})

		checker.checkResult(old, tasks[1])

		expectViolation(t, checker, expectedViolation)
	}
}
