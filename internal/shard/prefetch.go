package shard

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/hashindex"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/prefetch"
)

// prefetchCommands loads what the next commands will read; see package prefetch.
func (c *Core) prefetchCommands(chunk []queuedCommand) {
	instances := make([]*ledgerpb.Instance, 0, ledger.PrefetchCount)
	submits := make([]*ledgerpb.SubmitCommand, 0, ledger.PrefetchCount)
	for _, queued := range chunk {
		c.prefetchSink += prefetch.Struct(queued.call.commands[queued.index].GetReport().GetExit())
	}
	for _, queued := range chunk {
		switch kind := queued.call.commands[queued.index].Kind.(type) {
		case *ledgerpb.Command_Submit:
			submits = append(submits, kind.Submit)
		case *ledgerpb.Command_Report:
			if exit := kind.Report.GetExit(); exit != nil {
				instances = append(instances, exit.Instance)
			} else if checkpoint := kind.Report.GetCheckpoint(); checkpoint != nil {
				instances = append(instances, checkpoint.Instance)
			}
		}
	}
	taskIDs := make([]uint64, 0, ledger.PrefetchCount)
	for _, instance := range instances {
		taskIDs = append(taskIDs, instance.GetTaskId())
	}
	for _, submit := range submits {
		c.prefetchSink += prefetch.Struct(submit.Spec) + prefetch.String(submit.RequestId)
	}
	for index, submit := range submits {
		c.prefetchKeys.AddRequest(c.state.Sequence()+1+uint64(index), submit.Tenant, submit.RequestId)
	}
	c.prefetchIndexes(taskIDs)
}

// prefetchTransactions loads what applying the next transactions will read.
func (c *Core) prefetchTransactions(chunk []*ledgerpb.Transaction) {
	replacedIDs := make([]uint64, 0, ledger.PrefetchCount)
	for _, transaction := range chunk {
		if len(transaction.Tasks) == 0 {
			continue
		}
		if task := transaction.Tasks[0]; task.Id == transaction.Sequence {
			c.prefetchKeys.AddTask(task)
		} else {
			replacedIDs = append(replacedIDs, task.Id)
		}
	}
	c.prefetchIndexes(replacedIDs)
}

// prefetchTasks loads what adding tasks to the ledger will read.
func (c *Core) prefetchTasks(tasks []*ledgerpb.Task) {
	for _, task := range tasks {
		c.prefetchSink += prefetch.Struct(task)
	}
	for _, task := range tasks {
		c.prefetchSink += prefetch.Struct(task.Spec) + prefetch.Struct(task.Decision) + prefetch.String(task.RequestId)
	}
	for _, task := range tasks {
		c.prefetchKeys.AddTask(task)
	}
	c.prefetchIndexes(nil)
}

// prefetchIndexes loads the entries of the live tasks with taskIDs and of prefetchKeys, which it resets.
func (c *Core) prefetchIndexes(taskIDs []uint64) {
	keys := &c.prefetchKeys
	c.prefetchSink += c.state.PrefetchTasks(taskIDs, keys)
	c.prefetchSink += c.state.PrefetchIndexes(keys) + c.planner.PrefetchIndexes(keys) + c.finished.byRequest.Prefetch(keys.Requests)
	keys.Reset()
}

// prefetchCommitted loads what compacting the next committed changes, and passing them to their agents, will read.
func (c *Core) prefetchCommitted(chunk []*ledger.Change) {
	for _, change := range chunk {
		c.prefetchSink += prefetch.Struct(change)
	}
	tasks := make([]*ledgerpb.Task, 0, ledger.PrefetchCount)
	for _, change := range chunk {
		if len(change.Tasks) > 0 {
			tasks = append(tasks, cmp.Or(change.Tasks[0].New, change.Tasks[0].Old, change.Transaction.Tasks[0]))
			c.prefetchSink += prefetch.Sink(change.Transaction.Sequence) + prefetch.Sink(len(change.Transaction.Cells))
		}
	}
	for _, task := range tasks {
		c.prefetchSink += prefetch.Struct(task)
	}
	c.prefetchSink += c.state.PrefetchCompaction(chunk)
	c.prefetchAttachedCells(len(tasks), func(index int) string { return tasks[index].Cell })
}

// prefetchAttachedCells loads the sessions' entries for count cells.
func (c *Core) prefetchAttachedCells(count int, getName func(index int) string) {
	for index := range count {
		c.prefetchSink += prefetch.String(getName(index))
	}
	hashes := make([]uint64, 0, ledger.PrefetchCount)
	for index := range count {
		hashes = append(hashes, hashindex.HashName(getName(index)))
	}
	_, sink := c.sessions.cells.Prefetch(hashes, make([]*attachedCell, 0, ledger.PrefetchCount))
	c.prefetchSink += sink
}
