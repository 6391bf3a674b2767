package shard

import (
	"fmt"
	"slices"
	"sync"

	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// loadState replaces the live records with those of the store. journal/recovery-time.md has the measurements.
func (c *Core) loadState() error {
	c.state = ledger.NewState()
	c.resetPlanner()
	// Jobs that are still running have the earlier publisher.
	c.publisher = newPublisher()
	position, err := c.store.Load(func(records ledger.StoredRecords) {
		change := c.state.LoadStored(records, runConcurrently)
		if records.EncodedTasks == nil {
			c.observeLoaded(change)
			return
		}
		for tasks := range slices.Chunk(change.Tasks, ledger.PrefetchCount) {
			c.prefetchForPlanner(tasks)
			c.observeLoaded(&ledger.Change{Transaction: change.Transaction, Tasks: tasks})
		}
	})
	if err != nil {
		return fmt.Errorf("load live records: %w", err)
	}
	c.applied, c.committedSequence = position, c.state.Sequence()
	c.finished = newFinishedTasks(c.committedSequence)
	return nil
}

func (c *Core) observeLoaded(change *ledger.Change) {
	c.planner.ObserveLoaded(change)
	c.publisher.publishChange(change)
}

func runConcurrently(parts ...func()) {
	var group sync.WaitGroup
	for _, part := range parts[1:] {
		group.Go(part)
	}
	parts[0]()
	group.Wait()
}

// prefetchForPlanner loads what observing new tasks will read.
func (c *Core) prefetchForPlanner(tasks []ledger.Replacement[ledgerpb.Task]) {
	for _, task := range tasks {
		prefetch.Struct(task.New)
		prefetch.Struct(task.New.Spec)
		prefetch.Struct(task.New.Decision)
	}
	for _, task := range tasks {
		c.prefetchKeys.Tenants = append(c.prefetchKeys.Tenants, hashindex.HashName(task.New.Tenant))
		c.prefetchKeys.Cells = append(c.prefetchKeys.Cells, hashindex.HashName(task.New.Cell))
	}
	c.planner.PrefetchIndexes(&c.prefetchKeys)
	c.prefetchKeys.Reset()
}
