package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestFirstCellOfAPlatformTakesTheTasksThatWaitForIt(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 1800, 10*hour, 11*hour)
	s.submit("waiting", 1000, minute, 5*hour, asBatch, func(spec *pb.Spec) { spec.Platforms = []string{"p0", "p1"} })
	s.advance(10 * minute)
	s.register("p1-c0", s.state.Cell("p0-c0").Record.Agent)
	s.publish("p1-c0", 2000)
	s.advance(2 * second)
	s.expectStatus("waiting", pb.Status_STATUS_STARTED)
}

func TestWorkOfALongStagingTimeDoesNotOverflow(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("task", 1e9, 1, 1000*hour, asProgram, withMinPower(1), func(spec *pb.Spec) { spec.Inputs = []*pb.Input{{Artifact: "data", SizeBytes: 150e9}} })
	s.expectDecision("task", umbrav1.Outcome_OUTCOME_DEFERRED, "INSUFFICIENT_POWER")
}

func TestDeferralUntilAnEvictionNamesTheMemory(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withGracePeriod(3*second))
	s.submit("critical", 100, 10*second, minute, asCritical, withMemory(cellMemory), onPlatform("p0"))
	s.expectDecision("critical", umbrav1.Outcome_OUTCOME_DEFERRED, "INSUFFICIENT_MEMORY")
}

func TestDeferralForAMaintenanceDrainNamesTheCell(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.scheduleMaintenance("p0-c0", 30*second, minute)
	s.submit("task", 100, second, 28*second, startingAt(s.now+22*second))
	s.expectDecision("task", umbrav1.Outcome_OUTCOME_DEFERRED, "NO_ELIGIBLE_CELL")
}
