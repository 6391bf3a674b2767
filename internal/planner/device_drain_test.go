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

	require.NoError(t, s.checkCoversDrain(task))
}

func TestPlanAllowsOnlyForTheRestOfADrain(t *testing.T) {
	for delay, expectedLoss := range map[int64]int64{3 * second: second, 5 * second: 0} {
		s := newShardWithDeviceJob(t)
		s.submit("first", wholeCellWatts-100, minute, minute+10*second, asCritical)
		s.advance(delay)

		task := s.submit("second", 100, minute, hour, asCritical)

		expectEqual(t, "reserved time", lifecycle.GetReservationEnd(task)-s.now, minute+lifecycle.ProfilePadding+expectedLoss)
	}
}

func TestNoDrainMakesAWindowMissItsDeadline(t *testing.T) {
	for slack, isExpectedToStart := range map[int64]bool{2 * second: false, 10 * second: true} {
		s := newShardWithDeviceJob(t)
		s.submit("window", 1000, minute, second+minute+slack, asCritical, startingAt(s.now+second))

		task := s.submit("urgent", 800, minute, minute+6*second, asCritical)

		expectEqual(t, fmt.Sprint("start beside a window with slack=", slack), task.StartedAt != 0, isExpectedToStart)
	}
}

func TestTaskWithoutSlackForADrainThatIsUnderWayWaitsForPower(t *testing.T) {
	s := newShardWithDeviceJob(t)
	s.submit("first", wholeCellWatts-100, minute, minute+10*second, asCritical, withoutSuspension)

	s.submit("second", 100, minute, minute+3500, asCritical)

	expectEqual(t, "available", s.expectDecision("second", deferred, "INSUFFICIENT_POWER").Available, 50*watt)
}

func TestExtensionOfAJobWithDevicesEndsADrainBeforeAWindow(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.equipCell("p0-c0", 1, nil)
	s.hasManualExits = true
	owner := s.submit("owner", 500, minute, hour, withDevices(1000), func(spec *pb.Spec) { spec.MaxDuration = 10 * minute })
	start := s.submit("window", wholeCellWatts, minute, 140*second+second, asCritical, startingAt(s.now+80*second)).Reservation[0].Start
	s.advance(minute)

	s.execute(s.newProgressCommand(owner, ledger.ComputeTotalWork(owner)))

	expectEqual(t, "whether the job is extended", s.tasks["owner"].ExtraWork > 0, true)
	var violation error
	if lead := start - s.tasks["owner"].Reservation[0].End; lead < ledger.MaxDeviceDrainTime {
		violation = fmt.Errorf("the job is suspended %d ms before the window, expected the time of its drain", lead)
	}
	require.ExpectedFailure(t, "device-drain-delays-start", violation)
}
