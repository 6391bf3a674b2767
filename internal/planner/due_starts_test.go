package planner

import (
	"cmp"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestWaiterPostponesAJobAtItsEstimatedStart(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		prepareShard                  func(*testShard)
		runningOptions, waiterOptions []specOption
		hasConsumer, isStartExpected  bool
		overtakingTime                int64
	}{
		"long delay":    {overtakingTime: hour},
		"same rank":     {isStartExpected: true},
		"higher rank":   {waiterOptions: []specOption{asBatch}},
		"no suspension": {runningOptions: []specOption{withoutSuspension}},
		"first stage":   {waiterOptions: []specOption{dependingOn()}, hasConsumer: true},
		"predicted overrun": {runningOptions: []specOption{mayOverrun}, prepareShard: func(s *testShard) {
			earlier := s.submit("earlier", 900, minute, hour, mayOverrun)
			s.advanceEndless("earlier", 2*minute)
			s.execute(newExitCommand(earlier, &pb.ExitReport{WorkDone: 900 * watt * 2 * minute}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			if test.prepareShard != nil {
				test.prepareShard(s)
			}
			s.submitMany("backlog", minShortBacklog, 1, hour, 100*hour, startingAt(s.now+50*hour))
			s.submit("running", 900, hour, 10*hour, test.runningOptions...)
			s.submit("exiting", 900, 2*minute, 3*minute)
			s.submit("waiter", 900, 10*minute, 10*hour, test.waiterOptions...)
			if test.hasConsumer {
				s.submit("consumer", 1, second, 10*hour, dependingOn("waiter"))
			}
			s.advance(2 * second)
			decision, overdueTime := s.tasks["waiter"].Decision, getOverdueTime(s.tasks["waiter"])
			if decision.WindowReserved || decision.WindowUnlikely || overdueTime > s.now+3*minute {
				t.Fatalf("decision = %v, expected an estimated start before the exit of the overtaking job", decision)
			}
			test.overtakingTime = cmp.Or(test.overtakingTime, minute)
			s.submit("overtaking", 900, test.overtakingTime, test.overtakingTime+3*minute)

			s.advance(overdueTime - s.now)

			expectEqual(t, "overtaking job has started", s.tasks["overtaking"].StartedAt != 0, true)
			if !test.isStartExpected {
				s.expectStatus("waiter", pb.Status_STATUS_PENDING)
				return
			}
			expectEqual(t, "start of the waiter", s.tasks["waiter"].StartedAt, decision.WindowStart)
			s.advance(2 * hour)
			for _, requestID := range []string{"running", "waiter", "overtaking"} {
				s.expectStatus(requestID, pb.Status_STATUS_SUCCEEDED)
			}
		})
	}
}
