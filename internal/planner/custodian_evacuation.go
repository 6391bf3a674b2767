package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The moves out of a platform form a pipeline. The source serves them in order
// of attempt, so the link rescues one job after another; the later ones only
// fill the link while the first is verified or limited by a hot receiver.
const (
	minConcurrentMoves = 8
	maxConcurrentMoves = 64
	// pipelineDuration is the milliseconds of link time that a full pipeline holds.
	pipelineDuration = 1_000
	// handoffMargin is the milliseconds of run time that a move is expected to cost its job.
	handoffMargin = 2_000
)

// pipeline summarizes the moves out of one platform.
type pipeline struct {
	moveCount int
	byteCount int64
	// linkPercent sums the shares of the link that the receivers have heat for.
	linkPercent int64
}

func (c *custodian) measurePipeline(now int64, platform *backplaneDomain) pipeline {
	total := pipeline{moveCount: len(platform.copyingTaskIDs)}
	for _, id := range platform.copyingTaskIDs {
		task := c.state.Task(id)
		total.byteCount += c.estimateMoveBytes(task)
		total.linkPercent += c.estimateLinkPercent(now, task.Move)
	}
	return total
}

// estimateLinkPercent returns the share of the link at which the chain's hottest member can receive.
func (c *custodian) estimateLinkPercent(now int64, move *ledgerpb.Move) int64 {
	percent := int64(100)
	for _, name := range move.Chain {
		cell := c.state.Cell(name)
		freeHeat := cell.Timeline.At(now).Free().Heat
		if name == move.Target {
			freeHeat += move.TransferHeat
		}
		percent = min(percent, 100*(freeHeat+1)/(cell.Record.Telemetry.GetTransferHeat()+1))
	}
	return percent
}

func (p pipeline) isFull(backplaneRate int64) bool {
	return p.moveCount >= maxConcurrentMoves ||
		p.moveCount >= minConcurrentMoves && p.linkPercent >= 200 && p.byteCount >= backplaneRate*pipelineDuration/1000
}

// estimateMoveBytes returns the bytes that the source must send to move the task.
func (c *custodian) estimateMoveBytes(task *ledgerpb.Task) int64 {
	if ledger.HasData(task.Checkpoint.GetContent()) {
		return computeDirtyBytes(task.Spec)
	}
	return task.Spec.StateBytes
}

// evacuate re-places the reservations on an evacuating cell, and fills the pipeline with its jobs.
func (c *custodian) evacuate(now int64, cell *ledger.Cell) {
	if !ledger.MustMoveJobs(cell.Record) || cell.TaskCount() == cell.MoveCount {
		return
	}
	isFailing := cell.Record.Telemetry.GetDegraded()
	var queue []*ledgerpb.Task
	for _, task := range slices.Collect(cell.Tasks()) {
		switch {
		case !ledger.IsStarted(task):
			_ = c.planner.commit(c.planner.newTransaction(now, c.requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED)))
		case !isFailing && finishesSoonerInPlace(now, task):
		case task.Move == nil && c.moveRetryTimes[task.Id] <= now && c.isConnected(task.Cell):
			queue = append(queue, task)
		}
	}
	slices.SortStableFunc(queue, c.compareRescueOrder)
	platform := c.platforms.find(cell.Record.Platform)
	isFull := c.measurePipeline(now, platform).isFull(platform.getBackplaneRate())
	effortLimit := c.planner.getEffort() + tickEffort
	for _, task := range queue {
		if isFull && ledger.NeedsObject(task.Spec) {
			continue
		}
		if c.planner.getEffort() >= effortLimit {
			c.evacuationQueue.push(cell.Name)
			return
		}
		target, found := c.findEvacuationTarget(now, task)
		var displaced []*ledgerpb.Task
		if !found {
			target, displaced, found = c.reclaimEvacuationTarget(now, task)
		}
		// A failing cell may die at any moment, so a job with nowhere to run is saved and deferred,
		// unless that would save none of its work. Any other job continues in place, and delays the drain.
		canMove := found || isFailing && estimateLostWork(now, task, interruptionMove) <= task.Spec.Power*handoffMargin
		if canMove && c.startMove(now, task, target, umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED, displaced...) {
			isFull = c.measurePipeline(now, platform).isFull(platform.getBackplaneRate())
		} else {
			c.moveRetryTimes[task.Id] = now + moveRetryDelay
		}
	}
}

// compareRescueOrder orders tasks by priority, then by requested work for each byte to send.
func (c *custodian) compareRescueOrder(a, b *ledgerpb.Task) int {
	getWorkPerByte := func(task *ledgerpb.Task) int64 {
		return ledger.ComputeTotalWork(task) / (1 + c.estimateMoveBytes(task))
	}
	return cmp.Or(cmp.Compare(b.Spec.Priority, a.Spec.Priority), cmp.Compare(getWorkPerByte(b), getWorkPerByte(a)))
}

// reclaimEvacuationTarget returns a placement in the load of overrunning jobs, and their next revisions.
func (c *custodian) reclaimEvacuationTarget(now int64, task *ledgerpb.Task) (placement, []*ledgerpb.Task, bool) {
	if _, isBlocked := c.planner.checkQuota(task, c.planner.getTenant(task.Tenant)); isBlocked {
		return placement{}, nil, false
	}
	plan := c.planner.reclaimOverruns(now, task, Never)
	if plan == nil {
		return placement{}, nil, false
	}
	return placement{plan.cell.Cell, toSegments(plan.incoming)}, plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED), true
}

// findEvacuationTarget returns a placement on another cell. It uses only free
// capacity, so an evacuation never displaces a job and cannot cascade.
func (c *custodian) findEvacuationTarget(now int64, task *ledgerpb.Task) (placement, bool) {
	source := c.state.Cell(task.Cell).Record
	var replicaCells []string
	for _, replica := range c.state.Object(task.Id).GetReplicas() {
		if replica.Cell != source.Name && !replica.Retiring {
			replicaCells = append(replicaCells, replica.Cell)
		}
	}
	isUnusable := func(cell *ledger.Cell) bool { return cell.Record.Name == source.Name }
	isPenalized := func(cell *ledger.Cell) bool { return isUnusable(cell) || c.penalizedUntil[cell.Record.Name] > now }
	// A target on the source's platform makes the backplane carry the state twice.
	isOnSourcePlatform := func(cell *ledger.Cell) bool { return isPenalized(cell) || cell.Record.Platform == source.Platform }

	remainingWork := max(1, computeNewInstanceWork(now, task))
	paddedWork := remainingWork + task.Spec.Power*handoffMargin
	var best placement
	for _, isExcluded := range []func(*ledger.Cell) bool{isOnSourcePlatform, isPenalized} {
		target, found := c.planner.findPlacement(now, task, paddedWork, now, replicaCells, isExcluded)
		if found && (best.cell == nil || target.profile[0].Start < best.profile[0].Start) {
			best = target
		}
		if best.cell != nil && best.profile[0].Start <= now+handoffMargin {
			break
		}
	}
	if best.cell != nil {
		return best, true
	}
	return c.planner.findPlacement(now, task, remainingWork, now, replicaCells, isUnusable)
}
