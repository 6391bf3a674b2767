package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobHasPowerThroughoutItsSaveOnADegradedCell(t *testing.T) {
	for name, option := range map[string]specOption{"overrun": mayOverrun, "max_duration": func(spec *pb.Spec) { spec.MaxDuration = 10 * minute }} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.submit("job", 100, 3*second, hour, asProgram, option, withGracePeriod(30*second), withSmallState, onPlatform("p0"))
			s.advanceEndless("job", 11*second)
			publication := s.newPublication("p0-c0", 2000)
			publication.Telemetry.Degraded = true
			s.execute(newPublishCommand(publication))

			s.advanceEndless("job", 25*second)

			s.expectSave("job")
			expectEqual(t, "run time", ledger.EstimateWorkDone(s.tasks["job"], s.now)/(100*watt), 36*second)
		})
	}
}

func TestOverrunThatSavesOnADegradedCellYieldsItsQuota(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1500 * watt})
	s.submit("job", 1000, 3*second, hour, asProgram, mayOverrun, withGracePeriod(minute), withSmallState, onPlatform("p0"))
	s.advanceEndless("job", 11*second)
	publication := s.newPublication("p0-c0", 2000)
	publication.Telemetry.Degraded = true
	s.execute(newPublishCommand(publication))
	s.advanceEndless("job", 10*second)
	s.expectSave("job")

	s.submit("critical", 1000, 5*second, 25*second, asCritical, onPlatform("p1"))
	s.advanceEndless("job", 25*second)

	var violation error
	if status := s.tasks["critical"].Status; status != pb.Status_STATUS_SUCCEEDED {
		violation = fmt.Errorf("the critical task is %s, expected its success", status)
	}
	require.NoError(t, violation)
}
