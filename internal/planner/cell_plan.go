package planner

import (
	"cmp"
	"iter"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// cutPadding lengthens the profiles that a cut changes, in milliseconds, for the time that the cell has enforced it by itself.
const cutPadding = 300

// cellPlan is a draft of one cell's reservations, for removing an overcommit.
// A lower limit causes one, and so does a task that is added regardless of the
// free load. The draft resolves it in order of harm:
//
//  1. It revokes reservations that have not started, which loses no work.
//  2. It throttles or suspends started tasks that still finish in time.
//  3. It takes the profile from started tasks, the least work for each watt first.
//
// Overrunning jobs yield before all others, and critical tasks after. Last, it gives back what the later
// steps made unnecessary.
type cellPlan struct {
	planner *Planner
	now     int64
	cell    *cellEntry
	budget  timeline.Timeline
	holders []holder
	// suspendedTasks are the instances without a profile.
	suspendedTasks []*ledgerpb.Task
	// grants is the storage of the holders' original profiles.
	grants []timeline.Grant
	// incoming is the profile of the task for which makeRoom made room.
	incoming []timeline.Grant
	// incomingOccupation is that task's footprint on the timeline.
	incomingOccupation timeline.Grant
	// changedCount counts the changed holders. droppedWork sums the work done by
	// those that have lost their profile, and droppedPeerWork leaves out those that rank may evict outright.
	changedCount                 int
	droppedWork, droppedPeerWork int64
	rank                         class
	// extraPadding is added to the profiles of postponed holders.
	extraPadding int64
	// graceEnd is the latest graceEnd of the holders.
	graceEnd int64
	// evictsOverruns lets forceNone take the footprint of overrunning jobs, which costs them their unsaved work.
	evictsOverruns bool
}

// holder is a task with a reservation on the cell.
type holder struct {
	task              *ledgerpb.Task
	rank              class
	original, profile []timeline.Grant
	// isRunning is false for a future reservation and for the target of a move.
	isRunning bool
	slack     int64
	// The draft may change the profile if canYield, and remove it if canLose.
	canYield, canLose bool
	// If canEvict, it may also take the footprint. eviction is the shortfall for which it has, or nil.
	canEvict bool
	eviction *timeline.Shortfall
	// A relocatable holder loses no work with its profile, because it continues on another cell.
	isRelocatable bool
	isChanged     bool
	// isDropped is set if profile no longer finishes a running holder. It keeps its original profile until graceEnd at least.
	isDropped bool
	graceEnd  int64
}

// newCellPlan returns a draft of the cell. It reuses the storage of the last one, unless keepPlan has taken that.
func (p *Planner) newCellPlan(now int64, cell *cellEntry) *cellPlan {
	return p.newCellPlanOf(now, cell, cell.Tasks())
}

// keepPlan makes the last draft valid until the next call.
func (s *scratch) keepPlan() { s.planIndex = 1 - s.planIndex }

func (p *Planner) newCellPlanOf(now int64, cell *cellEntry, cellTasks iter.Seq[*ledgerpb.Task]) *cellPlan {
	tasks := slices.AppendSeq(p.scratch.tasks[:0], cellTasks)
	p.scratch.tasks, p.scratch.prefetchSink = tasks, prefetchRecords(tasks)
	plan := &p.scratch.plans[p.scratch.planIndex]
	*plan = cellPlan{planner: p, now: now, cell: cell, budget: plan.budget, holders: plan.holders[:0], suspendedTasks: plan.suspendedTasks[:0], grants: plan.grants}
	plan.budget.CopyFrom(&cell.Timeline, now)
	grants := plan.grants[:0]
	for _, task := range tasks {
		first, isResident := len(grants), task.Cell == cell.name
		if isResident {
			grants = appendGrants(grants, task.Reservation, now)
		} else {
			move := task.Move
			grants = appendGrants(grants, move.Reservation, now)
			grants = appendGrants(grants, []*ledgerpb.Segment{{Start: move.StartedAt, End: move.ExpiresAt, Heat: move.TransferHeat}}, now)
		}
		if profile := slices.Clip(grants[first:]); len(profile) > 0 {
			plan.holders = append(plan.holders, holder{
				task: task, original: profile, profile: profile,
				isRunning: isResident && ledger.IsStarted(task), slack: task.Spec.Deadline - getEnd(profile),
			})
		} else if isResident && ledger.IsStarted(task) {
			plan.suspendedTasks = append(plan.suspendedTasks, task)
		}
	}
	plan.grants = grants
	p.effort += 1 + int64(len(plan.holders)/4)
	return plan
}

// prefetchRecords loads what a draft reads of tasks. Each loop follows one level of pointers, so its cache misses overlap.
func prefetchRecords(tasks []*ledgerpb.Task) (sink prefetch.Sink) {
	for _, task := range tasks {
		sink += prefetch.Struct(task)
	}
	for _, task := range tasks {
		sink += prefetch.Struct(task.Spec) + prefetch.Slice(task.Reservation) + prefetch.Sink(task.Decision.Version)
	}
	for _, task := range tasks {
		sink += prefetch.Sink(getReservationEnd(task))
	}
	return sink
}

// shedTo changes the draft to fit limits.
func (c *cellPlan) shedTo(limits []timeline.Limit) {
	c.budget.SetLimits(limits)
	c.extraPadding = cutPadding
	for index := range c.holders {
		holder := &c.holders[index]
		holder.rank = c.planner.classify(holder.task, c.planner.getTenant(holder.task.Tenant))
		holder.canYield, holder.canLose = true, true
	}
	c.resolveOvercommit()
}

// resolveOvercommit changes holders until the draft fits, and reports whether it does.
func (c *cellPlan) resolveOvercommit() bool {
	var candidates []*holder
	for index := range c.holders {
		if holder := &c.holders[index]; holder.canYield && c.isInOvercommit(holder) {
			candidates = append(candidates, holder)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *holder) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.task.Spec.Priority, b.task.Spec.Priority), cmp.Compare(b.slack, a.slack))
	})
	compareRank := func(h *holder, rank class) int { return cmp.Compare(h.rank, rank) }
	ordinaryIndex, _ := slices.BinarySearchFunc(candidates, classOverShare, compareRank)
	criticalIndex, _ := slices.BinarySearchFunc(candidates, classCritical, compareRank)
	c.revokeReservations(candidates[:ordinaryIndex])
	c.dropTasks(candidates[:ordinaryIndex])
	for _, group := range [][]*holder{candidates[ordinaryIndex:criticalIndex], candidates[criticalIndex:]} {
		c.revokeReservations(group)
		c.postponeTasks(group)
		c.dropTasks(group)
	}
	if _, found := c.budget.FindOvercommit(c.now); found {
		return false
	}
	for _, isRunning := range []bool{true, false} {
		for _, holder := range slices.Backward(candidates) {
			if holder.isChanged && holder.isRunning == isRunning {
				c.restoreHolder(holder)
			}
		}
	}
	return true
}

func (c *cellPlan) isInOvercommit(h *holder) bool {
	for _, grant := range h.profile {
		if shortfall, _ := c.budget.FindConflict(grant); shortfall.IsFound() {
			return true
		}
	}
	return false
}

// relieveOvercommit calls yield for each holder of group that is selected and in an overcommit, until the draft fits.
func (c *cellPlan) relieveOvercommit(group []*holder, isSelected func(*holder) bool, yield func(*holder)) {
	_, isOvercommitted := c.budget.FindOvercommit(c.now)
	for _, holder := range group {
		if isOvercommitted && isSelected(holder) && c.isInOvercommit(holder) {
			yield(holder)
			_, isOvercommitted = c.budget.FindOvercommit(c.now)
		}
	}
}

func (c *cellPlan) setProfile(h *holder, profile []timeline.Grant) {
	c.budget.RemoveProfile(h.profile)
	c.budget.AddProfile(profile)
	h.profile, h.isChanged = profile, true
}

func (c *cellPlan) revokeReservations(group []*holder) {
	c.relieveOvercommit(group, func(h *holder) bool { return !h.isRunning }, func(h *holder) { c.setProfile(h, nil) })
}

// postponeTasks refits the running holders. Only one that would otherwise lose its work gives up its finish margin.
func (c *cellPlan) postponeTasks(group []*holder) {
	c.relieveOvercommit(group, func(h *holder) bool { return h.isRunning },
		func(h *holder) { c.refitHolder(h, c.planner.margins.computeFinishMargin(h.task)) })
	c.relieveOvercommit(group, func(h *holder) bool { return h.isRunning && h.canLose && !h.isRelocatable },
		func(h *holder) { c.refitHolder(h, 0) })
}

// refitHolder gives a running holder a profile within the free load, if one ends finishMargin before its deadline.
func (c *cellPlan) refitHolder(h *holder, finishMargin int64) {
	p := c.planner
	p.effort += 2
	demand := p.newCellDemand(c.now, h.task, c.cell)
	demand.End -= finishMargin
	if finishMargin > 0 {
		demand.Work += h.task.Spec.Power * min(c.extraPadding, h.slack/16)
	}
	if h.task.Spec.MemoryBytes > 0 && len(c.incoming) > 0 {
		demand.End = min(demand.End, c.findVacancyEnd(h))
	}
	c.budget.RemoveProfile(h.profile)
	profile, found := c.budget.Fit(&demand, p.scratch.profile)
	if p.scratch.profile = profile; found {
		h.profile, h.isChanged, h.isDropped = slices.Clone(profile), true, false
	}
	c.budget.AddProfile(h.profile)
}

// dropTasks takes the profile from running holders until none that can lose it is in an overcommit.
func (c *cellPlan) dropTasks(group []*holder) {
	for len(group) > 0 {
		step, found := c.budget.FindOvercommit(c.now)
		if !found {
			return
		}
		excess := max(-step.Free().Power, -step.Free().Heat)
		getLossPerWatt := func(h *holder) int64 {
			return c.estimateLoss(h) / min(excess, h.task.Spec.Power)
		}
		var victim *holder
		for _, holder := range group {
			if holder.canLose && !holder.isDropped && c.isInOvercommit(holder) && (victim == nil || cmp.Or(
				cmp.Compare(holder.rank, victim.rank), cmp.Compare(holder.task.Spec.Priority, victim.task.Spec.Priority),
				compareBools(holder.task.Spec.ForbidSuspension, victim.task.Spec.ForbidSuspension),
				cmp.Compare(getLossPerWatt(holder), getLossPerWatt(victim))) < 0) {
				victim = holder
			}
		}
		if victim == nil {
			return
		}
		c.dropHolder(victim, step.Start)
	}
}

// dropHolder takes the profile from a running holder. One that can use the time
// until overcommitStart, to exit or to save its state, keeps that part.
func (c *cellPlan) dropHolder(h *holder, overcommitStart int64) {
	var profile []timeline.Grant
	if h.rank == classOverrun || h.task.Spec.StopGracePeriod > 0 {
		profile = truncateProfile(h.profile, max(overcommitStart, h.graceEnd))
	}
	c.setProfile(h, profile)
	h.isDropped = true
}

// truncateProfile returns a copy of the part of profile before end.
func truncateProfile(profile []timeline.Grant, end int64) []timeline.Grant {
	var truncated []timeline.Grant
	for _, grant := range profile {
		if grant.Start < end {
			grant.End = min(grant.End, end)
			truncated = append(truncated, grant)
		}
	}
	return truncated
}

// estimateLoss returns the work that a running holder risks with its profile.
// What it could not take to another cell counts twice, because fewer outcomes rescue it.
func (c *cellPlan) estimateLoss(h *holder) int64 {
	if h.isRelocatable {
		return relocationLoss
	}
	kind := interruptionMove
	if h.task.Spec.Exec != nil && h.task.Spec.ForbidSuspension && h.graceEnd == 0 {
		kind = interruptionFence
	}
	return 1 + ledger.EstimateWorkDone(h.task, c.now) + estimateLostWork(c.now, h.task, kind)
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// restoreHolder gives a changed holder its original profile if that fits again,
// or else any profile if it has none, and counts what remains.
func (c *cellPlan) restoreHolder(h *holder) {
	c.budget.RemoveProfile(h.profile)
	c.budget.AddProfile(h.original)
	changed := h.profile
	h.profile = h.original
	if !c.isInOvercommit(h) {
		h.isChanged = false
		return
	}
	c.setProfile(h, changed)
	c.changedCount++
	if h.isDropped && h.rank != classOverrun {
		c.refitHolder(h, 0)
	}
	if h.isDropped {
		c.countLoss(h, c.estimateLoss(h))
	}
}

// countLoss adds the work that a holder loses to the draft's totals.
func (c *cellPlan) countLoss(h *holder, work int64) {
	c.droppedWork += work
	if !h.isRelocatable && (h.rank > classOverShare && c.rank != classCritical || h.rank == c.rank) {
		c.droppedPeerWork += work
	}
}

// listRevisions returns the next revisions of the holders that the draft has changed.
func (c *cellPlan) listRevisions(reason umbrav1.ReasonCode) []*ledgerpb.Task {
	var tasks []*ledgerpb.Task
	for index := range c.holders {
		if holder := &c.holders[index]; holder.isChanged {
			tasks = append(tasks, c.reviseHolder(holder, reason))
		}
	}
	return tasks
}

func (c *cellPlan) reviseHolder(h *holder, reason umbrav1.ReasonCode) *ledgerpb.Task {
	if h.eviction != nil {
		return c.reviseEvictedHolder(h, reason)
	}
	if h.task.Cell != c.cell.name {
		return withoutMove(h.task)
	}
	task := copyTask(h.task)
	c.budget.RemoveProfile(h.profile)
	why := findShortfall(&c.budget, h.original[0].Start, task).withReason(reason)
	c.budget.AddProfile(h.profile)
	switch {
	case !h.isRunning || len(h.profile) == 0 && task.Spec.ForbidSuspension:
		withdrawReservation(c.now, task)
	default:
		replaceProfile(c.now, task, h.profile)
		trimOverrun(task, ledger.EstimateWorkDone(task, Never))
		if computeRemainingWork(c.now, task) == 0 {
			// Only padding was left, and the exit report is on its way.
			return task
		}
		if len(h.profile) == 0 && c.now >= computeExpiry(task) && c.now < computeLatestStart(task) {
			// It is too late for a deferral. The next Tick moves the task or rejects it.
			return task
		}
	}
	if len(task.Reservation) == 0 && c.now >= computeExpiry(task) {
		rejectTask(c.now, task, why)
	} else {
		decideWithCause(c.now, task, why)
	}
	return task
}
