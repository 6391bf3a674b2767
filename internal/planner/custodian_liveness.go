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

// scanLiveness finds which platforms are silent, and queues the cells whose heartbeats or silence may have consequences.
func (c *custodian) scanLiveness(now int64) {
	if now-c.lastScan > unreachableTimeout/2 {
		// The leader itself was stalled, so the silence says nothing about the cells.
		c.leaderSince = now
	}
	// reconnectingCount is the part of unreachableCount that is on reachable platforms.
	var silentPlatformCount, disconnectedCount, unreachableCount, reconnectingCount int
	for _, platform := range c.platforms {
		earlierCount := unreachableCount
		for _, cell := range platform.cells {
			liveness := c.findReachability(now, cell)
			if liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
				disconnectedCount++
			}
			if liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE {
				unreachableCount++
			}
			if liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE || liveness != cell.Record.Liveness {
				c.livenessQueue.push(cell.Name)
			}
		}
		platform.isReachable = slices.ContainsFunc(platform.cells, func(cell *ledger.Cell) bool { return c.isResponsive(now, cell) })
		if platform.isReachable {
			reconnectingCount += unreachableCount - earlierCount
		} else {
			platform.reachableSince = now
			silentPlatformCount++
		}
	}
	c.isMassSilence = 2*silentPlatformCount > len(c.platforms)
	massCount := max(minReconnectingCells, c.state.CellCount()/10)
	isMass := reconnectingCount >= massCount || c.isMassSilence && unreachableCount >= massCount
	c.reconnection.update(now, disconnectedCount, isMass, massSilenceFactor*c.getCellTimeout())
}

// findReachability returns the liveness that the cell's heartbeats imply, short of fencing it.
func (c *custodian) findReachability(now int64, cell *ledger.Cell) ledgerpb.Liveness {
	isConnected := cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED
	switch {
	case !isConnected && cell.Record.Agent != nil && !isFencedForDisk(cell.Record) && c.isResponsive(now, cell):
		return ledgerpb.Liveness_LIVENESS_CONNECTED
	case isConnected && c.getSilence(now, cell) >= unreachableTimeout:
		return ledgerpb.Liveness_LIVENESS_UNREACHABLE
	}
	return cell.Record.Liveness
}

// checkLiveness commits the consequences of the cell's heartbeats, or of their absence.
// It fences a cell that stays silent although its platform's link works.
func (c *custodian) checkLiveness(now int64, cell *ledger.Cell) {
	if liveness := c.findReachability(now, cell); liveness != cell.Record.Liveness {
		c.commitLiveness(now, cell, liveness)
	}
	switch platform := c.platforms.find(cell.Record.Platform); {
	case cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_UNREACHABLE:
	case !platform.isReachable:
		c.recoverSilentCell(now, cell)
	case !c.reconnection.isActive && min(c.getSilence(now, cell), now-platform.reachableSince) >= c.getCellTimeout():
		c.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
	}
}

func (c *custodian) getCellTimeout() int64 {
	return cmp.Or(c.state.Policy().CellTimeout, DefaultCellTimeout)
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

// fenceInstance ends the epoch of task, a new record, and returns its progress to its
// checkpoint. The work since then is neither billed nor counted against max_duration.
func fenceInstance(now int64, task *ledgerpb.Task) {
	task.WorkDone, task.WorkTime = task.Checkpoint.GetWorkDone(), now
	trimOverrun(task, task.WorkDone)
	task.Epoch++
	task.Move = nil
}
