package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCordonAbortsTheMovesToItsCell(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.submit("a", 100, hour, 10*hour, onCell("p0-c0"))
	s.advance(second)
	s.drain("p0-c0")
	target := s.tasks["a"].Move.Target

	s.execute(&pb.Command{Kind: &pb.Command_CordonCell{CordonCell: target}})

	if move := s.tasks["a"].Move; move.GetTarget() == target {
		t.Errorf("move = %v, expected none to the cordoned cell", move)
	}
}
