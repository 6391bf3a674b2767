package commit

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// ErrRepeatedDecision is the error of a transaction that decides a task again although nothing has changed.
var ErrRepeatedDecision = errors.New("the transaction only repeats a decision")

// applyUnlessRepeated applies transaction, unless it only repeats decisions. The planner reviews each new record at once,
// so it would commit such a transaction without end. After a refusal it waits for the task's next retry instead.
func (c *Committer) applyUnlessRepeated(transaction *ledgerpb.Transaction) (*ledger.Change, error) {
	if len(transaction.Tasks) == 0 || len(transaction.Cells)+len(transaction.Objects)+len(transaction.Quotas)+len(transaction.Settings) > 0 {
		return c.state.Apply(transaction)
	}
	for _, task := range transaction.Tasks {
		if task.Decision.GetOutcome() != umbrav1.Outcome_OUTCOME_DEFERRED || task.Revision == 1 || !repeatsDecision(c.state.Task(task.Id), task) {
			return c.state.Apply(transaction)
		}
	}
	return nil, fmt.Errorf("task %d with reason=%s: %w", transaction.Tasks[0].Id, transaction.Tasks[0].Decision.Reason, ErrRepeatedDecision)
}

// repeatsDecision reports whether task has a new decision, and differs from old, which may be nil, only in its counters and its clock readings.
func repeatsDecision(old, task *ledgerpb.Task) bool {
	previous := old.GetDecision()
	if previous == nil || task.Decision.Version == previous.Version || task.Epoch != old.Epoch {
		return false
	}
	// An estimate follows the clock.
	isEstimate := previous.Outcome == task.Decision.Outcome && !previous.WindowReserved && !task.Decision.WindowReserved && !ledger.IsBlocked(task)
	if !isEstimate && task.Decision.WindowEnd != previous.WindowEnd {
		return false
	}
	task = ledger.CopyMessage(task)
	task.Revision, task.WorkTime, task.Decision = old.Revision, old.WorkTime, ledger.CopyMessage(task.Decision)
	if isEstimate {
		task.Decision.WindowStart, task.Decision.WindowEnd, task.Decision.WindowUnlikely = previous.WindowStart, previous.WindowEnd, previous.WindowUnlikely
	} else if task.Decision.WindowStart == task.Decision.DecidedAt && previous.WindowStart == previous.DecidedAt {
		task.Decision.WindowStart = previous.WindowStart
	}
	task.Decision.Version, task.Decision.DecidedAt = previous.Version, previous.DecidedAt
	return proto.Equal(task, old)
}
