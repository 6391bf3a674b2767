package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Silences, in milliseconds, after which the leader acts.
const (
	// unreachableTimeout stops new work from going to a cell.
	unreachableTimeout = 3_000
	// DefaultCellTimeout fences one silent cell of a reachable platform.
	DefaultCellTimeout = 8_000
	// DefaultPlatformTimeout fences a platform whose cells are all silent.
	DefaultPlatformTimeout = 15 * 60_000
	// massSilenceFactor lengthens the timeouts while many cells are silent together,
	// because the servers or their network are then the more likely cause.
	massSilenceFactor = 4
	// recoveryMargin is the least slack with which a job leaves a silent platform to keep its deadline.
	recoveryMargin = 10_000
)

func (c *custodian) recordHeartbeat(now int64, cell string) {
	if c.state.Cell(cell) != nil {
		c.heartbeats[cell] = now
	}
}

// getSilence returns for how long this leader has not heard the cell.
func (c *custodian) getSilence(now int64, cell *ledger.Cell) int64 {
	return now - max(c.heartbeats[cell.Record.Name], c.leaderSince)
}

func (c *custodian) isResponsive(now int64, cell *ledger.Cell) bool {
	heardAt, wasHeard := c.heartbeats[cell.Record.Name]
	return wasHeard && now-heardAt < unreachableTimeout
}

// scanLiveness commits the consequences of heartbeats and of their absence.
func (c *custodian) scanLiveness(now int64) {
	if now-c.lastScan > unreachableTimeout/2 {
		// The leader itself was stalled, so the silence says nothing about the cells.
		c.leaderSince = now
	}
	var silentPlatforms, reachablePlatforms []*backplaneDomain
	// reconnectingCount is the part of unreachableCount that is on reachable platforms.
	var disconnectedCount, unreachableCount, reconnectingCount int
	for _, platform := range c.platforms {
		isReachable, earlierCount := false, unreachableCount
		for _, cell := range platform.cells {
			c.updateReachability(now, cell)
			isReachable = isReachable || c.isResponsive(now, cell)
			if cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
				disconnectedCount++
			}
			if cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE {
				unreachableCount++
			}
		}
		if isReachable {
			reachablePlatforms = append(reachablePlatforms, platform)
			reconnectingCount += unreachableCount - earlierCount
		} else {
			platform.reachableSince = now
			silentPlatforms = append(silentPlatforms, platform)
		}
	}
	isMassSilence := 2*len(silentPlatforms) > len(c.platforms)
	massCount := max(minReconnectingCells, c.state.CellCount()/10)
	isMass := reconnectingCount >= massCount || isMassSilence && unreachableCount >= massCount
	if c.reconnection.update(now, disconnectedCount, isMass, massSilenceFactor*c.getCellTimeout()); !c.reconnection.isActive {
		for _, platform := range reachablePlatforms {
			c.fenceSilentCells(now, platform)
		}
	}
	for _, platform := range silentPlatforms {
		c.recoverSilentPlatform(now, platform, isMassSilence)
	}
}

func (c *custodian) updateReachability(now int64, cell *ledger.Cell) {
	isConnected := cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED
	switch {
	case !isConnected && cell.Record.Agent != nil && c.isResponsive(now, cell):
		c.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_CONNECTED)
	case isConnected && c.getSilence(now, cell) >= unreachableTimeout:
		c.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_UNREACHABLE)
	}
}

func (c *custodian) getCellTimeout() int64 {
	return cmp.Or(c.state.Policy().CellTimeout, DefaultCellTimeout)
}

// fenceSilentCells fences the cells that stay silent although their platform's link works.
func (c *custodian) fenceSilentCells(now int64, platform *backplaneDomain) {
	timeout := c.getCellTimeout()
	for _, cell := range platform.cells {
		if cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && min(c.getSilence(now, cell), now-platform.reachableSince) >= timeout {
			c.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
		}
	}
}

// recoverSilentPlatform treats the silence as a link outage, during which jobs
// keep running. Before the timeout it fences only the jobs that would
// otherwise have no time left to run elsewhere.
func (c *custodian) recoverSilentPlatform(now int64, platform *backplaneDomain, isMassSilence bool) {
	timeout := cmp.Or(c.state.Policy().PlatformTimeout, DefaultPlatformTimeout)
	if isMassSilence {
		timeout *= massSilenceFactor
	}
	for _, cell := range platform.cells {
		if cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_UNREACHABLE {
			continue
		}
		switch silence := c.getSilence(now, cell); {
		case silence >= timeout:
			c.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
		case silence >= c.getCellTimeout() && !isMassSilence:
			for _, task := range slices.Collect(cell.Tasks()) {
				if ledger.IsStarted(task) && task.Cell == cell.Record.Name && c.mustRecoverNow(now, task) {
					_ = c.planner.commit(c.planner.newTransaction(now, c.requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST)))
				}
			}
		}
	}
}

// mustRecoverNow reports whether the task can still finish elsewhere from its
// checkpoint, but soon cannot.
func (c *custodian) mustRecoverNow(now int64, task *ledgerpb.Task) bool {
	remainingWork := max(1, ledger.ComputeTotalWork(task)-task.Checkpoint.GetWorkDone())
	runTime := remainingWork/task.Spec.Power + c.estimateTransferTime(task.Cell, getContentBytes(task.Checkpoint.GetContent()))
	slack := task.Spec.Deadline - now - runTime
	if slack < 0 || slack > recoveryMargin+runTime/10 {
		return false
	}
	_, found := c.planner.findPlacement(now, task, remainingWork, now, nil,
		func(cell *ledger.Cell) bool { return cell.Record.Name == task.Cell })
	return found
}

// commitLiveness changes the cell's liveness. A cell is lost in the same
// transaction that fences its jobs.
func (c *custodian) commitLiveness(now int64, cell *ledger.Cell, liveness ledgerpb.Liveness) {
	record := copyCell(cell.Record)
	record.Liveness = liveness
	transaction := c.planner.newTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	if liveness == ledgerpb.Liveness_LIVENESS_LOST {
		for task := range cell.Tasks() {
			if task.Cell == record.Name {
				transaction.Tasks = append(transaction.Tasks, c.requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST))
			} else {
				transaction.Tasks = append(transaction.Tasks, withoutMove(task))
			}
		}
	}
	_ = c.planner.commit(transaction)
}

// requeue returns the next revision of old, off its cell and waiting for a placement.
func (c *custodian) requeue(now int64, old *ledgerpb.Task, reason umbrav1.ReasonCode) *ledgerpb.Task {
	task := copyTask(old)
	c.releaseCell(now, task, reason)
	return task
}

// releaseCell fences the instance of task, a new record, if it has one, and defers the task.
func (c *custodian) releaseCell(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode) {
	if ledger.IsStarted(task) {
		fenceInstance(now, task)
	}
	task.Status, task.Cell, task.Reservation = ledgerpb.Status_STATUS_PENDING, "", nil
	c.decideOrReject(now, task, reason)
}

// decideOrReject gives task, a new record that has lost its instance or its
// cell, its next decision. It rejects a task that has no time left to be deferred.
func (c *custodian) decideOrReject(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode) {
	if getReservationEnd(task) > now || now < computeExpiry(task) {
		c.planner.decide(now, task, reason)
		return
	}
	c.planner.rejectExpired(now, task, cause{reason: reason})
}

// fenceInstance ends the epoch of task, a new record, and returns its progress to its checkpoint.
func fenceInstance(now int64, task *ledgerpb.Task) {
	savedWork := task.Checkpoint.GetWorkDone()
	task.DiscardedWork += max(0, ledger.EstimateWorkDone(task, now)-savedWork)
	task.WorkDone, task.WorkTime = savedWork, now
	task.Epoch++
	task.Move = nil
}
