package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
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
