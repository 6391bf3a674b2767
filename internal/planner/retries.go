package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// maxBackoffDoublings keeps a backoff of a year from overflowing.
const maxBackoffDoublings = 20

// ComputeRetryMemory returns the memory for the attempt that follows report. It stays within what a cell has.
func (p *Planner) ComputeRetryMemory(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) int64 {
	spec := task.Spec
	if !report.IsOutOfMemory {
		return spec.MemoryBytes
	}
	return max(spec.MemoryBytes, min(2*spec.MemoryBytes, spec.Retry.GetMaxMemoryBytes(), p.fleet.getBestRating(now, spec).Get(timeline.Memory)))
}

// ApplyRetryPolicy sets the memory and the delay of the next attempt of task, a new record that has released its cell after report.
func (p *Planner) ApplyRetryPolicy(now int64, task *ledgerpb.Task, report *ledgerpb.ExitReport) {
	policy := task.Spec.Retry
	if policy == nil {
		return
	}
	size := ledger.GetJobSize(task.Spec)
	size.MemoryBytes = p.ComputeRetryMemory(now, task, report)
	ledger.SetAmendment(task, &ledgerpb.Amendment{Size: size})
	if delay := min(policy.Backoff<<min(task.FailedAttempts-1, maxBackoffDoublings), lifecycle.ComputeRestartSlack(now, task)/2); delay > 0 {
		task.Restart = ledger.CopyMessage(cmp.Or(task.Restart, &ledgerpb.Restart{}))
		task.Restart.NotBefore = now + delay
		if task.Restart.AvoidUntil > now {
			task.Restart.AvoidUntil += delay
		}
	}
}

// resizeTask applies changes, which may be nil, to task, a result of lifecycle.ReopenTask. It returns a refusal, or nil.
func resizeTask(task *ledgerpb.Task, changes *ledgerpb.JobSize) *ledgerpb.Result {
	if changes == nil {
		return nil
	}
	size := ledger.GetJobSize(task.Spec)
	if size == nil {
		return refuseAmendment(task, "only a program's power, memory and state can change")
	}
	memoryBytes, stateBytes := cmp.Or(changes.MemoryBytes, size.MemoryBytes), cmp.Or(changes.StateBytes, size.StateBytes)
	if task.Epoch > 0 && (memoryBytes < size.MemoryBytes || stateBytes < size.StateBytes) {
		return refuseAmendment(task, "its checkpoint may need its memory_bytes=%d and state_bytes=%d, so neither can fall", size.MemoryBytes, size.StateBytes)
	}
	size.MemoryBytes, size.StateBytes = memoryBytes, stateBytes
	if changes.Power != 0 {
		scale := func(value int64) int64 {
			return int64(float64(value) * float64(changes.Power) / float64(task.Spec.Power))
		}
		size.Power, size.MinPower, size.Heat = changes.Power, min(changes.Power, max(1, scale(size.MinPower))), scale(size.Heat)
	}
	ledger.SetAmendment(task, &ledgerpb.Amendment{Size: size})
	return nil
}
