package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkCriticalTaskDuringSave submits a critical task of tenant, with 15 s of slack, for the power of "job". It returns an error unless that task succeeds.
func (s *testShard) checkCriticalTaskDuringSave(tenant string) error {
	s.Helper()
	s.expectSave("job")
	command := newSubmitCommand("urgent", s.newSpec(1300, 5*second, 20*second, asCritical, onPlatform("p0")))
	command.GetSubmit().Tenant = tenant
	s.execute(command)
	s.advanceEndless("job", 21*second)
	if status := s.tasks["urgent"].Status; status != pb.Status_STATUS_SUCCEEDED {
		return fmt.Errorf("the critical task has status=%v, expected a success", status)
	}
	return nil
}

func TestCriticalTaskPreemptsAJobThatSavesForAPreemption(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 1500, 600*second, 620*second, asProgram, asBatch, withoutSuspension, withGracePeriod(40*second), onPlatform("p0"))
	s.advance(5 * second)
	s.submit("first", 1000, 30*second, 2*minute, asCritical, onPlatform("p0"))
	s.advance(2 * second)

	require.ExpectedFailure(t, "save-blocks-critical-task", s.checkCriticalTaskDuringSave("default"))
}

func TestCriticalTaskPreemptsAnOverrunThatSavesForTheQuotaOfAnotherTenant(t *testing.T) {
	s := newShardWithOverrun(t, 10*minute, asBatch, withMemory(cellMemory), withGracePeriod(minute), withSmallState)
	s.submit("waiter", 300, 5*second, 100*second, asCritical, withMemory(cellMemory), onPlatform("p0"))

	require.ExpectedFailure(t, "save-blocks-critical-task", s.checkCriticalTaskDuringSave("other"))
}
