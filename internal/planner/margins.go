package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// margins adapts the time that a plan leaves unused to the delays that the shard observes.
//
// A job starts later than its profile, which the padding covers. Its exit commits
// later than it ends, which the finish margin covers. Postponed jobs end just
// before their deadline, so those that share a deadline exit in a batch, whose
// queueing no earlier observation shows. The finish margin therefore grows with
// their number. Mainly tasks of at least the same size count: the many small
// ones finish first, and the few large ones, whose margin costs the most, last.
type margins struct {
	// The delays are indexed by GetDataClass.
	startDelays, exitDelays [2]delayEstimate
	// exitBatchSizes counts the contended tasks by size class.
	exitBatchSizes map[exitBatchKey]*[sizeClassCount]int32
}

func newMargins() margins { return margins{exitBatchSizes: map[exitBatchKey]*[sizeClassCount]int32{}} }

// exitBatchKey packs a deadline's second and a data class, because a map hashes an integer fastest.
type exitBatchKey int64

func makeExitBatchKey(spec *ledgerpb.Spec, dataClass int) exitBatchKey {
	return exitBatchKey(spec.Deadline/1000*2 + int64(dataClass))
}

// delayEstimate follows the 90th percentile of a delay, in microseconds. A sample
// above it raises it by nine times the ratio by which one below it lowers it.
type delayEstimate int64

func (e *delayEstimate) addSample(milliseconds int64) {
	const stepDivisor = 512
	if step := 1 + *e/stepDivisor; 1000*min(milliseconds, maxDelaySample) > int64(*e) {
		*e += 9*step + 100
	} else {
		*e = max(0, *e-step-11)
	}
}

// scale returns the milliseconds of numerator/denominator times the estimate.
func (e delayEstimate) scale(numerator, denominator int64) int64 {
	return int64(e) * numerator / denominator / 1000
}

// isContended reports whether task, which may be nil, has had to wait or to yield, and so may end near its deadline.
func isContended(task *ledgerpb.Task) bool {
	return task != nil && (task.Decision.Version > 1 || !ledger.IsStarted(task))
}

// replaceTask observes the replacement of old by task. Either may be nil.
func (m *margins) replaceTask(old, task *ledgerpb.Task) {
	wasCounted, isCounted := isContended(old), isContended(task)
	if wasCounted && isCounted && old.Spec.Deadline == task.Spec.Deadline {
		return
	}
	if wasCounted {
		m.countTask(old.Spec, -1)
	}
	if isCounted {
		m.countTask(task.Spec, 1)
	}
}

func (m *margins) countTask(spec *ledgerpb.Spec, sign int32) {
	key := makeExitBatchKey(spec, lifecycle.GetDataClass(spec))
	counts := m.exitBatchSizes[key]
	if counts == nil {
		counts = new([sizeClassCount]int32)
		m.exitBatchSizes[key] = counts
	}
	counts[getSizeClass(spec.Power)] += sign
	if *counts == [sizeClassCount]int32{} {
		delete(m.exitBatchSizes, key)
	}
}

// observeExit samples the delays of a started task whose exit is being committed.
func (m *margins) observeExit(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) {
	if report.ExitedAt > 0 {
		m.exitDelays[lifecycle.GetDataClass(task.Spec)].addSample(now - report.ExitedAt)
		m.startDelays[lifecycle.GetDataClass(task.Spec)].addSample((ledger.EstimateWorkDone(task, report.ExitedAt) - report.WorkDone) / task.Spec.Power)
	}
}

// getExtraPadding returns the milliseconds of padding that a profile needs beyond ProfilePadding.
func (m *margins) getExtraPadding(spec *ledgerpb.Spec) int64 {
	return max(0, m.startDelays[lifecycle.GetDataClass(spec)].scale(paddingFactor, 1)-lifecycle.ProfilePadding)
}

// estimateHandoffTime returns the milliseconds that a move takes apart from the transfer of its state.
func (m *margins) estimateHandoffTime(spec *ledgerpb.Spec) int64 {
	return m.startDelays[lifecycle.GetDataClass(spec)].scale(1, 1) + m.exitDelays[lifecycle.GetDataClass(spec)].scale(1, 1)
}

// computeFinishMargin returns how many milliseconds before its deadline a profile of the task should end.
func (m *margins) computeFinishMargin(task *ledgerpb.Task) int64 {
	dataClass := lifecycle.GetDataClass(task.Spec)
	margin := m.exitDelays[dataClass].scale(finishMarginFactor, 1)
	// A result takes longer to commit than a bare exit, so it must also precede their batch.
	for class := range dataClass + 1 {
		margin += max(m.exitDelays[class], minBatchDelays[class]).scale(m.countExitBatch(task.Spec, class), exitConcurrency[class])
	}
	return max(lifecycle.MinFinishMargin, min(margin, maxFinishMargin, computeInitialSlack(task)/2))
}

// countExitBatch returns how many exits of the data class may queue ahead of that of a job with spec.
func (m *margins) countExitBatch(spec *ledgerpb.Spec, dataClass int) (batchSize int64) {
	counts := m.exitBatchSizes[makeExitBatchKey(spec, dataClass)]
	if counts == nil {
		return 0
	}
	ownSize := getSizeClass(spec.Power)
	for size, count := range counts {
		if size < ownSize {
			count /= smallerTaskDivisor
		}
		batchSize += int64(count)
	}
	return batchSize
}

// computeInitialSlack returns the slack that the task had when it could first have started.
func computeInitialSlack(task *ledgerpb.Task) int64 {
	spec := task.Spec
	return spec.Deadline - max(task.SubmittedAt, spec.EarliestStart) - spec.Duration
}
