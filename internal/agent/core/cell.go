// Package core holds the decisions of an agent for one cell: which jobs run at
// what power, when they checkpoint, how they move, and which data is kept.
//
// The package is pure. Records, readings, time and the results of operations go
// in through the methods of [Cell], and everything else comes out through
// [Effects], so a seeded simulation runs the production logic.
//
// The logic is level-triggered. An input only records a fact and marks what it
// concerns; [Cell.Advance] then compares the facts with the schedule and acts on
// the difference. A report counts as accepted only once the schedule shows its
// effect, and a new session therefore needs no replay.
//
// Times are milliseconds on the caller's monotonic clock, unless they are named
// ledger times. Other units are those of the ledger.
package core

import (
	"math"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Never is the wake time of a cell that waits only for input.
const Never = math.MaxInt64

const (
	minRetryDelay = 50
	maxRetryDelay = 5_000
)

// Config describes a cell at the start of its agent's process.
type Config struct {
	Name string
	// BootID is the Agent.BootId of the process.
	BootID uint64
	// StoredObjects lists the objects in the cell's chunk store.
	StoredObjects []uint64
	// Exits lists the job records that an earlier process has passed to Effects.SaveExit. Some may be obsolete.
	Exits []*ledgerpb.ExitReport
	// ExitedPrograms lists the last Operation.ExitedProgram of each instance whose directories have survived, and that Exits lacks.
	ExitedPrograms []*ExitedProgram
	// ResultOwners lists the ExitedProgram.Task of those Exits whose directories have survived.
	ResultOwners []*ledgerpb.Task
	// Schedule is the last Operation.Schedule that an earlier process has stored, or nil.
	Schedule *agentpb.ScheduleUpdate
	// ScrubInterval is the time in which every copy is read once. Zero disables scrubbing.
	ScrubInterval int64
	// ScrubbedID is the object that the scrub of an earlier process read last, or 0.
	ScrubbedID uint64
}

// Cell is the state of one cell's agent. It is not safe for concurrent use.
// After one or more calls of its other methods, and at NextWakeTime, the caller
// must call Advance.
type Cell struct {
	config  Config
	effects Effects
	now     int64
	wakeAt  int64
	// clockOffset is the ledger time minus the monotonic time.
	clockOffset int64

	// isSynchronized holds from a session's full schedule to the session's end.
	isSynchronized bool
	sessionEndedAt int64
	hasSchedule    bool
	sequence       uint64
	flags          *agentpb.ScheduleFlags

	lastReportNumber uint64
	// reporters maps a report's number to the job that awaits its result.
	reporters     map[uint64]*job
	commitLimiter commitLimiter
	// isCopyQueueStale is set if a periodic copy that waited may now begin.
	isCopyQueueStale bool

	jobs jobTable
	// visitedJobs lists the jobs that the current Advance has looked at.
	visitedJobs []*job
	// moveCount counts the moves from this cell, and twiceCrossingCount those that cross its backplane twice.
	moveCount, twiceCrossingCount int

	budget        budget
	backfill      backfill
	lending       lending
	stored        storedSchedule
	handoffs      handoffs
	contact       contactReport
	sensor        sensorStatus
	recordedAgent *ledgerpb.Agent
	// spoolReportedAt is the time of the last report of the spool, or 0.
	spoolReportedAt int64
	disk            diskWatchdog
	store           store
	inventory       inventory
	history         historyCache
}

// NewCell returns a cell without a schedule or a reading. It runs nothing until it has both.
func NewCell(config Config, effects Effects) *Cell {
	c := &Cell{config: config, effects: effects, wakeAt: Never, reporters: map[uint64]*job{}, commitLimiter: commitLimiter{}}
	c.store.scrubAt, c.store.scrubbedID = Never, config.ScrubbedID
	c.store.retryAt = Never
	c.disk.probeAt = Never
	for _, id := range config.StoredObjects {
		o := c.getObject(id)
		o.isStored, o.scrubbedAt = true, -config.ScrubInterval // The time of its last scrub is unknown.
	}
	for _, program := range config.ExitedPrograms {
		c.getJob(program.Task.Id).restoreExitedProgram(program)
	}
	c.restoreJobRecords(config.Exits)
	for _, task := range config.ResultOwners {
		j := c.getJob(task.Id)
		j.origin, j.directoryOwner = task, task
	}
	c.restoreSchedule(config.Schedule)
	c.config.Schedule = nil
	c.config.StoredObjects, c.config.Exits, c.config.ExitedPrograms, c.config.ResultOwners = nil, nil, nil, nil
	return c
}

// ListRetained returns the instances to name in a registration: those that have
// exited or await the decision of a claim, and so remain valid if this process has replaced another.
func (c *Cell) ListRetained() []*ledgerpb.Instance {
	var retained []*ledgerpb.Instance
	for _, j := range c.jobs.all {
		if j.claim != nil {
			retained = append(retained, j.claim.Dispatched)
		}
		// The ledger may have adopted the claim of an exited instance, and would otherwise fence its result.
		if j.phase == phaseExited {
			retained = append(retained, j.getInstance())
		}
	}
	return retained
}

// GetScheduleSequence returns the sequence of the last update that the cell has applied.
func (c *Cell) GetScheduleSequence() uint64 { return c.sequence }

// ApplyUpdate changes the schedule. It ignores an update that would take the
// schedule back, and a delta that no full schedule has preceded in this session.
func (c *Cell) ApplyUpdate(update *agentpb.ScheduleUpdate) {
	if update.Sequence < c.sequence || !update.Full && !c.isSynchronized {
		return
	}
	c.sequence = update.Sequence
	c.cacheHistory(update)
	c.store.unknown.observeUpdate(update)
	if update.Full {
		c.clearSchedule()
		defer c.forgetLostInstances()
	}
	if len(update.Tasks)+len(update.RemovedTaskIds)+len(update.Objects)+len(update.RemovedObjectIds) > 0 {
		c.stored.isCurrent = false
	}
	c.applyRecords(update)
}

func (c *Cell) applyRecords(update *agentpb.ScheduleUpdate) {
	if update.Flags != nil || update.Full {
		c.flags = update.Flags
		c.wakeJobs()
	}
	if update.Record != nil {
		c.recordedAgent, c.backfill.record = update.Record.Agent, update.Record
		c.sensor.isRecordedAsLost, c.sensor.reportAt = update.Record.Agent.GetSensorLost(), 0
		c.disk.observeRecord(update.Record)
		c.setReconciliation(update.Record.Reconciliation)
	}
	for _, task := range update.Tasks {
		c.setRecord(c.getJob(task.Id), task)
		c.wakeJob(task.Id)
	}
	for _, id := range update.RemovedTaskIds {
		if j := c.wakeJob(id); j != nil {
			c.setRecord(j, nil)
		}
	}
	for _, record := range update.Objects {
		c.setObjectRecord(c.getObject(record.Id), record)
	}
	for _, id := range update.RemovedObjectIds {
		if o := c.findObject(id); o != nil {
			c.setObjectRecord(o, nil)
		}
	}
}

// clearSchedule forgets the records before a full schedule. That schedule shows
// the effect of every earlier report, so none of them awaits a result any more.
func (c *Cell) clearSchedule() {
	c.isSynchronized, c.hasSchedule = true, true
	c.stored.isRestored, c.stored.isCurrent = false, false
	clear(c.reporters)
	c.beginContactReport()
	for _, j := range c.jobs.all {
		j.handoff, j.report, j.unpacking.reportAt = nil, pendingReport{}, 0
		if c.setRecord(j, nil); j.claim != nil {
			j.claim.reportAt = 0
		}
	}
	for _, o := range c.store.objects {
		o.record = nil
	}
	c.requeueUnlistedObjects()
	c.inventory.reportNumber, c.inventory.isListed = 0, false
}

// EndSession records that the session is lost. Jobs keep following their profiles.
func (c *Cell) EndSession(now int64) {
	if c.isSynchronized {
		c.isSynchronized, c.sessionEndedAt, c.stored.isCurrent = false, now, false
		c.wakeJobs()
	}
}

// Relinquish stops every job, because another process has the cell. Stored data stays until a schedule omits it.
func (c *Cell) Relinquish() {
	c.stored.isRestored, c.stored.isCurrent = false, false
	for _, j := range c.jobs.all {
		j.handoff = nil
		if j.claim != nil && j.phase == phaseExited && j.holdsSuccess() && j.commit.isCaptured {
			j.claim.mayRun, j.claim.offered = false, nil // Like the claim of an earlier process, it only keeps its result.
		} else {
			c.discardClaim(j)
		}
		c.setRecord(j, nil)
	}
	c.wakeJobs()
}

// IsPlatformEvacuating reports whether periodic checkpoints must yield the link.
func (c *Cell) IsPlatformEvacuating() bool { return c.flags.GetPlatformEvacuating() }

// SetClockOffset sets the ledger time minus the monotonic time.
func (c *Cell) SetClockOffset(offset int64) {
	if offset != c.clockOffset {
		c.clockOffset = offset
		c.wakeJobs()
	}
}

// CompleteOperation records the end of an operation that Effects.StartOperation began.
func (c *Cell) CompleteOperation(now int64, operation *Operation, result Result) {
	c.now = max(c.now, now)
	c.disk.observeCompletion(operation, result)
	switch {
	case operation.Kind == OperationProbe:
		c.completeProbe(result)
	case operation.Kind == OperationStoreSchedule:
		c.completeScheduleWrite(result)
	case operation.Kind == OperationList:
		c.completeListing(result)
	case operation.Kind == OperationAwaitStaging:
		c.completeStagingWait(operation, result)
	case operation == c.inventory.resultFetch:
		c.completeResultFetch(result)
	case operation.Task == nil:
		c.completeObjectOperation(c.findObject(operation.ID), result)
	default:
		if c.isSynchronized && stagesInputs(operation) {
			c.stored.isCurrent = false
		}
		c.completeJobOperation(c.wakeJob(operation.ID), result)
	}
}

// Advance acts on the inputs since the previous call, and on the passage of time.
func (c *Cell) Advance(now int64) {
	c.now = max(c.now, now)
	contactAt := c.sendContactReport()
	c.advanceObjects()
	handoffAt := c.beginHandoffs()
	for index, wakeAt := range c.jobs.wakeTimes {
		if wakeAt <= c.now {
			c.advanceJob(c.jobs.all[index])
		}
	}
	c.beginNextCopy()
	c.updateLending()
	backfillAt := c.advanceBackfill()
	c.enforceLimits()
	for _, j := range c.visitedJobs {
		j.isVisited = false
		c.scheduleWorkWake(j)
		c.jobs.update(j)
	}
	clear(c.visitedJobs)
	c.visitedJobs = c.visitedJobs[:0]
	c.advanceObjects()
	wakeAt := min(backfillAt, handoffAt, contactAt, c.storeSchedule(), c.store.scrubAt, c.store.retryAt, c.budget.wakeAt, c.advanceInventory(), c.reportSensorStatus(), c.watchDisk())
	for _, jobWakeAt := range c.jobs.wakeTimes {
		wakeAt = min(wakeAt, jobWakeAt)
	}
	c.wakeAt = wakeAt
}

// NextWakeTime returns the time at which Advance is due even without input.
func (c *Cell) NextWakeTime() int64 { return c.wakeAt }

func (c *Cell) getLedgerTime() int64 { return c.now + c.clockOffset }

// backoff spaces the retries of one piece of work exponentially.
type backoff struct {
	failureCount int
	retryAt      int64
}

func (b *backoff) recordFailure(now int64) { b.recordFailureWithLimit(now, maxRetryDelay) }

func (b *backoff) recordFailureWithLimit(now, maxDelay int64) {
	b.retryAt = now + min(maxDelay, int64(minRetryDelay)<<min(b.failureCount, 16))
	b.failureCount++
}
