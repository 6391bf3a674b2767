package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestReservedWindowSurvivesAnUnforecastCut(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("running", 1600, minute, hour, withoutSuspension)
	s.submit("booked", 1600, 5*second, hour)
	s.expectReservedWindow("booked", true)

	s.publish("p0-c0", 1000)

	var violation error
	if decision := s.tasks["booked"].Decision; !decision.WindowReserved {
		violation = fmt.Errorf("decision = %v, expected the reserved window", decision)
	}
	require.ExpectedFailure(t, "cut-revokes-window", violation)
}

func TestReservedWindowStartsInTimeDespiteAnOverrunInItsMemory(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, 3*second, hour, mayOverrun, withMemory(cellMemory), onPlatform("p0"))
	s.submit("booked", 100, minute, hour, withMemory(cellMemory), onPlatform("p0"), startingAt(s.now+10*second))
	s.expectReservedWindow("booked", true)

	s.advanceEndless("job", 11*second)

	var violation error
	if task := s.tasks["booked"]; task.StartedAt == 0 {
		violation = fmt.Errorf("status = %v 1 s into the reserved window, expected a start", task.Status)
	}
	require.NoError(t, violation)
}
