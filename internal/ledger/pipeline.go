package ledger

import (
	"fmt"
	"iter"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// CancellationPrefix begins the key of each setting whose value is a ledgerpb.Cancellation.
const CancellationPrefix = "cancellations/"

// MakeCancellationKey returns the key of the cancellation that a call of the tenant begins.
func MakeCancellationKey(tenant string, callID uint64) string {
	return fmt.Sprintf("%s%q/%016x", CancellationPrefix, tenant, callID)
}

// IsBlocked reports whether the task, which may be nil, waits for other tasks to succeed.
func IsBlocked(task *ledgerpb.Task) bool {
	return len(task.GetSpec().GetPipeline().GetBlockerIds()) > 0
}

// HasDependencies reports whether spec depends on a task, or has one as an input.
func HasDependencies(spec *ledgerpb.Spec) bool {
	for range ListDependencies(spec) {
		return true
	}
	return false
}

// ContinuesPipeline reports whether the task is not blocked, and another stage of its pipeline has begun.
func ContinuesPipeline(task *ledgerpb.Task) bool {
	if task.Spec.Pipeline == nil || IsBlocked(task) {
		return false
	}
	return task.PipelineState == ledgerpb.PipelineState_PIPELINE_STATE_BEGUN || task.PipelineState == 0 && HasDependencies(task.Spec)
}

// IsAbandoned reports whether the task had consumers, and none of them will run.
func IsAbandoned(task *ledgerpb.Task) bool {
	return task.PipelineState == ledgerpb.PipelineState_PIPELINE_STATE_ABANDONED
}

// ListDependencies yields the request ID of each task that spec depends on or has as an input. It may yield one twice.
func ListDependencies(spec *ledgerpb.Spec) iter.Seq[string] {
	return func(yield func(string) bool) {
		if spec.GetPipeline() == nil {
			return
		}
		for _, requestID := range spec.Pipeline.DependsOn {
			if !yield(requestID) {
				return
			}
		}
		for _, input := range ListSubmittedInputs(spec) {
			if input.Task != "" && !yield(input.Task) {
				return
			}
		}
	}
}

// ReviseSpec gives task, a record that the ledger does not have yet, a shallow copy of its spec, which it returns.
func ReviseSpec(task *ledgerpb.Task) *ledgerpb.Spec {
	task.Spec = CopyMessage(task.Spec)
	task.Spec.Revision++
	return task.Spec
}

// IsRequeueable reports whether the task has a final status from which its tenant may continue it.
func IsRequeueable(task *ledgerpb.Task) bool {
	return task.Status == ledgerpb.Status_STATUS_FAILED || task.Status == ledgerpb.Status_STATUS_REJECTED
}

// findPredecessor returns the record that task replaces: old, or the final record of a task that the transaction requeues.
func (s *State) findPredecessor(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) (*ledgerpb.Task, error) {
	finished := transaction.RequeuedTask
	if finished == nil || finished.Id != task.Id {
		return old, nil
	}
	if s.FindTask(task.Tenant, task.RequestId) != nil || !IsRequeueable(finished) || task.Id >= transaction.Sequence ||
		task.RequeueCount != finished.RequeueCount+1 || IsFinished(task) {
		return nil, fmt.Errorf("requeued from status=%s to status=%s, or while request_id=%q is in use: %w", finished.Status, task.Status, task.RequestId, ErrMalformed)
	}
	return finished, nil
}

// maxDeadlineExtension is by how many milliseconds a task's deadline may exceed that of its pointer.
// The store keeps a pointer for longer than that beyond its deadline.
const maxDeadlineExtension = 24 * 3_600_000

// CoversDeadline reports whether pointer outlives a task with the given deadline.
func CoversDeadline(pointer *ledgerpb.Task, deadline int64) bool {
	return deadline <= pointer.Spec.GetDeadline()+maxDeadlineExtension
}
