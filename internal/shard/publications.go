package shard

import (
	"cmp"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

const (
	// maxPublishCommands bounds the commands that wait for their publications.
	maxPublishCommands = 1 << 16
	// A turn of publications lasts publicationWeight times as long as the rest of the last
	// Step, within these bounds. A cut so keeps its share of the loop when ticks are long.
	publicationWeight   = 4
	minPublicationSlice = 4 * time.Millisecond
	maxPublicationSlice = 40 * time.Millisecond
	// The cells of a batch are planned concurrently, and then committed in order. It takes the queue over preparedCutsDivisor,
	// within these bounds, and ends early at preparedTasksPerCut times as many tasks. A large batch waits less for the
	// slowest goroutine, and a small one reaches the log sooner.
	minPreparedCuts, maxPreparedCuts = 64, 256
	preparedCutsDivisor              = 4
	preparedTasksPerCut              = 64
	// maxCutLead is how long reports and the planner's own work may wait for publications, in milliseconds.
	maxCutLead = 300
	// maxLagDelay is the same for classLag. Until then, the others get a turn only after each cutTurnInterval.
	cutTurnInterval = 50
	maxLagDelay     = 3_000
	// Until a publication has been due for maxSharedWait milliseconds, the tenants' turn may last as long as that of the publications
	// over tenantShareDivisor. A ramp whose steps overlap then skips some of them, and does not starve the submissions.
	maxSharedWait      = 1_500
	tenantShareDivisor = 2
	maxSharedSlice     = 10 * time.Millisecond
)

// enqueuePublications queues the publications of a command. It returns false if too many commands wait.
func (c *Core) enqueuePublications(queued *queuedCommand) bool {
	if c.publications.commandCount == maxPublishCommands {
		return false
	}
	c.publications.commandCount++
	command, now := queued.command.GetPublish(), queued.call.arrivalTime
	queued.command = nil // It would keep the superseded publications in memory.
	waiter := &publishCommand{queued: queued, remainingCount: len(command.Publications)}
	for _, publication := range command.Publications {
		key := publicationKey{
			cell: publication.Cell, platform: publication.Platform, publisher: publication.Telemetry.GetPublisher(),
			skipsNewCells: command.SkipsNewCells, isExpired: publication.Telemetry.GetValidUntil() <= now,
		}
		dueTime, mayShed := c.planner.FindPublicationDueTime(now, publication)
		entry := c.publications.push(key, publication, dueTime, waiter)
		entry.mayShed = entry.mayShed || mayShed
	}
	return true
}

// runPublications plans publications for one turn, and returns its length.
func (c *Core) runPublications() time.Duration {
	if c.publications.isEmpty() {
		return 0
	}
	clock, timeSlice := c.log.Now(), minPublicationSlice
	if c.cutStartTime != 0 {
		timeSlice = min(max(publicationWeight*clock.Sub(c.publicationTurnEnd), minPublicationSlice), maxPublicationSlice)
		if c.mayTenantsShareLoop() {
			timeSlice = min(timeSlice, maxSharedSlice)
		}
	}
	turnStart, sliceEnd := clock, clock.Add(timeSlice)
	for count := 0; count < maxTurnCommands && c.canRunPublications() && clock.Before(sliceEnd); {
		batchSize := min(max(len(c.publications.byKey)/preparedCutsDivisor, minPreparedCuts), maxPreparedCuts, maxTurnCommands-count)
		count += c.runPublicationBatch(c.convertToLedgerTime(clock), batchSize)
		clock = c.log.Now()
	}
	c.publicationTurnEnd = clock
	return clock.Sub(turnStart)
}

func (c *Core) mayTenantsShareLoop() bool {
	return !c.publications.hasDuePublication(c.getTime() - maxSharedWait)
}

func (c *Core) canRunPublications() bool {
	return !c.publications.isEmpty() && c.hasCapacity(classControl)
}

// runPublicationBatch plans and commits up to batchSize publications that are due first, and returns their number.
// Every cut is planned against the state before the batch, so no decision depends on the number of goroutines.
func (c *Core) runPublicationBatch(now int64, batchSize int) int {
	entries, cutIndexes := make([]*queuedPublication, 0, batchSize), make([]int, 0, batchSize)
	for taskCount := 0; len(entries) < batchSize && taskCount < batchSize*preparedTasksPerCut && !c.publications.isEmpty(); {
		entry := c.publications.pop()
		if cell := c.state.Cell(entry.key.cell); entry.mayShed && cell != nil {
			cutIndexes, taskCount = append(cutIndexes, len(entries)), taskCount+cell.TaskCount()
		}
		entries = append(entries, entry)
	}
	c.state.RunReadOnly(func() {
		runInParallel(c.runInBackground, cutIndexes, func(index int) {
			c.planner.PrepareCut(now, entries[index].publication, &c.preparedCuts[index])
		})
	})
	for index, entry := range entries {
		c.runPublication(now, entry, &c.preparedCuts[index])
	}
	return len(entries)
}

func (c *Core) runPublication(now int64, entry *queuedPublication, cut *planner.PreparedCut) {
	command := &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{entry.publication}, SkipsNewCells: entry.key.skipsNewCells}
	result := c.planner.ExecuteCut(now, command, cut)
	c.collectChanges()
	for _, waiter := range entry.waiters {
		if result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
			waiter.result.Refusal, waiter.result.Message = result.Refusal, result.Message
		}
		waiter.result.HasNewCells = waiter.result.HasNewCells || result.HasNewCells
		if waiter.remainingCount--; waiter.remainingCount == 0 {
			c.publications.commandCount--
			c.stats.ExecutedCommands++
			c.setResult(waiter.queued, &waiter.result)
		}
	}
}

// measureCut reports whether due publications have outlasted their turn, and for how many milliseconds.
// A cut of many cells so commits before the progress reports and the re-placement that it causes.
func (c *Core) measureCut() (age int64, isInProgress bool) {
	now := c.getTime()
	if c.publications.isEmpty() || !c.publications.hasDuePublication(now) {
		c.cutStartTime, c.isCutSlow = 0, false
		return 0, false
	}
	c.cutStartTime = cmp.Or(c.cutStartTime, now)
	if !c.isCutSlow && now-c.cutStartTime >= telemetry.LimitPromiseTime/2 {
		c.isCutSlow = true
		c.stats.SlowCuts++
	}
	return now - c.cutStartTime, true
}

// failPublications answers the waiting commands with ErrNotLeader.
func (c *Core) failPublications() {
	for !c.publications.isEmpty() {
		for _, waiter := range c.publications.pop().waiters {
			waiter.queued.call.finish(ErrNotLeader)
		}
	}
	c.publications.commandCount, c.cutStartTime, c.isCutSlow = 0, 0, false
}
