package migration

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// handoffMargin is the milliseconds of run time that a move is expected to cost its job.
const handoffMargin = 2_000

// A job waits for power on its partner for up to holderWaitFactor times the wire time of the states on its failing cell.
const holderWaitFactor = 3

// A job that has got its stop signal may wait for signalledTransferFactor times the wire time of its state, since a chain has several members.
const signalledTransferFactor = 3

// evacuateCell re-places the reservations on an evacuating cell, and fills the pipeline with its jobs.
func (m *Manager) evacuateCell(now int64, cell *ledger.Cell) {
	m.expediteMoves(now, cell)
	m.watchCrosslink(now, cell)
	if !ledger.MustMoveJobs(cell.Record) || cell.TaskCount() == cell.MoveCount {
		return
	}
	isFailing := m.isFailing(cell.Name)
	wireTime := int64(-1)
	getWireTime := func() int64 {
		if wireTime < 0 {
			wireTime = m.estimateMaintenanceWireTime(cell.Name)
		}
		return wireTime
	}
	var queue []*ledgerpb.Task
	var stateBytes int64
	for task := range m.state.RereadTasks(cell.Tasks()) {
		stateBytes += ledger.EstimateStateBytes(task)
		switch {
		case lifecycle.KeepsWindow(cell.Record, task):
		case !ledger.IsStarted(task):
			_ = m.committer.CommitTasks(now, m.placer.Requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED))
		case m.placer.RecallDispatch(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED):
		case ledger.HasJobExited(task), ledger.IsStopping(task), !isFailing && lifecycle.FinishesSoonerInPlace(now, task), !m.placer.IsEvacuationDue(now, cell, task):
		case !isFailing && m.mustFinishInPlace(now, cell.Record, task, getWireTime), lacksPowerToSave(now, task) && m.mayAwaitPower(now, task):
		case task.Move == nil && max(m.moveRetryTimes[task.Id], m.searchRetryTimes[task.Id]) <= now && lifecycle.IsConnected(m.state, task.Cell):
			queue = append(queue, task)
		}
	}
	slices.SortStableFunc(queue, m.compareEvacuationOrder)
	pipeline, isFull := m.MeasurePipeline(now, cell.Name), false
	costLimit := m.committer.GetCost() + commit.TickCost
	for task := range m.state.RereadTasks(slices.Values(queue)) {
		if task.Cell != cell.Name || ledger.IsStopping(task) { // The move of its producer has recalled it.
			continue
		}
		if ledger.NeedsObject(task.Spec) && !m.isSignalledForMaintenance(now, task) {
			isFull = isFull || pipeline.IsFullFor(task) // No job overtakes one that waits for a shorter pipeline.
			if isFull {
				continue
			}
		}
		if m.committer.GetCost() >= costLimit {
			m.evacuationQueue.Push(cell.Name)
			return
		}
		target, found := m.chooseTarget(now, task, pipeline, holderWaitFactor*m.replicas.EstimateTransferTime(cell.Name, stateBytes))
		if found && m.cellsLackingHolder[task.Id] == "" && m.mustSendAll(task, target.Cell.Name) {
			// Its index in the order assumed a delta. It must not take the capacity of a cell that holds another job's.
			m.cellsLackingHolder[task.Id] = cell.Name
			m.evacuationQueue.Push(cell.Name)
			return
		}
		// A failing cell may die at any moment, so a job with nowhere to run is saved and deferred,
		// unless that would save none of its work, or cost it its deadline. So is a job that is deferred anyway. Any other continues in place, and delays the drain.
		lostWork := lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionMove)
		canMove := found || isFailing && lostWork <= task.Spec.Power*handoffMargin && !finishesOnlyInPlace(now, task) || lostWork == 0 && !ledger.IsAccepting(task.Decision.Outcome)
		if mustSaveForMaintenance(now, cell.Record, task) {
			// Unlike a move to a target, this save needs no further holders.
			task, target, canMove = ledger.CopyMessage(task), lifecycle.Placement{}, true
			preemption.RecordClaim(now, task, preemption.Claim{Cause: preemption.CauseLimit, Report: lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED}})
		}
		if canMove && m.beginMove(now, task, target, &ledgerpb.Move{Reason: umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED, IsEvacuation: true}, nil) {
			pipeline = m.MeasurePipeline(now, cell.Name)
		} else {
			m.searchRetryTimes[task.Id] = now + moveRetryDelay
		}
	}
}

// mustSaveForMaintenance reports whether this is the last time at which the task's job can handle its stop signal before a maintenance of cell.
// It saves then, also without a target, if it may still run when the maintenance begins, and can restart in time after it.
func mustSaveForMaintenance(now int64, cell *ledgerpb.Cell, task *ledgerpb.Task) bool {
	gracePeriod, spec := lifecycle.GetGracePeriod(now, task), task.Spec
	if gracePeriod == 0 || !ledger.SavesOnStopSignal(task) || len(cell.MaintenanceWindows) == 0 {
		return false
	}
	window, end := cell.MaintenanceWindows[0], now+lifecycle.ComputeRemainingWork(now, task)/spec.Power
	if spec.MayOverrun || spec.MaxDuration > spec.Duration {
		end += ledger.OverrunGrace + gracePeriod
	}
	return now+gracePeriod+handoffMargin >= window.Start && end > window.Start && window.End+lifecycle.RejectionMargin < lifecycle.ComputeLatestHandoff(now, task)
}

// finishesOnlyInPlace reports whether the task's reservation finishes it so near its deadline that, once saved, it would be rejected instead of deferred.
func finishesOnlyInPlace(now int64, task *ledgerpb.Task) bool {
	return lifecycle.ComputeUncoveredWork(task) == 0 && now < lifecycle.GetReservationEnd(task) && now+handoffMargin >= task.Spec.Deadline-lifecycle.RejectionMargin
}

// mustFinishInPlace reports whether the task's reservation finishes it, and its deadline leaves a move too little time for its stop signal.
// The signal cannot be undone, and the job then waits for the whole transfer.
// A job leaves regardless if a maintenance of cell could stop its overrun or the transfer of its result.
// getWireTime returns estimateMaintenanceWireTime for cell.
func (m *Manager) mustFinishInPlace(now int64, cell *ledgerpb.Cell, task *ledgerpb.Task, getWireTime func() int64) bool {
	gracePeriod := lifecycle.GetGracePeriod(now, task)
	if gracePeriod == 0 || lifecycle.ComputeUncoveredWork(task) > 0 {
		return false
	}
	transferTime := signalledTransferFactor * m.replicas.EstimateTransferTime(task.Cell, m.EstimateMoveBytes(task))
	if now+min(gracePeriod, handoffMargin)+transferTime <= lifecycle.ComputeLatestHandoff(now, task) {
		return false
	}
	if !cell.DrainsForMaintenance || len(cell.MaintenanceWindows) == 0 {
		return true
	}
	resultEnd := lifecycle.GetReservationEnd(task) + signalledTransferFactor*getWireTime()
	return max(task.Spec.Deadline, resultEnd) <= cell.MaintenanceWindows[0].Start
}

// estimateMaintenanceWireTime returns the wire time of the states of all jobs that drain for a maintenance
// on the named cell's platform. Their moves and results share its backplane.
func (m *Manager) estimateMaintenanceWireTime(cellName string) int64 {
	var byteCount int64
	for _, cell := range m.replicas.FindPlatformOf(cellName).Cells {
		if cell.Record.DrainsForMaintenance {
			for task := range cell.StartedTasks {
				byteCount += ledger.EstimateStateBytes(task)
			}
		}
	}
	return m.replicas.EstimateTransferTime(cellName, byteCount)
}

// compareEvacuationOrder orders tasks by priority, then by requested work for each byte to send.
func (m *Manager) compareEvacuationOrder(a, b *ledgerpb.Task) int {
	getWorkPerByte := func(task *ledgerpb.Task) int64 {
		return ledger.ComputeTotalWork(task) / (1 + m.EstimateMoveBytes(task))
	}
	return cmp.Or(cmp.Compare(b.Spec.Priority, a.Spec.Priority), cmp.Compare(getWorkPerByte(b), getWorkPerByte(a)))
}

// isHolder reports whether the named cell has a version of the task's state.
func (m *Manager) isHolder(task *ledgerpb.Task, cellName string) bool {
	return ledger.HasData(ledger.FindHeldCheckpoint(task, m.state.Object(task.Id), cellName).GetContent())
}

// mustSendAll reports whether a move to the named cell would send the task's whole state, although another cell has a version.
func (m *Manager) mustSendAll(task *ledgerpb.Task, cellName string) bool {
	return ledger.HasData(ledger.FindOffCellCheckpoint(task).GetContent()) && !m.isHolder(task, cellName)
}

// listReplicaCells returns the other cells with an active replica of the task, those with the newest versions first.
func (m *Manager) listReplicaCells(task *ledgerpb.Task) (names []string) {
	object := m.state.Object(task.Id)
	for _, replica := range object.GetReplicas() {
		if replica.Cell != task.Cell && !replica.Retiring {
			names = append(names, replica.Cell)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int {
		return ledger.CompareVersions(ledger.FindHeldCheckpoint(task, object, b).GetContent(), ledger.FindHeldCheckpoint(task, object, a).GetContent())
	})
	return names
}

// chooseTarget returns the placement for the task's evacuation. A job that leaves a failing cell sooner over the backplane
// goes to a neighbor, unless it would wait there for over maxWait, and another cell can run it at once.
func (m *Manager) chooseTarget(now int64, task *ledgerpb.Task, pipeline Pipeline, maxWait int64) (lifecycle.Placement, bool) {
	if holder, found := m.findWindowOnHolder(now, task, maxWait); found {
		return holder, true
	}
	target, found := m.findEvacuationTarget(now, task, pipeline)
	if found && m.isHolder(task, target.Cell.Name) {
		return target, true
	}
	neighbor, hasNeighbor := m.findNeighborTarget(now, task, pipeline)
	if hasNeighbor && (!found || target.Profile[0].Start > now+handoffMargin || neighbor.Profile[0].Start <= now+maxWait) {
		return neighbor, true
	}
	return target, found
}

// findWindowOnHolder returns a placement within maxWait on a cell with the last copy of a job whose state is too large for
// its backplane, if its cell is failing. The job is suspended there meanwhile, and leaves the link to those that have no copy.
func (m *Manager) findWindowOnHolder(now int64, task *ledgerpb.Task, maxWait int64) (lifecycle.Placement, bool) {
	if task.Recovery.GetLocalInterval() == 0 {
		return lifecycle.Placement{}, false
	}
	isOutOfReach := m.newReachCheck(now, task)
	holders := slices.DeleteFunc(slices.Clone(ledger.FindOffCellCheckpoint(task).GetHolders()), func(name string) bool {
		return isOutOfReach(name) || !m.isHolder(task, name) || !m.mayShortenChain(task, name) || m.replicas.IsPenalized(now, name)
	})
	target, found := m.findPlacementAmong(now, task, holders)
	return target, found && target.Profile[0].Start <= now+min(maxWait, ledger.GetReplicationInterval(task))
}

// computeTargetWork returns the work to reserve on a target, without and with the margin for the handoff.
func computeTargetWork(now int64, task *ledgerpb.Task) (remainingWork, paddedWork int64) {
	remainingWork = max(1, lifecycle.ComputeNewInstanceWork(now, task))
	return remainingWork, remainingWork + task.Spec.Power*handoffMargin
}

// findEvacuationTarget returns a placement on another cell. It uses only free
// capacity, so an evacuation never displaces a job and cannot cascade.
func (m *Manager) findEvacuationTarget(now int64, task *ledgerpb.Task, pipeline Pipeline) (lifecycle.Placement, bool) {
	source := m.state.Cell(task.Cell).Record
	replicaCells := m.listReplicaCells(task)
	isOutOfReach := m.newReachCheck(now, task)
	isUnusable := func(cell *ledger.Cell) bool { return isOutOfReach(cell.Name) }
	isPenalized := func(cell *ledger.Cell) bool {
		return isUnusable(cell) || m.replicas.IsPenalized(now, cell.Name) || lifecycle.HasRecentlyFailedOn(now, task, cell.Name)
	}
	// A receiver that is short of heat would divide its rate among its moves, which only a holder makes up for.
	isBusy := func(cell *ledger.Cell) bool {
		return isPenalized(cell) || pipeline.isSaturated(cell.Name) && !m.isHolder(task, cell.Name)
	}
	// A target on the source's platform makes the backplane carry the further copies too.
	isOnSourcePlatform := func(cell *ledger.Cell) bool {
		needsOnlyDelta := m.mayShortenChain(task, cell.Name) && m.isHolder(task, cell.Name)
		return isBusy(cell) || cell.Record.Platform == source.Platform && !needsOnlyDelta
	}

	remainingWork, paddedWork := computeTargetWork(now, task)
	var best lifecycle.Placement
	for _, isExcluded := range []func(*ledger.Cell) bool{isOnSourcePlatform, isBusy, isPenalized} {
		target, found := m.placer.FindPlacement(now, task, paddedWork, now, replicaCells, isExcluded)
		if found && (best.Cell == nil || target.Profile[0].Start < best.Profile[0].Start) {
			best = target
		}
		if best.Cell != nil && best.Profile[0].Start <= now+handoffMargin {
			break
		}
	}
	if best.Cell != nil {
		return best, true
	}
	return m.placer.FindPlacement(now, task, remainingWork, now, replicaCells, isUnusable)
}
