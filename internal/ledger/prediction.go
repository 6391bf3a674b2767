package ledger

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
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

// GetTargetFinish returns the task's deadline, or the earlier time at which its consumers need it.
func GetTargetFinish(task *ledgerpb.Task) int64 {
	return min(task.Spec.Deadline, cmp.Or(task.NeededBy, task.Spec.Deadline))
}

// A job seldom runs longer than longRunPercent of its prediction, a median, plus sampleErrorPercent over the number
// of similar jobs; see journal/mission-at-full-size-goodput.md.
const longRunPercent, sampleErrorPercent = 140, 100

// EstimateLongRunTime returns a run time that the task's job seldom exceeds, or 0 if it has no prediction.
func EstimateLongRunTime(task *ledgerpb.Task) int64 {
	prediction := task.Prediction
	if prediction.GetPower() == 0 { // That of a trial rests on no job.
		return 0
	}
	runTime := timeline.MulDiv(prediction.Duration, longRunPercent+sampleErrorPercent/max(1, int64(prediction.SimilarJobCount)), 100)
	if !task.Spec.MayOverrun {
		return min(runTime, task.Spec.MaxDuration)
	}
	return runTime
}

// IsExpectedToOverrun reports whether the tenant's earlier jobs show that the task declares too little. That must gain it nothing over other tenants.
func IsExpectedToOverrun(task *ledgerpb.Task) bool {
	return task.Spec.MayOverrun && GetExpectedDuration(task) > task.Spec.Duration+OverrunGrace
}

// GetTargetLead returns how long before its deadline the task's profile should end: early enough for its
// consumers, and with the time by which its job may well outlast its plan. Its rank, its urgency and its postponement follow this.
func GetTargetLead(task *ledgerpb.Task) int64 {
	lead := task.Spec.Deadline - GetTargetFinish(task)
	if IsExpectedToOverrun(task) {
		return lead
	}
	return lead + max(0, EstimateLongRunTime(task)-GetInitialDuration(task))
}

// GetMeasuredEnergy returns the microjoules that the job has drawn. A synthetic job that has succeeded without a measurement drew what it was granted.
func GetMeasuredEnergy(task *ledgerpb.Task) int64 {
	if task.Usage == nil && task.Status == ledgerpb.Status_STATUS_SUCCEEDED && task.Spec.GetExec() == nil {
		return task.WorkDone
	}
	return task.Usage.GetEnergy()
}
