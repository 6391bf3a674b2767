package profiles

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A tenant whose every declaration misses its deadline would never finish a job, and so never get a profile. After
// rejectionsBeforeTrial such rejections in a row, its tasks therefore run as trials, until one of its jobs ends.
// A task with a group does so at once, since its rejection would waste the stages of its pipeline that were accepted before it.
const rejectionsBeforeTrial = 3

// mayBeTrial reports whether only a declaration that no similar job has confirmed keeps the task from meeting its deadline.
func mayBeTrial(now int64, task *ledgerpb.Task) bool {
	availableTime := computeAvailableTime(now, task)
	return allowsTrial(task.Spec) && task.Prediction.GetSimilarJobCount() == 0 && minInitialDuration <= availableTime && availableTime < task.Spec.Duration
}

// allowsTrial is false for the elements of an array. They repeat one declaration, so a mistake in it must reject them all.
func allowsTrial(spec *ledgerpb.Spec) bool {
	return hasUnknownDuration(spec) && !spec.DisablePrediction && spec.Array == nil
}

// planTrial makes task, the first record of a request, a trial if its tenant is due one.
func planTrial(state *ledger.State, now int64, task *ledgerpb.Task) {
	if !mayBeTrial(now, task) {
		return
	}
	if task.Spec.Pipeline != nil || readBucket(state, task.Tenant, tenantBucket).RejectionCount >= rejectionsBeforeTrial {
		task.Prediction = cmp.Or(task.Prediction, &ledgerpb.Prediction{})
		task.Prediction.Duration = task.Spec.Duration
		setInitialDuration(task, timeline.MulDiv(computeAvailableTime(now, task), maxPlannedPercent, 100))
	}
}

// RecordSubmission notes in transaction if task, the first record of a request with its decision, brings its tenant closer to a trial.
func RecordSubmission(state *ledger.State, transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	if task.Status != ledgerpb.Status_STATUS_REJECTED || task.Prediction.GetInitialDuration() != 0 || !mayBeTrial(transaction.Time, task) {
		return
	}
	if stored := readBucket(state, task.Tenant, tenantBucket); stored.RejectionCount < rejectionsBeforeTrial {
		stored.RejectionCount++
		transaction.Settings = append(transaction.Settings, stored.encodeSetting(transaction.Sequence))
	}
}
