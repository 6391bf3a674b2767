package gaps

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// CompleteTransaction makes Task.Dispatch follow the epochs and the reservations of the transaction's tasks.
func CompleteTransaction(state *ledger.State, transaction *ledgerpb.Transaction) {
	for _, task := range transaction.Tasks {
		if task.Dispatch != nil {
			followInstance(transaction.Time, state.Task(task.Id), task)
		}
	}
}

// followInstance updates the dispatch of task, a new record that replaces old or nil.
func followInstance(now int64, old, task *ledgerpb.Task) {
	previous := task.Dispatch
	start, isFirstStart := previous.Start, task.StartedAt == previous.Start && previous.Start > now
	if !ledger.IsStarted(task) || ledger.IsStarted(old) && old.Cell != task.Cell && !ledger.IsAdoption(old, task) {
		if task.Dispatch = nil; isFirstStart && ledger.IsStarted(task) {
			task.StartedAt = now
		} else if isFirstStart {
			task.StartedAt = 0
		}
		return
	}
	if profile := ledger.GetProfile(task); start > now && len(profile) > 0 {
		start = max(now, profile[0].Start)
	}
	if isFirstStart {
		task.StartedAt = start
	}
	if task.Epoch != previous.Epoch {
		task.Dispatch = &ledgerpb.Dispatch{Epoch: task.Epoch, Start: start}
	} else if start != previous.Start {
		EditDispatch(task).Start = start
	}
}

// EditDispatch gives task, a new record, a copy of its dispatch, and returns that.
func EditDispatch(task *ledgerpb.Task) *ledgerpb.Dispatch {
	task.Dispatch = ledger.CopyMessage(task.Dispatch)
	return task.Dispatch
}

// RecordStart notes in task, a new record, that its job has run for runTime by end. Backfill may have started it
// before its reservation, and a cell that has missed the recall of a first start has run it all the same.
func RecordStart(task *ledgerpb.Task, end, runTime int64) {
	dispatch, start := ledger.GetDispatch(task), max(task.SubmittedAt, task.Spec.EarliestStart, end-runTime)
	if task.StartedAt == 0 {
		task.StartedAt = start
	}
	if start >= dispatch.GetStart() {
		return
	}
	task.StartedAt = min(task.StartedAt, start)
	EditDispatch(task).Start = start
}
