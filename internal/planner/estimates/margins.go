package estimates

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Margins that follow observed delays: journal/margins.md.
const (
	// maxDelaySample bounds what a report that an outage has held back adds to an estimate.
	maxDelaySample  = 2_000
	maxFinishMargin = 10_000
	// These replace it over a slow link. A change of relays delays a few starts and exits by more. The former get an
	// extension, and the latter count by their exit time, which costs less than a margin for all: journal/slow-ground-links.md.
	maxSlowLinkStartDelay, maxSlowLinkExitDelay = 500, 1_000
	// These factors turn the 90th percentile of a delay into about its 99th.
	paddingFactor      = 4
	finishMarginFactor = 3
	// One in smallerTaskDivisor of a batch's smaller tasks is expected to be still queued when a larger one exits.
	smallerTaskDivisor = 4
)

// The margin of a batch of exits, indexed by lifecycle.GetDataClass: journal/margins.md.
var (
	// exitConcurrency tasks of a batch lengthen its delay by the 90th percentile of a single exit's.
	exitConcurrency = [2]int64{256, 96}
	// minBatchDelays are the least such percentiles that are assumed, because a
	// short delay at a low rate says nothing about the rate that the cluster sustains.
	minBatchDelays = [2]delayEstimate{25_000, 40_000}
)

// Margins adapts the time that a plan leaves unused to the delays that the shard observes.
//
// A job starts later than its profile, which the padding covers. Its exit commits
// later than it ends, which the finish margin covers. Postponed jobs end just
// before their deadline, so those that share a deadline exit in a batch, whose
// queueing no earlier observation shows. The finish margin therefore grows with
// their number. Mainly tasks of at least the same size count: the many small
// ones finish first, and the few large ones, whose margin costs the most, last.
//
// The zero Margins has observed nothing.
type Margins struct {
	// The delays are indexed by GetDataClass.
	startDelays, exitDelays [2]delayEstimate
	// exitBatchSizes counts the contended tasks by size class, under hashExitBatch.
	exitBatchSizes hashindex.Table[exitBatch]
}

type exitBatch struct {
	hash   uint64
	counts [SizeClassCount]int32
}

// hashExitBatch returns a hash that only a deadline's second and a data class have.
func hashExitBatch(spec *ledgerpb.Spec, dataClass int) uint64 {
	return hashindex.HashNumber(uint64(spec.Deadline/1000*2 + int64(dataClass)))
}

// Prefetch loads what ReplaceTask reads for each of tasks.
func (m *Margins) Prefetch(tasks []*ledgerpb.Task) {
	for chunk := range slices.Chunk(tasks, ledger.PrefetchCount) {
		hashes := make([]uint64, 0, ledger.PrefetchCount)
		for _, task := range chunk {
			if task.Spec != nil {
				hashes = append(hashes, hashExitBatch(task.Spec, lifecycle.GetDataClass(task.Spec)))
			}
		}
		m.exitBatchSizes.Prefetch(hashes)
	}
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

// ReplaceTask observes the replacement of old by task. Either may be nil.
func (m *Margins) ReplaceTask(old, task *ledgerpb.Task) {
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

func (m *Margins) countTask(spec *ledgerpb.Spec, sign int32) {
	hash := hashExitBatch(spec, lifecycle.GetDataClass(spec))
	batch := m.exitBatchSizes.Find(hash, nil)
	if batch == nil {
		m.exitBatchSizes.Insert(hash, exitBatch{hash: hash})
		batch = m.exitBatchSizes.Find(hash, nil)
	}
	batch.counts[GetSizeClass(spec.Power)] += sign
	if batch.counts == [SizeClassCount]int32{} {
		m.exitBatchSizes.Delete(hash, nil)
	}
}

// ObserveExit samples the delays of a started task whose exit is being committed.
func (m *Margins) ObserveExit(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) {
	m.sampleDelays(now, task, report, maxDelaySample)
}

// ObserveExitOverSlowLink is ObserveExit for a cell with a long round trip.
func (m *Margins) ObserveExitOverSlowLink(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) {
	m.sampleDelays(min(now, report.ExitedAt+maxSlowLinkExitDelay), task, report, maxSlowLinkStartDelay)
}

func (m *Margins) sampleDelays(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport, maxStartDelay int64) {
	if report.ExitedAt > 0 {
		m.exitDelays[lifecycle.GetDataClass(task.Spec)].addSample(now - report.ExitedAt)
		m.startDelays[lifecycle.GetDataClass(task.Spec)].addSample(min(maxStartDelay, (ledger.EstimateWorkDone(task, report.ExitedAt)-report.WorkDone)/task.Spec.Power))
	}
}

// GetExtraPadding returns the milliseconds of padding that a profile needs beyond ProfilePadding.
func (m *Margins) GetExtraPadding(spec *ledgerpb.Spec) int64 {
	return max(0, m.startDelays[lifecycle.GetDataClass(spec)].scale(paddingFactor, 1)-lifecycle.ProfilePadding)
}

// EstimateHandoffTime returns the milliseconds that a move takes apart from the transfer of its state.
func (m *Margins) EstimateHandoffTime(spec *ledgerpb.Spec) int64 {
	return m.startDelays[lifecycle.GetDataClass(spec)].scale(1, 1) + m.exitDelays[lifecycle.GetDataClass(spec)].scale(1, 1)
}

// ComputeFinishMargin returns how many milliseconds before its deadline a profile of the task should end.
func (m *Margins) ComputeFinishMargin(task *ledgerpb.Task) int64 {
	dataClass := lifecycle.GetDataClass(task.Spec)
	margin := m.exitDelays[dataClass].scale(finishMarginFactor, 1)
	// A result takes longer to commit than a bare exit, so it must also precede their batch.
	for class := range dataClass + 1 {
		margin += max(m.exitDelays[class], minBatchDelays[class]).scale(m.countExitBatch(task.Spec, class), exitConcurrency[class])
	}
	return max(lifecycle.MinFinishMargin, min(margin, maxFinishMargin, ComputeInitialSlack(task)/2))
}

// countExitBatch returns how many exits of the data class may queue ahead of that of a job with spec.
func (m *Margins) countExitBatch(spec *ledgerpb.Spec, dataClass int) (batchSize int64) {
	batch := m.exitBatchSizes.Find(hashExitBatch(spec, dataClass), nil)
	if batch == nil {
		return 0
	}
	ownSize := GetSizeClass(spec.Power)
	for size, count := range &batch.counts {
		if size < ownSize {
			count /= smallerTaskDivisor
		}
		batchSize += int64(count)
	}
	return batchSize
}

// ComputeInitialSlack returns the slack that the task had when it could first have started, or 0 if a step of the clocks or an update has made that negative.
func ComputeInitialSlack(task *ledgerpb.Task) int64 {
	spec := task.Spec
	return max(0, spec.Deadline-max(task.SubmittedAt, spec.EarliestStart)-ledger.GetInitialDuration(task))
}

// DescribeExitBatches returns the part of m that follows from the ledger alone, and so is equal on all replicas.
func (m *Margins) DescribeExitBatches() (lines []string) {
	for partitionIndex := range hashindex.PartitionCount {
		for batch := range m.exitBatchSizes.ScanPartition(partitionIndex) {
			lines = append(lines, fmt.Sprint("exit batch ", *batch))
		}
	}
	slices.Sort(lines)
	return lines
}
