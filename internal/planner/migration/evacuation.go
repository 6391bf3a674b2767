package migration

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// The moves out of a platform form a pipeline. The source serves them in order
// of attempt, so the link evacuates one job after another; the later ones only
// fill the link while the first is verified or limited by a hot receiver.
const (
	minConcurrentMoves = 8
	MaxConcurrentMoves = 64
	// pipelineDuration is the milliseconds of link time that a full pipeline holds.
	pipelineDuration = 1_000
	// handoffMargin is the milliseconds of run time that a move is expected to cost its job.
	handoffMargin = 2_000
)

// Pipeline summarizes the moves out of one platform.
type Pipeline struct {
	moveCount                int
	ByteCount, backplaneRate int64
	// linkPercent sums the shares of the link that the receivers have heat for.
	linkPercent int64
}

// MeasurePipeline returns the moves out of the platform of the named cell.
func (m *Manager) MeasurePipeline(now int64, cellName string) Pipeline {
	platform := m.replicas.FindPlatformOf(cellName)
	total := Pipeline{moveCount: len(m.copyingTaskIDs[platform.Name]), backplaneRate: platform.GetBackplaneRate()}
	for _, id := range m.copyingTaskIDs[platform.Name] {
		task := m.state.Task(id)
		total.ByteCount += m.EstimateMoveBytes(task)
		total.linkPercent += m.estimateLinkPercent(now, task.Move)
	}
	return total
}

// estimateLinkPercent returns the share of the link at which the chain's hottest member can receive.
func (m *Manager) estimateLinkPercent(now int64, move *ledgerpb.Move) int64 {
	percent := int64(100)
	for _, name := range move.Chain {
		cell := m.state.Cell(name)
		freeHeat := cell.Timeline.At(now).Free().Heat
		if name == move.Target {
			freeHeat += move.TransferHeat
		}
		percent = min(percent, 100*(freeHeat+1)/(cell.Record.Telemetry.GetTransferHeat()+1))
	}
	return percent
}

// IsFull reports whether another move would only wait for the link.
func (p Pipeline) IsFull() bool {
	return p.moveCount >= MaxConcurrentMoves ||
		p.moveCount >= minConcurrentMoves && p.linkPercent >= 200 && p.ByteCount >= p.backplaneRate*pipelineDuration/1000
}

// EstimateMoveBytes returns the bytes that the source must send to move the task.
func (m *Manager) EstimateMoveBytes(task *ledgerpb.Task) int64 {
	if ledger.HasData(task.Checkpoint.GetContent()) {
		return lifecycle.ComputeDirtyBytes(task.Spec)
	}
	return ledger.GetCheckpointBytes(task.Spec)
}

// evacuateCell re-places the reservations on an evacuating cell, and fills the pipeline with its jobs.
func (m *Manager) evacuateCell(now int64, cell *ledger.Cell) {
	if !ledger.MustMoveJobs(cell.Record) || cell.TaskCount() == cell.MoveCount {
		return
	}
	isFailing := cell.Record.Telemetry.GetDegraded()
	var queue []*ledgerpb.Task
	for _, task := range slices.Collect(cell.Tasks()) {
		switch {
		case !ledger.IsStarted(task):
			_ = m.committer.CommitTasks(now, m.placer.Requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED))
		case !isFailing && lifecycle.FinishesSoonerInPlace(now, task):
		case task.Move == nil && m.moveRetryTimes[task.Id] <= now && lifecycle.IsConnected(m.state, task.Cell):
			queue = append(queue, task)
		}
	}
	slices.SortStableFunc(queue, m.compareEvacuationOrder)
	isFull := m.MeasurePipeline(now, cell.Name).IsFull()
	costLimit := m.committer.GetCost() + commit.TickCost
	for _, task := range queue {
		if isFull && ledger.NeedsObject(task.Spec) {
			continue
		}
		if m.committer.GetCost() >= costLimit {
			m.evacuationQueue.Push(cell.Name)
			return
		}
		target, found := m.findEvacuationTarget(now, task)
		var displaced []*ledgerpb.Task
		if !found {
			target, displaced, found = m.placer.FindOverrunPlacement(now, task)
		}
		// A failing cell may die at any moment, so a job with nowhere to run is saved and deferred,
		// unless that would save none of its work. Any other job continues in place, and delays the drain.
		canMove := found || isFailing && lifecycle.EstimateLostWork(now, task, lifecycle.InterruptionMove) <= task.Spec.Power*handoffMargin
		if canMove && m.StartMove(now, task, target, umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED, displaced...) {
			isFull = m.MeasurePipeline(now, cell.Name).IsFull()
		} else {
			m.moveRetryTimes[task.Id] = now + moveRetryDelay
		}
	}
}

// compareEvacuationOrder orders tasks by priority, then by requested work for each byte to send.
func (m *Manager) compareEvacuationOrder(a, b *ledgerpb.Task) int {
	getWorkPerByte := func(task *ledgerpb.Task) int64 {
		return ledger.ComputeTotalWork(task) / (1 + m.EstimateMoveBytes(task))
	}
	return cmp.Or(cmp.Compare(b.Spec.Priority, a.Spec.Priority), cmp.Compare(getWorkPerByte(b), getWorkPerByte(a)))
}

// findEvacuationTarget returns a placement on another cell. It uses only free
// capacity, so an evacuation never displaces a job and cannot cascade.
func (m *Manager) findEvacuationTarget(now int64, task *ledgerpb.Task) (lifecycle.Placement, bool) {
	source := m.state.Cell(task.Cell).Record
	var replicaCells []string
	for _, replica := range m.state.Object(task.Id).GetReplicas() {
		if replica.Cell != source.Name && !replica.Retiring {
			replicaCells = append(replicaCells, replica.Cell)
		}
	}
	isUnusable := func(cell *ledger.Cell) bool { return cell.Record.Name == source.Name }
	isPenalized := func(cell *ledger.Cell) bool { return isUnusable(cell) || m.replicas.IsPenalized(now, cell.Record.Name) }
	// A target on the source's platform makes the backplane carry the state twice.
	isOnSourcePlatform := func(cell *ledger.Cell) bool { return isPenalized(cell) || cell.Record.Platform == source.Platform }

	remainingWork := max(1, lifecycle.ComputeNewInstanceWork(now, task))
	paddedWork := remainingWork + task.Spec.Power*handoffMargin
	var best lifecycle.Placement
	for _, isExcluded := range []func(*ledger.Cell) bool{isOnSourcePlatform, isPenalized} {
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
