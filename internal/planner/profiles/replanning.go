package profiles

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// minReplanningGain is the least milliseconds by which a new plan must postpone the expiry.
const minReplanningGain = 500

// A stage whose tenant has no profile becomes a trial, of at least its declared duration over minTrialDivisor.
const minTrialDivisor = 6

// ShortenPlan plans task, a new record that has never started and has expired, for a run time that its tenant's present
// profiles suggest and that lets it wait longer. It reports whether there is one, and otherwise leaves task unchanged.
//
// The rejection of a stage wastes the work of its pipeline, so with isStage any recent run time will do. Another
// task needs one that similar jobs seldom exceed, since its failure at the deadline would waste more than its rejection.
func ShortenPlan(state *ledger.State, now int64, task *ledgerpb.Task, isStage bool) bool {
	prediction, durations := readPrediction(state, task)
	if isStage && len(durations) == 0 && allowsTrial(task.Spec) {
		prediction, durations = &ledgerpb.Prediction{Duration: task.Spec.Duration}, []int64{max(minInitialDuration, task.Spec.Duration/minTrialDivisor), task.Spec.Duration}
	}
	if len(durations) == 0 || !isStage && (prediction.SimilarJobCount == 0 || task.Spec.ForbidSuspension) {
		return false
	}
	planned := lifecycle.CopyTask(task)
	planned.Prediction = prediction
	duration := computeSafeDuration(prediction, durations)
	if isStage {
		duration = max(durations[0], min(duration, timeline.MulDiv(computeAvailableTime(now, task), maxPlannedPercent, 100)))
	}
	if setInitialDuration(planned, duration); lifecycle.ComputeExpiry(planned) < now+minReplanningGain {
		return false
	}
	task.Prediction, task.ExtraWork = planned.Prediction, planned.ExtraWork
	return true
}

// PlanDeclaration returns a copy of task, a new record, without its shortened plan. It returns nil if it has none, or if the declaration would miss its deadline.
func PlanDeclaration(now int64, task *ledgerpb.Task) *ledgerpb.Task {
	spec := task.Spec
	if task.Prediction.GetInitialDuration() == 0 || spec.Duration-ledger.EstimateWorkDone(task, now)/spec.Power > computeAvailableTime(now, task) {
		return nil
	}
	whole := lifecycle.CopyTask(task)
	whole.Revision, whole.ExtraWork, whole.Prediction = task.Revision, max(0, task.ExtraWork), ledger.CopyMessage(task.Prediction)
	whole.Prediction.InitialDuration = 0
	if whole.EstimatedDuration < spec.Duration {
		whole.EstimatedDuration = 0
	}
	return whole
}
