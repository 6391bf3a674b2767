package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newShardWithEndedJob returns a shard on whose only cell the job "first" has ended, and still replicates its result.
func newShardWithEndedJob(t *testing.T) *testShard {
	s := newTestShard(t, 1, 1)
	s.hasManualExits = true
	task := s.submit("first", 100, 3*second, hour, withMemory(cellMemory))
	report := &pb.JobEndReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}}
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_JobEnd{JobEnd: report}}}})
	return s
}

func TestEndedJobThatItsAgentHasLostWaitsForItsMemory(t *testing.T) {
	s := newShardWithEndedJob(t)
	s.submit("second", 100, minute, hour, withMemory(cellMemory))
	agent := ledger.CopyMessage(s.state.Cell("p0-c0").Record.Agent)
	agent.BootId++
	s.register("p0-c0", agent)
	s.expectStatus("second", pb.Status_STATUS_STARTED)
	s.expectStatus("first", pb.Status_STATUS_PENDING)
}

func TestEndedJobIsExplainedAsAcceptedAfterItsReservation(t *testing.T) {
	s := newShardWithEndedJob(t)
	s.advance(10 * second)
	outlook := s.explain("first")
	expectEqual(t, "outcome", outlook.Outcome, umbrav1.Outcome_OUTCOME_ACCEPTED)
	expectEqual(t, "window start", outlook.WindowStart, 0)
}

func TestOutlookOfADroppedJobDoesNotEndAtItsSuspension(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := s.submit("job", 1500, 20*minute, 2*hour)
	s.publish("p0-c0", 2000, s.newStep(10*minute, 1300))
	outlook := s.explain("job")
	expectEqual(t, "reserved", outlook.WindowReserved, false)
	expectEqual(t, "window end", outlook.WindowEnd, task.Spec.Deadline)
}

func TestStartedTaskAboveALoweredQuotaCanBeUpdated(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 400, minute, hour)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 300 * watt})
	s.execute(newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 2*hour}))
	expectEqual(t, "deadline", s.tasks["job"].Spec.Deadline, s.now+2*hour)
}

func TestJobWithoutATargetFinishesOnItsFailingCellJustBeforeItsDeadline(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 170, 5*second, 5500)
	s.advance(2700)
	publication := s.newPublication("p0-c0", 2000)
	publication.Telemetry.Degraded = true

	s.execute(newPublishCommand(publication))

	expectEqual(t, "the job is saving", s.tasks["job"].Move != nil, false)
	s.advance(3 * second)
	s.expectStatus("job", pb.Status_STATUS_SUCCEEDED)
}
