package shard

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/prefetch"
)

// prefetchCommands loads what the next commands will read; see package prefetch.
func (c *Core) prefetchCommands(chunk []queuedCommand) {
	var sink prefetch.Sink
	taskIDs := make([]uint64, 0, ledger.PrefetchCount)
	submits := make([]*ledgerpb.SubmitCommand, 0, ledger.PrefetchCount)
	for _, queued := range chunk {
		switch kind := queued.call.commands[queued.index].Kind.(type) {
		case *ledgerpb.Command_Submit:
			submits = append(submits, kind.Submit)
			sink += prefetch.Struct(kind.Submit.Spec) + prefetch.String(kind.Submit.RequestId)
		case *ledgerpb.Command_Report:
			if exit := kind.Report.GetExit(); exit != nil {
				taskIDs = append(taskIDs, exit.Instance.GetTaskId())
			} else if checkpoint := kind.Report.GetCheckpoint(); checkpoint != nil {
				taskIDs = append(taskIDs, checkpoint.Instance.GetTaskId())
			}
		}
	}
	hashes := make([]uint64, 0, ledger.PrefetchCount)
	for _, submit := range submits {
		hashes = append(hashes, ledger.HashRequest(submit.Tenant, submit.RequestId))
	}
	for _, hash := range hashes {
		sink += c.finished.byRequest.Prefetch(hash)
	}
	c.prefetchSink = sink + c.state.PrefetchSubmissions(hashes) + c.state.PrefetchTasks(taskIDs)
}

// prefetchTransactions loads what applying the next transactions will read.
func (c *Core) prefetchTransactions(chunk []*ledgerpb.Transaction) {
	replacedIDs := make([]uint64, 0, ledger.PrefetchCount)
	createdTasks := make([]*ledgerpb.Task, 0, ledger.PrefetchCount)
	for _, transaction := range chunk {
		if len(transaction.Tasks) == 0 {
			continue
		}
		if task := transaction.Tasks[0]; task.Id == transaction.Sequence {
			createdTasks = append(createdTasks, task)
		} else {
			replacedIDs = append(replacedIDs, task.Id)
		}
	}
	c.prefetchSink = c.state.PrefetchTasks(replacedIDs) + c.state.PrefetchIndexes(createdTasks)
}

// prefetchSessions loads what passing the next committed changes to their agents will read.
func (c *Core) prefetchSessions(chunk []*ledger.Change) {
	var sink prefetch.Sink
	cellNames := make([]string, 0, ledger.PrefetchCount)
	for _, change := range chunk {
		if len(change.Tasks) > 0 {
			task := change.Transaction.Tasks[0]
			cellNames = append(cellNames, task.Cell)
			sink += prefetch.Struct(change.Tasks[0].Old) + prefetch.Struct(task) + prefetch.String(task.Cell)
		}
	}
	for _, name := range cellNames {
		sink += prefetch.Struct(c.sessions.cells[name])
	}
	c.prefetchSink = sink
}
