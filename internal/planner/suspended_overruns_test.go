package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOverrunIsNotIdleForABatchTaskThatDoesNotStart(t *testing.T) {
	t.Parallel()
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1000 * watt})
	s.submit("job", 800, 2*second, 2*hour, mayOverrun, asBatch, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", 5*second)
	s.submit("waiter", 800, 5*second, hour, asBatch, withMemory(cellMemory), onPlatform("p0"))

	idleSeconds := 0
	for range 40 {
		if s.advanceEndless("job", second); s.sumPower("job") == 0 && !ledger.IsStarted(s.tasks["waiter"]) {
			idleSeconds++
		}
	}

	expectEqual(t, "seconds in which neither task ran", idleSeconds, 0)
	s.advanceEndless("job", hour)
	s.expectStatus("waiter", pb.Status_STATUS_SUCCEEDED)
}

func TestSuspendableOverrunKeepsItsQuotaFromADistantWindow(t *testing.T) {
	t.Parallel()
	for name, suspendJob := range map[string]func(*testShard){
		"extension ends": func(*testShard) {},
		"backlog":        func(s *testShard) { s.submit("other/queued", 1500, hour, hour+5*minute, onPlatform("p1")) },
		"quota taken":    func(s *testShard) { s.submit("short", 800, 2*second, hour, onPlatform("p2")) },
	} {
		for _, deadline := range []int64{10*minute + 6*second, hour} {
			t.Run(fmt.Sprint(name, "/deadline=", deadline), func(t *testing.T) {
				s := newShardWithOverrun(t, 10*second)
				s.submit("other/filler", 1500, 10*minute, 10*minute+second, withoutSuspension, onPlatform("p1"))
				s.submit("waiter", 800, 2*second, deadline, onPlatform("p1"))
				suspendJob(s)

				s.advanceEndless("job", minute)
				power := s.sumPower("job")
				s.advanceEndless("job", 9*minute+second)

				s.expectStatus("waiter", pb.Status_STATUS_STARTED)
				var violation error
				if runTime := ledger.EstimateWorkDone(s.tasks["job"], s.now) / (800 * watt); power != 800 || runTime < 10*minute+5*second {
					violation = fmt.Errorf("the job had power=%d W and has run for %d ms, expected 800 W and at least 605 s", power, runTime)
				}
				require.NoError(t, violation)
			})
		}
	}
}

func TestOverrunWithoutFreeLoadKeepsNoQuotaFromADistantWindow(t *testing.T) {
	s := newShardWithOverrun(t, 10*second)
	for _, platform := range []string{"p0", "p1"} {
		s.submit("other/"+platform, 1500, 10*minute, 10*minute+second, withoutSuspension, onPlatform(platform))
	}

	s.submit("waiter", 800, 2*second, hour, onPlatform("p1"))

	s.expectReservedWindow("waiter", true)
}

func TestBatchTaskDoesNotOvertakeAWaiterWithADistantWindow(t *testing.T) {
	s := newShardWithOverrun(t, 10*second)
	s.submit("other/filler", 1500, 10*minute, 10*minute+second, withoutSuspension, onPlatform("p1"))
	s.submit("waiter", 800, 2*second, 11*minute, onPlatform("p1"))
	s.submit("early", 800, hour, 3*hour, asBatch, onPlatform("p2"))
	s.advanceEndless("job", minute)
	s.submit("late", 800, hour, 3*hour, asBatch, onPlatform("p2"))

	s.advanceEndless("job", minute)
	s.expectStatus("early", pb.Status_STATUS_PENDING)
	s.expectStatus("late", pb.Status_STATUS_PENDING)
	s.advanceEndless("job", 9*minute)

	s.expectStatus("waiter", pb.Status_STATUS_SUCCEEDED)
}

func TestOverrunDoesNotExposeAWaiterToLaterTasks(t *testing.T) {
	for name, submitLater := range map[string]func(*testShard){
		"same quota": func(s *testShard) { s.submit("later", 800, 100*second, hour, onPlatform("p2")) },
		"same cell": func(s *testShard) {
			s.submit("other/later", 1500, minute, 10*minute, withoutSuspension, onPlatform("p1"))
		},
		"small batch task": func(s *testShard) {
			s.submit("later", 100, 2*second, 15*second, asBatch, onPlatform("p2"))
			s.expectStatus("later", pb.Status_STATUS_STARTED)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShardWithOverrun(t, 5*second)
			s.submit("other/filler", 1500, 30*second, 31*second, withoutSuspension, onPlatform("p1"))
			s.submit("waiter", 800, 5*second, 50*second, onPlatform("p1"))
			s.advanceEndless("job", 10*second)

			submitLater(s)
			s.advanceEndless("job", 40*second)

			s.expectStatus("waiter", pb.Status_STATUS_SUCCEEDED)
		})
	}
}
