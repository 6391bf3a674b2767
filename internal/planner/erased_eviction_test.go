package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestScheduledEvictionOutlastsRandomDecisions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 3)), newTestShard(t, 3, 1)
			s.submit("job", 400, 10*minute, hour, asProgram, asBatch, withMemory(cellMemory), onPlatform("p0"), withMinPower(100+300*random.Int64N(2)))
			start := s.now + minute
			s.submit("other/booking", 100, 10*second, minute+11*second, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
			var events []int
			for step := range 5 {
				event := random.IntN(7)
				events = append(events, event)
				s.disturbEvictedJob(event, step)
				s.advance(random.Int64N(10 * second))
			}

			s.advance(start + 500 - s.now)

			if booking := s.tasks["other/booking"]; !ledger.IsStarted(booking) || booking.StartedAt != start {
				t.Errorf("booking = %v after the events %v, expected it to start at %d", booking, events, start)
			}
		})
	}
}

// disturbEvictedJob causes one of 7 events that give the task "job" a new decision, and leave 100 W for a booking.
func (s *testShard) disturbEvictedJob(event, step int) {
	switch job := s.tasks["job"]; event {
	case 0:
		s.publish("p0-c0", 400)
	case 1:
		s.publish("p0-c0", 2000)
	case 2:
		agent := ledger.CopyMessage(s.state.Cell("p0-c0").Record.Agent)
		agent.BootId++
		s.register("p0-c0", agent)
	case 3:
		s.tryCommand(newUpdateCommand("job", &pb.Amendment{Deadline: s.now + 2*hour}))
	case 4:
		s.tryCommand(s.newProgressCommand(job, 0))
	case 5:
		s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 450 * watt})
		s.submit(fmt.Sprint("burst", step), 100, second, 6*second, asCritical)
	case 6:
		s.submit(fmt.Sprint("third/burst", step), 1700, second, 2*second, asCritical, onPlatform("p0"))
	}
}
