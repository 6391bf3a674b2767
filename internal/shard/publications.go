package shard

import (
	"cmp"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// maxPublishCommands bounds the commands that wait for their publications.
	maxPublishCommands = 1 << 16
	// A turn of publications lasts publicationWeight times as long as the rest of the last
	// Step, within these bounds. A cut so keeps its share of the loop when ticks are long.
	publicationWeight   = 4
	minPublicationSlice = 4 * time.Millisecond
	maxPublicationSlice = 40 * time.Millisecond
	// The tasks of the next decodingLookahead cells of a cut are decoded on other goroutines.
	decodingLookahead = 32
	// maxCutLead is how long reports and the planner's own work may wait for publications, in milliseconds.
	maxCutLead = 300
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

// runPublications plans publications for one turn.
func (c *Core) runPublications() {
	if c.publications.isEmpty() {
		return
	}
	clock, timeSlice := c.log.Now(), minPublicationSlice
	if c.cutStartTime != 0 {
		timeSlice = min(max(publicationWeight*clock.Sub(c.publicationTurnEnd), minPublicationSlice), maxPublicationSlice)
	}
	sliceEnd := clock.Add(timeSlice)
	for count := 0; count < maxTurnCommands && c.canRunPublications() && clock.Before(sliceEnd); count++ {
		entry := c.publications.pop()
		c.startDecodings()
		c.runPublication(clock.UnixMilli(), entry)
		clock = c.log.Now()
	}
	c.publicationTurnEnd = clock
}

func (c *Core) canRunPublications() bool {
	return !c.publications.isEmpty() && c.hasCapacity(classControl)
}

// startDecodings decodes the tasks that the next publications may shed. A large shard holds those only encoded.
func (c *Core) startDecodings() {
	count := 0
	c.publications.byDueTime.Scan(func(entry *queuedPublication) bool {
		if entry.mayShed && entry.decoding == nil {
			entry.decoding = make(chan ledger.TaskDecoding, 1)
			c.startDecoding(c.state.Cell(entry.key.cell), entry.decoding)
		}
		count++
		return count < decodingLookahead
	})
}

// startDecoding sends the tasks of cell, which may be nil, to result, if any need decoding.
func (c *Core) startDecoding(cell *ledger.Cell, result chan<- ledger.TaskDecoding) {
	if cell == nil || c.runInBackground == nil {
		return
	}
	if decoding := c.state.NewTaskDecoding(cell); len(decoding) > 0 {
		c.runInBackground(func() {
			decoding.DecodeTasks()
			result <- decoding
		})
	}
}

func (c *Core) runPublication(now int64, entry *queuedPublication) {
	command := &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{entry.publication}, SkipsNewCells: entry.key.skipsNewCells}
	var decoding ledger.TaskDecoding
	select {
	case decoding = <-entry.decoding:
	default: // The planner decodes the tasks itself, which is faster than waiting for a starved goroutine.
	}
	var result *ledgerpb.Result
	c.state.RunWithDecodedTasks(decoding, func() {
		result = c.planner.Execute(now, &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: command}})
	})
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

// isCutInProgress reports whether due publications have outlasted their turn, for at most maxCutLead so far.
// A cut of many cells so commits before the progress reports and the re-placement that it causes.
func (c *Core) isCutInProgress() bool {
	if c.publications.isEmpty() || !c.publications.hasDuePublication(c.getTime()) {
		c.cutStartTime = 0
		return false
	}
	now := c.getTime()
	c.cutStartTime = cmp.Or(c.cutStartTime, now)
	return now < c.cutStartTime+maxCutLead
}

// failPublications answers the waiting commands with ErrNotLeader.
func (c *Core) failPublications() {
	for !c.publications.isEmpty() {
		for _, waiter := range c.publications.pop().waiters {
			waiter.queued.call.finish(ErrNotLeader)
		}
	}
	c.publications.commandCount = 0
}
