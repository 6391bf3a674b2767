package migration

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A move is aborted after minMoveTimeout milliseconds plus moveTimeoutFactor
// times the wire time of its own and the earlier moves of its platform, unless
// RenewMove extends it.
const (
	minMoveTimeout    = 30_000
	moveTimeoutFactor = 20
)

// moveRetryDelay is the milliseconds between two attempts at a move that could not begin.
const moveRetryDelay = 4 * commit.ScanInterval

// targetRetryDelay is the milliseconds before a task tries a cell again that may have failed to stage its inputs.
const targetRetryDelay = 10_000

const reservedLinkDivisor = 8

// maxMovesPerTick bounds the moves that one tick checks.
const maxMovesPerTick = 128

// activeMove is what abortStalledMoves compares, so that it need not read the task.
type activeMove struct {
	*ledgerpb.Move
	source string
	// deadline is when the move is aborted although it still transfers.
	deadline int64
}

// observeMove observes the replacement of old by task, of which at least one has a move. Either may be nil.
func (m *Manager) observeMove(old, task *ledgerpb.Task) {
	if move := old.GetMove(); move != nil && move.Attempt != task.GetMove().GetAttempt() {
		m.moves.Delete(old.Id)
		if platform := m.replicas.FindPlatformOf(old.Cell); platform != nil && len(move.Chain) > 0 {
			for _, cell := range platform.Cells {
				if replication.HasJobsToEvacuate(cell) {
					m.evacuationQueue.Push(cell.Name)
				}
			}
		} else if task.GetCell() == old.Cell && m.evacuatingCells.Contains(old.Cell) {
			m.evacuationQueue.Push(old.Cell)
		}
	}
	if move := task.GetMove(); move != nil {
		deadline := task.Spec.Deadline
		if ledger.SavesOnStopSignal(task) {
			// Only the handoff commits the job's save, and the source reports a failure at the deadline if there is none.
			deadline = findDiscardEnd(task)
		}
		m.moves.Set(task.Id, activeMove{move, task.Cell, deadline})
	}
}

// StartMove begins to move a started task to target. Without a target cell, the
// move only saves the task's state. displaced holds the next revisions of the tasks
// that it preempts on target, which commit only with the move. It reports whether the move has begun.
func (m *Manager) StartMove(now int64, old *ledgerpb.Task, target lifecycle.Placement, reason umbrav1.ReasonCode, displaced ...*ledgerpb.Task) bool {
	return m.beginMove(now, old, target, &ledgerpb.Move{Reason: reason}, displaced)
}

// beginMove is StartMove for move, a new record that has only its reason and IsEvacuation.
func (m *Manager) beginMove(now int64, old *ledgerpb.Task, target lifecycle.Placement, move *ledgerpb.Move, displaced []*ledgerpb.Task) bool {
	if now >= old.Spec.Deadline || ledger.AwaitsStart(old, now) || ledger.IsBlocked(old) || m.wouldMissDeadlineInGap(now, old) {
		return false
	}
	if target.Cell != nil && m.placer.MustSaveBeforeMove(now, old, target, displaced) {
		target, displaced = lifecycle.Placement{}, nil
	}
	task := lifecycle.CopyTask(old)
	task.Move, move.StartedAt, move.ExpiresAt, move.SkipsStaging = move, now, now+minMoveTimeout, m.mustSkipStaging(task)
	if target.Cell != nil {
		move.Target, move.Reservation = target.Cell.Record.Name, target.Profile
	}
	postponed := m.reserveGracePeriod(now, task, displaced)
	if move.DiscardsWork = lacksPowerToSave(now, task); move.DiscardsWork && !m.mayDiscardWork(now, old, move) {
		return false
	}
	transaction := m.committer.NewTransaction(now, append(slices.Concat(displaced, postponed), task)...)
	move.Attempt = transaction.Sequence
	if ledger.NeedsObject(task.Spec) {
		object := m.replicas.IncludeObject(transaction, task)
		move.SharesStorage = m.mustShareStorage(now, object, task)
		if !m.chooseBackplaneChain(now, object, task) && !m.chooseChain(now, object, task) {
			if !move.IsEvacuation { // The retry of an evacuation delays no save, which may use a shorter chain.
				m.moveRetryTimes[task.Id] = now + moveRetryDelay
			}
			return false
		}
		for _, name := range move.Chain {
			m.replicas.DesignateReplica(object, m.state.Cell(name).Record)
		}
		m.replicas.PlanReplicas(now, object, task)
		transfer := m.replicas.PlanTransfer(now, task, ledger.EstimateStateBytes(task)+ledger.SumInputBytes(task.Spec), now)
		move.ExpiresAt += moveTimeoutFactor * (transfer.End - now)
		if task.Spec.StopGracePeriod > 0 {
			move.ExpiresAt += task.Spec.StopGracePeriod
			move.GraceDeadline = max(now, lifecycle.ComputeLatestHandoff(now, task)-m.replicas.EstimateTransferTime(task.Cell, m.EstimateMoveBytes(task)))
			if ledger.SavesOnStopSignal(task) && !m.isFailing(task.Cell) {
				// The target's reservation assumes that the job saves, and its state may be smaller than declared.
				move.GraceDeadline = max(move.GraceDeadline, now+lifecycle.ComputeReservedGraceTime(now, task))
				// Without the save, the restart would be later by the unsaved work.
				unsavedTime := lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionFence) / task.Spec.Power
				move.GraceDeadline = max(move.GraceDeadline, min(move.GraceDeadline+unsavedTime, now+task.Spec.StopGracePeriod))
			}
		}
		if target.Cell != nil {
			move.TransferHeat = m.chooseTransferHeat(task, target.Cell, displaced)
		}
	}
	return m.committer.Commit(transaction) == nil
}

// chooseChain sets the chain of the task's move, and reports whether it has found one.
func (m *Manager) chooseChain(now int64, object *ledgerpb.Object, task *ledgerpb.Task) bool {
	receiver := m.chooseFirstReceiver(now, object, task)
	mayShorten := m.mayShortenChain(task, receiver)
	// A job that takes recovery points has more state than its backplanes can acknowledge before a failing cell dies.
	if !mayShorten || task.Recovery.GetLocalInterval() == 0 {
		task.Move.Chain = m.chooseFullChain(now, object, task)
	}
	if !mayShorten && task.Eviction != nil && (task.Move.Target == "" || task.Eviction.SignalAt != 0) {
		// The instance ends in any case, so a recovery point on the target or on its own cell is better than no save.
		receiver = cmp.Or(task.Move.Target, task.Cell)
		mayShorten = m.replicas.HasStorageForPoints(task, receiver)
	}
	if mayShorten && len(task.Move.Chain) == 0 {
		task.Move.Chain = []string{receiver}
		m.replicas.GrowForPoints(object, task)
	}
	return len(task.Move.Chain) > 0
}

// mayShortenChain reports whether the task's move may end with a copy on receiver alone, which may
// be empty. A failing cell may die at any moment, so a job may leave first and get further copies afterwards.
func (m *Manager) mayShortenChain(task *ledgerpb.Task, receiver string) bool {
	return receiver != "" && m.isFailing(task.Cell) && m.replicas.HasStorageForPoints(task, receiver)
}

func (m *Manager) isFailing(cellName string) bool {
	return m.state.Cell(cellName).Record.Telemetry.GetDegraded()
}

// mustSkipStaging returns the Move.SkipsStaging of a move of task.
func (m *Manager) mustSkipStaging(task *ledgerpb.Task) bool {
	return len(task.Spec.Inputs) > 0 && m.isFailing(task.Cell)
}

// mustShareStorage returns the SharesStorage of the task's new move: whether its target lacks the storage to unpack and receive at once.
func (m *Manager) mustShareStorage(now int64, object *ledgerpb.Object, task *ledgerpb.Task) bool {
	name := task.Move.Target
	if name == "" || !ledger.CanShareStorage(task) {
		return false
	}
	requirement := timeline.Grant{Start: now, End: ledger.GetStorageEnd(task), Load: timeline.NewLoad(timeline.Storage, ledger.GetUnpackedStorage(task, name))}
	if ledger.FindReplica(object, name) == nil {
		requirement.Load.Add(timeline.Storage, object.ReservedBytes)
	}
	target := m.state.Cell(name)
	return !requirement.Load.FitsIn(target.GetVacancy()) || !target.Timeline.CanReserve(requirement)
}

// expediteMoves sets SkipsStaging in the moves that began before cell was failing.
func (m *Manager) expediteMoves(now int64, cell *ledger.Cell) {
	if cell.MoveCount == 0 || !m.isFailing(cell.Name) {
		return
	}
	for old := range m.state.RereadTasks(cell.StartedTasks) {
		if old.Move != nil && !old.Move.SkipsStaging && m.mustSkipStaging(old) {
			task := lifecycle.CopyTask(old)
			task.Move = ledger.CopyMessage(old.Move)
			task.Move.SkipsStaging = true
			_ = m.committer.CommitTasks(now, task)
		}
	}
}

// chooseFirstReceiver returns the target of the task's move, or else the best cell to save its state on, or "".
func (m *Manager) chooseFirstReceiver(now int64, object *ledgerpb.Object, task *ledgerpb.Task) string {
	if task.Move.Target != "" || !m.isFailing(task.Cell) {
		return task.Move.Target
	}
	for _, name := range m.listReplicaCells(task) {
		if m.canReceive(now, name) && m.state.IsCurrent(ledger.FindReplica(object, name)) {
			return name
		}
	}
	if cell := m.replicas.ChooseHolder(now, object, task, []string{task.Cell}); cell != nil {
		return cell.Name
	}
	return ""
}

func (m *Manager) canReceive(now int64, cellName string) bool {
	return replication.CanTakeCopy(now, m.state.Cell(cellName)) && !m.replicas.IsPenalized(now, cellName)
}

// chooseFullChain returns the cells with which the final checkpoint of the task's move is
// acknowledged, or nil. It prefers those that already hold the present one.
func (m *Manager) chooseFullChain(now int64, object *ledgerpb.Object, task *ledgerpb.Task) []string {
	holders := []string{task.Cell}
	if task.Move.Target != "" {
		holders = append(holders, task.Move.Target)
	}
	for _, replica := range object.Replicas {
		if m.state.AreSufficientHolders(holders, task.Cell) {
			break
		}
		extended := append(slices.Clone(holders), replica.Cell)
		isUseful := len(extended) < ledger.RequiredCopies || m.state.AreSufficientHolders(extended, task.Cell)
		if isUseful && m.state.HasCopy(replica) && !slices.Contains(holders, replica.Cell) && m.canReceive(now, replica.Cell) {
			holders = extended
		}
	}
	for !m.state.AreSufficientHolders(holders, task.Cell) {
		cell := m.replicas.ChooseHolder(now, object, task, holders)
		if cell == nil || len(holders) > ledger.RequiredCopies {
			return nil
		}
		holders = append(holders, cell.Record.Name)
	}
	return holders[1:]
}

// chooseTransferHeat returns the heat to reserve for reception on the target:
// that of one part in reservedLinkDivisor of the link, or as much as is free.
func (m *Manager) chooseTransferHeat(task *ledgerpb.Task, target *ledger.Cell, displaced []*ledgerpb.Task) int64 {
	budget := target.Timeline.Clone()
	for _, revision := range displaced {
		ledger.AddReservations(&budget, m.state.Task(revision.Id), target.Record.Name, -1)
		ledger.AddReservations(&budget, revision, target.Record.Name, 1)
	}
	ledger.AddReservations(&budget, task, target.Record.Name, 1)
	freeHeat := budget.MinimumFree(task.Move.StartedAt, task.Move.ExpiresAt).Heat
	return max(0, min(freeHeat, target.Record.Telemetry.GetTransferHeat()/reservedLinkDivisor))
}

// TransferOwnership ends the source's epoch in the transaction that acknowledges
// its final checkpoint. task is the new record. It returns a refusal, or nil.
func (m *Manager) TransferOwnership(transaction *ledgerpb.Transaction, task *ledgerpb.Task) *ledgerpb.Result {
	now, move := transaction.Time, task.Move
	task.MoveCount++
	if task.Spec.Exec != nil && task.Lease != nil && !move.DiscardsWork {
		lifecycle.EditRecovery(task).LastSaveTime = now - move.StartedAt
	}
	if move.Target == "" {
		lifecycle.EvictFromCell(now, task)
		m.placer.DecideOrReject(now, task, move.Reason)
		return nil
	}
	if final := ledger.GetResumePoint(task); ledger.HasData(final.Content) && !slices.Contains(final.Holders, move.Target) {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES, "target cell %q has not verified the checkpoint", move.Target)
	}
	neededPower := task.NeededPower
	lifecycle.FenceInstance(now, task)
	task.Cell, task.Eviction, task.NeededPower = move.Target, nil, neededPower
	task.Reservation = slices.DeleteFunc(slices.Clone(move.Reservation), func(segment *ledgerpb.Segment) bool { return segment.End <= now })
	m.placer.DecideOrReject(now, task, move.Reason)
	return nil
}

// IsFailedTarget reports whether a move of task would stage its inputs on a cell that has recently failed such a move of it.
func (m *Manager) IsFailedTarget(now int64, task *ledgerpb.Task, cellName string) bool {
	return m.targetRetryTimes[task.Id][cellName] > now && ledger.IsStarted(task) && task.Cell != cellName && !m.mustSkipStaging(task)
}

// HandleMoveFailure aborts the move that its source reports as failed.
func (m *Manager) HandleMoveFailure(now int64, cellName string, report *ledgerpb.MoveFailureReport) *ledgerpb.Result {
	task, refusal := m.committer.FindInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	if task.Move == nil || task.Move.Attempt != report.MoveAttempt {
		return &ledgerpb.Result{}
	}
	if report.LacksPower {
		return m.handleLackOfPower(now, task)
	}
	m.recordChainFailure(now, task, report.FailedCell)
	if len(task.Spec.Inputs) > 0 && report.FailedCell == task.Move.Target {
		if m.targetRetryTimes[task.Id] == nil {
			m.targetRetryTimes[task.Id] = map[string]int64{}
		}
		m.targetRetryTimes[task.Id][report.FailedCell] = now + targetRetryDelay
	}
	m.moveRetryTimes[task.Id] = now + commit.ScanInterval
	if report.FailedCell == "" { // No penalty keeps the next attempt from failing likewise.
		m.moveRetryTimes[task.Id] = now + moveRetryDelay
	}
	return m.abortMove(now, task)
}

func (m *Manager) abortMove(now int64, task *ledgerpb.Task) *ledgerpb.Result {
	return m.committer.CommitResult(m.committer.NewTransaction(now, lifecycle.WithoutMove(task)), &ledgerpb.Result{})
}

// RenewMove extends a move that is about to expire, if its source is transferring and every receiver has heat to receive with.
func (m *Manager) RenewMove(now int64, cellName string, report *ledgerpb.MoveProgressReport) *ledgerpb.Result {
	old, refusal := m.committer.FindInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	isBlocked := func(name string) bool { return !replication.CanTakeCopy(now, m.state.Cell(name)) }
	if old.Move == nil || old.Move.Attempt != report.MoveAttempt || old.Move.ExpiresAt > now+minMoveTimeout/2 || slices.ContainsFunc(old.Move.Chain, isBlocked) {
		return commit.EmptyResult
	}
	task, move := lifecycle.CopyTask(old), ledger.CopyMessage(old.Move)
	task.Move, move.ExpiresAt = move, now+minMoveTimeout
	if move.Target != "" {
		move.TransferHeat = max(0, min(move.TransferHeat, m.state.Cell(move.Target).Timeline.MinimumFree(max(now, old.Move.ExpiresAt), move.ExpiresAt).Heat))
	}
	return m.committer.CommitResult(m.committer.NewTransaction(now, task), commit.EmptyResult)
}

// abortStalledMoves continues the pass over the moves. It resumes the source
// of each that has timed out, or that has lost a participant. No target can run a job after
// its deadline, so a move ends then too, and the task ends as one that never moved, unless the job saves only on its stop signal.
func (m *Manager) abortStalledMoves(now int64) {
	if m.nextMoveID == 0 {
		if !m.isMovePassDue {
			return
		}
		m.isMovePassDue = false
	}
	var stalledIDs []uint64
	firstID, checkedCount := m.nextMoveID, 0
	m.nextMoveID = 0
	m.moves.Ascend(firstID, func(id uint64, move activeMove) bool {
		checkedCount++
		if checkedCount > maxMovesPerTick {
			m.nextMoveID = id
		} else if min(move.ExpiresAt, move.deadline) <= now || m.hasLostParticipant(id, move) {
			stalledIDs = append(stalledIDs, id)
		}
		return m.nextMoveID == 0
	})
	for _, id := range stalledIDs {
		_ = m.committer.CommitTasks(now, lifecycle.WithoutMove(m.state.Task(id)))
	}
}

// hasLostParticipant reports whether a cell of the move is out of service, or a member of its chain has another disk than it was designated on.
func (m *Manager) hasLostParticipant(id uint64, move activeMove) bool {
	isUnavailable := func(name string) bool { return name != "" && !ledger.IsSchedulable(m.state.Cell(name).Record) }
	return !lifecycle.IsConnected(m.state, move.source) || isUnavailable(move.Target) || slices.ContainsFunc(move.Chain, func(name string) bool {
		replica := ledger.FindReplica(m.state.Object(id), name)
		return isUnavailable(name) || replica == nil || !m.state.IsCurrent(replica)
	})
}

// AbortMoveToUnschedulableCell aborts the task's move if its target has left service since the last pass of abortStalledMoves,
// and otherwise returns nil. A failing source still hands over to a connected target, which may hold the only healthy copy.
func (m *Manager) AbortMoveToUnschedulableCell(now int64, task *ledgerpb.Task) *ledgerpb.Result {
	name := task.Move.Target
	if name == "" || ledger.IsSchedulable(m.state.Cell(name).Record) || m.isFailing(task.Cell) && lifecycle.IsConnected(m.state, name) {
		return nil
	}
	return m.abortMove(now, task)
}

// AbortMoveWithInsufficientChain aborts the task's move if report, its handoff, lacks copies although the whole chain has verified it,
// and otherwise returns nil. More cells are then healthy than when the chain was chosen, so the source would repeat the handoff indefinitely.
func (m *Manager) AbortMoveWithInsufficientChain(now int64, task *ledgerpb.Task, report *ledgerpb.CheckpointReport, refusal ledgerpb.Refusal) *ledgerpb.Result {
	lacksReceipt := func(name string) bool {
		return !slices.ContainsFunc(report.Receipts, func(receipt *ledgerpb.Receipt) bool { return receipt.Cell == name })
	}
	if report.MoveAttempt == 0 || refusal != ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES || slices.ContainsFunc(task.Move.Chain, lacksReceipt) || lacksReceipt(task.Cell) {
		return nil
	}
	return m.abortMove(now, task)
}

// AbortStaleHandoff aborts the move of a task for which lifecycle.IsHandoffTooStale holds, and lets it run in place.
func (m *Manager) AbortStaleHandoff(now int64, task *ledgerpb.Task) *ledgerpb.Result {
	m.moveRetryTimes[task.Id] = max(now, lifecycle.GetReservationEnd(task)) + moveRetryDelay
	return m.abortMove(now, task)
}
