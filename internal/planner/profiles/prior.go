package profiles

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A Prior applies from minPriorSampleCount jobs on, and averages about maxPriorSampleCount.
const minPriorSampleCount, maxPriorSampleCount = 8, 64

// Prior averages the shares of their declarations that the first jobs of a shard's tenants have used. It tells only how far a gap
// is overbooked, and changes no reservation. A tenant's later jobs do not count, so no history skews it. A new leader starts afresh.
type Prior struct{ sampleCount, durationShare, powerShare int64 }

// lacksProfile reports whether the task's run time is unknown, and would have a prediction if its tenant had finished a job.
func lacksProfile(task *ledgerpb.Task) bool {
	return task.Prediction.GetPower() == 0 && hasUnknownDuration(task.Spec) && !task.Spec.DisablePrediction
}

// RecordJob takes the final record of a job that has exited.
func (p *Prior) RecordJob(task *ledgerpb.Task) {
	if !lacksProfile(task) || task.Status != ledgerpb.Status_STATUS_SUCCEEDED || task.WorkDone == 0 {
		return
	}
	p.sampleCount = min(p.sampleCount+1, maxPriorSampleCount)
	p.durationShare += (min(computeDurationShare(task), wholeShare) - p.durationShare) / p.sampleCount
	p.powerShare += (computePowerShare(task) - p.powerShare) / p.sampleCount
}

// EstimateUse returns the task's expected mean draw and run time, and whether that run time rests on finished jobs.
func (p *Prior) EstimateUse(task *ledgerpb.Task) (power, duration int64, isMeasured bool) {
	if spec := task.Spec; lacksProfile(task) && p.sampleCount >= minPriorSampleCount {
		return timeline.MulDiv(spec.Power, p.powerShare, wholeShare), timeline.MulDiv(spec.Duration, p.durationShare, wholeShare), true
	}
	return ledger.GetExpectedPower(task), ledger.GetExpectedDuration(task), task.Prediction.GetDuration() != 0
}
