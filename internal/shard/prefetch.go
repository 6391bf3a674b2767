package shard

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// prefetchCommands loads what the next commands will read; see package prefetch.
func (c *Core) prefetchCommands(chunk []*queuedCommand) {
	keys, taskIDs := &c.prefetchKeys, make([]uint64, 0, ledger.PrefetchCount)
	for _, queued := range chunk {
		prefetch.Struct(&queued.command.Kind)
	}
	for index, queued := range chunk {
		if queued.hasRequestKey {
			keys.AddRequest(c.state.Sequence()+1+uint64(index), queued.tenantHash, queued.requestHash)
		} else if queued.taskID != 0 {
			taskIDs = append(taskIDs, queued.taskID)
		}
	}
	submits, reports := make([]*ledgerpb.SubmitCommand, 0, ledger.PrefetchCount), make([]*ledgerpb.Report, 0, ledger.PrefetchCount)
	for _, queued := range chunk {
		switch kind := queued.command.Kind.(type) {
		case *ledgerpb.Command_Submit:
			submits = append(submits, kind.Submit)
		case *ledgerpb.Command_Report:
			reports = append(reports, kind.Report)
		}
	}
	prefetchSubmits(submits)
	prefetchReports(reports)
	c.prefetchIndexes(taskIDs)
}

func prefetchSubmits(submits []*ledgerpb.SubmitCommand) {
	prefetch.Structs(submits)
	for _, submit := range submits {
		prefetch.Struct(submit.Spec)
		prefetch.String(submit.Tenant)
		prefetch.String(submit.RequestId)
	}
	for _, submit := range submits {
		if platforms := submit.Spec.GetPlatforms(); len(platforms) > 0 {
			prefetch.String(platforms[0])
		}
	}
}

func prefetchReports(reports []*ledgerpb.Report) {
	prefetch.Structs(reports)
	for _, report := range reports {
		prefetch.Struct(report.GetExit())
		prefetch.String(report.GetCell())
	}
	for _, report := range reports {
		prefetch.Struct(getInstance(report))
	}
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

// prefetchIndexes loads the entries of the live tasks with taskIDs and of prefetchKeys, which it resets.
func (c *Core) prefetchIndexes(taskIDs []uint64) {
	keys := &c.prefetchKeys
	c.state.PrefetchTasks(taskIDs, keys)
	c.state.PrefetchIndexes(keys)
	c.planner.PrefetchIndexes(keys)
	c.finished.byRequest.Prefetch(keys.Requests)
	keys.Reset()
}

// prefetchChanges loads what publishing the next changes will read.
func (p *publisher) prefetchChanges(chunk []*ledger.Change) {
	prefetch.Structs(chunk)
	tasks := make([]*ledgerpb.Task, 0, ledger.PrefetchCount)
	for _, change := range chunk {
		if len(change.Tasks) > 0 {
			tasks = append(tasks, cmp.Or(change.Tasks[0].New, change.Tasks[0].Old, change.Transaction.Tasks[0]))
			prefetch.Struct(change.Transaction)
		}
	}
	prefetch.Structs(tasks)
	for _, task := range tasks {
		prefetch.String(task.Cell)
	}
	hashes := make([]uint64, 0, ledger.PrefetchCount)
	for _, task := range tasks {
		hashes = append(hashes, hashindex.HashName(task.Cell))
	}
	cells := p.cells.Prefetch(hashes, make([]*attachedCell, 0, ledger.PrefetchCount))
	prefetch.Structs(cells)
}
