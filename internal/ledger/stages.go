package ledger

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A blocked task may be dispatched to the cell of its unfinished dependencies, which starts it from their results without the servers.
// It stays blocked until the instances that its dispatch names have succeeded, and until then commits and records nothing. Its
// versions name the results that it has read, which checkAncestry compares with the committed ones.

// GetProducers returns the instances whose success the dispatched task, which may be nil, still awaits.
func GetProducers(task *ledgerpb.Task) []*ledgerpb.Producer { return GetDispatch(task).GetProducers() }

// AwaitsProducer reports whether GetProducers has the task with the given id.
func AwaitsProducer(task *ledgerpb.Task, id uint64) bool {
	return slices.ContainsFunc(GetProducers(task), func(producer *ledgerpb.Producer) bool { return producer.TaskId == id })
}

// checkStage checks the rule above for the replacement of old, which may be nil, by task.
func (s *State) checkStage(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) error {
	isSameInstance := IsStarted(old) && task.Epoch == old.Epoch
	if IsBlocked(old) && IsStarted(old) && (IsNewCheckpoint(old, task) || isNewPoint(old, task) || task.Status == ledgerpb.Status_STATUS_SUCCEEDED ||
		GetFencedInstance(task) != nil && (!IsStarted(task) || task.Cell != old.Cell) || IsStarted(task) && (!isSameInstance && !IsCollecting(task) || !IsBlocked(task) && len(GetProducers(old)) > 0)) {
		return fmt.Errorf("the instance of epoch=%d has effects before its dependencies have succeeded: %w", old.Epoch, ErrMalformed)
	}
	if !IsBlocked(task) || IsFinished(task) || task.Cell == "" {
		return nil
	}
	if GetDispatch(task) == nil || task.Move != nil {
		return fmt.Errorf("a task that waits for dependencies has the cell %q: %w", task.Cell, ErrMalformed)
	}
	for _, producer := range GetProducers(old) {
		if !AwaitsProducer(task, producer.TaskId) && !slices.ContainsFunc(transaction.Tasks, func(other *ledgerpb.Task) bool {
			return other.Id == producer.TaskId && other.Epoch == producer.Epoch && other.Status == ledgerpb.Status_STATUS_SUCCEEDED
		}) {
			return fmt.Errorf("the producer %d has not succeeded under epoch=%d: %w", producer.TaskId, producer.Epoch, ErrEpochMismatch)
		}
	}
	if !isSameInstance && slices.ContainsFunc(task.Spec.Pipeline.BlockerIds, func(id uint64) bool { return s.HasTask(id) && !AwaitsProducer(task, id) }) {
		return fmt.Errorf("the dispatch omits an unfinished dependency: %w", ErrMalformed)
	}
	return nil
}
