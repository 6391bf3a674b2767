package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRejectionNamesThePresentCause(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("holder", 1600, 10*minute, hour, withoutSuspension)
	s.setPolicy(&pb.Policy{AdmissionPaused: true})
	s.submit("task", 1000, 5*second, 21*second)
	s.setPolicy(&pb.Policy{})
	s.advance(21 * second)
	s.expectDecision("task", rejected, "INSUFFICIENT_POWER")
}

func TestRejectionForAQuotaSuggestsNoDeadlineBeforeItIsFree(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	holder := s.submit("holder", 1000, 10*minute, hour)
	s.submit("task", 1000, 5*second, 10*second)
	s.advance(10 * second)
	if deadline := s.expectDecision("task", rejected, "QUOTA_EXCEEDED").SuggestedDeadline; deadline != 0 && deadline < holder.Decision.WindowEnd {
		t.Errorf("suggested deadline = %d, expected none or one after %d", deadline, holder.Decision.WindowEnd)
	}
}

func TestRejectionSuggestsAPowerOnlyIfThatAloneFits(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("hot", 1000, second, minute, withHeat(2500))
	s.submit("large", 2500, second, minute, withMemory(2*cellMemory))
	for _, requestID := range []string{"hot", "large"} {
		expectEqual(t, "suggested power of "+requestID, s.expectDecision(requestID, rejected, "EXCEEDS_CELL_CAPACITY").SuggestedPower, 0)
	}
}

func TestPlanResolvesDependencies(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 100, minute, hour, dependingOn())
	s.submit("cancelled", 100, minute, hour, dependingOn())
	s.cancel("cancelled")
	for _, dependency := range []string{"running", "cancelled", "unknown"} {
		submission := newSubmitCommand("after-"+dependency, s.newSpec(100, second, hour, dependingOn(dependency)))
		planned := s.tryWithFinished(&pb.Command{Kind: &pb.Command_Plan{Plan: submission.GetSubmit()}})
		submitted := s.tryWithFinished(submission)
		expectEqual(t, "refusal", planned.Refusal, submitted.Refusal)
		expectEqual(t, "reason", planned.Task.GetDecision().GetReason(), submitted.Task.GetDecision().GetReason())
	}
}

func TestStoppedCellKeepsItsLowestSafetyShare(t *testing.T) {
	s := newTestShard(t, 1, 1)
	publication := s.newPublication("p0-c0", 0)
	publication.Telemetry = &pb.Telemetry{Sequence: publication.Telemetry.Sequence, ValidUntil: publication.Telemetry.ValidUntil}
	s.execute(newPublishCommand(publication))
	s.publish("p0-c0", 2000)

	s.submit("task", 1850, second, hour)

	s.expectStatus("task", pb.Status_STATUS_REJECTED)
}

func TestRaisedSafetyShareRejectsNoWaitingTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("task", 1000, second, hour, startingAt(s.now+minute))
	for range 2 {
		publication := s.newPublication("p0-c0", 2000)
		publication.Telemetry.SafetyPower = 1200 * watt
		s.execute(newPublishCommand(publication))
		s.advance(6 * second)
	}
	s.publish("p0-c0", 2000)
	s.advance(minute)
	s.expectStatus("task", pb.Status_STATUS_SUCCEEDED)
}
