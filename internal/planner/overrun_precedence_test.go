package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// newBackloggedShardWithOverrun returns a shard with a long backlog, whose cell runs "a/overrun" on a lease. earlierCount similar jobs have taken three times their duration.
func newBackloggedShardWithOverrun(t *testing.T, earlierCount int) *testShard {
	s := newTestShard(t, 1, 1)
	for index := range earlierCount {
		earlier := s.submit(fmt.Sprint("a/earlier", index), 1000, 10*second, hour, mayOverrun)
		s.execute(newExitCommand(earlier, &pb.ExitReport{WorkDone: 1000 * watt * 30 * second}))
	}
	s.submit("a/overrun", 1000, 10*second, hour, mayOverrun)
	s.advanceEndless("a/overrun", 15*second)
	s.submitMany("c/later", 2*minShortBacklog, 10, second, 9*hour, startingAt(s.now+hour))
	expectEqual(t, "is overrunning", ledger.IsOverrunning(s.tasks["a/overrun"]), true)
	return s
}

// interruptLease publishes a forecast in a part of which the lease of the overrun has no power.
func (s *testShard) interruptLease() {
	s.publish("p0-c0", 2000, s.newStep(30*minute, 500), s.newStep(31*minute, 2000))
}

func TestExpectedOverrunPrecedesOnlyTheTasksOfItsTenant(t *testing.T) {
	s := newBackloggedShardWithOverrun(t, 3)
	s.interruptLease()
	expectEqual(t, "lead before its deadline", ledger.GetTargetLead(s.tasks["a/overrun"]), 0)

	s.submit("a/own", 1500, minute, 9*hour)
	s.expectStatus("a/own", pb.Status_STATUS_PENDING)
	s.submit("b/exact", 1500, minute, 9*hour)

	s.expectStatus("b/exact", pb.Status_STATUS_STARTED)
}

func TestUnexpectedOverrunDelaysNoOtherTenant(t *testing.T) {
	s := newBackloggedShardWithOverrun(t, 0)
	s.interruptLease()

	s.submit("b/exact", 1500, minute, 9*hour)

	require.ExpectedFailure(t, "overruns-cost-exact-tenants", s.checkStatus("b/exact", pb.Status_STATUS_STARTED))
}

func TestOverrunWithAWholeLeasePrecedesNewTasks(t *testing.T) {
	s := newBackloggedShardWithOverrun(t, 0)

	s.submit("a/own", 1500, minute, 9*hour)

	s.expectStatus("a/own", pb.Status_STATUS_PENDING)
}
