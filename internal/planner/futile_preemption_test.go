package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

func TestBlockedWindowPreemptsOnlyTheJobThatItEvicts(t *testing.T) {
	const largeMemory, smallMemory = cellMemory / 10 * 6, cellMemory / 10
	s := newTestShard(t, 3, 1)
	s.submit("large", 400, 50*second, hour, asProgram, withMemory(largeMemory), onPlatform("p0"))
	s.submit("window", 800, 10*second, 73*second, asCritical, withMemory(largeMemory), onPlatform("p0"), startingAt(s.now+minute))
	s.expectReservedWindow("window", true)
	s.publish("p0-c0", 500)
	s.advance(25 * second)
	s.publish("p0-c0", 2000)
	s.submit("small", 100, 5*minute, hour, asProgram, asBatch, withMemory(smallMemory), onPlatform("p0"))
	s.changes = nil

	s.advance(40 * second)

	s.expectFirstInstanceRunning("window")
	s.expectFirstInstanceRunning("small")
	for _, change := range s.changes {
		for _, task := range change.Transaction.Tasks {
			if task.RequestId == "small" && task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_PREEMPTED {
				t.Errorf("decision = {%v}, expected no preemption of a job that fits beside the window", task.Decision)
			}
		}
	}
}

func TestCriticalTaskEvictsNoLowerRankThatAHigherVictimMakesUnnecessary(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("large", 100, 10*minute, hour, withMemory(cellMemory/10*6))
	s.submit("small", 100, 10*minute, hour, asBatch, withMemory(cellMemory/10))

	s.submit("other/critical", 100, minute, minute+5*second, asCritical, withMemory(cellMemory/10*6))
	s.advance(5 * second)

	s.expectFirstInstanceRunning("other/critical")
	s.expectFirstInstanceRunning("small")
}

func TestWindowTakesNoPowerFromAJobBeforeItsMemoryIsNeeded(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 100, 10*minute, hour, asBatch, withMemory(cellMemory/10*3))
	laterStart := s.now + minute
	s.submit("other/later", 100, minute, 2*minute+2*second, asCritical, withMemory(cellMemory/10*6), startingAt(laterStart))
	s.changes = nil

	s.submit("third/earlier", 100, minute, 92*second, asCritical, withMemory(cellMemory/10*3), startingAt(s.now+30*second))

	s.expectReservedWindow("third/earlier", true)
	for _, change := range s.changes {
		for _, task := range change.Transaction.Tasks {
			if task.RequestId == "job" {
				expectEqual(t, "end of the job's reservation", lifecycle.GetReservationEnd(task), laterStart)
			}
		}
	}
	s.advance(61 * second)
	s.expectFirstInstanceRunning("other/later")
	s.expectFirstInstanceRunning("third/earlier")
}
