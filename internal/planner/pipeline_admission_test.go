package planner

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/pipelines"
)

// submitChain submits stages named prefix0, prefix1 and so on, each of which depends on the one before, and returns their request IDs.
func (s *testShard) submitChain(prefix string, stageCount int, powerWatts, duration, timeout int64, options ...specOption) []string {
	s.Helper()
	requestIDs := listRequestIDs(prefix, stageCount)
	for index, requestID := range requestIDs {
		s.submit(requestID, powerWatts, duration, timeout, append(options, dependingOn(requestIDs[max(0, index-1):index]...))...)
	}
	return requestIDs
}

// expectWholePipelines fails unless each pipeline has succeeded, or was rejected without any start. At least minSucceededCount must have succeeded.
func (s *testShard) expectWholePipelines(pipelines [][]string, minSucceededCount int) {
	s.Helper()
	succeededCount := 0
	for _, requestIDs := range pipelines {
		hasSucceeded := s.tasks[requestIDs[0]].Status == pb.Status_STATUS_SUCCEEDED
		for _, requestID := range requestIDs {
			if hasSucceeded {
				s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
			} else {
				s.expectDecision(requestID, rejected, "PIPELINE_DOES_NOT_FIT")
			}
		}
		if hasSucceeded {
			succeededCount++
		}
	}
	if succeededCount < minSucceededCount {
		s.Errorf("%d pipelines have succeeded, expected at least %d", succeededCount, minSucceededCount)
	}
}

// newShardWithProvisionalPipeline returns a pipeline whose first stages, fetch and calibrate, have waited and now run.
func newShardWithProvisionalPipeline(t *testing.T) *testShard {
	s := newTestShard(t, 2, 2)
	s.submitMany("busy", 4, 1600, 5*second, hour)
	s.submit("fetch", 300, 30*second, 2*hour, asBatch, dependingOn())
	s.submit("calibrate", 300, 10*second, 2*hour, asBatch, dependingOn())
	s.submit("process", 1000, 10*minute, 2*hour, asBatch, dependingOn("calibrate"))
	s.submit("report", 100, 10*second, 2*hour, asBatch, dependingOn("fetch", "calibrate"))
	s.advance(8 * second)
	expectEqual(t, "pipeline_state", s.tasks["process"].PipelineState, pb.PipelineState_PIPELINE_STATE_PROVISIONAL)
	return s
}

func TestPipelineContinuesAfterAFirstStageIsRequeuedWithoutItsConsumer(t *testing.T) {
	s := newShardWithProvisionalPipeline(t)
	s.failTask("fetch")
	s.advance(2 * second)
	s.expectDecision("report", rejected, "DEPENDENCY_FAILED")

	expectEqual(t, "refusal of the requeue", s.tryWithFinished(newRequeueCommand("fetch", &pb.Amendment{})).Refusal, pb.Refusal_REFUSAL_NONE)
	s.advance(10 * second)

	s.expectStatus("process", pb.Status_STATUS_STARTED)
}

func TestPipelineContinuesAfterAnotherTaskTakesTheIDOfARevertedStage(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.submitMany("busy", 4, 1600, 5*second, hour)
	s.submit("calibrate", 300, 10*second, 2*hour, asBatch, dependingOn())
	s.submit("process", 1000, 10*minute, 2*hour, asBatch, dependingOn("calibrate"))
	s.advance(8 * second)
	committedCount := len(s.changes)
	revertedID := s.submit("report", 100, 10*second, 2*hour, asBatch, dependingOn("calibrate")).Id
	s.advance(2 * second)
	for _, change := range slices.Backward(s.changes[committedCount:]) {
		s.planner.Observe(s.state.Revert(change))
	}
	s.planner.BecomeLeader(s.now)

	expectEqual(t, "id of the unrelated task", s.submit("other/unrelated", 10, hour, 2*hour).Id, revertedID)
	s.advance(20 * second)

	s.expectStatus("process", pb.Status_STATUS_STARTED)
}

// submitOverload submits 40 chains that share a deadline. Two cells can finish 20 of them.
func (s *testShard) submitOverload() (pipelines [][]string) {
	for index := range 40 {
		pipelines = append(pipelines, s.submitChain(fmt.Sprint("chain", index, "-"), 3, 400, 20*second, 170*second))
	}
	return pipelines
}

func TestOverloadRejectsWholePipelinesAndFinishesTheOthers(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		s := newTestShard(t, 1, 2)
		pipelines := s.submitOverload()
		if hasFailover {
			s.restartPlanner()
		}
		s.advance(2 * second)
		s.expectDecision(pipelines[39][2], rejected, "PIPELINE_DOES_NOT_FIT")
		if hasFailover {
			s.restartPlanner()
		}
		s.advance(170 * second)
		s.expectWholePipelines(pipelines, 16)
	}
}

func TestRejectedPipelineSucceedsWithItsSuggestedDeadline(t *testing.T) {
	s := newTestShard(t, 1, 2)
	last := s.submitOverload()[39]
	s.advance(2 * second)
	deadline := s.expectDecision(last[0], rejected, "PIPELINE_DOES_NOT_FIT").SuggestedDeadline
	expectEqual(t, "whether the suggestion is within twice the time", deadline < s.now+340*second, true)
	for _, requestID := range last {
		expectEqual(t, "refusal", s.tryWithFinished(newRequeueCommand(requestID, &pb.Amendment{Deadline: deadline})).Refusal, pb.Refusal_REFUSAL_NONE)
	}
	s.advance(deadline - s.now)
	s.expectStatus(last[2], pb.Status_STATUS_SUCCEEDED)
}

func TestFloodOfPipelinesSparesAnotherTenant(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submitOverload()
	s.advance(2 * second)
	requestIDs := listRequestIDs("small", 3)
	for index, requestID := range requestIDs {
		command := newSubmitCommand(requestID, s.newSpec(400, 20*second, 168*second, dependingOn(requestIDs[max(0, index-1):index]...)))
		command.GetSubmit().Tenant = "small"
		s.execute(command)
	}
	s.advance(170 * second)
	s.expectStatus("small2", pb.Status_STATUS_SUCCEEDED)
}

func TestSmallFirstStageDoesNotAdmitItsFanOut(t *testing.T) {
	s := newTestShard(t, 1, 2)
	var pipelines [][]string
	for index := range 30 {
		root, tiles := fmt.Sprint("root", index), listRequestIDs(fmt.Sprint("tile", index, "-"), 6)
		s.submit(root, 5, second, 100*second, dependingOn())
		for _, tile := range tiles {
			s.submit(tile, 400, 10*second, 100*second, dependingOn(root))
		}
		pipelines = append(pipelines, tiles)
		s.advance(3 * second)
	}
	s.advance(100 * second)
	s.expectWholePipelines(pipelines, 18)
}

func TestPipelineThatIsTooLongIsWarnedAndRunsOnAnIdleFleet(t *testing.T) {
	s := newTestShard(t, 1, 1)
	requestIDs := s.submitChain("stage", 4, 100, minute, 150*second)
	decision := s.expectDecision("stage3", deferred, "WAITING_FOR_DEPENDENCIES")
	expectEqual(t, "warning of stage3", decision.WindowUnlikely, true)
	expectEqual(t, "whether the suggestion covers every stage", decision.SuggestedDeadline > s.now+4*minute, true)
	expectEqual(t, "warning of stage1", s.tasks["stage1"].Decision.WindowUnlikely, false)
	for _, requestID := range requestIDs {
		s.advance(10 * second)
		s.execute(newExitCommand(s.tasks[requestID], &pb.ExitReport{}))
	}
	s.expectStatus("stage3", pb.Status_STATUS_SUCCEEDED)
}

func TestTaskWithALaterDeadlineThanItsConsumerIsNotRejectedWithIt(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.submitOverload()
	s.submit("producer", 400, 20*second, hour, dependingOn())
	s.submit("consumer", 400, 20*second, 45*second, dependingOn("producer"))
	s.advance(5 * minute)
	s.expectStatus("producer", pb.Status_STATUS_SUCCEEDED)
}

func TestStagesOfAFailedPipelineAreAbandonedUntilItIsRequeued(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("failing", 100, minute, hour, dependingOn())
	s.submitMany("busy", 30, 1_000, minute, hour)
	s.submitChain("sibling", 2, 1_000, minute, 50*minute)
	s.submit("merge", 100, minute, 50*minute, dependingOn("failing", "sibling1"))
	s.execute(newExitCommand(s.tasks["failing"], &pb.ExitReport{ExitCode: 1}))
	s.advance(second)
	s.expectDecision("merge", rejected, "DEPENDENCY_FAILED")
	expectEqual(t, "whether both siblings are abandoned", ledger.IsAbandoned(s.tasks["sibling0"]) && ledger.IsAbandoned(s.tasks["sibling1"]), true)
	s.advance(20 * minute)
	s.expectStatus("sibling0", pb.Status_STATUS_PENDING)

	for _, requestID := range []string{"failing", "merge"} {
		expectEqual(t, "refusal", s.tryWithFinished(newRequeueCommand(requestID, &pb.Amendment{})).Refusal, pb.Refusal_REFUSAL_NONE)
	}
	s.advance(second)
	expectEqual(t, "whether a sibling is abandoned", ledger.IsAbandoned(s.tasks["sibling0"]) || ledger.IsAbandoned(s.tasks["sibling1"]), false)
	s.advance(29 * minute)
	s.expectStatus("merge", pb.Status_STATUS_SUCCEEDED)
}

// The consumer's declaration meets the deadline only if its producer takes no time.
func TestLaterStageIsPlannedAgainWhenItsDeclarationNoLongerFits(t *testing.T) {
	for _, disablesPrediction := range []bool{false, true} {
		s := newTestShard(t, 1, 1)
		s.finishPrograms("earlier", 1)
		timeout := int64(declaredTime + trueTime/2)
		s.submit("producer", 100, trueTime, timeout, dependingOn())
		s.submit("consumer", 100, declaredTime, timeout, dependingOn("producer"), mayOverrun, func(spec *pb.Spec) { spec.DisablePrediction = disablesPrediction })
		s.advance(trueTime + second)
		expectEqual(t, "whether the consumer has started", s.tasks["consumer"].StartedAt != 0, !disablesPrediction)
	}
}

func TestPipelinesThatWaitForOtherCellsHaveOtherQueues(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.equipCell("p0-c0", 1, map[string]string{"sensor": "sar"})
	keys := map[pipelines.QueueKey]bool{}
	for index, option := range []specOption{withHeat(90), onPlatform("p0"), withDevices(1000), withRequirement("sensor", "sar")} {
		keys[s.planner.IdentifyQueue(s.submit(fmt.Sprint("task", index), 100, minute, hour, option, startingAt(s.now+minute)))] = true
	}
	expectEqual(t, "number of queues", len(keys), 4)
}

func TestPassingOutageRejectsNoPipelineWithADistantDeadline(t *testing.T) {
	for name, setOutage := range map[string]func(s *testShard, isActive bool){
		"silence": func(s *testShard, isActive bool) { s.silentCells = map[string]bool{"p0-c0": isActive} },
		"drain": func(s *testShard, isActive bool) {
			s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p0-c0", Draining: isActive}}})
		},
		"cut": func(s *testShard, isActive bool) { s.publish("p0-c0", map[bool]int64{true: 0, false: 2_000}[isActive]) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			setOutage(s, true)
			s.advance(8 * second)
			var pipelines [][]string
			for _, prefix := range []string{"first", "second"} {
				pipelines = append(pipelines, s.submitChain(prefix, 3, 100, 2*second, 6*hour))
				s.advance(3 * second)
				s.expectStatus(prefix+"0", pb.Status_STATUS_PENDING)
			}
			setOutage(s, false)
			s.advance(minute)
			s.expectWholePipelines(pipelines, 2)
		})
	}
}

func TestFirstStageIsPlannedAgainWhenItsDeclarationNoLongerFits(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.finishPrograms("earlier", 1)
	s.submit("other/owner", 1700, 2*minute, 2*minute+second, withoutSuspension)
	s.submit("first", 1000, declaredTime, declaredTime+minute, dependingOn(), mayOverrun)
	s.submit("consumer", 100, second, declaredTime+minute, dependingOn("first"))
	s.advance(2*minute + 2*second)
	s.expectStatus("first", pb.Status_STATUS_STARTED)
}

func TestStageOfANewTenantIsNotRejectedForItsDeclaration(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("single", 100, 2*hour, hour, mayOverrun)
	s.expectDecision("single", rejected, "DEADLINE_UNREACHABLE")
	s.submit("producer", 100, minute, hour, dependingOn())
	s.submit("consumer", 100, 2*hour, hour, dependingOn("producer"), mayOverrun)
	s.submit("unpredicted", 100, 2*hour, hour, dependingOn("producer"), mayOverrun, withoutPrediction)
	s.advance(2 * minute)
	s.expectStatus("consumer", pb.Status_STATUS_STARTED)
	s.expectDecision("unpredicted", rejected, "DEADLINE_UNREACHABLE")
}

// No exit frees enough for the second stage, and small tasks take each piece.
func TestUrgentStageReservesAWindowInALongBacklog(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 100, 4*minute, hour, dependingOn())
	s.submit("second", 1500, minute, hour, dependingOn("first"))
	for index := range 400 {
		s.submit(fmt.Sprint("tenant", index, "/small"), 100, 3*minute+int64(index)*second, 3*hour)
	}
	s.advance(30 * minute)
	s.expectStatus("second", pb.Status_STATUS_SUCCEEDED)
}

func TestPipelineIsRejectedWhileAnUrgentStageOfItsTenantWaitsForADevice(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("other/holder", 100, 50*minute, 51*minute, withDevices(1000), withoutSuspension)
	submitPipeline := func(name string, options ...specOption) {
		s.submit(name+"-first", 1000, minute, hour, dependingOn())
		s.submit(name+"-second", 100, minute, hour, append(options, dependingOn(name+"-first"))...)
		s.advance(2 * second)
	}
	submitPipeline("begun", withDevices(1000))
	s.advance(20 * minute)
	s.submitMany("busy", 20, 1500, minute, 3*hour, asBatch)
	submitPipeline("device", withDevices(1000))
	submitPipeline("plain")
	s.expectDecision("device-first", rejected, "PIPELINE_DOES_NOT_FIT")
	s.advance(40 * minute)
	s.expectStatus("begun-second", pb.Status_STATUS_SUCCEEDED)
	s.expectStatus("plain-second", pb.Status_STATUS_SUCCEEDED)
}

func TestPipelinesThatFitAfterAGapWaitForTheContact(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.planGap(0, 30*second)
	s.silentCells = map[string]bool{"p0-c0": true, "p0-c1": true}
	s.advance(4 * second)
	var violation error
	prefixes := listRequestIDs("run", 3)
	for _, prefix := range prefixes {
		s.submitMany(prefix+"-tile", 2, 120, 10*second, minute, dependingOn())
		s.submit(prefix+"-mosaic", 120, 10*second, minute, dependingOn(listRequestIDs(prefix+"-tile", 2)...))
	}
	s.advance(26 * second)
	expectEqual(t, "power in the gap", s.sumPower(""), 0)

	clear(s.silentCells)
	s.advance(34 * second)

	for _, prefix := range prefixes {
		violation = errors.Join(violation, s.checkStatus(prefix+"-mosaic", pb.Status_STATUS_SUCCEEDED))
	}
	require.NoError(t, violation)
}

func TestStageThatSucceededBeforeItsConsumerCountsAsBegunWork(t *testing.T) {
	s := newTestShard(t, 2, 1)
	s.submit("busy", 1500, minute, 63*second, onPlatform("p0"))
	s.submit("tile0", 1500, 10*second, 85*second, asBatch, onPlatform("p1"), dependingOn())
	s.submit("tile1", 1500, 2*second, 85*second, asBatch, onPlatform("p0"), dependingOn())
	s.submitMany("backlog", 20, 1500, 5*second, 24*hour, asBatch, onPlatform("p0"))
	s.advance(11 * second)
	s.expectStatus("tile0", pb.Status_STATUS_SUCCEEDED)

	s.tryWithFinished(newSubmitCommand("mosaic", s.newSpec(1500, 15*second, 74*second, asBatch, onPlatform("p0"), dependingOn("tile0", "tile1"))))
	s.advance(85 * second)

	require.NoError(t, s.checkStatus("mosaic", pb.Status_STATUS_SUCCEEDED))
}

func TestWidePipelinePostponesJobsWithSlackInTimeForAllOfItsRounds(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submitMany("other", 24, 200, 2*minute, 24*hour)
	s.submitMany("tile", 8, 1000, 19*second, 130*second, dependingOn())
	s.submit("mosaic", 1000, 13*second, 130*second, dependingOn(listRequestIDs("tile", 8)...))

	s.advance(130 * second)

	require.NoError(t, s.checkStatus("mosaic", pb.Status_STATUS_SUCCEEDED))
}

func TestUrgentTaskPostponesAJobWithSlackInALongBacklog(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submitMany("other", 90, 200, 2*minute, 24*hour)
	s.submit("urgent", 400, 30*second, 70*second)

	s.advance(70 * second)

	require.NoError(t, s.checkStatus("urgent", pb.Status_STATUS_SUCCEEDED))
}
