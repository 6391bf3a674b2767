package preemption

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// These constants are measured in journal/making-room.md. Times are milliseconds.
const (
	// maxPreemptionRounds bounds how often a task is fitted again around the jobs that could not yield.
	maxPreemptionRounds = 3
	// A job that yields a part of an overcommit has fewer than maxInterruptedGrants, and halves that part until maxInterruptionAttempts; see journal/goodput-losses.md.
	maxInterruptedGrants    = 12
	maxInterruptionAttempts = 3
	// maxPostponedVersion is the decision version from which a job is no longer postponed for ordinary tasks.
	maxPostponedVersion = 16
	// relocationLoss is the cost of a move as lost work: 10 J in microjoules.
	relocationLoss = 10_000_000
	// minInterruption is the shortest suspension for which a job yields.
	minInterruption = 500
	// A preempted task evicts nothing for evictionDelay.
	evictionDelay = 500
)

// Host is what a Plan needs of the planner, for one cell.
type Host interface {
	// NewDemand returns the demand of the task's remaining work on the cell.
	NewDemand(now int64, task *ledgerpb.Task) timeline.Demand
	// ComputeFinishMargin returns how long before its deadline the task's profile should end.
	ComputeFinishMargin(task *ledgerpb.Task) int64
	// ComputeCutPadding returns the milliseconds that a postponed profile gets for the time that the cell has enforced a cut by itself.
	ComputeCutPadding(task *ledgerpb.Task) int64
	// ComputeRank returns the present rank of task, while incoming competes for the fleet.
	ComputeRank(task, incoming *ledgerpb.Task) ledgerpb.Rank
	// NewSlackFilter returns the filter of LevelSlack for incoming.
	NewSlackFilter(now int64, incoming *ledgerpb.Task) SlackFilter
	// EstimateDrainStart returns when the task would have to begin leaving the cell before window.
	EstimateDrainStart(task *ledgerpb.Task, window *ledgerpb.MaintenanceWindow) int64
	// ComputeRelocatablePower returns the power of the jobs that other cells could take for incoming.
	ComputeRelocatablePower(now int64, incoming *ledgerpb.Task) int64
	// IsRelocatable reports whether task may be one of those jobs.
	IsRelocatable(now int64, task, incoming *ledgerpb.Task) bool
	// FitIncoming is budget.Fit for an incoming task. The profile also has its storage, on other cells only if needsCopies.
	FitIncoming(now int64, task *ledgerpb.Task, budget *timeline.Timeline, demand *timeline.Demand, needsCopies bool) ([]timeline.Grant, bool)
	// AddStopReserve lengthens profile, which budget contains, by the time that the task needs for its stop signal.
	AddStopReserve(now int64, task *ledgerpb.Task, budget *timeline.Timeline, demand *timeline.Demand, profile []timeline.Grant)
	// ReplaceWindow gives task, a new record with an advance reservation on the cell, profile and the storage for it.
	ReplaceWindow(now int64, task *ledgerpb.Task, profile []timeline.Grant)
	// AddCost counts work in the unit of commit.TickCost.
	AddCost(cost int64)
}

// Plan is a tentative copy of one cell's reservations, for removing an overcommit.
// A lower limit causes one, and so does a task that is added regardless of the
// free load. The plan resolves it in ascending order of lost work:
//
//  1. It revokes reservations that have not started, which loses no work.
//  2. It throttles or suspends started tasks that still finish in time.
//  3. It takes the profile from started tasks, the least work for each watt first.
//
// Critical tasks yield after all others. Last, it gives back what the later
// steps made unnecessary.
type Plan struct {
	host Host
	now  int64
	Cell *ledger.Cell
	// fixed and fit are buffers for a budget without the candidates that may yield, and for a profile.
	fixed      timeline.Timeline
	fit        []timeline.Grant
	budget     timeline.Timeline
	candidates []candidateTask
	// suspendedTasks are the instances without a profile.
	suspendedTasks []*ledgerpb.Task
	// grants is the storage of the candidates' original profiles.
	grants []timeline.Grant
	// Incoming is the profile of the task that AddTask has added, and incomingID its id.
	Incoming   []timeline.Grant
	incomingID uint64
	// IncomingOccupation is that task's footprint on the timeline.
	IncomingOccupation timeline.Grant
	// changedCount counts the changed candidates. DroppedWork sums the work done by
	// those that have lost their profile, and droppedPeerWork leaves out those that rank may evict outright.
	changedCount                 int
	DroppedWork, droppedPeerWork int64
	// Rank is that of the incoming task.
	Rank ledgerpb.Rank
	// isCut is set by ShedToLimits.
	isCut bool
	// MayAwaitSlot lets the incoming task reserve a window on a cell without a vacant slot, so that its victim can save its work.
	MayAwaitSlot bool
	// KeptGrants is the power of victims that the incoming task leaves to them.
	KeptGrants []timeline.Grant
	// IgnoresCopies leaves the storage of the incoming task on other cells to the caller.
	IgnoresCopies bool
}

// candidateTask is a task with a reservation on the cell.
type candidateTask struct {
	task              *ledgerpb.Task
	rank              ledgerpb.Rank
	key               ledger.SheddingKey
	original, profile []timeline.Grant
	// isRunning is false for a future reservation and for the target of a move.
	isRunning bool
	slack     int64
	// The plan may change the profile if canReschedule, and remove it if canLoseProfile.
	canReschedule, canLoseProfile bool
	// If canEvict, it may also take the footprint. eviction is the shortfall for which it has, or nil.
	canEvict bool
	eviction *timeline.Shortfall
	// isEvictionScheduled is set if the instance stays until the incoming task starts.
	isEvictionScheduled bool
	// A relocatable candidate loses no work with its profile, because it continues on another cell.
	isRelocatable bool
	isChanged     bool
	// isDropped is set if profile no longer finishes a running candidate.
	isDropped bool
}

// Reset makes the plan a copy of cell, whose tasks are given, and reuses its storage.
func (c *Plan) Reset(host Host, now int64, cell *ledger.Cell, tasks []*ledgerpb.Task) {
	*c = Plan{
		host: host, now: now, Cell: cell,
		budget: c.budget, fixed: c.fixed, fit: c.fit, candidates: c.candidates[:0], suspendedTasks: c.suspendedTasks[:0], grants: c.grants,
	}
	c.budget.CopyFrom(&cell.Timeline, now)
	grants := c.grants[:0]
	for _, task := range tasks {
		first, isResident := len(grants), task.Cell == cell.Name
		if isResident {
			grants = lifecycle.AppendGrants(grants, task.Reservation, now)
		} else {
			move := task.Move
			grants = lifecycle.AppendGrants(grants, move.Reservation, now)
			grants = lifecycle.AppendGrants(grants, []*ledgerpb.Segment{{Start: move.StartedAt, End: move.ExpiresAt, Heat: move.TransferHeat}}, now)
		}
		if profile := slices.Clip(grants[first:]); len(profile) > 0 {
			c.candidates = append(c.candidates, candidateTask{
				task: task, original: profile, profile: profile,
				isRunning: isResident && ledger.IsStarted(task), slack: task.Spec.Deadline - getEnd(profile),
			})
		} else if isResident && ledger.IsStarted(task) && task.Lease == nil {
			c.suspendedTasks = append(c.suspendedTasks, task)
		}
	}
	c.grants = grants
	c.host.AddCost(1 + int64(len(c.candidates)/4))
}

// maxExactSheddingCost bounds the product of the limits and the candidates, because each candidate walks every
// limit several times. Beyond it, the plan has coarser limits, and later ticks hand out the load that it leaves free.
const maxExactSheddingCost = 16_384

// ShedToLimits changes the plan to fit limits.
func (c *Plan) ShedToLimits(limits []timeline.Limit) {
	c.budget.SetLimits(limits)
	if len(limits)*len(c.candidates) > maxExactSheddingCost {
		c.budget.CoarsenLimits()
	}
	c.isCut = true
	for index := range c.candidates {
		candidate := &c.candidates[index]
		candidate.rank = ledger.GetRank(candidate.task)
		candidate.canReschedule, candidate.canLoseProfile = true, true
	}
	c.resolveOvercommit()
}

// resolveOvercommit changes candidates until the plan fits, and reports whether it does.
func (c *Plan) resolveOvercommit() bool {
	var conflicting []*candidateTask
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.canReschedule && c.isInOvercommit(candidate) {
			candidate.key = ledger.NewSheddingKey(candidate.task, candidate.rank)
			conflicting = append(conflicting, candidate)
		}
	}
	slices.SortStableFunc(conflicting, func(a, b *candidateTask) int { return a.key.Compare(b.key) })
	compareRank := func(candidate *candidateTask, rank ledgerpb.Rank) int { return cmp.Compare(candidate.rank, rank) }
	ordinaryIndex, _ := slices.BinarySearchFunc(conflicting, ledger.RankExcessBatch, compareRank)
	criticalIndex, _ := slices.BinarySearchFunc(conflicting, ledger.RankCritical, compareRank)
	c.revokeReservations(conflicting[:ordinaryIndex])
	c.dropTasks(conflicting[:ordinaryIndex])
	for _, group := range [][]*candidateTask{conflicting[ordinaryIndex:criticalIndex], conflicting[criticalIndex:]} {
		c.revokeReservations(group)
		c.postponeTasks(group)
		c.dropTasks(group)
	}
	if _, found := c.budget.FindOvercommit(c.now); found {
		return false
	}
	for _, isRunning := range []bool{true, false} {
		for _, candidate := range slices.Backward(conflicting) {
			if candidate.isChanged && candidate.isRunning == isRunning && candidate.eviction == nil {
				c.restoreCandidate(candidate)
			}
		}
	}
	return true
}

func (c *Plan) isInOvercommit(candidate *candidateTask) bool {
	return slices.ContainsFunc(candidate.profile, c.hasConflict)
}

func (c *Plan) hasConflict(grant timeline.Grant) bool {
	shortfall, _ := c.budget.FindConflict(grant)
	return shortfall.IsFound()
}

// relieveOvercommit calls yield for each candidate of group that is selected and in an overcommit, until the plan fits.
func (c *Plan) relieveOvercommit(group []*candidateTask, isSelected func(*candidateTask) bool, yield func(*candidateTask)) {
	_, isOvercommitted := c.budget.FindOvercommit(c.now)
	for _, candidate := range group {
		if isOvercommitted && isSelected(candidate) && c.isInOvercommit(candidate) {
			yield(candidate)
			_, isOvercommitted = c.budget.FindOvercommit(c.now)
		}
	}
}

func (c *Plan) setProfile(candidate *candidateTask, profile []timeline.Grant) {
	c.budget.RemoveProfile(candidate.profile)
	c.budget.AddProfile(profile)
	candidate.profile, candidate.isChanged = profile, true
}

func (c *Plan) revokeReservations(group []*candidateTask) {
	c.relieveOvercommit(group, func(candidate *candidateTask) bool { return !candidate.isRunning }, func(candidate *candidateTask) { c.setProfile(candidate, nil) })
}

// dropOption is what dropTasks compares of a candidate.
type dropOption struct {
	candidate *candidateTask
	// order is lower for a lower class, then for a lower priority, and then for a job that may be suspended.
	order       int
	loss, power int64
}

// dropTasks takes the profile from running candidates until none that can lose it is in an overcommit.
func (c *Plan) dropTasks(group []*candidateTask) {
	step, isOvercommitted := c.budget.FindOvercommit(c.now)
	if !isOvercommitted {
		return
	}
	options := c.listDropOptions(group)
	for ; isOvercommitted && len(options) > 0; step, isOvercommitted = c.budget.FindOvercommit(step.Start) {
		excess := max(-step.Free().Power, -step.Free().Heat)
		victimIndex, lowestLossPerWatt := 0, int64(timeline.Forever)
		for index := 0; index < len(options) && options[index].order == options[0].order; index++ {
			if lossPerWatt := options[index].loss / min(excess, options[index].power); lossPerWatt < lowestLossPerWatt {
				victimIndex, lowestLossPerWatt = index, lossPerWatt
			}
		}
		// Each candidate walks the timeline once. A drop only lowers the load, so none enters an overcommit later.
		if victim := options[victimIndex].candidate; c.isInOvercommit(victim) {
			c.dropCandidate(victim)
		}
		options = slices.Delete(options, victimIndex, victimIndex+1)
	}
}

// listDropOptions returns the candidates of group that can still lose their profile, in ascending order.
func (c *Plan) listDropOptions(group []*candidateTask) (options []dropOption) {
	for _, candidate := range group {
		if spec := candidate.task.Spec; candidate.canLoseProfile && !candidate.isDropped {
			order := int(candidate.rank)<<8 + int(spec.Priority)<<1 + lifecycle.CompareBools(spec.ForbidSuspension, false)
			options = append(options, dropOption{candidate, order, c.estimateLoss(candidate), spec.Power})
		}
	}
	slices.SortStableFunc(options, func(a, b dropOption) int { return cmp.Compare(a.order, b.order) })
	return options
}

// dropCandidate takes the profile from a running candidate, from its first overcommit on.
func (c *Plan) dropCandidate(candidate *candidateTask) {
	_, overcommit := c.findFirstOvercommit(candidate.profile)
	c.setProfile(candidate, TruncateProfile(candidate.profile, overcommit.Start))
	candidate.isDropped = true
}

// estimateLoss returns the work that a running candidate risks with its profile.
// What it could not take to another cell counts twice, because fewer outcomes preserve it.
func (c *Plan) estimateLoss(candidate *candidateTask) int64 {
	if candidate.isRelocatable {
		return relocationLoss
	}
	kind := lifecycle.InterruptionMove
	if candidate.task.Spec.Exec != nil && candidate.task.Spec.ForbidSuspension && (len(c.Incoming) == 0 || !CanSave(c.now, candidate.task)) {
		kind = lifecycle.InterruptionFence
	}
	return 1 + ledger.EstimateWorkDone(candidate.task, c.now) + lifecycle.EstimateLostWork(c.now, candidate.task, kind)
}

// restoreCandidate gives a changed candidate its original profile if that fits again,
// or else any profile if it has none, and counts what remains.
func (c *Plan) restoreCandidate(candidate *candidateTask) {
	if changed := candidate.profile; !c.isOriginalStartBlocked(candidate) {
		if c.setProfile(candidate, candidate.original); !c.isInOvercommit(candidate) {
			candidate.isChanged = false
			return
		}
		c.setProfile(candidate, changed)
	}
	c.changedCount++
	if candidate.isDropped && candidate.rank != ledger.RankLease {
		c.refitCandidate(candidate, 0)
	}
	if candidate.isDropped {
		c.countLoss(candidate, c.estimateLoss(candidate))
	}
}

// isOriginalStartBlocked reports whether the other tasks leave too little for the start of the candidate's original profile.
// It holds for most jobs that a cut suspends, and reads only one step. It is false if the present profile has begun by then.
func (c *Plan) isOriginalStartBlocked(candidate *candidateTask) bool {
	first := candidate.original[0]
	return (len(candidate.profile) == 0 || candidate.profile[0].Start > first.Start) && !first.Load.FitsIn(c.budget.At(first.Start).Free())
}

// findOriginalShortfall returns what the other tasks leave too little of for task, the next record of candidate.
func (c *Plan) findOriginalShortfall(candidate *candidateTask, task *ledgerpb.Task) lifecycle.Cause {
	if !c.isOriginalStartBlocked(candidate) {
		c.budget.RemoveProfile(candidate.profile)
		defer c.budget.AddProfile(candidate.profile)
	}
	return lifecycle.FindShortfall(&c.budget, candidate.original[0].Start, task)
}

// countLoss adds the work that a candidate loses to the plan's totals.
func (c *Plan) countLoss(candidate *candidateTask, work int64) {
	c.DroppedWork += work
	if !candidate.isRelocatable && (candidate.rank > ledger.RankDominant && c.Rank != ledger.RankCritical || candidate.rank == c.Rank) {
		c.droppedPeerWork += work
	}
}

// ListRevisions returns the next revisions of the candidates that the plan has changed.
func (c *Plan) ListRevisions() []*ledgerpb.Task {
	var tasks []*ledgerpb.Task
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.isChanged {
			tasks = append(tasks, c.reviseCandidate(candidate))
		}
	}
	return tasks
}

// newClaim returns the claim of the incoming task, or else of the cell's limits, with the quantities of report.
func (c *Plan) newClaim(report lifecycle.Cause) Claim {
	if c.Rank == ledgerpb.Rank_RANK_UNSPECIFIED {
		return Claim{Cause: CauseLimit, Report: report.WithReason(umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED)}
	}
	return Claim{Cause: CausePreemption, BeneficiaryID: c.incomingID, Report: report.WithReason(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)}
}

func (c *Plan) reviseCandidate(candidate *candidateTask) *ledgerpb.Task {
	if ledger.IsStarted(candidate.task) && candidate.task.Cell != c.Cell.Name {
		return lifecycle.WithoutMove(candidate.task)
	}
	task := lifecycle.CopyTask(candidate.task)
	task.Rank = max(candidate.rank, ledger.RankExcessBatch)
	if candidate.eviction != nil {
		c.reviseEvictedCandidate(candidate, task)
		return task
	}
	claim := c.newClaim(c.findOriginalShortfall(candidate, task))
	if !candidate.isRunning || len(candidate.profile) == 0 && isFencedWithoutPower(c.now, task) {
		Evict(c.now, task, claim)
		return task
	}
	lifecycle.ReplaceProfile(c.now, task, candidate.profile)
	isLongPostponed := len(candidate.profile) > 0 && lifecycle.GetReservationEnd(candidate.task) > c.now+lifecycle.RejectionMargin
	if lifecycle.ComputeRemainingWork(c.now, task) == 0 && !isLongPostponed {
		// Only padding was left, and the exit report is on its way. A longer rest may hide work that a reset has undone.
		return task
	}
	if candidate.isDropped {
		RecordClaim(c.now, task, claim)
	}
	// If it is too late for a deferral, the next Tick moves the task or rejects it.
	if len(candidate.profile) > 0 || c.now < lifecycle.ComputeExpiry(task) || c.now >= lifecycle.ComputeLatestStart(task) {
		DeferOrStop(c.now, task, claim)
	}
	return task
}
