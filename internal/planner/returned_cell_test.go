package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

func TestRetiredCellReturnsWithItsLastPublication(t *testing.T) {
	s := newTestShard(t, 1, 2)
	agent := s.state.Cell("p0-c0").Record.Agent
	s.drain("p0-c0")
	s.advanceHearing(minute, "p0-c1")
	s.execute(&pb.Command{Kind: &pb.Command_RetireCell{RetireCell: "p0-c0"}})
	delayed := s.newPublication("p0-c0", 1800)
	s.publish("p0-c0", 1300, s.newStep(second, 2000))
	s.execute(newPublishCommand(delayed))
	s.advance(2 * second)
	expectEqual(t, "cells", s.state.CellCount(), 1)

	s.register("p0-c0", agent)
	expectEqual(t, "limit", telemetry.FindLimit(s.state.Cell("p0-c0").Record.Limits, s.now).Power, 1300*watt)
}
