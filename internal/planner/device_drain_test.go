package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const wholeCellWatts = 1800

func newShardWithDeviceJob(t *testing.T) *testShard {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.submit("owner", 500, hour, 5*hour, withDevices(1000), asBatch)
	s.advance(10 * second)
	return s
}

// submitWholeCell submits a critical task of a minute, which needs at least minWatts.
func (s *testShard) submitWholeCell(name string, minWatts, slack int64) *pb.Task {
	return s.submit(name, wholeCellWatts, minute, minute+slack, asCritical, func(spec *pb.Spec) { spec.MinPower = minWatts * watt })
}

// checkCoversDrain returns an error if the reservation of task, which cannot run beside a drain, lacks the time for one.
func (s *testShard) checkCoversDrain(task *pb.Task) error {
	if duration := lifecycle.GetReservationEnd(task) - s.now; duration < minute+ledger.MaxDeviceDrainTime {
		return fmt.Errorf("the reservation ends after %d ms, expected a minute and the drain", duration)
	}
	return nil
}

func TestPlanAllowsForTheDrainOfADeviceThatItSuspends(t *testing.T) {
	s := newShardWithDeviceJob(t)
	require.NoError(t, s.checkCoversDrain(s.submitWholeCell("urgent", wholeCellWatts, 10*second)))

	s = newShardWithDeviceJob(t)
	expectEqual(t, "status without slack for the drain", ledger.IsStarted(s.submitWholeCell("urgent", wholeCellWatts, 3500)), false)

	s = newShardWithDeviceJob(t)
	expectEqual(t, "status of a task that runs beside the drain", ledger.IsStarted(s.submitWholeCell("urgent", 800, 3500)), true)
}

func TestPlanAllowsForADrainThatIsUnderWay(t *testing.T) {
	s := newShardWithDeviceJob(t)
	s.submit("first", wholeCellWatts-100, minute, minute+10*second, asCritical, func(spec *pb.Spec) { spec.MinPower = spec.Power })

	task := s.submit("second", 100, minute, minute+10*second, asCritical, func(spec *pb.Spec) { spec.MinPower = spec.Power })

	require.ExpectedFailure(t, "device-drain-delays-start", s.checkCoversDrain(task))
}
