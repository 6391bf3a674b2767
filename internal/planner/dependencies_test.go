package planner

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func dependingOn(requestIDs ...string) specOption {
	return func(spec *pb.Spec) { spec.Pipeline = &pb.Pipeline{Group: "group", DependsOn: requestIDs} }
}

func listRequestIDs(prefix string, count int) (requestIDs []string) {
	for index := range count {
		requestIDs = append(requestIDs, fmt.Sprint(prefix, index))
	}
	return requestIDs
}

// tryWithFinished is tryCommand with the finished tasks, as a shard passes them.
func (s *testShard) tryWithFinished(command *pb.Command) *pb.Result {
	s.Helper()
	finished := maps.Clone(s.tasks)
	maps.DeleteFunc(finished, func(_ string, task *pb.Task) bool { return !ledger.IsFinished(task) })
	result := s.planner.ExecuteWithFinished(s.now, command, finished)
	s.collectChanges()
	return result
}

func (s *testShard) expectRefusal(command *pb.Command, expected pb.Refusal, text string) {
	s.Helper()
	sequence := s.state.Sequence()
	if result := s.tryWithFinished(command); result.Refusal != expected || !strings.Contains(result.Message, text) || s.state.Sequence() != sequence {
		s.Fatalf("result = %v after %d transactions, expected %v with %q after none", result, s.state.Sequence()-sequence, expected, text)
	}
}

// restartPlanner replaces the planner with one that has only the ledger.
func (s *testShard) restartPlanner() {
	s.planner = New(s.state)
	s.planner.BecomeLeader(s.now)
}

func TestConsumerStartsAfterItsLastProducer(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submit("short", 100, 1_000, 600_000, dependingOn())
	s.submit("long", 100, 5_000, 600_000, dependingOn())
	s.submit("consumer", 100, 1_000, 600_000, dependingOn("short", "long", "short"))
	decision := s.expectDecision("consumer", deferred, "WAITING_FOR_DEPENDENCIES")
	expectEqual(t, "estimated start", decision.WindowStart, s.tasks["long"].Decision.WindowEnd)

	s.advance(3_000)
	s.restartPlanner()
	s.settle()
	expectEqual(t, "revision after one producer", s.tasks["consumer"].Revision, 1)
	outlook := s.execute(&pb.Command{Kind: &pb.Command_Explain{Explain: newKey("consumer")}}).Task.Decision
	expectEqual(t, "awaited dependency", outlook.Dependency, "long")

	s.advance(2_500)
	s.expectDecision("consumer", accepted, "WITHIN_BUDGET")
	expectEqual(t, "start", s.tasks["consumer"].StartedAt, s.tasks["long"].FinishedAt)
}

func TestFailureRejectsEveryDescendantAlsoAfterAFailover(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("root", 100, 5_000, 600_000, dependingOn())
	s.submit("other", 100, 50_000, 600_000, dependingOn())
	s.submit("child", 100, 1_000, 600_000, dependingOn("other", "root"))
	s.submit("grandchild", 100, 1_000, 600_000, dependingOn("child"))
	s.tryCommand(newExitCommand(s.tasks["root"], &pb.ExitReport{ExitCode: 1}))
	s.restartPlanner()
	s.settle()
	expectEqual(t, "dependency", s.expectDecision("child", rejected, "DEPENDENCY_FAILED").Dependency, "root")
	expectEqual(t, "dependency", s.expectDecision("grandchild", rejected, "DEPENDENCY_FAILED").Dependency, "child")
	for setting := range s.state.Settings("") {
		if setting.Key != ledger.IdentityKey {
			t.Errorf("the setting %q remains", setting.Key)
		}
	}
	s.tryWithFinished(newSubmitCommand("late", s.newSpec(100, 1_000, 600_000, dependingOn("root"))))
	s.expectDecision("late", rejected, "DEPENDENCY_FAILED")
}

func TestRevertedSuccessBlocksTheConsumerAgain(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("producer", 100, 5_000, 600_000, dependingOn())
	s.submit("consumer", 100, 1_000, 600_000, dependingOn("producer"))
	committedCount := len(s.changes)
	s.execute(newExitCommand(s.tasks["producer"], &pb.ExitReport{}))
	s.expectStatus("consumer", pb.Status_STATUS_STARTED)
	for index := len(s.changes) - 1; index >= committedCount; index-- {
		s.planner.Observe(s.state.Revert(s.changes[index]))
	}
	s.planner.BecomeLeader(s.now)
	s.settle()
	expectEqual(t, "revision", s.state.FindTask("default", "consumer").Revision, 1)
	s.cancel("producer")
	s.expectDecision("consumer", rejected, "DEPENDENCY_FAILED")
}

func TestUnknownDependencyIsRefusedByName(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("ungrouped", 100, 5_000, 600_000)
	for _, requestID := range []string{"missing", "ungrouped"} {
		s.expectRefusal(newSubmitCommand("consumer", s.newSpec(100, 1_000, 600_000, dependingOn(requestID))), pb.Refusal_REFUSAL_UNKNOWN_DEPENDENCY, `"`+requestID+`"`)
	}
}

func TestBlockedTaskIsRejectedBeforeItsDeadline(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("producer", 100, 60_000, 600_000, dependingOn())
	s.submit("consumer", 100, 1_000, 20_000, dependingOn("producer"))
	s.advance(19_000)
	s.expectDecision("consumer", rejected, "WAITING_FOR_DEPENDENCIES")
	s.expectStatus("producer", pb.Status_STATUS_STARTED)
}

func TestApprovalDoesNotUnblockATask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.setPolicy(&pb.Policy{ApprovalThreshold: 500 * watt})
	s.submit("producer", 100, 2_000, 600_000, dependingOn())
	s.submitMany("consumer", 2, 600, 5_000, 600_000, dependingOn("producer"))
	s.execute(newApproveCommand("consumer0", true))
	s.expectDecision("consumer0", deferred, "WAITING_FOR_DEPENDENCIES")
	s.advance(3_000)
	s.expectStatus("consumer0", pb.Status_STATUS_STARTED)
	s.expectDecision("consumer1", needsApproval, "APPROVAL_REQUIRED")
	s.execute(newApproveCommand("consumer1", true))
	s.expectStatus("consumer1", pb.Status_STATUS_STARTED)
}

func TestCostIsLinearInTheDependencies(t *testing.T) {
	t.Parallel()
	const producerCount = 10_000
	measureCost := func(dependencyCount int) (cost int64, consumerRevision uint64) {
		s := newTestShard(t, 1, 2)
		for _, requestID := range listRequestIDs("tile", producerCount) {
			s.tryCommand(newSubmitCommand(requestID, s.newSpec(100, 1_000, 36_000_000, dependingOn())))
		}
		s.submit("mosaic", 100, 1_000, 36_000_000, dependingOn(listRequestIDs("tile", dependencyCount)...))
		// The loop visits the tasks in the order in which they start.
		for index := 0; index < len(s.changes); index++ {
			for _, task := range s.changes[index].Transaction.Tasks {
				if current := s.tasks[task.RequestId]; ledger.IsStarted(current) {
					s.now += 100
					s.planner.RecordHeartbeat(s.now, "p0-c0")
					s.planner.RecordHeartbeat(s.now, "p0-c1")
					s.execute(newExitCommand(current, &pb.ExitReport{}))
				}
			}
		}
		s.expectStatus("mosaic", pb.Status_STATUS_SUCCEEDED)
		return s.planner.committer.GetCost(), s.tasks["mosaic"].Revision
	}
	baseCost, _ := measureCost(0)
	cost, revision := measureCost(producerCount)
	if costPerEdge := (cost - baseCost) / producerCount; costPerEdge > 40 || revision > 3 {
		t.Errorf("each of %d dependencies costs %d, and their consumer has %d revisions", producerCount, costPerEdge, revision)
	}
	t.Logf("cost = %d without the edges, and %d with them", baseCost, cost)
}

// The producers' own deadlines are the latest of all, so by those alone they would run after an hour of other work.
func TestProducersRunInTimeForTheFinalDeadline(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submitMany("other", 120, 1_800, 30_000, 7_200_000)
	s.submitMany("tile", 3, 1_800, 30_000, 14_400_000, dependingOn())
	s.submit("strip", 1_800, 30_000, 14_400_000, dependingOn(listRequestIDs("tile", 3)...))
	s.submit("mosaic", 1_800, 30_000, 1_200_000, dependingOn("strip"))
	s.advance(1_200_000)
	s.expectStatus("mosaic", pb.Status_STATUS_SUCCEEDED)
}

// newResultCommand returns the exit of the task with a result of 500 bytes, and the receipts of replicas.
func newResultCommand(task *pb.Task, exitCode int32, replicas []*pb.Replica) *pb.Command {
	exit := &pb.ExitReport{ExitCode: exitCode, Result: &pb.Checkpoint{Content: &pb.Content{Epoch: task.Epoch, Sequence: 1, ResultTree: []byte("result"), ResultBytes: 500}}}
	for _, replica := range replicas {
		exit.Receipts = append(exit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
	}
	return newExitCommand(task, exit)
}

func TestOutputsStayUntilTheirConsumersEnd(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.hasManualExits = true
	for cell := range s.state.Cells("") {
		s.register(cell.Name, &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
	}
	s.setPolicy(&pb.Policy{ObjectRetention: 1_000})
	withInput := func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Task: "producer", Path: "producer"}} }
	producer := s.submit("producer", 100, 60_000, 600_000, asProgramWithState(1_000), dependingOn())
	spec := s.newSpec(100, 60_000, 600_000, asProgramWithState(1_000), dependingOn(), withInput)
	s.execute(newSubmitCommand("consumer", spec))
	s.execute(newResultCommand(producer, 0, s.state.Object(producer.Id).Replicas))
	s.restartPlanner()
	s.advance(5_000)
	s.expectStatus("consumer", pb.Status_STATUS_STARTED)
	input := s.execute(newSubmitCommand("consumer", spec)).Task.Spec.Inputs[0]
	if input.TaskId != producer.Id || input.SizeBytes != 500 || s.state.Object(producer.Id) == nil {
		t.Fatalf("input = %v with the object %v", input, s.state.Object(producer.Id))
	}
	s.cancel("consumer")
	expectEqual(t, "object", s.state.Object(producer.Id), nil)
	s.expectRefusal(newSubmitCommand("late", spec), pb.Refusal_REFUSAL_WRONG_STATE, "expired")
}
