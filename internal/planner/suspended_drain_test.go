package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDrainSavesAJobThatWaitsForQuota(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 500 * watt})
	cell := s.submit("job", 400, hour, 10*hour, asCrashSafeProgram, asBatch, onPlatform("p0")).Cell
	s.advance(5 * second)
	s.submit("critical", 400, 10*second, minute, asCritical, onPlatform("p2"))
	s.drain(cell)
	s.expectSave("job")
	s.handOff("job", 5*second)
	expectEqual(t, "jobs on the drained cell", s.state.Cell(cell).JobCount, 0)
	s.advance(11 * second)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
}
