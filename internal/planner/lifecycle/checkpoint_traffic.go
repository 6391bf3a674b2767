package lifecycle

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Checkpoint intervals, in milliseconds, for a task that requests none: a
// twentieth of its duration, within these bounds.
const (
	minDefaultCheckpointInterval = 60_000
	maxDefaultCheckpointInterval = 600_000
)

// ComputePeriodicRate returns the mean bytes per second of a job's periodic
// checkpoints. The first is taken after at least half an interval.
func ComputePeriodicRate(task *ledgerpb.Task, interval int64) int64 {
	spec := task.Spec
	if interval == 0 || interval >= 2*spec.Duration {
		return 0
	}
	deltaBytes := ledger.EstimateDeltaBytes(task)
	return ledger.EstimateFullCopyBytes(task)*1000/spec.Duration + max(0, deltaBytes*1000/interval-deltaBytes*1000/spec.Duration)
}

// GetDesiredInterval returns the checkpoint interval that the task gets from idle backplanes.
func GetDesiredInterval(spec *ledgerpb.Spec) int64 {
	return cmp.Or(spec.CheckpointInterval, min(max(spec.Duration/20, minDefaultCheckpointInterval), maxDefaultCheckpointInterval))
}

// hasLongerInterval reports whether the task's decision must list its interval as a change:
// it is longer than the requested one, or it leaves the job without periodic checkpoints.
func hasLongerInterval(task *ledgerpb.Task) bool {
	spec := task.Spec
	return task.CheckpointInterval > GetDesiredInterval(spec) && (spec.CheckpointInterval > 0 || task.CheckpointInterval >= 2*spec.Duration)
}

// GetContentBytes returns the size of a version, which may be nil.
func GetContentBytes(content *ledgerpb.Content) int64 {
	return content.GetStateBytes() + content.GetResultBytes()
}
