package planner

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// restoreModel is a shard with one backup, and with what its cells would return to a restore.
type restoreModel struct {
	*testShard
	random      *rand.Rand
	cells       []string
	backup      []*ledger.Change
	backupTasks map[string]*pb.Task
	inventories map[string]*pb.InventoryReport
	// exits is keyed by the task id, the epoch and the sequence of a result.
	exits map[[3]uint64]*pb.StoredExit
}

// taskSummary is what a restore must keep of a task. An unfinished task is pending.
type taskSummary struct {
	status       pb.Status
	outputCount  uint64
	deadline     int64
	priority     umbrav1.Priority
	requeueCount uint32
}

// newRestoreModel makes the present state of s the backup.
func newRestoreModel(s *testShard, seed uint64) *restoreModel {
	m := &restoreModel{
		testShard: s, random: rand.New(rand.NewPCG(seed, 0)), inventories: map[string]*pb.InventoryReport{}, exits: map[[3]uint64]*pb.StoredExit{},
	}
	s.hasManualExits = true
	for cell := range s.state.Cells("") {
		m.cells, m.inventories[cell.Name] = append(m.cells, cell.Name), &pb.InventoryReport{}
	}
	m.extendBackup()
	return m
}

func (m *restoreModel) extendBackup() {
	m.backup, m.backupTasks = append(m.backup, m.changes...), maps.Clone(m.tasks)
	m.updateInventories()
}

func (m *restoreModel) summarizeTasks() map[string]taskSummary {
	summaries := map[string]taskSummary{}
	for requestID, task := range m.tasks {
		summary := taskSummary{pb.Status_STATUS_PENDING, task.Checkpoint.GetOutputCount(), task.Spec.Deadline, task.Spec.Priority, task.RequeueCount}
		if ledger.IsFinished(task) {
			summary.status = task.Status
		}
		summaries[requestID] = summary
	}
	return summaries
}

// storeVersion commits one output of a started task, with a checkpoint or, given exit, with a result.
func (m *restoreModel) storeVersion(task *pb.Task, exit *pb.StoredExit) {
	previous := task.Checkpoint
	checkpoint := newStoredCheckpoint(task, task.Epoch, previous.GetContent().GetSequence()+1, previous.GetOutputCount()+1).Checkpoint
	checkpoint.NewOutputs = []*umbrav1.Output{{}}
	command := newResultCommand(task, exit.GetExitCode(), m.state.Object(task.Id).Replicas)
	report := command.GetReport().GetExit()
	report.Result = checkpoint
	switch {
	case exit == nil:
		command.GetReport().Kind = &pb.Report_Checkpoint{Checkpoint: &pb.CheckpointReport{Instance: report.Instance, Checkpoint: checkpoint, Receipts: report.Receipts}}
	case exit.ExitCode == 0:
		checkpoint.Content.StateTree = nil
	default:
		checkpoint.Content.StateTree, checkpoint.OutputCount, checkpoint.NewOutputs = previous.GetContent().GetStateTree(), previous.GetOutputCount(), nil
	}
	m.exits[[3]uint64{task.Id, task.Epoch, checkpoint.Content.Sequence}] = exit
	m.execute(command)
}

func (m *restoreModel) drawAmendment() *pb.Amendment {
	if m.random.IntN(2) == 0 {
		return &pb.Amendment{Priority: umbrav1.Priority(1 + m.random.IntN(3))}
	}
	return &pb.Amendment{Deadline: m.now + 5*hour + m.random.Int64N(10*hour)}
}

func (m *restoreModel) changeRandomTasks(changeCount int) {
	for range changeCount {
		requestID := slices.Sorted(maps.Keys(m.tasks))[m.random.IntN(len(m.tasks))]
		switch task, choice := m.tasks[requestID], m.random.IntN(14); {
		case ledger.IsRequeueable(task):
			m.tryWithFinished(newRequeueCommand(requestID, m.drawAmendment()))
		case ledger.IsFinished(task):
		case choice == 0:
			m.cancel(requestID)
		case choice == 1:
			m.execute(newUpdateCommand(requestID, &pb.Amendment{Deadline: m.now + 5*minute}))
			m.execute(newUpdateCommand(requestID, &pb.Amendment{Deadline: m.now + 8*hour}))
		case choice < 5 || !ledger.IsStarted(task) || task.Spec.Exec == nil:
			m.execute(newUpdateCommand(requestID, m.drawAmendment()))
		case choice == 5:
			m.storeVersion(task, &pb.StoredExit{})
		case choice < 10:
			m.storeVersion(task, &pb.StoredExit{ExitCode: 1})
		default:
			m.storeVersion(task, nil)
		}
		m.advance(200)
	}
}

// updateInventories gives each new notice to a random cell and, outside a reconciliation, each object to its replicas.
func (m *restoreModel) updateInventories() {
	for _, change := range m.changes {
		for _, notice := range ledger.ListNotices(change) {
			inventory := m.inventories[m.cells[m.random.IntN(len(m.cells))]]
			inventory.Notices = append(inventory.Notices, notice)
		}
	}
	if m.changes = nil; m.state.IsReconciling() {
		return
	}
	for cell, inventory := range m.inventories {
		inventory.Versions, inventory.DiscardedInstances = nil, nil
		for _, requestID := range slices.Sorted(maps.Keys(m.tasks)) {
			task := m.tasks[requestID]
			object := m.state.Object(task.Id)
			for _, logs := range object.GetUnsavedLogs() {
				inventory.DiscardedInstances = append(inventory.DiscardedInstances, &pb.DiscardedInstance{TaskId: task.Id, Tenant: task.Tenant, Logs: logs})
			}
			if content := object.GetContent(); ledger.HasData(content) && ledger.FindReplica(object, cell).GetVerified() {
				inventory.Versions = append(inventory.Versions, &pb.StoredVersion{
					ObjectId: task.Id, Tenant: task.Tenant, RequestId: requestID, Exit: m.exits[[3]uint64{task.Id, content.Epoch, content.Sequence}],
					Checkpoint:     &pb.Checkpoint{Content: content, OutputCount: task.Checkpoint.OutputCount},
					LastProducerId: ledger.FindLastProducerID(task.Spec), FailedDependencyMask: ledger.EncodeFailedDependencies(task.Spec),
				})
			}
		}
	}
}

// restoreBackup also draws the order of the inventories.
func (m *restoreModel) restoreBackup() {
	m.updateInventories()
	m.state, m.tasks = ledger.NewState(), maps.Clone(m.backupTasks)
	for _, change := range m.backup {
		m.state.Load(proto.CloneOf(change.Transaction))
	}
	m.restore(10 * minute)
	m.random.Shuffle(len(m.cells), func(i, j int) { m.cells[i], m.cells[j] = m.cells[j], m.cells[i] })
}

func (m *restoreModel) deliverInventories(cells []string, hasNotices bool) {
	findFinished := func(requestID string) *pb.Task { return m.tasks[requestID] }
	for _, cell := range cells {
		inventory := proto.CloneOf(m.inventories[cell])
		if !hasNotices {
			inventory.Notices = nil
		}
		for _, version := range m.planner.ListPossibleRequeues(inventory) {
			m.planner.RepeatLostRequeue(m.now, m.tasks[version.RequestId], version, findFinished)
			m.collectChanges()
		}
		m.sendInventory(cell, inventory)
		m.advance(300)
	}
}

func (m *restoreModel) finishRestore(hasNotices bool) {
	m.deliverInventories(m.cells, hasNotices)
	m.execute(newFinishCommand(false))
	m.advance(3 * second)
}

func TestRepeatedRestoresKeepEveryChangeInAnyOrderOfInventories(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		s := newTestShard(t, 3, 2)
		s.submitMany("program", 4, 100, 2*minute, 10*hour, asProgram)
		s.submitMany("synthetic", 2, 100, 2*minute, 10*hour)
		m := newRestoreModel(s, seed)
		m.changeRandomTasks(m.random.IntN(12))
		m.extendBackup()
		// After a restore that has missed the notices, they may still take effect, but not on committed data.
		hasMissedNotices := false
		for round := range 3 {
			m.changeRandomTasks(m.random.IntN(25))
			expected := m.summarizeTasks()
			for range m.random.IntN(3) {
				m.restoreBackup()
				m.deliverInventories(m.cells[:m.random.IntN(len(m.cells))], true)
			}
			m.restoreBackup()
			if summary := expected["program0"]; summary.status == pb.Status_STATUS_PENDING && !ledger.IsFinished(m.tasks["program0"]) {
				summary.priority = umbrav1.Priority(1 + m.random.IntN(3))
				m.execute(newUpdateCommand("program0", &pb.Amendment{Priority: summary.priority}))
				expected["program0"] = summary
			}
			hasNotices := round > 0 || seed%3 > 0
			hasMissedNotices = hasMissedNotices || !hasNotices

			m.finishRestore(hasNotices)

			for requestID, actual := range m.summarizeTasks() {
				name, summary := fmt.Sprintf("seed %d, round %d: %s", seed, round, requestID), expected[requestID]
				if !hasMissedNotices {
					expectEqual(t, name, actual, summary)
				} else if actual.outputCount != summary.outputCount || summary.status == pb.Status_STATUS_SUCCEEDED && actual.status != summary.status {
					t.Errorf("%s = %v, expected the outputs and any success of %v", name, actual, summary)
				}
			}
		}
	}
}

func TestStageOfACancelledDependencyStaysRejectedInAnyOrderOfInventories(t *testing.T) {
	for seed := range uint64(30) {
		s := newTestShard(t, 3, 2)
		s.submit("first", 100, hour, minute, dependingOn())
		s.tryWithFinished(newSubmitCommand("stage", s.newSpec(100, minute, 10*hour, asProgram, dependingOn("first"))))
		m := newRestoreModel(s, seed)
		for _, requestID := range []string{"first", "stage"} {
			expectEqual(t, "requeue_count", s.tryWithFinished(newRequeueCommand(requestID, &pb.Amendment{Deadline: s.now + 10*hour})).Task.GetRequeueCount(), 1)
		}
		s.cancel("first")

		m.restoreBackup()
		m.finishRestore(true)

		s.expectStatus("first", pb.Status_STATUS_CANCELLED)
		s.expectStatus("stage", pb.Status_STATUS_REJECTED)
	}
}

func TestTaskWithoutDataExpiresOnlyAfterTheLastInventory(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submitMany("task", 2, 100, minute, 5*minute)
	m := newRestoreModel(s, 0)
	s.execute(newUpdateCommand("task0", &pb.Amendment{Deadline: s.now + hour}))
	m.restoreBackup()
	s.advance(second)

	m.deliverInventories(m.cells, true)
	s.advance(5 * second)

	s.expectStatus("task0", pb.Status_STATUS_STARTED)
	s.expectStatus("task1", pb.Status_STATUS_REJECTED)
}

func TestRestoreIgnoresACellCountFromBeforeTheBackup(t *testing.T) {
	s := newTestShard(t, len(restoredCells), 1)
	inventory := &pb.InventoryReport{PreviousCellCount: 4, CellCountTime: s.now - 1}
	s.restore(minute)
	s.finishRestoreWith(inventory)
	expectEqual(t, "IsReconciling", s.state.IsReconciling(), false)
}
