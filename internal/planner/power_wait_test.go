package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

const unsavedTime = 5 * minute

// newShardWithUnsavedJob returns a shard whose task "a" saves only on its stop signal, and has run for unsavedTime on p0-c0.
func newShardWithUnsavedJob(t *testing.T, timeout int64) *testShard {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 10*minute, timeout, asProgram, withGracePeriod(2*second), onCell("p0-c0"))
	s.advance(unsavedTime)
	return s
}

func (s *testShard) reportLackOfPower(requestID string) {
	s.Helper()
	task := s.tasks[requestID]
	report := &pb.MoveFailureReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, MoveAttempt: task.Move.GetAttempt(), LacksPower: true}
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_MoveFailure{MoveFailure: report}}}})
}

// The results of describeMove.
const (
	noMove         = "no move"
	savingMove     = "a move with a save"
	discardingMove = "a move that discards work"
)

func (s *testShard) describeMove(requestID string) string {
	switch move := s.tasks[requestID].Move; {
	case move == nil:
		return noMove
	case move.DiscardsWork:
		return discardingMove
	}
	return savingMove
}

func TestJobSavesAfterACutThatOutlastsItsGracePeriod(t *testing.T) {
	for name, timeout := range map[string]int64{"restart has slack": hour, "restart misses the deadline": 13 * minute} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithUnsavedJob(t, timeout)
			s.drain("p0-c0")
			s.publish("p0-c0", 100)
			s.reportLackOfPower("a")
			s.advance(minute)
			expectEqual(t, "during the cut", s.describeMove("a"), noMove)

			s.publish("p0-c0", 2000)
			s.advance(second)

			expectEqual(t, "power after the cut", s.sumPower("a"), 1500)
			expectEqual(t, "after the cut", s.describeMove("a"), savingMove)
			s.handOff("a", unsavedTime)
			s.advance(6 * minute)
			s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
		})
	}
}

func TestDrainOfASuspendedJobWaitsForItsPower(t *testing.T) {
	for name, test := range map[string]struct {
		timeout, maintenanceDelay, waitTime int64
	}{
		"as long as the unsaved work took":       {timeout: hour, waitTime: unsavedTime},
		"for half of the slack of a restart":     {timeout: 17 * minute, waitTime: minute},
		"for half of the time until maintenance": {timeout: hour, maintenanceDelay: 2 * minute, waitTime: minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithUnsavedJob(t, test.timeout)
			s.publish("p0-c0", 100)
			s.drain("p0-c0")
			if test.maintenanceDelay > 0 {
				s.scheduleMaintenance("p0-c0", test.maintenanceDelay, hour)
			}

			s.advance(test.waitTime - 5*second)
			expectEqual(t, "during the wait", s.describeMove("a"), noMove)
			s.advance(6 * second)
			expectEqual(t, "after the wait", s.describeMove("a"), discardingMove)

			s.handOff("a", 0)
			s.advance(11 * minute)
			s.expectStatus("a", pb.Status_STATUS_SUCCEEDED)
		})
	}
}

func TestMoveThatDiscardsWorkEndsWhenThePowerReturns(t *testing.T) {
	for name, expected := range map[string]string{"rebalancing": noMove, "drain": savingMove} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithUnsavedJob(t, hour)
			s.publish("p0-c0", 100)
			if name == "drain" {
				s.drain("p0-c0")
			}
			s.advance(unsavedTime + moveConfirmationDelay + 2*second)
			expectEqual(t, "during the cut", s.describeMove("a"), discardingMove)

			s.publish("p0-c0", 2000)
			s.advance(second)

			expectEqual(t, "power after the cut", s.sumPower("a"), 1500)
			expectEqual(t, "after the cut", s.describeMove("a"), expected)
		})
	}
}

func TestDrainOfAPostponedJobDiscardsNoWorkOnceItResumes(t *testing.T) {
	for name, endSuspension := range map[string]func(*testShard){
		"as planned": func(s *testShard) { s.transferUntil("a", s.now+78*second); s.publish("p0-c0", 2000); s.advance(second) },
		"early":      func(s *testShard) { s.publish("p0-c0", 2000); s.advance(second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithUnsavedJob(t, hour)
			s.publish("p0-c0", 2000, s.newStep(10*second, 100), s.newStep(unsavedTime+100*second, 2000))
			s.advance(11 * second)
			s.drain("p0-c0")
			s.advance(unsavedTime + 5*second)
			expectEqual(t, "during the wait", s.describeMove("a"), noMove)
			s.advance(6 * second)
			expectEqual(t, "after the wait", s.describeMove("a"), discardingMove)

			endSuspension(s)

			expectEqual(t, "power after the suspension", s.sumPower("a"), 1500)
			expectEqual(t, "after the suspension", s.describeMove("a"), savingMove)
		})
	}
}

func TestDrainWaitsForAResumptionWithinAMinute(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 10*minute, hour, asProgram, withGracePeriod(2*second), onCell("p0-c0"))
	s.publish("p0-c0", 2000, s.newStep(10*second, 100), s.newStep(minute, 2000))
	s.advance(11 * second)
	s.drain("p0-c0")

	s.advance(40 * second)
	expectEqual(t, "before the resumption", s.describeMove("a"), noMove)
	s.advance(9 * second)
	s.publish("p0-c0", 2000)
	s.advance(second)
	expectEqual(t, "after the resumption", s.describeMove("a"), savingMove)
}

func TestEarlierResumptionDoesNotEndTheWaitOfADrain(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 10*minute, hour, asProgram, withGracePeriod(2*second), onCell("p0-c0"))
	s.publish("p0-c0", 2000, s.newStep(unsavedTime, 100), s.newStep(30*minute, 2000))
	s.advance(unsavedTime + 10*second)
	s.publish("p0-c0", 100, s.newStep(10*minute, 2000))
	s.advance(second)
	s.drain("p0-c0")

	s.advance(minute + 3*second)

	expectEqual(t, "during the wait", s.describeMove("a"), noMove)
}

func TestMoveOfAnOverrunThatDiscardsWorkEndsWhenThePowerReturns(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 4*second, hour, mayOverrun, asProgram, withGracePeriod(2*second), onCell("p0-c0"))
	s.advanceEndless("a", 10*second)
	s.publish("p0-c0", 100)
	s.drain("p0-c0")
	s.advance(12 * second)
	expectEqual(t, "during the cut", s.describeMove("a"), discardingMove)

	s.publish("p0-c0", 2000)
	s.advance(second)

	expectEqual(t, "power after the cut", s.sumPower("a"), 1500)
	expectEqual(t, "after the cut", s.describeMove("a"), savingMove)
}

func TestMoveWaitsThroughACutThatIsNotPublished(t *testing.T) {
	s := newShardWithUnsavedJob(t, hour)
	s.drain("p0-c0")
	move := s.tasks["a"].Move

	s.reportLackOfPower("a")
	s.advance(commit.ScanInterval)

	expectEqual(t, "move", s.describeMove("a"), savingMove)
	expectEqual(t, "move attempt", s.tasks["a"].Move.Attempt, move.Attempt)
}

func TestMoveOfAJobThatForbidsSuspensionDoesNotWaitForPower(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("a", 1500, 10*minute, hour, asProgram, withGracePeriod(2*second), onCell("p0-c0"), func(spec *pb.Spec) { spec.ForbidSuspension = true })
	s.advance(unsavedTime)
	s.drain("p0-c0")

	s.reportLackOfPower("a")

	expectEqual(t, "move", s.describeMove("a"), discardingMove)
}

func TestMoveFromACellWithoutItsSensorDoesNotWaitForPower(t *testing.T) {
	s := newShardWithUnsavedJob(t, hour)
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Sensor{Sensor: &pb.SensorReport{Lost: true}}}}})
	s.advance(commit.ScanInterval)

	s.reportLackOfPower("a")

	expectEqual(t, "move", s.describeMove("a"), discardingMove)
}

func TestJobAwaitsAResumptionThatPrecedesAMaintenance(t *testing.T) {
	s := newShardWithUnsavedJob(t, hour)
	s.publish("p0-c0", 300, s.newStep(20*second, 2000))
	s.scheduleMaintenance("p0-c0", 30*second, second)

	s.advance(19 * second)
	expectEqual(t, "move before the resumption", s.describeMove("a"), noMove)
	s.advance(second)
	s.publish("p0-c0", 2000)
	s.advance(2 * second)
	expectEqual(t, "move after the resumption", s.describeMove("a"), savingMove)
}
