package ledger

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// GetExpectedDuration returns the task's predicted run time at full power, or else its declared one.
func GetExpectedDuration(task *ledgerpb.Task) int64 {
	return cmp.Or(task.Prediction.GetDuration(), task.Spec.Duration)
}

// GetExpectedPower returns the task's predicted mean draw, or else its declared power.
func GetExpectedPower(task *ledgerpb.Task) int64 {
	return cmp.Or(task.Prediction.GetPower(), task.Spec.Power)
}

// GetExpectedOutputBytes returns the size of the results of similar jobs. Without any, it
// returns the declared size of the state directory, which bounds the output paths.
func GetExpectedOutputBytes(task *ledgerpb.Task) int64 {
	if task.Prediction.GetSimilarJobCount() > 0 {
		return task.Prediction.OutputBytes
	}
	return task.Spec.StateBytes
}

// GetInitialDuration returns the run time for which the task is first planned: its declared one, or less by its prediction.
func GetInitialDuration(task *ledgerpb.Task) int64 {
	return cmp.Or(task.Prediction.GetInitialDuration(), task.Spec.Duration)
}

// GetMeasuredEnergy returns the microjoules that the job has drawn. A synthetic job that has succeeded without a measurement drew what it was granted.
func GetMeasuredEnergy(task *ledgerpb.Task) int64 {
	if task.Usage == nil && task.Status == ledgerpb.Status_STATUS_SUCCEEDED && task.Spec.GetExec() == nil {
		return task.WorkDone
	}
	return task.Usage.GetEnergy()
}
