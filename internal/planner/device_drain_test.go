package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPlanLeavesPowerForTheDrainOfASuspendedDevice(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("owner", 500, hour, 5*hour, withDevices(1000), asBatch)
	s.advance(10 * second)
	cell := s.state.Cell("p0-c0")
	limit := cell.Timeline.At(s.now).Free().Power + 500*watt

	first := s.submit("urgent", limit/watt, minute, minute+10*second, asCritical, func(spec *pb.Spec) { spec.MinPower = spec.Power }).Reservation[0]

	var violation error
	if first.Start < s.now+ledger.MaxDeviceDrainTime && first.Power+cell.Record.Agent.Devices.Power > limit {
		violation = fmt.Errorf("the task has %d mW from %d ms after the suspension, which the cell withholds", first.Power, first.Start-s.now)
	}
	require.ExpectedFailure(t, "device-drain-delays-start", violation)
}
