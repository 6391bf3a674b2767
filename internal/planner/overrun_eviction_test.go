package planner

import (
	"fmt"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestBookingWithoutSlackEvictsAnOverrunningJob(t *testing.T) {
	for delay := int64(5 * second); delay < 40*second; delay += 700 {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("job", 100, 3*second, hour, mayOverrun, asBatch, withMemory(cellMemory), onPlatform("p0"))
			start := s.now + delay
			s.submit("booking", 100, minute, delay+minute+1500, asCritical, withMemory(cellMemory), onPlatform("p0"), startingAt(start))
			s.expectReservedWindow("booking", true)

			s.advanceEndless("job", delay+100)

			s.expectStatus("booking", pb.Status_STATUS_STARTED)
			s.expectStatus("job", pb.Status_STATUS_PENDING)
		})
	}
}

func TestOverrunningJobSavesBeforeABookingWithoutSlack(t *testing.T) {
	for name, option := range map[string]specOption{"automatic": asCrashSafeProgram, "stop signal": withGracePeriod(3 * second)} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("job", 100, 3*second, hour, mayOverrun, option, asBatch, withMemory(cellMemory), onPlatform("p0"))
			s.submit("booking", 100, minute, 2*minute+1500, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+minute))
			s.advanceEndless("job", 50*second)
			s.expectFirstInstanceRunning("job")

			s.awaitSave("job", 6*second)
		})
	}
}

func TestOverrunningJobSavesForATaskThatCannotOutwaitItsExtension(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 3*second, hour, mayOverrun, asCrashSafeProgram, asBatch, withMemory(cellMemory), onPlatform("p0"))
	s.advanceEndless("job", minute)
	extensionEnd := s.tasks["job"].Reservation[0].End

	s.submit("waiter", 100, minute, extensionEnd-s.now+minute+1500, withMemory(cellMemory), onPlatform("p0"))

	s.awaitSave("job", second)
	s.advanceEndless("job", extensionEnd-s.now)
	s.expectStatus("waiter", pb.Status_STATUS_STARTED)
}
