package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newShardInMaintenance returns a shard whose cell p0-c0 is switched off until 10 s from now, and has a window after that.
func newShardInMaintenance(t *testing.T) *testShard {
	s := newTestShard(t, 3, 1)
	s.setPolicy(&pb.Policy{PlatformTimeout: 20 * second})
	s.scheduleMaintenance("p0-c0", 30*second, minute)
	s.submit("task", 100, 10*second, hour, withSmallState, onPlatform("p0"), startingAt(s.now+2*minute))
	s.advance(25 * second)
	s.expectReservedWindow("task", true)
	s.advanceHearing(55*second, "p1-c0", "p2-c0")
	expectEqual(t, "liveness", s.state.Cell("p0-c0").Record.Liveness, pb.Liveness_LIVENESS_LOST)
	expectEqual(t, "revision", s.tasks["task"].Revision, 1)
	return s
}

func TestWindowAfterAMaintenanceOutlastsItsDrain(t *testing.T) {
	s := newShardInMaintenance(t)
	agent := ledger.CopyMessage(s.state.Cell("p0-c0").Record.Agent)
	agent.BootId++
	s.register("p0-c0", agent)
	s.advance(41 * second)
	s.expectFirstInstanceRunning("task")
	expectEqual(t, "decision version", s.tasks["task"].Decision.Version, 1)
}

func TestWindowIsRevokedIfItsCellDoesNotReturnFromAMaintenance(t *testing.T) {
	s := newShardInMaintenance(t)
	s.advanceHearing(12*second, "p1-c0", "p2-c0")
	s.expectReservedWindow("task", false)
}

func TestWindowIsRevokedIfItsCellIsDrainedDuringAMaintenance(t *testing.T) {
	s := newShardInMaintenance(t)
	s.drain("p0-c0")
	s.advanceHearing(second, "p1-c0", "p2-c0")
	s.expectReservedWindow("task", false)
}

func TestWindowStartsInADrainThatWasNotKnownAtItsReservation(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("task", 100, 2*second, 28*second, withSmallState, onPlatform("p0"), startingAt(s.now+24*second))
	s.scheduleMaintenance("p0-c0", 30*second, minute)
	s.advance(25 * second)
	expectEqual(t, "draining", s.state.Cell("p0-c0").Record.Draining, true)
	s.expectFirstInstanceRunning("task")
}

func TestDrainLeadCountsTheCellsThatShareTheBackplane(t *testing.T) {
	const cellCount, stateBytes, wireTime = 16, 50_000_000, 4 * second
	const notice = 2 * cellCount * wireTime
	s := newTestShard(t, 3, cellCount)
	for index := range int64(cellCount) {
		cell := fmt.Sprint("p0-c", index)
		s.submit(cell, 100, hour, 10*hour, onCell(cell), func(spec *pb.Spec) { spec.StateBytes = stateBytes })
	}
	for index := range int64(cellCount) {
		s.scheduleMaintenance(fmt.Sprint("p0-c", index), notice+index, minute)
	}
	s.advance(notice - cellCount*wireTime)
	expectEqual(t, "draining", s.state.Cell("p0-c0").Record.Draining, true)
}

func TestEstimateCountsACellFromTheEndOfItsMaintenance(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.scheduleMaintenance("p0-c0", 5*second, minute)
	end := s.state.Cell("p0-c0").Record.MaintenanceWindows[0].End
	decision := s.submit("job", 100, minute, hour, onPlatform("p0")).Decision
	if decision.WindowUnlikely || decision.WindowStart < end || decision.WindowStart > end+15*second {
		t.Errorf("decision = %v, expected a likely start shortly after %d", decision, end)
	}
	s.advance(end + 2*second - s.now)
	s.expectFirstInstanceRunning("job")
}
