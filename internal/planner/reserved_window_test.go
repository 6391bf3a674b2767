package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

func TestRaisedPriorityKeepsTheWindow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("booked", 1600, 5*second, 25*second, asBatch, startingAt(s.now+15*second))
	s.submit("long", 1600, 10*minute, hour, asBatch, withoutSuspension)
	s.execute(newUpdateCommand("booked", &pb.Amendment{Priority: umbrav1.Priority_PRIORITY_STANDARD}))
	s.advance(25 * second)
	s.expectStatus("booked", pb.Status_STATUS_SUCCEEDED)
}

func TestRaisedPriorityExchangesTheWindowForAnEarlierOne(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("running", 1600, minute, hour, onPlatform("p0"))
	s.submit("booked", 1600, 5*second, hour, onPlatform("p0"), withMemory(cellMemory))
	s.expectReservedWindow("booked", true)
	updated := s.execute(newUpdateCommand("booked", &pb.Amendment{Priority: umbrav1.Priority_PRIORITY_CRITICAL})).Task
	expectEqual(t, "status", updated.Status, pb.Status_STATUS_STARTED)
}

func TestDeadlineThatNoWindowMeetsIsRefused(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 1600, minute, hour, withoutSuspension)
	s.submit("queued", 1600, 5*second, 2*hour)
	s.submit("future", 100, 5*second, 2*hour, startingAt(s.now+hour))
	for _, requestID := range []string{"queued", "future"} {
		result := s.tryCommand(newUpdateCommand(requestID, &pb.Amendment{Deadline: s.now + 20*second}))
		expectEqual(t, "refusal", result.Refusal, pb.Refusal_REFUSAL_WRONG_STATE)
		s.expectReservedWindow(requestID, true)
	}
}

func TestUpdateKeepsThePrecedenceOfADisplacedTask(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("suspended", 600, minute, hour)
	s.submit("fenced", 600, minute, hour, withoutSuspension)
	s.submit("revoked", 1600, minute, hour)
	s.publish("p0-c0", 300)
	for _, requestID := range []string{"suspended", "fenced", "revoked"} {
		s.execute(newUpdateCommand(requestID, &pb.Amendment{Deadline: s.now + 2*hour}))
		expectEqual(t, "precedence of "+requestID, preemption.IsDisplaced(s.tasks[requestID]), true)
	}
}

func TestProducerKeepsItsWindowWithoutAnEarlierOne(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 1600, 30*second, hour, withoutSuspension)
	s.submit("producer", 1600, 10*second, 46*second, dependingOn())
	s.submit("consumer", 20, second, 46*second, dependingOn("producer"))
	s.advance(2 * second)
	s.submit("later", 1600, 10*second, 44*second)
	s.advance(44 * second)
	s.expectStatus("consumer", pb.Status_STATUS_SUCCEEDED)
}

func TestNoWindowStartsDuringAMaintenanceDrain(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.scheduleMaintenance("p0-c0", 30*second, 30*second)
	s.submit("early", 100, 3*second, 40*second, startingAt(s.now+23*second))
	s.expectReservedWindow("early", false)
	late := s.submit("late", 100, 3*second, 70*second, startingAt(s.now+23*second))
	s.expectReservedWindow("late", true)
	s.advance(70 * second)
	s.expectStatus("late", pb.Status_STATUS_SUCCEEDED)
	expectEqual(t, "has started by its window", s.tasks["late"].StartedAt <= late.Decision.WindowStart, true)
}
