package profiles

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// journal/usage-profiles.md compares these choices with others.
const (
	// A task is planned for the longest recent run, plus durationMarginPercent, plus sampleMarginPercent over the number of similar jobs.
	// A few runs say little about the next, and the first to finish are the shortest; see journal/mission-at-full-size-goodput.md.
	durationMarginPercent = 10
	sampleMarginPercent   = 100
	// A plan takes at most this share of the time to the deadline, so that the task can still wait or be suspended.
	maxPlannedPercent = 80
	// minInitialDuration is in milliseconds. A shorter plan would save little, and soon need an extension.
	minInitialDuration = 1_000
)

// PredictUsage gives task, the first record of a request, the prediction that its tenant's profiles allow, and plans its work by that.
//
// A declaration that would miss the deadline is shortened if any recent run would meet it. Any other is reserved
// whole: once later tasks have booked the time behind a shortened plan, no extension can be guaranteed.
func PredictUsage(state *ledger.State, now int64, task *ledgerpb.Task) {
	prediction, durations := readPrediction(state, task)
	task.Prediction = prediction
	availableTime := computeAvailableTime(now, task)
	if len(durations) == 0 || durations[0] > availableTime {
		planTrial(state, now, task)
		return
	}
	switch {
	case task.Spec.Duration <= availableTime:
	case needsFullReservation(task.Spec):
		setInitialDuration(task, max(durations[0], availableTime-min(lifecycle.RejectionMargin, availableTime/10)))
	default:
		setInitialDuration(task, min(computeSafeDuration(prediction, durations), max(durations[0], timeline.MulDiv(availableTime, maxPlannedPercent, 100))))
	}
}

// RefreshPrediction gives task, a new record, the prediction of its tenant's present profiles, unless it has one from a full profile. Its plan stays.
func RefreshPrediction(state *ledger.State, task *ledgerpb.Task) {
	if task.Prediction.GetSimilarJobCount() == maxSampleCount {
		return
	}
	if prediction, _ := readPrediction(state, task); prediction != nil {
		prediction.InitialDuration = task.Prediction.GetInitialDuration()
		task.Prediction = prediction
	}
}

func needsFullReservation(spec *ledgerpb.Spec) bool {
	return spec.ForbidSuspension || spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL
}

// computeAvailableTime returns the longest run that would meet the task's deadline.
func computeAvailableTime(now int64, task *ledgerpb.Task) int64 {
	return task.Spec.Deadline - max(now, task.Spec.EarliestStart) - lifecycle.GetPaddingTime(task) - lifecycle.MinFinishMargin
}

// computeSafeDuration returns a run time that the next job seldom exceeds. durations is in ascending order.
func computeSafeDuration(prediction *ledgerpb.Prediction, durations []int64) int64 {
	marginPercent := durationMarginPercent + sampleMarginPercent/max(1, int64(prediction.SimilarJobCount))
	return max(minInitialDuration, timeline.MulDiv(durations[len(durations)-1], 100+marginPercent, 100))
}

// setInitialDuration plans task, a new record with a new prediction, for duration, unless it declares less.
func setInitialDuration(task *ledgerpb.Task, duration int64) {
	if spec, prediction := task.Spec, task.Prediction; duration < spec.Duration {
		prediction.InitialDuration, prediction.Duration = duration, min(prediction.Duration, duration)
		task.ExtraWork = -timeline.MulDiv(spec.Power, spec.Duration-duration, 1)
	}
}

// readPrediction returns a new prediction for the task, or nil. If its run time is unknown, durations holds those of the profile in ascending order.
func readPrediction(state *ledger.State, task *ledgerpb.Task) (prediction *ledgerpb.Prediction, durations []int64) {
	spec := task.Spec
	if !isProfiled(spec) || spec.DisablePrediction {
		return nil, nil
	}
	key, prediction := computeKey(spec), &ledgerpb.Prediction{}
	profile := readBucket(state, task.Tenant, key%bucketCount).findProfile(key)
	if profile != nil {
		prediction.SimilarJobCount, prediction.StateBytes, prediction.OutputBytes = uint32(len(profile.DurationShares)), profile.StateBytes, profile.OutputBytes
	} else if profile = readBucket(state, task.Tenant, tenantBucket).findProfile(0); profile == nil {
		return nil, nil
	}
	if prediction.Power = max(1, timeline.MulDiv(spec.Power, profile.PowerShare, wholeShare)); !hasUnknownDuration(spec) {
		return prediction, nil
	}
	for _, share := range profile.DurationShares {
		durations = append(durations, max(1, timeline.MulDiv(spec.Duration, share, wholeShare)))
	}
	slices.Sort(durations)
	if prediction.Duration = (durations[(len(durations)-1)/2] + durations[len(durations)/2]) / 2; !spec.MayOverrun {
		prediction.Duration = min(prediction.Duration, spec.MaxDuration)
	}
	return prediction, durations
}
