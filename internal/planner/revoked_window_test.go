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
