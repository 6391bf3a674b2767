package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestartsDoNotAlternateBetweenTwoFaultyCells(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.hasManualExits = true
	s.submit("job", 100, minute, hour, withSmallState, func(spec *pb.Spec) { spec.Cells = []string{"p0-c0", "p1-c0"} })
	for range 2 {
		s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{Interrupted: true}))
		s.advance(2 * second)
	}
	if task := s.tasks["job"]; !ledger.IsStarted(task) || task.Cell != "p2-c0" {
		t.Errorf("task = %v, expected its third instance on p2-c0", task)
	}
}
