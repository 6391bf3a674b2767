package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOverrunContinuesDuringItsMove(t *testing.T) {
	for name, startMove := range map[string]func(*testShard){
		"drain":                  func(s *testShard) { s.drain("p0-c0") },
		"drain after an overrun": func(s *testShard) { s.advanceEndless("endless", 12*second); s.drain("p0-c0") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("endless", 1500, 5*second, hour, mayOverrun, onCell("p0-c0"))
			start := s.now
			startMove(s)
			attempt := s.tasks["endless"].Move.GetAttempt()

			s.advanceEndless("endless", 25*second)

			task := s.tasks["endless"]
			if attempt == 0 || task.Move.GetAttempt() != attempt {
				t.Fatalf("move = %v, expected attempt=%d to continue", task.Move, attempt)
			}
			expectEqual(t, "run time", ledger.EstimateWorkDone(task, s.now)/task.Spec.Power, s.now-start)
		})
	}
}

func TestMovingOverrunContinuesWhileOthersWait(t *testing.T) {
	for name, addWaiter := range map[string]func(*testShard){
		"quota": func(s *testShard) {
			s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1500 * watt})
			s.submit("waiter", 1500, second, hour)
		},
		"memory": func(s *testShard) {
			s.submit("other/booking", 100, minute, 88*second, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+27*second))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("other/filler", 1200, hour, hour+second, onPlatform("p2"))
			s.submit("endless", 1500, 5*second, hour, mayOverrun, withMemory(cellMemory), onCell("p0-c0"))
			start := s.now
			s.drain("p0-c0")
			s.setDraining("p0-c0", false)
			addWaiter(s)

			s.advanceEndless("endless", 25*second)

			task := s.tasks["endless"]
			expectEqual(t, "target", task.Move.GetTarget(), "p1-c0")
			expectEqual(t, "run time", ledger.EstimateWorkDone(task, s.now)/task.Spec.Power, s.now-start)
		})
	}
}
