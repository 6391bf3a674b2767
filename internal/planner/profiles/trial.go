package profiles

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A tenant whose every declaration misses its deadline would never finish a job, and so never get a profile. After
// rejectionsBeforeTrial such rejections in a row, its next task therefore runs as a trial. It has one trial at a time.
const rejectionsBeforeTrial = 3

// mayBeTrial reports whether only a declaration that no similar job has confirmed keeps the task from meeting its deadline.
func mayBeTrial(now int64, task *ledgerpb.Task) bool {
	spec, availableTime := task.Spec, computeAvailableTime(now, task)
	return hasUnknownDuration(spec) && !spec.DisablePrediction && task.Prediction.GetSimilarJobCount() == 0 &&
		minInitialDuration <= availableTime && availableTime < spec.Duration
}

// planTrial makes task, the first record of a request, a trial if its tenant is due one.
func planTrial(state *ledger.State, now int64, task *ledgerpb.Task) {
	if !mayBeTrial(now, task) {
		return
	}
	if stored := readBucket(state, task.Tenant, tenantBucket); stored.RejectionCount >= rejectionsBeforeTrial && now >= stored.TrialDeadline {
		task.Prediction = cmp.Or(task.Prediction, &ledgerpb.Prediction{})
		task.Prediction.IsTrial, task.Prediction.Duration = true, task.Spec.Duration
		setInitialDuration(task, timeline.MulDiv(computeAvailableTime(now, task), maxPlannedPercent, 100))
	}
}

// RecordSubmission notes in transaction whether task, the first record of a request with its decision, is a trial or brings one closer.
func RecordSubmission(state *ledger.State, transaction *ledgerpb.Transaction, task *ledgerpb.Task) {
	isRejected := task.Status == ledgerpb.Status_STATUS_REJECTED
	isCounted := isRejected && task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_DEADLINE_UNREACHABLE && mayBeTrial(transaction.Time, task)
	if !isCounted && (isRejected || !task.Prediction.GetIsTrial()) {
		return
	}
	stored := readBucket(state, task.Tenant, tenantBucket)
	switch {
	case !isRejected:
		stored.RejectionCount, stored.TrialDeadline = 0, task.Spec.Deadline
	case stored.RejectionCount < rejectionsBeforeTrial:
		stored.RejectionCount++
	default:
		return
	}
	transaction.Settings = append(transaction.Settings, stored.encodeSetting(transaction.Sequence))
}
