package planner_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// recordMeasuredPoint records a point on the job's cell and on otherCells, after edit has set its measurements.
func (d *dataPlane) recordMeasuredPoint(id uint64, edit func(*pb.CheckpointReport), otherCells ...string) *pb.Task {
	d.Helper()
	d.advance(minute)
	report := d.newPointReport(id, otherCells...)
	edit(report.GetCheckpoint())
	d.report(report, pb.Refusal_REFUSAL_NONE)
	return d.state.Task(id)
}

func withTransferredBytes(byteCount int64) func(*pb.CheckpointReport) {
	return func(report *pb.CheckpointReport) { report.TransferredBytes = byteCount }
}

func TestCopyIntervalFollowsMeasuredDelta(t *testing.T) {
	intervals := map[int64]int64{}
	for _, deltaBytes := range []int64{500e6, 5e9, 20e9} {
		d := newPointPlane(t)
		id := d.submit("p0-c0", withLargeState)
		partner := d.findPartner(id)
		d.recordMeasuredPoint(id, withTransferredBytes(40e9), partner)

		task := d.recordMeasuredPoint(id, withTransferredBytes(deltaBytes), partner)

		if full, delta := ledger.EstimateFullCopyBytes(task), ledger.EstimateDeltaBytes(task); full != 40e9 || delta != deltaBytes {
			t.Errorf("estimates = %d and %d bytes, expected 40e9 and %d", full, delta, deltaBytes)
		}
		intervals[deltaBytes] = ledger.GetReplicationInterval(task)
	}
	if intervals[500e6] >= intervals[5e9] || intervals[5e9] >= intervals[20e9] {
		t.Errorf("intervals by delta = %v, expected longer ones for larger deltas", intervals)
	}
}

func TestJobWithLessStateThanDeclaredIsAcknowledgedAsOftenAsItDesires(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState)
	if interval := d.state.Task(id).CheckpointInterval; interval < hour {
		t.Fatalf("checkpoint_interval=%d by the declaration, expected at least an hour", interval)
	}

	task := d.recordMeasuredPoint(id, func(report *pb.CheckpointReport) { report.Checkpoint.Content.StateBytes = 20e6 })

	if task.CheckpointInterval != 10*minute || task.Recovery.LocalInterval != 0 {
		t.Errorf("task = %v, expected a checkpoint every 10 minutes, and no points", task)
	}
}

func TestLocalIntervalFollowsMeasuredPause(t *testing.T) {
	// sqrt(2 x pause x 12 hours), and at least half of the usual interval.
	for pausedTime, expected := range map[int64]int64{100: 5 * minute, 6 * second: 12 * minute} {
		d := newPointPlane(t)
		id := d.submit("p0-c0", withLargeState)

		task := d.recordMeasuredPoint(id, func(report *pb.CheckpointReport) { report.PausedTime = pausedTime })

		if task.Recovery.LocalInterval != expected {
			t.Errorf("local_interval=%d after paused_time=%d, expected %d", task.Recovery.LocalInterval, pausedTime, expected)
		}
	}
}

func TestNewJobIsExpectedToCompressAsTheMeasuredShareOfAllState(t *testing.T) {
	d := newPointPlane(t)
	measured := d.submit("p0-c0", withLargeState)
	d.recordMeasuredPoint(measured, withTransferredBytes(10e9), d.findPartner(measured))

	task := d.state.Task(d.submit("p0-c1", withLargeState))

	// 40 GB are saved of two states of 50 GB.
	if actual := ledger.EstimateFullCopyBytes(task); actual != 30e9 {
		t.Errorf("EstimateFullCopyBytes = %d, expected 30e9", actual)
	}
}

// A holder reads 50 GB in 50 s, and the link carries the delta of 1 MB in a millisecond.
func TestLargeStateWithSmallDeltaTakesPointsInsteadOfSaturatingTheDisks(t *testing.T) {
	d := newPointPlane(t)
	d.backplaneRate = 1.25e9
	for _, name := range []string{"p0-c0", "p0-c1", "p0-c2", "p1-c0", "p1-c1", "p1-c2"} {
		d.publish(name, false)
	}

	task := d.state.Task(d.submit("p0-c0", withLargeState, func(spec *pb.Spec) { spec.CheckpointInterval, spec.DirtyMillionths = 10*second, 20 }))

	if partnerInterval := task.Recovery.GetPartnerInterval(); task.CheckpointInterval < 50*second || partnerInterval != 10*second {
		t.Errorf("checkpoint_interval=%d and partner_interval=%d, expected at least 50 s and 10 s", task.CheckpointInterval, partnerInterval)
	}
}

func TestLargeJobWhoseStateCompressesIsCopiedToAnotherPlatformEveryHour(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState)

	task := d.recordMeasuredPoint(id, withTransferredBytes(10e9), d.findPartner(id))

	if recovery := task.Recovery; task.CheckpointInterval > hour && (!recovery.IsPartnerRemote || recovery.PartnerInterval > hour) {
		t.Errorf("checkpoint_interval=%d with %v, expected a copy outside the platform every hour", task.CheckpointInterval, recovery)
	}
}
