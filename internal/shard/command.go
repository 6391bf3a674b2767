package shard

import (
	"fmt"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

const (
	// maxQueueTime is how long a tenant's command may wait, in milliseconds.
	// After that its client is better served by an overload refusal.
	maxQueueTime = 1000
	// firstTickDelay lets a new leader answer the calls that waited for the election
	// before it starts the planner's own work, which has accumulated on a follower.
	firstTickDelay = 20
	// Once a tenant's command has waited for minBacklogTime, reports yield to such commands for
	// up to maxReportDelay, both in milliseconds. Exits are two fifths of a busy shard's work.
	minBacklogTime = 3
	maxReportDelay = 100
	// Once a report has waited for lateReportTime milliseconds, the reports' slice is lateReportSlice, and the planner's optional work pauses.
	// Started jobs bound the rate of reports, so an overload then delays or refuses only new work.
	lateReportTime  = 500
	lateReportSlice = 16 * time.Millisecond
	// The registrations' turn ends once their cells have maxCapturedTasks, because
	// captureSchedules reads every one of those after the time slice, on all cores.
	maxCapturedTasks = 4096
	// A class's turn ends after maxTurnCommands, even if the clock stands still.
	maxTurnCommands = 1024
)

// Submit queues commands, and calls done once: with their results when those
// have committed, or with ErrNotLeader. A command that finds its queue full has
// the result REFUSAL_EXHAUSTED. The tenants' commands of one call run in order.
//
// lookup is optional. It is the result of LookUpCommands,
// obtained on another goroutine so that Step need not read the store.
func (c *Core) Submit(commands []*ledgerpb.Command, lookup *store.Lookup, done func([]*ledgerpb.Result, error)) {
	c.enqueueCall(newCall(commands, lookup, done))
}

func (c *Core) enqueueCall(call *call) {
	if !c.isLeader() {
		call.finish(ErrNotLeader)
		return
	}
	call.arrivalTime = c.getTime()
	prefetch.Slice(call.commands)
	for index := range call.commands {
		if c.enqueueCommand(&call.commands[index]) {
			call.remaining++
		} else {
			call.results[index] = c.refuseOverload("its queue is full")
		}
	}
	if call.remaining == 0 {
		call.finish(nil)
	} else if call.lookup != nil {
		c.finished.retainFor(call)
	}
}

// enqueueCommand returns false if the command's queue is full.
func (c *Core) enqueueCommand(queued *queuedCommand) bool {
	if queued.class == classControl && len(queued.command.GetPublish().GetPublications()) > 0 {
		return c.enqueuePublications(queued)
	}
	if c.cutStartTime != 0 && queued.command.GetReport().GetProgress() != nil {
		queued.class = classLag
	}
	return c.queues[queued.class].push(queued)
}

func (c *Core) refuseOverload(cause string) *ledgerpb.Result {
	c.stats.OverloadRefusals++
	return &ledgerpb.Result{Refusal: ledgerpb.Refusal_REFUSAL_EXHAUSTED, Message: "the shard is overloaded: " + cause}
}

// hasCapacity reports whether the log, the store and the publisher can take more work of the class.
func (c *Core) hasCapacity(class commandClass) bool {
	if class == classTenant && c.pipeline.window.isFull(c.queues[class].isFlooded()) && c.queues[class].sparse.count() == 0 {
		return false
	}
	limits := limitsByClass[class]
	return c.countUncommitted() < limits.uncommittedTransactions && c.pipeline.proposedBytes < limits.uncommittedBytes &&
		(class != classTenant || max(c.countUnwritten(), int(c.publishingWorker.backlog.Load())) < maxUnwrittenTransactions/2)
}

func (c *Core) runQueues() error {
	c.reportLeaderLag()
	turnLength := c.runPublications()
	cutAge, isCutInProgress := c.measureCut()
	for class := range classCount {
		timeSlice := limitsByClass[class].timeSlice
		switch {
		case class == classReport && isCutInProgress && c.shouldReportsYieldToCut(cutAge), class == classLag && isCutInProgress && cutAge < maxLagDelay:
			continue
		case class == classReport:
			c.lastReportTurnTime = c.getTime()
			if c.queues[classReport].computeWaitTime(c.lastReportTurnTime) >= lateReportTime && !isCutInProgress {
				timeSlice = lateReportSlice
				c.planner.PostponeOptionalWork(c.lastReportTurnTime)
			}
			c.tickPlanner()
		case class == classTenant && c.mayTenantsShareLoop():
			timeSlice = max(timeSlice, turnLength/tenantShareDivisor)
		}
		if err := c.runQueue(class, timeSlice); err != nil {
			return err
		}
	}
	return nil
}

// shouldReportsYieldToCut reports whether the reports and the planner's own work skip their turn in a cut of cutAge milliseconds.
func (c *Core) shouldReportsYieldToCut(cutAge int64) bool {
	return cutAge < maxCutLead || cutAge < maxLagDelay && c.getTime()-c.lastReportTurnTime < cutTurnInterval
}

// tickPlanner leaves out every other tick while a few tenants' commands wait, so that those wait for one tick and not for two.
func (c *Core) tickPlanner() {
	hasJustTicked, waitingCount := c.hasJustTicked, c.queues[classTenant].length
	c.hasJustTicked = false
	if hasJustTicked && waitingCount > 0 && waitingCount < minSparseBacklog {
		return
	}
	now := c.getTime()
	if c.cutStartTime != 0 || c.queues[classTenant].computeWaitTime(now) >= minBacklogTime {
		c.planner.PostponeOptionalWork(now)
	}
	if now >= c.firstTickTime && c.planner.NextWakeTime() <= now && c.hasCapacity(classReport) {
		c.hasJustTicked = true
		c.planner.Tick(now)
		c.collectChanges()
	}
}

// runQueue executes the class's commands for one time slice.
func (c *Core) runQueue(class commandClass, timeSlice time.Duration) error {
	queue := &c.queues[class]
	if queue.length == 0 {
		return nil
	}
	clock := c.log.Now()
	sliceEnd := clock.Add(timeSlice)
	chunk := make([]*queuedCommand, 0, ledger.PrefetchCount)
	for count := 0; count < maxTurnCommands && queue.length > 0 && clock.Before(sliceEnd); count += len(chunk) {
		now := c.convertToLedgerTime(clock)
		if !c.hasCapacity(class) {
			c.refuseOverdue(class, now)
			break
		}
		if (class == classReport || class == classLag) && c.shouldDelayReports(class, now) {
			break
		}
		chunk = queue.popChunk(chunk[:0:limitsByClass[class].chunkSize], now)
		if err := c.runChunk(class, chunk, now); err != nil {
			return err
		}
		if class == classTenant {
			c.pipeline.window.addCommands(len(chunk))
		}
		if class == classRegistration && c.countCapturedTasks() >= maxCapturedTasks {
			break
		}
		clock = c.log.Now()
	}
	return nil
}

// shouldDelayReports lets the tenants' commands catch up first after a stall, because clients wait for those.
func (c *Core) shouldDelayReports(class commandClass, now int64) bool {
	return c.queues[classTenant].computeWaitTime(now) >= minBacklogTime && c.hasCapacity(classTenant) &&
		c.queues[class].computeWaitTime(now) < maxReportDelay
}

func (c *Core) countCapturedTasks() (taskCount int) {
	for _, cell := range c.pipeline.registered {
		taskCount += c.state.Cell(cell.name).TaskCount()
	}
	return taskCount
}

func (c *Core) runChunk(class commandClass, chunk []*queuedCommand, now int64) (err error) {
	if len(chunk) > 1 {
		c.prefetchCommands(chunk)
	}
	for _, queued := range chunk {
		if err == nil {
			err = c.runCommand(class, queued, now)
		}
		if err != nil {
			queued.call.finish(ErrNotLeader)
		}
	}
	return err
}

// refuseOverdue answers the tenants' commands that have waited too long behind a stalled log or store.
func (c *Core) refuseOverdue(class commandClass, now int64) {
	queue := &c.queues[class]
	for class == classTenant && queue.computeWaitTime(now) > maxQueueTime {
		c.setResult(queue.pop(), c.refuseOverload("the log or the store is stalled"))
	}
}

func (c *Core) runCommand(class commandClass, queued *queuedCommand, now int64) error {
	call := queued.call
	var result *ledgerpb.Result
	switch {
	case class == classTenant && now-call.arrivalTime > maxQueueTime:
		result = c.refuseOverload("the command waited too long")
	case call.session != nil && call.session.isClosed.Load():
		// The agent may have registered again since, under a newer boot_id.
		result = &ledgerpb.Result{Refusal: ledgerpb.Refusal_REFUSAL_WRONG_STATE}
	default:
		task, err := c.findFinishedTask(queued)
		if err != nil {
			return err
		}
		c.stats.ExecutedCommands++
		result, err = c.executeCommand(now, queued, task)
		if err != nil {
			return err
		}
	}
	c.setResult(queued, result)
	return nil
}

// setResult records a command's result. The call's reply joins the open stage with its last result.
func (c *Core) setResult(queued *queuedCommand, result *ledgerpb.Result) {
	call := queued.call
	call.results[queued.index] = result
	if call.session != nil && result.Refusal == ledgerpb.Refusal_REFUSAL_NONE {
		c.pipeline.registered = append(c.pipeline.registered, &attachedCell{name: queued.command.GetRegister().Cell, session: call.session})
	}
	call.remaining--
	if call.remaining == 0 {
		c.pipeline.openEffects = append(c.pipeline.openEffects, call.finish)
	}
}

// answerFromFinishedTask answers a command that names a finished task or a pointer, which the planner does not see.
func answerFromFinishedTask(command *ledgerpb.Command, task *ledgerpb.Task) *ledgerpb.Result {
	switch submit := command.GetSubmit(); {
	case submit != nil:
		return ledger.AnswerResubmission(task, submit.Spec)
	case task.Status == ledgerpb.Status_STATUS_FORWARDED:
	case command.GetApprove() != nil && (!command.GetApprove().Approved || !task.Approved):
		return &ledgerpb.Result{
			Refusal: ledgerpb.Refusal_REFUSAL_WRONG_STATE,
			Message: fmt.Sprintf("request_id=%q has finished, and needs no approval", task.RequestId),
			Task:    task,
		}
	}
	return &ledgerpb.Result{Task: task}
}
