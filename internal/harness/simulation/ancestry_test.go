package simulation

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Each seed broke a task's chain of outputs in 0.4.0; see journal/version-ancestry.md.
func TestSeedsThatBrokeAChainOfOutputs(t *testing.T) {
	for seed, workload := range map[uint64]Workload{8201433: WorkloadPipelines, 8205117: WorkloadPipelines, 8216911: WorkloadContention} {
		if err := Run(workload, seed, nil).Err; err != nil {
			t.Errorf("%s seed %d: %v", workload, seed, err)
		}
	}
}

// newVersion returns a version whose last output has digest.
func newVersion(epoch uint64, digest string) *ledgerpb.Checkpoint {
	return &ledgerpb.Checkpoint{Content: &ledgerpb.Content{Epoch: epoch, Sequence: 1, ResultTree: []byte("tree:" + digest)}}
}

func TestCheckerFindsARestoreThatJoinsTwoBranches(t *testing.T) {
	for name, test := range map[string]struct {
		checkpointDigest, pointDigest string
		isViolation                   bool
	}{
		"one branch":                   {"left", "left", false},
		"point of another branch":      {"left", "right", true},
		"checkpoint of another branch": {"other", "other", true},
	} {
		t.Run(name, func(t *testing.T) {
			old := newRunningTask(1, "job")
			old.Checkpoint = newVersion(1, "first")
			checker, tasks := newCheckerWithTasks(old)
			checker.stagedOutputs = map[string]*umbrav1.Output{"first": {}, "other": {}, "left": {Name: "first"}, "right": {Name: "first"}}
			checker.lostRecords = map[uint64]*ledgerpb.Task{}
			tasks[0].Checkpoint, tasks[0].Recovery = newVersion(2, test.checkpointDigest), &ledgerpb.Recovery{Points: []*ledgerpb.Checkpoint{newVersion(3, test.pointDigest)}}

			checker.applyTask(tasks[0])

			expectViolation(t, checker, test.isViolation)
		})
	}
}

func TestCheckerFindsAStageThatHasReadAnUncommittedResult(t *testing.T) {
	const succeeded, cancelled = ledgerpb.Status_STATUS_SUCCEEDED, ledgerpb.Status_STATUS_CANCELLED
	for name, test := range map[string]struct {
		status      ledgerpb.Status
		digest      string
		isViolation bool
	}{
		"same result under another epoch": {succeeded, "read", false},
		"another result":                  {succeeded, "other", true},
		"cancelled producer":              {cancelled, "read", true},
	} {
		for _, isReconciling := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				producer, old := newRunningTask(1, "producer"), newRunningTask(2, "stage")
				producer.Status, producer.Epoch, producer.Checkpoint = test.status, 3, newVersion(3, test.digest)
				checker, tasks := newCheckerWithTasks(producer, old)
				checker.stagedOutputs["result"] = &umbrav1.Output{}
				checker.readResults[versionKey{id: old.Id, epoch: 1}] = map[uint64]string{producer.Id: "tree:read"}
				checker.cells[old.Cell], checker.exitedResults[old.Cell+old.RequestId] = &ledgerpb.Cell{}, "tree:result"
				tasks[1].Status, tasks[1].Checkpoint = succeeded, newVersion(1, "result")

				if isReconciling {
					checker.checkAdoption(old, tasks[1])
				} else {
					checker.checkStage(old, tasks[1])
				}

				expectViolation(t, checker, test.isViolation)
			})
		}
	}
}

func TestCheckerFindsAStageThatResumesFromAnUncommittedResult(t *testing.T) {
	for digest, isViolation := range map[string]bool{"read": false, "other": true} {
		producer, old := newRunningTask(1, "producer"), newRunningTask(2, "stage")
		producer.Status, producer.Checkpoint = ledgerpb.Status_STATUS_SUCCEEDED, newVersion(3, digest)
		point := newVersion(1, "point")
		point.Ancestry = &ledgerpb.Ancestry{ProducerResults: []*ledgerpb.ProducerResult{{TaskId: producer.Id}}}
		old.Status, old.Recovery = ledgerpb.Status_STATUS_PENDING, &ledgerpb.Recovery{Points: []*ledgerpb.Checkpoint{point}, LastVersion: point.Content}
		checker, tasks := newCheckerWithTasks(producer, old)
		checker.readResults[versionKey{id: old.Id, epoch: 1}] = map[uint64]string{producer.Id: "tree:read"}
		tasks[1].Status = ledgerpb.Status_STATUS_STARTED

		checker.checkStage(old, tasks[1])

		expectViolation(t, checker, isViolation)
	}
}

func TestCheckerAllowsTheLossOfACheckpointOnlyIfRollbacksHaveErasedIt(t *testing.T) {
	acknowledged := newVersion(1, "acknowledged")
	erased := &cellDisk{erasedVersions: []versionKey{getVersionKey(1, acknowledged.Content)}}
	for name, test := range map[string]struct {
		counted, uncounted *cellDisk
		isViolation        bool
	}{
		"erased by a rollback":  {erased, &cellDisk{}, false},
		"deleted by its agent":  {&cellDisk{}, &cellDisk{}, true},
		"copy on a further one": {erased, &cellDisk{objects: map[uint64][]*storedVersion{1: {{content: acknowledged.Content}}}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			lost := newRunningTask(1, "job")
			lost.Checkpoint = acknowledged
			checker, _ := newCheckerWithTasks(newRunningTask(1, "job"))
			disks := map[string]*cellDisk{"counted": test.counted, "uncounted": test.uncounted}
			checker.findDisk = func(name string) *cellDisk { return disks[name] }
			checker.cells = map[string]*ledgerpb.Cell{"counted": {}, "uncounted": {}}
			checker.lostRecords, checker.lostRevisions = map[uint64]*ledgerpb.Task{1: lost}, map[uint64][]*ledgerpb.Task{1: {lost}}
			checker.lostObjects = map[uint64]*ledgerpb.Object{1: {Replicas: []*ledgerpb.Replica{{Cell: "counted", Verified: true}}}}

			checker.checkRestoreEnd(&ledgerpb.Transaction{Settings: []*ledgerpb.Setting{{Key: ledger.ReconcilingKey}}})

			expectViolation(t, checker, test.isViolation)
		})
	}
}

func TestCheckerFindsARestoreThatChangesAnOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		edit        func(task *ledgerpb.Task)
		isViolation bool
	}{
		"same outcome":    {func(*ledgerpb.Task) {}, false},
		"task runs again": {func(task *ledgerpb.Task) { task.Status = ledgerpb.Status_STATUS_PENDING }, true},
		"further output":  {func(task *ledgerpb.Task) { task.Checkpoint = newVersion(3, "further") }, true},
		"fewer attempts":  {func(task *ledgerpb.Task) { task.FailedAttempts = 1 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			running, lost := newRunningTask(1, "job"), newRunningTask(1, "job")
			lost.Status, lost.ExitCode, lost.FailedAttempts, lost.Checkpoint = ledgerpb.Status_STATUS_FAILED, new(int32(1)), 2, newVersion(3, "last")
			lost.Spec.StateBytes = 1
			checker, tasks := newCheckerWithTasks(lost)
			checker.lostRevisions = map[uint64][]*ledgerpb.Task{1: {running, lost}}
			test.edit(tasks[0])

			checker.checkRestoredOutcome(lost, tasks[0])

			expectViolation(t, checker, test.isViolation)
		})
	}
}

func TestCheckerFindsARestoreThatMiscountsAttempts(t *testing.T) {
	for failedAttempts, isViolation := range map[uint32]bool{0: true, 1: false, 2: false, 3: true} {
		failed, lost := newRunningTask(1, "job"), newRunningTask(1, "job")
		lost.Epoch, lost.FailedAttempts = 2, 1
		checker, tasks := newCheckerWithTasks(lost)
		checker.lostRevisions = map[uint64][]*ledgerpb.Task{1: {failed, lost}}
		checker.returnedHistory = &ledgerpb.InventoryReport{DiscardedInstances: []*ledgerpb.DiscardedInstance{{TaskId: 1, Logs: &ledgerpb.UnsavedLogs{Epoch: 1}}}}
		tasks[0].FailedAttempts = failedAttempts

		checker.checkRestoredAttempts(lost, tasks[0])

		expectViolation(t, checker, isViolation)
	}
}

func TestCheckerFindsAStageThatOutlivesItsProducersEpoch(t *testing.T) {
	for producerEpoch, isViolation := range map[uint64]bool{1: false, 3: true} {
		producer, stage := newRunningTask(1, "producer"), newRunningTask(2, "stage")
		producer.Epoch, stage.Dispatch = producerEpoch, &ledgerpb.Dispatch{Epoch: 1, Producers: []*ledgerpb.Producer{{TaskId: 1, Epoch: 1}}}
		checker, _ := newCheckerWithTasks(producer, stage)

		checker.checkProducers()

		expectViolation(t, checker, isViolation)
	}
}

func TestCheckerAllowsADeletionInARestoreOnlyOnTheWordOfTheLostHistory(t *testing.T) {
	counted := newVersion(1, "counted").Content
	for name, test := range map[string]struct {
		lostEpoch   uint64
		isViolation bool
	}{
		"replaced version":                {2, false},
		"last version of the lost ledger": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			lost := newRunningTask(1, "job")
			lost.Checkpoint = newVersion(test.lostEpoch, "counted")
			checker, _ := newCheckerWithTasks(lost)
			objects := map[uint64]*ledgerpb.Object{1: {Id: 1, Content: counted, Replicas: []*ledgerpb.Replica{{Cell: "a", Verified: true}}}}
			checker.objects, checker.lostObjects, checker.lostRecords = objects, objects, map[uint64]*ledgerpb.Task{1: lost}
			checker.cells, checker.holders = map[string]*ledgerpb.Cell{"a": {Liveness: ledgerpb.Liveness_LIVENESS_UNREACHABLE}}, map[versionKey][]string{}

			checker.recordDeletion(1, counted, "a")

			expectViolation(t, checker, test.isViolation)
		})
	}
}

func TestCheckerFindsARestoredSuccessOfAJobThatNeverSucceeded(t *testing.T) {
	for _, hasExited := range []bool{true, false} {
		checker, tasks := newCheckerWithTasks(newRunningTask(1, "job"))
		checker.lostRecords, checker.cells["cell"] = map[uint64]*ledgerpb.Task{}, &ledgerpb.Cell{}
		if hasExited {
			checker.exitedResults["celljob"] = ""
		}
		tasks[0].Status = ledgerpb.Status_STATUS_SUCCEEDED

		checker.applyTask(tasks[0])

		expectViolation(t, checker, !hasExited)
	}
}

// withExecution returns version as the first of the process with bootID.
func withExecution(version *ledgerpb.Checkpoint, bootID uint64) *ledgerpb.Checkpoint {
	version.Content.StateTree = version.Content.ResultTree
	version.Ancestry = &ledgerpb.Ancestry{Executions: []*ledgerpb.Execution{{Epoch: version.Content.Epoch, BootId: bootID, Sequence: 1}}}
	return version
}

// newBranches returns a checkpoint and a later version with the same outputs, which continues it only with isDescendant.
func newBranches(isDescendant bool) (acknowledged, later *ledgerpb.Checkpoint) {
	acknowledged, later = withExecution(newVersion(1, ""), 1), withExecution(newVersion(2, ""), 2)
	if isDescendant {
		later.Ancestry.AcknowledgedEpoch, later.Ancestry.AcknowledgedSequence = 1, 1
	}
	return acknowledged, later
}

func TestCheckerFindsARestoreThatReplacesACheckpointByAnotherBranchWithItsOutputs(t *testing.T) {
	for _, isDescendant := range []bool{true, false} {
		lost, task := newRunningTask(1, "job"), newRunningTask(1, "job")
		lost.Checkpoint, task.Checkpoint = newBranches(isDescendant)
		checker, _ := newCheckerWithTasks(task)
		checker.lostRecords, checker.lostRevisions = map[uint64]*ledgerpb.Task{1: lost}, map[uint64][]*ledgerpb.Task{1: {lost}}

		checker.checkRestoreEnd(&ledgerpb.Transaction{Settings: []*ledgerpb.Setting{{Key: ledger.ReconcilingKey}}})

		expectViolation(t, checker, !isDescendant)
	}
}
