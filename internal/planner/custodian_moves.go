package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A move is aborted after minMoveTimeout milliseconds plus moveTimeoutFactor
// times the wire time of its own and the earlier moves of its platform. The
// factor allows for receivers that heat limits to a sixteenth of the link.
const (
	minMoveTimeout    = 30_000
	moveTimeoutFactor = 20
)

// moveRetryDelay is the milliseconds between two attempts at a move that could not begin.
const moveRetryDelay = 4 * scanInterval

// maxMovesPerTick bounds the moves that one tick checks.
const maxMovesPerTick = 128

// activeMove is what abortStalledMoves compares, so that it need not read the task.
type activeMove struct {
	*ledgerpb.Move
	source string
}

// observeMove observes the replacement of old by task, of which at least one has a move. Either may be nil.
func (c *custodian) observeMove(old, task *ledgerpb.Task) {
	if move := old.GetMove(); move != nil && move.Attempt != task.GetMove().GetAttempt() {
		c.moves.Delete(old.Id)
		c.repairs.schedule(old.Id, 0)
		if platform := c.findPlatformOf(old.Cell); platform != nil && len(move.Chain) > 0 {
			platform.copyingTaskIDs.Remove(old.Id)
			for _, cell := range platform.cells {
				if hasJobsToEvacuate(cell) {
					c.evacuationQueue.push(cell.Name)
				}
			}
		} else if task.GetCell() == old.Cell && c.evacuatingCells.Contains(old.Cell) {
			c.evacuationQueue.push(old.Cell)
		}
	}
	if move := task.GetMove(); move != nil {
		if c.moves.Set(task.Id, activeMove{move, task.Cell}); len(move.Chain) > 0 {
			c.findPlatformOf(task.Cell).copyingTaskIDs.Add(task.Id)
		}
	}
}

// startMove begins to move a started task to target. Without a target cell, the
// move only saves the task's state. displaced holds the next revisions of the tasks
// that make room on target, which commit only with the move. It reports whether the move has begun.
func (c *custodian) startMove(now int64, old *ledgerpb.Task, target placement, reason umbrav1.ReasonCode, displaced ...*ledgerpb.Task) bool {
	task := copyTask(old)
	transaction := c.planner.newTransaction(now, append(displaced, task)...)
	move := &ledgerpb.Move{Attempt: transaction.Sequence, StartedAt: now, ExpiresAt: now + minMoveTimeout, Reason: reason}
	task.Move = move
	if target.cell != nil {
		move.Target, move.Reservation = target.cell.Record.Name, target.profile
	}
	if ledger.NeedsObject(task.Spec) {
		object := c.includeObject(transaction, task)
		if !c.chooseChain(now, object, task) {
			c.moveRetryTimes[task.Id] = now + moveRetryDelay
			return false
		}
		byteCount := c.measurePipeline(now, c.findPlatformOf(task.Cell)).byteCount + task.Spec.StateBytes + sumInputBytes(task.Spec)
		move.ExpiresAt += moveTimeoutFactor * c.estimateTransferTime(task.Cell, byteCount)
		if task.Spec.StopGracePeriod > 0 {
			move.ExpiresAt += task.Spec.StopGracePeriod
			move.GraceDeadline = max(now, computeLatestHandoff(now, task)-c.estimateTransferTime(task.Cell, c.estimateMoveBytes(task)))
		}
		if target.cell != nil {
			move.TransferHeat = c.chooseTransferHeat(task, target.cell, displaced)
		}
	}
	return c.planner.commit(transaction) == nil
}

// chooseChain sets the chain of the task's move, and designates its members in
// object. It prefers cells that already hold the checkpoint. Any other member
// first fetches it from them, which spares the source's backplane.
func (c *custodian) chooseChain(now int64, object *ledgerpb.Object, task *ledgerpb.Task) bool {
	holders := []string{task.Cell}
	if task.Move.Target != "" {
		holders = append(holders, task.Move.Target)
	}
	for _, replica := range object.Replicas {
		if c.state.AreSufficientHolders(holders, task.Cell) {
			break
		}
		extended := append(slices.Clone(holders), replica.Cell)
		isUseful := len(extended) < ledger.RequiredCopies || c.state.AreSufficientHolders(extended, task.Cell)
		if isUseful && c.state.HasCopy(replica) && !slices.Contains(holders, replica.Cell) &&
			canTakeCopy(now, c.state.Cell(replica.Cell)) && c.penalizedUntil[replica.Cell] <= now {
			holders = extended
		}
	}
	for !c.state.AreSufficientHolders(holders, task.Cell) {
		cell := c.chooseHolder(now, object, task, holders)
		if cell == nil || len(holders) > ledger.RequiredCopies {
			return false
		}
		holders = append(holders, cell.Record.Name)
	}
	task.Move.Chain = holders[1:]
	for _, name := range task.Move.Chain {
		c.designate(object, c.state.Cell(name).Record)
	}
	c.planReplicas(now, object, task)
	return len(task.Move.Chain) > 0
}

// chooseTransferHeat returns the heat to reserve for reception on the target: an
// equal share of the link among the moves of a pipeline, or as much as is free.
func (c *custodian) chooseTransferHeat(task *ledgerpb.Task, target *ledger.Cell, displaced []*ledgerpb.Task) int64 {
	budget := target.Timeline.Clone()
	for _, revision := range displaced {
		ledger.AddReservations(&budget, c.state.Task(revision.Id), target.Record.Name, -1)
		ledger.AddReservations(&budget, revision, target.Record.Name, 1)
	}
	ledger.AddReservations(&budget, task, target.Record.Name, 1)
	freeHeat := budget.MinimumFree(task.Move.StartedAt, task.Move.ExpiresAt).Heat
	return max(0, min(freeHeat, target.Record.Telemetry.GetTransferHeat()/minConcurrentMoves))
}

// transferOwnership ends the source's epoch in the transaction that acknowledges
// its final checkpoint. task is the new record. It returns a refusal, or nil.
func (c *custodian) transferOwnership(transaction *ledgerpb.Transaction, task *ledgerpb.Task) *ledgerpb.Result {
	now, move := transaction.Time, task.Move
	task.MoveCount++
	if move.Target == "" {
		c.releaseCell(now, task, move.Reason)
		return nil
	}
	if ledger.HasData(task.Checkpoint.Content) && !slices.Contains(task.Checkpoint.Holders, move.Target) {
		return refuse(ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES, "target cell %q has not verified the checkpoint", move.Target)
	}
	fenceInstance(now, task)
	task.Cell = move.Target
	task.Reservation = slices.DeleteFunc(slices.Clone(move.Reservation), func(segment *ledgerpb.Segment) bool { return segment.End <= now })
	c.decideOrReject(now, task, move.Reason)
	return nil
}

func (c *custodian) handleMoveFailure(now int64, cellName string, report *ledgerpb.MoveFailureReport) *ledgerpb.Result {
	task, refusal := c.findInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	if task.Move == nil || task.Move.Attempt != report.MoveAttempt {
		return &ledgerpb.Result{}
	}
	if slices.Contains(task.Move.Chain, report.FailedCell) {
		c.penalizedUntil[report.FailedCell] = now + penaltyDuration
	}
	c.moveRetryTimes[task.Id] = now + scanInterval
	return c.planner.commitResult(c.planner.newTransaction(now, withoutMove(task)), &ledgerpb.Result{})
}

// abortStalledMoves continues the pass over the moves. It resumes the source
// of each that has timed out, or that has lost a participant.
func (c *custodian) abortStalledMoves(now int64) {
	if c.nextMoveID == 0 {
		if !c.isMovePassDue {
			return
		}
		c.isMovePassDue = false
	}
	isUnavailable := func(name string) bool { return name != "" && !ledger.IsSchedulable(c.state.Cell(name).Record) }
	var stalledIDs []uint64
	firstID, checkedCount := c.nextMoveID, 0
	c.nextMoveID = 0
	c.moves.Ascend(firstID, func(id uint64, move activeMove) bool {
		if checkedCount++; checkedCount > maxMovesPerTick {
			c.nextMoveID = id
		} else if move.ExpiresAt <= now || !c.isConnected(move.source) || isUnavailable(move.Target) || slices.ContainsFunc(move.Chain, isUnavailable) {
			stalledIDs = append(stalledIDs, id)
		}
		return c.nextMoveID == 0
	})
	for _, id := range stalledIDs {
		_ = c.planner.commit(c.planner.newTransaction(now, withoutMove(c.state.Task(id))))
	}
}

// withoutMove returns the next revision of old, with its move aborted.
func withoutMove(old *ledgerpb.Task) *ledgerpb.Task {
	task := copyTask(old)
	task.Move = nil
	return task
}
