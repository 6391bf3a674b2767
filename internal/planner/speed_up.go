package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// slowedTask is a started task with less than full power or too short a profile.
// It holds enough for most visits of its cell to skip it without reading its record.
type slowedTask struct {
	id uint64
	// Before checkAt, the task is worth a new profile only if neededPower is free.
	checkAt, neededPower int64
	// minGain is the least free power that is worth a new profile at any time.
	minGain int32
	// slackSeconds is the time from the end of a covering profile to the deadline.
	slackSeconds             int32
	isCovered, isOverrunning bool
	// isProducer holds if a consumer waits for the task.
	isProducer bool
	// awaitsRampEnd holds for a covered job that outlasts a ramp, whose next steps would take a gain back.
	awaitsRampEnd bool
}

// slowedTasks is in ascending order of id.
type slowedTasks []slowedTask

func (s slowedTasks) findIndex(id uint64) (int, bool) {
	return slices.BinarySearchFunc(s, id, func(entry slowedTask, id uint64) int { return cmp.Compare(entry.id, id) })
}

func (s *slowedTasks) addTask(task *ledgerpb.Task) {
	entry := slowedTask{id: task.Id, isCovered: lifecycle.ComputeUncoveredWork(task) == 0, isOverrunning: ledger.IsOverrunning(task), minGain: int32(min(task.Spec.Power/8, math.MaxInt32))}
	if entry.isCovered {
		entry.readProfile(task.WorkTime, task)
		entry.isProducer = task.NeededBy != 0
		entry.slackSeconds = int32(min(task.Spec.Deadline-lifecycle.GetReservationEnd(task), maxPlanHorizon) / 1000)
		entry.awaitsRampEnd = mayAwaitRampEnd(task) && lifecycle.GetReservationEnd(task)-task.WorkTime > minRampSlack
	}
	index, _ := s.findIndex(task.Id)
	*s = slices.Insert(*s, index, entry)
}

func (s *slowedTasks) removeTask(id uint64) {
	if index, found := s.findIndex(id); found {
		*s = slices.Delete(*s, index, index+1)
	}
}

// readProfile sets checkAt and neededPower for the part of a covering profile that holds at now.
func (e *slowedTask) readProfile(now int64, task *ledgerpb.Task) {
	spec, power := task.Spec, int64(0)
	e.checkAt, e.neededPower = Never, Never
	// lostTime is by how much the job would finish earlier at full power.
	lostTime := lifecycle.GetReservationEnd(task) - now - ledger.SumWork(task.Reservation, now, Never)/spec.Power
	if lostTime < minSpeedup-lifecycle.ProfilePadding {
		return
	}
	for _, segment := range task.Reservation {
		if now < segment.Start {
			e.checkAt = segment.Start
			break
		} else if now < segment.End {
			e.checkAt, power = segment.End, segment.Power
			break
		}
	}
	if power < spec.Power {
		e.neededPower = max(spec.MinPower-power, int64(e.minGain))
	}
}

// speedUpTasks gives free load to the cell's throttled, suspended and uncovered tasks.
// It returns false if it has stopped at maxChangesPerPass.
func (p *Planner) speedUpTasks(now int64, cell *cellEntry) bool {
	freePower, changeCount := cell.Timeline.At(now).Free().Power, 0
	isInRamp := cell.trend.IsInRamp(now)
	for index := 0; index < len(cell.slowed); index++ {
		entry := &cell.slowed[index]
		if entry.isCovered && freePower < int64(entry.minGain) || entry.awaitsRampEnd && isInRamp {
			continue
		}
		if entry.isCovered && now >= entry.checkAt {
			entry.readProfile(now, p.state.Task(entry.id))
		}
		if entry.isOverrunning || entry.isCovered && freePower < entry.neededPower {
			continue
		}
		id := entry.id
		if !p.speedUpTask(now, cell, p.state.Task(id), entry.isCovered) {
			// What is free now does not last, so an early attempt needs more.
			entry.neededPower = max(entry.neededPower, freePower+freePower/2)
			entry.checkAt = min(entry.checkAt, now+minRetryDelay)
			continue
		}
		changeCount++
		if changeCount == maxChangesPerPass {
			return false
		}
		freePower = cell.Timeline.At(now).Free().Power
		if _, isStillSlowed := cell.slowed.findIndex(id); !isStillSlowed {
			index--
		}
	}
	return true
}

// speedUpTask commits a profile that covers the task, finishes it earlier or runs it until its eviction, and reports whether it has.
func (p *Planner) speedUpTask(now int64, cell *cellEntry, old *ledgerpb.Task, isCovered bool) bool {
	if old.Move != nil && (isCovered && !old.Move.DiscardsWork || !p.mayResumeDuringMove(now, old)) || lifecycle.ComputeRemainingWork(now, old) == 0 && !isInGap(now, old) {
		return false
	}
	demand := p.newCellDemand(now, old, cell)
	if isCovered {
		demand.Resolution = lifecycle.GetProfileResolution(old.Spec)
		// To lose the padding of a cut is no gain.
		demand.End = min(demand.End, computeExpectedEnd(old)-minSpeedup-max(0, getLongestCutPadding(old.Spec)-minCutPadding))
	} else if _, isBlocked := p.checkQuota(old, p.getTenant(old.Tenant)); isBlocked {
		return false
	}
	profile, found := p.fitAfterSaves(now, old, cell, demand)
	if found && isCovered && p.discardsLeasedWork(now, old, cell, profile) {
		return false
	}
	if !found && (isCovered || old.Move != nil || preemption.GetReleaseTime(old) == Never) {
		return false
	}
	task := copyForResumption(old)
	if !found {
		return p.continueUntilEviction(now, task) && p.committer.CommitTasks(now, task) == nil
	}
	lifecycle.ReplaceProfile(now, task, profile)
	// A profile that only finishes earlier keeps the decision, until no change is left to report.
	if isAsRequested := isAsRequested(now, task, profile); isAsRequested || !isCovered {
		lifecycle.DecideTask(now, task, p.findBlockingCause(now, old, cell, isAsRequested))
	}
	return p.committer.CommitTasks(now, task) == nil
}

// isInGap reports whether the task's reservation suspends it at now, and resumes it later. Its job may need that padding to exit.
func isInGap(now int64, task *ledgerpb.Task) bool {
	return ledger.FindSegment(task.Reservation, now) == nil && lifecycle.GetReservationEnd(task) > now
}

// resumeMovingTasks gives the free load of an evacuating cell to the tasks that are leaving it, or need power to save before they do.
func (p *Planner) resumeMovingTasks(now int64, cell *cellEntry) {
	for _, entry := range slices.Clone(cell.slowed) {
		old := p.state.Task(entry.id)
		if old == nil || entry.isOverrunning {
			continue
		}
		if old.Move != nil || old.Phase == ledger.PhaseActive && ledger.SavesOnStopSignal(old) {
			p.speedUpTask(now, cell, old, entry.isCovered)
		}
	}
}

// mayResumeDuringMove reports whether a moving task that has lost its reservation may get another on its source. A job that saves
// on its stop signal needs power for its grace period, and could not save later work. An evacuation's target was chosen for a run during the transfer.
// Any other job needs the slack to send its whole state again. A new profile ends a move that would discard work; see copyForResumption.
func (p *Planner) mayResumeDuringMove(now int64, task *ledgerpb.Task) bool {
	move := task.Move
	if move.DiscardsWork || move.Target == "" {
		return move.DiscardsWork
	}
	if !ledger.SavesOnStopSignal(task) {
		return move.IsEvacuation || ledger.CanSaveAtAnyTime(task) && now+2*p.estimateSaveTime(task) < lifecycle.ComputeLatestHandoff(now, task)
	}
	// The signal follows the staging, whose end the ledger does not record.
	mayBeInGrace := now < move.StartedAt+task.Spec.StopGracePeriod || ledger.RequiresStaging(task)
	return mayBeInGrace && now < move.GraceDeadline
}

// copyForResumption returns the next revision of old for a new profile on its cell. With that power
// the job can save, so a move that would discard its work is aborted.
func copyForResumption(old *ledgerpb.Task) *ledgerpb.Task {
	if old.Move.GetDiscardsWork() {
		return lifecycle.WithoutMove(old)
	}
	return lifecycle.CopyTask(old)
}

// mayBeFaster reports whether free load could still help one of the tasks.
func (s slowedTasks) mayBeFaster() bool {
	return slices.ContainsFunc(s, func(entry slowedTask) bool { return !entry.isCovered || entry.checkAt != Never })
}
