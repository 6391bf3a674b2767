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

// ComputeDirtyBytes returns the bytes that a job is expected to rewrite in one checkpoint interval.
func ComputeDirtyBytes(spec *ledgerpb.Spec) int64 {
	return ledger.GetCheckpointBytes(spec) / 1000 * spec.DirtyMillionths / 1000
}

// ComputePeriodicRate returns the mean bytes per second of a job's periodic
// checkpoints. The first is taken after at least half an interval.
func ComputePeriodicRate(spec *ledgerpb.Spec, interval int64) int64 {
	if interval == 0 || interval >= 2*spec.Duration {
		return 0
	}
	dirtyBytes := ComputeDirtyBytes(spec)
	return ledger.GetCheckpointBytes(spec)*1000/spec.Duration + max(0, dirtyBytes*1000/interval-dirtyBytes*1000/spec.Duration)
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
