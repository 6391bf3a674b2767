package planner

import (
	"cmp"
	"iter"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/hashindex"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// cellPlan is a tentative copy of one cell's reservations, for removing an overcommit.
// A lower limit causes one, and so does a task that is added regardless of the
// free load. The plan resolves it in ascending order of lost work:
//
//  1. It revokes reservations that have not started, which loses no work.
//  2. It throttles or suspends started tasks that still finish in time.
//  3. It takes the profile from started tasks, the least work for each watt first.
//
// Overrunning jobs yield before all others, and critical tasks after. Last, it gives back what the later
// steps made unnecessary.
type cellPlan struct {
	planner    *Planner
	now        int64
	cell       *cellEntry
	budget     timeline.Timeline
	candidates []preemptionCandidate
	// suspendedTasks are the instances without a profile.
	suspendedTasks []*ledgerpb.Task
	// grants is the storage of the candidates' original profiles.
	grants []timeline.Grant
	// incoming is the profile of the task that planPreemption has added, and incomingID its id.
	incoming   []timeline.Grant
	incomingID uint64
	// incomingOccupation is that task's footprint on the timeline.
	incomingOccupation timeline.Grant
	// changedCount counts the changed candidates. droppedWork sums the work done by
	// those that have lost their profile, and droppedPeerWork leaves out those that rank may evict outright.
	changedCount                 int
	droppedWork, droppedPeerWork int64
	rank                         ledgerpb.Rank
	// extraPadding is added to the profiles of postponed candidates.
	extraPadding int64
	// mayAwaitSlot lets the incoming task reserve a window on a cell without a vacant slot, so that its victim can save its work.
	mayAwaitSlot bool
	// ignoresCopies leaves the storage of the incoming task on other cells to the caller.
	ignoresCopies bool
}

// preemptionCandidate is a task with a reservation on the cell.
type preemptionCandidate struct {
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

// newCellPlan returns a tentative copy of the cell. It reuses the storage of the last one, unless retainLastPlan has taken that.
func (p *Planner) newCellPlan(now int64, cell *cellEntry) *cellPlan {
	return p.newCellPlanOf(now, cell, cell.Tasks())
}

// retainLastPlan makes the last plan valid until the next call.
func (s *scratch) retainLastPlan() { s.planIndex = 1 - s.planIndex }

func (p *Planner) newCellPlanOf(now int64, cell *cellEntry, cellTasks iter.Seq[*ledgerpb.Task]) *cellPlan {
	tasks := slices.AppendSeq(p.scratch.tasks[:0], cellTasks)
	p.scratch.tasks = tasks
	p.prefetchRecords(tasks)
	plan := &p.scratch.plans[p.scratch.planIndex]
	*plan = cellPlan{planner: p, now: now, cell: cell, budget: plan.budget, candidates: plan.candidates[:0], suspendedTasks: plan.suspendedTasks[:0], grants: plan.grants}
	plan.budget.CopyFrom(&cell.Timeline, now)
	grants := plan.grants[:0]
	for _, task := range tasks {
		first, isResident := len(grants), task.Cell == cell.name
		if isResident {
			grants = lifecycle.AppendGrants(grants, task.Reservation, now)
		} else {
			move := task.Move
			grants = lifecycle.AppendGrants(grants, move.Reservation, now)
			grants = lifecycle.AppendGrants(grants, []*ledgerpb.Segment{{Start: move.StartedAt, End: move.ExpiresAt, Heat: move.TransferHeat}}, now)
		}
		if profile := slices.Clip(grants[first:]); len(profile) > 0 {
			plan.candidates = append(plan.candidates, preemptionCandidate{
				task: task, original: profile, profile: profile,
				isRunning: isResident && ledger.IsStarted(task), slack: task.Spec.Deadline - getEnd(profile),
			})
		} else if isResident && ledger.IsStarted(task) && task.Lease == nil {
			plan.suspendedTasks = append(plan.suspendedTasks, task)
		}
	}
	plan.grants = grants
	p.committer.AddCost(1 + int64(len(plan.candidates)/4))
	return plan
}

// prefetchRecords loads what a plan reads of tasks. Each loop follows one level of pointers, so its cache misses overlap.
func (p *Planner) prefetchRecords(tasks []*ledgerpb.Task) {
	for _, task := range tasks {
		prefetch.Struct(task)
	}
	for _, task := range tasks {
		prefetch.Struct(task.Spec)
		prefetch.String(task.Tenant)
		prefetch.Slice(task.Reservation)
		prefetch.Struct(&task.Decision.Version)
	}
	keys := &p.scratch.prefetchKeys
	keys.Reset()
	for _, task := range tasks {
		prefetch.Structs(task.Reservation[max(0, len(task.Reservation)-1):])
		keys.Tenants = append(keys.Tenants, hashindex.HashName(task.Tenant))
	}
	p.PrefetchIndexes(keys)
}

// maxExactSheddingCost bounds the product of the limits and the candidates, because each candidate walks every
// limit several times. Beyond it, the plan has coarser limits, and later ticks hand out the load that it leaves free.
const maxExactSheddingCost = 16_384

// shedToLimits changes the plan to fit limits.
func (c *cellPlan) shedToLimits(limits []timeline.Limit) {
	c.budget.SetLimits(limits)
	if len(limits)*len(c.candidates) > maxExactSheddingCost {
		c.budget.CoarsenLimits()
	}
	c.extraPadding = cutPadding
	for index := range c.candidates {
		candidate := &c.candidates[index]
		candidate.rank = ledger.GetRank(candidate.task)
		candidate.canReschedule, candidate.canLoseProfile = true, true
	}
	c.resolveOvercommit()
}

// resolveOvercommit changes candidates until the plan fits, and reports whether it does.
func (c *cellPlan) resolveOvercommit() bool {
	var conflicting []*preemptionCandidate
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.canReschedule && c.isInOvercommit(candidate) {
			candidate.key = ledger.NewSheddingKey(candidate.task, candidate.rank)
			conflicting = append(conflicting, candidate)
		}
	}
	slices.SortStableFunc(conflicting, func(a, b *preemptionCandidate) int { return a.key.Compare(b.key) })
	compareRank := func(candidate *preemptionCandidate, rank ledgerpb.Rank) int { return cmp.Compare(candidate.rank, rank) }
	ordinaryIndex, _ := slices.BinarySearchFunc(conflicting, ledger.RankExcessBatch, compareRank)
	criticalIndex, _ := slices.BinarySearchFunc(conflicting, ledger.RankCritical, compareRank)
	c.revokeReservations(conflicting[:ordinaryIndex])
	c.dropTasks(conflicting[:ordinaryIndex])
	for _, group := range [][]*preemptionCandidate{conflicting[ordinaryIndex:criticalIndex], conflicting[criticalIndex:]} {
		c.revokeReservations(group)
		c.postponeTasks(group)
		c.dropTasks(group)
	}
	if _, found := c.budget.FindOvercommit(c.now); found {
		return false
	}
	for _, isRunning := range []bool{true, false} {
		for _, candidate := range slices.Backward(conflicting) {
			if candidate.isChanged && candidate.isRunning == isRunning {
				c.restoreCandidate(candidate)
			}
		}
	}
	return true
}

func (c *cellPlan) isInOvercommit(candidate *preemptionCandidate) bool {
	return slices.ContainsFunc(candidate.profile, c.hasConflict)
}

func (c *cellPlan) hasConflict(grant timeline.Grant) bool {
	shortfall, _ := c.budget.FindConflict(grant)
	return shortfall.IsFound()
}

// relieveOvercommit calls yield for each candidate of group that is selected and in an overcommit, until the plan fits.
func (c *cellPlan) relieveOvercommit(group []*preemptionCandidate, isSelected func(*preemptionCandidate) bool, yield func(*preemptionCandidate)) {
	_, isOvercommitted := c.budget.FindOvercommit(c.now)
	for _, candidate := range group {
		if isOvercommitted && isSelected(candidate) && c.isInOvercommit(candidate) {
			yield(candidate)
			_, isOvercommitted = c.budget.FindOvercommit(c.now)
		}
	}
}

func (c *cellPlan) setProfile(candidate *preemptionCandidate, profile []timeline.Grant) {
	c.budget.RemoveProfile(candidate.profile)
	c.budget.AddProfile(profile)
	candidate.profile, candidate.isChanged = profile, true
}

func (c *cellPlan) revokeReservations(group []*preemptionCandidate) {
	c.relieveOvercommit(group, func(candidate *preemptionCandidate) bool { return !candidate.isRunning }, func(candidate *preemptionCandidate) { c.setProfile(candidate, nil) })
}

// dropOption is what dropTasks compares of a candidate.
type dropOption struct {
	candidate *preemptionCandidate
	// order is lower for a lower class, then for a lower priority, and then for a job that may be suspended.
	order       int
	loss, power int64
}

// dropTasks takes the profile from running candidates until none that can lose it is in an overcommit.
func (c *cellPlan) dropTasks(group []*preemptionCandidate) {
	step, isOvercommitted := c.budget.FindOvercommit(c.now)
	if !isOvercommitted {
		return
	}
	options := c.listDropOptions(group)
	for ; isOvercommitted && len(options) > 0; step, isOvercommitted = c.budget.FindOvercommit(step.Start) {
		excess := max(-step.Free().Power, -step.Free().Heat)
		victimIndex, lowestLossPerWatt := 0, int64(Never)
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
func (c *cellPlan) listDropOptions(group []*preemptionCandidate) (options []dropOption) {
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
func (c *cellPlan) dropCandidate(candidate *preemptionCandidate) {
	_, overcommit := c.findFirstOvercommit(candidate.profile)
	c.setProfile(candidate, preemption.TruncateProfile(candidate.profile, overcommit.Start))
	candidate.isDropped = true
}

// estimateLoss returns the work that a running candidate risks with its profile.
// What it could not take to another cell counts twice, because fewer outcomes preserve it.
func (c *cellPlan) estimateLoss(candidate *preemptionCandidate) int64 {
	if candidate.isRelocatable {
		return relocationLoss
	}
	kind := lifecycle.InterruptionMove
	if candidate.task.Spec.Exec != nil && candidate.task.Spec.ForbidSuspension && (len(c.incoming) == 0 || !preemption.CanSave(c.now, candidate.task)) {
		kind = lifecycle.InterruptionFence
	}
	return 1 + ledger.EstimateWorkDone(candidate.task, c.now) + lifecycle.EstimateLostWork(c.now, candidate.task, kind)
}

// restoreCandidate gives a changed candidate its original profile if that fits again,
// or else any profile if it has none, and counts what remains.
func (c *cellPlan) restoreCandidate(candidate *preemptionCandidate) {
	c.budget.RemoveProfile(candidate.profile)
	c.budget.AddProfile(candidate.original)
	changed := candidate.profile
	candidate.profile = candidate.original
	if !c.isInOvercommit(candidate) {
		candidate.isChanged = false
		return
	}
	c.setProfile(candidate, changed)
	c.changedCount++
	if candidate.isDropped && candidate.rank != ledger.RankLease {
		c.refitCandidate(candidate, 0)
	}
	if candidate.isDropped {
		c.countLoss(candidate, c.estimateLoss(candidate))
	}
}

// countLoss adds the work that a candidate loses to the plan's totals.
func (c *cellPlan) countLoss(candidate *preemptionCandidate, work int64) {
	c.droppedWork += work
	if !candidate.isRelocatable && (candidate.rank > ledger.RankDominant && c.rank != ledger.RankCritical || candidate.rank == c.rank) {
		c.droppedPeerWork += work
	}
}

// listRevisions returns the next revisions of the candidates that the plan has changed.
func (c *cellPlan) listRevisions() []*ledgerpb.Task {
	var tasks []*ledgerpb.Task
	for index := range c.candidates {
		if candidate := &c.candidates[index]; candidate.isChanged {
			tasks = append(tasks, c.reviseCandidate(candidate))
		}
	}
	return tasks
}

// newClaim returns the claim of the incoming task, or else of the cell's limits, with the quantities of report.
func (c *cellPlan) newClaim(report lifecycle.Cause) preemption.Claim {
	if c.rank == ledgerpb.Rank_RANK_UNSPECIFIED {
		return preemption.Claim{Cause: preemption.CauseLimit, Report: report.WithReason(umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED)}
	}
	return preemption.Claim{Cause: preemption.CausePreemption, BeneficiaryID: c.incomingID, Report: report.WithReason(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)}
}

func (c *cellPlan) reviseCandidate(candidate *preemptionCandidate) *ledgerpb.Task {
	if ledger.IsStarted(candidate.task) && candidate.task.Cell != c.cell.name {
		return lifecycle.WithoutMove(candidate.task)
	}
	task := lifecycle.CopyTask(candidate.task)
	task.Rank = max(candidate.rank, ledger.RankExcessBatch)
	if candidate.eviction != nil {
		c.reviseEvictedCandidate(candidate, task)
		return task
	}
	c.budget.RemoveProfile(candidate.profile)
	claim := c.newClaim(findShortfall(&c.budget, candidate.original[0].Start, task))
	c.budget.AddProfile(candidate.profile)
	if !candidate.isRunning || len(candidate.profile) == 0 && task.Spec.ForbidSuspension && !ledger.HasJobExited(task) {
		preemption.Evict(c.now, task, claim)
		return task
	}
	lifecycle.ReplaceProfile(c.now, task, candidate.profile)
	if lifecycle.ComputeRemainingWork(c.now, task) == 0 {
		// Only padding was left, and the exit report is on its way.
		return task
	}
	if candidate.isDropped {
		preemption.RecordClaim(c.now, task, claim)
	}
	// If it is too late for a deferral, the next Tick moves the task or rejects it.
	if len(candidate.profile) > 0 || c.now < lifecycle.ComputeExpiry(task) || c.now >= lifecycle.ComputeLatestStart(task) {
		preemption.DeferOrStop(c.now, task, claim)
	}
	return task
}
