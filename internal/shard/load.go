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

const (
	// A sort key has a time, in units of 1<<timeShift milliseconds, above an index of indexBits.
	timeShift = 6
	indexBits = 28
	// decoderCount goroutines each decode decoderTaskCount tasks while the planner observes the previous ones.
	decoderCount     = 3
	decoderTaskCount = 512
)

// loadState replaces the live records with those of the store. journal/recovery-time.md has the measurements.
func (c *Core) loadState() error {
	c.state = ledger.NewState()
	c.resetPlanner()
	// Jobs that are still running have the earlier publisher.
	c.publisher = newPublisher()
	c.planner.BeginLoad()
	var unobserved loadedTasks
	position, err := c.store.Load(func(records ledger.StoredRecords) {
		if records.EncodedTasks != nil {
			c.loadEncodedTasks(records, &unobserved)
			return
		}
		c.state.EndStoredTasks(runConcurrently)
		unobserved.drainInOrderOfTime(c.observeTasks)
		change := c.state.Load(records.Transaction)
		c.planner.ObserveLoaded(change)
		c.publisher.publishChange(change)
	})
	if err != nil {
		return fmt.Errorf("load live records: %w", err)
	}
	c.planner.EndLoad()
	c.applied, c.committedSequence = position, c.state.Sequence()
	c.finished = newFinishedTasks(c.committedSequence)
	return nil
}

// loadEncodedTasks passes the lazily indexed tasks of records to the planner while the ledger loads them all, and adds the others to unobserved.
func (c *Core) loadEncodedTasks(records ledger.StoredRecords, unobserved *loadedTasks) {
	c.state.LoadStored(records, func(ledgerParts ...func()) {
		runConcurrently(slices.Insert(ledgerParts, 0, func() {
			lazyTasks := make([]*ledgerpb.Task, 0, len(records.Tasks))
			for index, task := range records.Tasks {
				if c.planner.CanIndexLazily(task) {
					lazyTasks = append(lazyTasks, task)
				} else {
					unobserved.add(records, index)
				}
			}
			runConcurrently(c.planner.ListLazyObservers(lazyTasks)...)
		})...)
	})
}

// observeTasks passes new tasks to the planner and the publisher.
func (c *Core) observeTasks(tasks []ledger.Replacement[ledgerpb.Task]) {
	for chunk := range slices.Chunk(tasks, ledger.PrefetchCount) {
		for _, task := range chunk {
			prefetch.Struct(task.New)
			prefetch.Struct(task.New.Spec)
			prefetch.Struct(task.New.Decision)
		}
		for _, task := range chunk {
			c.prefetchKeys.Tenants = append(c.prefetchKeys.Tenants, hashindex.HashName(task.New.Tenant))
			c.prefetchKeys.Cells = append(c.prefetchKeys.Cells, hashindex.HashName(task.New.Cell))
		}
		c.planner.PrefetchIndexes(&c.prefetchKeys)
		c.prefetchKeys.Reset()
		change := &ledger.Change{Transaction: &ledgerpb.Transaction{}, Tasks: chunk}
		c.planner.ObserveLoaded(change)
		c.publisher.publishChange(change)
	}
}

// loadedTasks holds the tasks that the ledger has loaded and the planner has not observed. Most of the
// planner's indexes are ordered by time, so in that order a task finds their nodes in the processor's cache.
type loadedTasks struct {
	encoded []string
	// withLargeSpec holds, by index, the tasks whose encoding may lack its spec.
	withLargeSpec map[uint64]*ledgerpb.Task
	sortKeys      []uint64
}

func (l *loadedTasks) add(records ledger.StoredRecords, offset int) {
	task := records.Tasks[offset]
	index, time := uint64(len(l.encoded)), task.Spec.Deadline
	if len(task.Reservation) > 0 {
		time = task.Reservation[0].Start
	}
	l.encoded = append(l.encoded, records.EncodedTasks[offset])
	l.sortKeys = append(l.sortKeys, uint64(time)>>timeShift<<indexBits|index)
	if records.HasLargeSpec(offset) {
		if l.withLargeSpec == nil {
			l.withLargeSpec = map[uint64]*ledgerpb.Task{}
		}
		l.withLargeSpec[index] = task
	}
}

func (l *loadedTasks) drainInOrderOfTime(visit func([]ledger.Replacement[ledgerpb.Task])) {
	if len(l.sortKeys) == 0 {
		return
	}
	slices.Sort(l.sortKeys)
	var previous []ledger.Replacement[ledgerpb.Task]
	for keys := range slices.Chunk(l.sortKeys, decoderCount*decoderTaskCount) {
		tasks, parts := make([]ledger.Replacement[ledgerpb.Task], len(keys)), []func(){func() { visit(previous) }}
		for start := 0; start < len(keys); start += decoderTaskCount {
			parts = append(parts, func() {
				for offset := start; offset < min(start+decoderTaskCount, len(keys)); offset++ {
					tasks[offset].New = l.decodeTask(keys[offset] % (1 << indexBits))
				}
			})
		}
		runConcurrently(parts...)
		previous = tasks
	}
	visit(previous)
	*l = loadedTasks{}
}

func (l *loadedTasks) decodeTask(index uint64) *ledgerpb.Task {
	if task := l.withLargeSpec[index]; task != nil {
		return task
	}
	task, _ := ledger.DecodeStoredTask(l.encoded[index]) // The store has decoded it before.
	return task
}

func runConcurrently(parts ...func()) {
	if len(parts) == 0 {
		return
	}
	var group sync.WaitGroup
	for _, part := range parts[1:] {
		group.Go(part)
	}
	parts[0]()
	group.Wait()
}
