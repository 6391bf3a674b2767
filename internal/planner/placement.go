package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// search finds the cell on which a task finishes first. It stops at the first
// cell that grants the request as it was made.
type search struct {
	planner    *Planner
	now        int64
	task       *ledgerpb.Task
	demand     timeline.Demand
	isExcluded func(*ledger.Cell) bool

	// best has the profile in planner.scratch.best. It is nil if no cell fits.
	best     *cellEntry
	bestCost int64
	// firstHost is the first cell that could host the task, and blockingCause why the first other one could not.
	firstHost     *cellEntry
	blockingCause lifecycle.Cause
}

func (p *Planner) newSearch(now int64, task *ledgerpb.Task) search {
	return search{planner: p, now: now, task: task, demand: p.newDemand(now, task, lifecycle.ComputeRemainingWork(now, task)), bestCost: Never}
}

// searchCells searches preferredCells and then the pools that the task allows.
func (s *search) searchCells(preferredCells []string) {
	fleet, spec := &s.planner.fleet, s.task.Spec
	isUnconstrained := len(preferredCells)+len(spec.Platforms) == 0 && fleet.findSelection(spec) == nil && spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL
	if cell := fleet.continuePlacementBatch(s.now); isUnconstrained && cell != nil && s.probeCell(cell) {
		return
	}
	fleet.rankCells(s.now)
	for _, name := range preferredCells {
		cell := fleet.cells.Get(name)
		if cell != nil && ledger.IsOnAllowedPlatform(cell.Record, spec) && s.probeCell(cell) {
			return
		}
	}
	if len(preferredCells) > 0 && s.best != nil && s.getProfile()[0].Start == s.demand.Start {
		return
	}
	isForNow := s.demand.LatestStart == s.now
	// For a small task in a long backlog the cells are alike, so a busy planner takes the best of a few.
	probedCount, sufficientCount := 0, probeCount
	if s.planner.costRate.perMillisecond > busyCostRate/2 && !s.planner.isBacklogShort() && !fleet.isLarge(spec) {
		sufficientCount = backlogProbeCount
	}
	fleet.sampleCells(s.now, s.task, s.getProbeCount(isForNow), isForNow, func(cell *cellEntry) bool {
		probedCount++
		return s.probeCell(cell) || s.best != nil && probedCount >= sufficientCount
	})
	if isUnconstrained {
		fleet.placementBatch = placementBatch{cell: s.best, time: s.now}
	}
}

// getProbeCount returns how many cells a search tries. In a long backlog, cells offer their free load to the waiters at once, so a search finds little.
func (s *search) getProbeCount(isForNow bool) int {
	if isForNow && !s.planner.isBacklogShort() && s.task.StartedAt == 0 && s.task.Spec.Priority != umbrav1.Priority_PRIORITY_CRITICAL {
		return backlogProbeCount
	}
	return probeCount
}

// probeCell tries the cell, and reports whether no other can be better.
func (s *search) probeCell(cell *cellEntry) bool {
	p, spec := s.planner, s.task.Spec
	if s.isExcluded != nil && s.isExcluded(cell.Cell) {
		return false
	}
	if blockingCause, isBlocked := p.checkHost(s.task, cell); isBlocked {
		s.blockingCause = cmp.Or(s.blockingCause, blockingCause)
		return false
	}
	if s.demand.LatestStart > s.now && s.task.Cell != cell.name && !ledger.IsStarted(s.task) && cell.TaskCount() >= maxTasksForAdvanceReservation {
		s.blockingCause = lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_INSUFFICIENT_JOB_SLOTS, umbrav1.Resource_RESOURCE_JOB_SLOTS, 1, 0)
		return false
	}
	if s.firstHost == nil {
		s.firstHost = cell
	}
	if p.fleet.isHeldFromTask(s.now, s.task, cell, false) || p.fleet.isHeldFromReservation(s.now, s.task, cell) {
		return false
	}
	if _, isBlocked := p.replicas.CheckLinks(s.now, s.task, cell.Cell); isBlocked {
		return false
	}
	demand := s.demand
	p.adaptDemand(s.now, s.task, &demand, cell)
	demand.End = min(demand.End, s.bestCost-1)
	profile, found := p.fitDemand(s.now, s.task, cell, &demand)
	if !found || p.yieldsToOverrun(s.now, s.task, cell, &demand, profile) || p.losesWindowInGap(s.now, s.task, cell, profile[0].Start) {
		return false
	}
	if profile[0].Start > s.now && p.avoidsGap(profile[0].Start, s.task, cell) {
		return false
	}
	cost := getEnd(profile)
	isIdeal := len(profile) == 1 && profile[0].Start == demand.Start && profile[0].Load.Power == spec.Power
	if spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL && cell.criticalPower > 0 &&
		cell.criticalPower+spec.Power > cell.countedLimit.Power/100*maxCriticalCellPercent {
		cost, isIdeal = cost+2, false
	}
	if p.fleet.isMismatch(spec, cell) {
		cost, isIdeal = cost+1, false
	}
	if cell.HasLeases() && p.displacesLease(s.now, cell, &demand, profile) {
		cost, isIdeal = cost+4, false
	}
	if cost < s.bestCost {
		s.best, s.bestCost = cell, cost
		if lifecycle.GetStopReserve(spec) > 0 {
			p.addStopReserve(s.now, s.task, cell, p.getBudget(s.now, s.task, cell), &demand, profile)
		}
		p.scratch.best, p.scratch.profile = p.scratch.profile, p.scratch.best
	}
	return isIdeal
}

// getProfile returns the profile on s.best. It is valid until the next search.
func (s *search) getProfile() []timeline.Grant { return s.planner.scratch.best }

// getDelayedProfile is getProfile, with the wait for the saves of the leases that the profile ends. Its results are those of delayProfileForSaves.
func (s *search) getDelayedProfile() ([]timeline.Grant, bool) {
	if s.planner.revocableCount == 0 {
		return s.getProfile(), true
	}
	demand := s.demand
	s.planner.adaptDemand(s.now, s.task, &demand, s.best)
	return s.planner.delayProfileForSaves(s.now, s.task, s.best, demand, s.getProfile())
}

// displacesLease reports whether profile, a fit of demand on cell, takes something from a lease there.
func (p *Planner) displacesLease(now int64, cell *cellEntry, demand *timeline.Demand, profile []timeline.Grant) bool {
	budget := &p.scratch.budget
	cell.CopyLeasedBudget(budget, now)
	return !budget.CanReserve(demand.GetOccupation(profile)) || slices.ContainsFunc(profile, func(grant timeline.Grant) bool { return !budget.CanReserve(grant) })
}

// getBudget returns the cell's timeline without the task's own reservation. An overrunning
// task displaces nothing, so its budget also has the leases. It is valid until the next call.
func (p *Planner) getBudget(now int64, task *ledgerpb.Task, cell *cellEntry) *timeline.Timeline {
	hasLeases := cell.HasLeases() && ledger.IsOverrunning(task) && (task.Cell != cell.name || task.Lease == nil)
	if task.Cell != cell.name && task.Move == nil && !hasLeases {
		return &cell.Timeline
	}
	p.scratch.budget.CopyFrom(&cell.Timeline, now)
	ledger.AddReservations(&p.scratch.budget, task, cell.name, -1)
	if hasLeases {
		preemption.AddPrecedingLeases(&p.scratch.budget, now, cell.Cell, task)
	}
	return &p.scratch.budget
}

// fitProfile is fitDemand, and adds the task's stop reserve.
func (p *Planner) fitProfile(now int64, task *ledgerpb.Task, cell *cellEntry, demand *timeline.Demand) ([]timeline.Grant, bool) {
	profile, found := p.fitDemand(now, task, cell, demand)
	if found && lifecycle.GetStopReserve(task.Spec) > 0 {
		p.addStopReserve(now, task, cell, p.getBudget(now, task, cell), demand, profile)
	}
	return profile, found
}

// fitDemand returns a profile for demand on the cell, in place of the task's
// own reservation there. It is valid until the next call.
func (p *Planner) fitDemand(now int64, task *ledgerpb.Task, cell *cellEntry, demand *timeline.Demand) ([]timeline.Grant, bool) {
	p.committer.AddCost(1)
	budget := p.getBudget(now, task, cell)
	profile, found := p.fitAroundDrains(cell, budget, demand, p.scratch.profile)
	if found && cell.ReservedDevices > 0 {
		demand, profile, found = p.addDeviceDrainLoss(now, task, cell, budget, demand, profile)
	}
	if found && yieldsToShortenedJobs(now, task, cell, profile[0].Start) {
		later := *demand
		later.Start = profile[0].Start
		profile, found = p.fitAroundDrains(cell, p.addShortenedJobs(p.getBudget(now, task, cell), cell), &later, profile)
	}
	p.scratch.profile = profile
	if !found || demand.Footprint.Get(timeline.Slots) == 0 {
		return profile, found
	}
	_, isOccupied := p.checkOccupancy(now, task, cell, demand.GetOccupation(profile))
	return profile, !isOccupied
}

// addDeviceDrainLoss returns a copy of demand with the work that profile, its fit in budget, loses to the drains of the cell's devices, and a fit of that.
// If there is none, only a started task that nothing covers keeps profile, since that is all that it can get.
func (p *Planner) addDeviceDrainLoss(now int64, task *ledgerpb.Task, cell *cellEntry, budget *timeline.Timeline, demand *timeline.Demand, profile []timeline.Grant) (*timeline.Demand, []timeline.Grant, bool) {
	loss := preemption.ListDrains(now, cell.Cell, task).EstimateLoss(now, cell.Cell, task, profile, budget, false)
	if loss == 0 {
		return demand, profile, true
	}
	longer := *demand
	longer.Work += loss
	if longerProfile, found := p.fitAroundDrains(cell, budget, &longer, nil); found {
		return &longer, longerProfile, true
	}
	return demand, profile, ledger.IsStarted(task) && lifecycle.ComputeUncoveredWork(task) > 0
}

// FindPlacement returns a placement for remainingWork of task that starts at or
// after earliestStart, within its tenant's quota, trying preferredCells first. isExcluded may be nil.
func (p *Planner) FindPlacement(now int64, task *ledgerpb.Task, remainingWork, earliestStart int64,
	preferredCells []string, isExcluded func(*ledger.Cell) bool,
) (lifecycle.Placement, bool) {
	if _, isBlocked := p.checkQuota(task, p.getTenant(task.Tenant)); isBlocked {
		return lifecycle.Placement{}, false
	}
	return p.findFreePlacement(now, task, remainingWork, earliestStart, preferredCells, isExcluded)
}

// findFreePlacement is FindPlacement for a task that has its quota.
func (p *Planner) findFreePlacement(now int64, task *ledgerpb.Task, remainingWork, earliestStart int64,
	preferredCells []string, isExcluded func(*ledger.Cell) bool,
) (lifecycle.Placement, bool) {
	search := p.newSearch(now, task)
	search.demand, search.isExcluded = p.newDemand(max(now, earliestStart), task, remainingWork), isExcluded
	search.searchCells(preferredCells)
	if search.best == nil {
		return lifecycle.Placement{}, false
	}
	profile, found := search.getDelayedProfile()
	if !found {
		return lifecycle.Placement{}, false
	}
	return lifecycle.Placement{Cell: search.best.Cell, Profile: lifecycle.ToSegments(profile)}, true
}

// listPreferredCells returns the cells that hold the task's resume point, or else those that its spec prefers or that have its inputs.
func (p *Planner) listPreferredCells(task *ledgerpb.Task) []string {
	if points := ledger.GetPoints(task); len(points) > 0 {
		return points[len(points)-1].Holders
	}
	if !ledger.HasData(task.Checkpoint.GetContent()) {
		if len(task.Spec.Cells) > 0 {
			return task.Spec.Cells
		}
		return p.replicas.ListCellsWithInputs(task)
	}
	var names []string
	for _, replica := range p.state.Object(task.Id).GetReplicas() {
		if p.state.HasCopy(replica) {
			names = append(names, replica.Cell)
		}
	}
	return names
}

// assignProfile gives task, a new record, the profile on cell, and starts it if the profile begins now.
func (p *Planner) assignProfile(now int64, task *ledgerpb.Task, cell *cellEntry, profile []timeline.Grant) {
	if ledger.IsStarted(task) {
		lifecycle.ReplaceProfile(now, task, profile)
		return
	}
	task.Rank = max(p.classifyTask(task, p.getTenant(task.Tenant)), ledger.RankExcessBatch)
	task.Cell, task.Reservation = cell.name, lifecycle.ToSegments(profile)
	p.replicas.PlanSaves(task, cell.Cell)
	task.StorageCells, task.Eviction = nil, nil
	if lifecycle.IsImmediate(now, profile[0].Start) || p.canDispatch(now, task, cell, profile[0].Start) {
		p.startInstance(now, task, cell)
	} else {
		p.replicas.ReserveStorage(now, task, nil)
	}
}

// startInstance issues an epoch to task, a new record with a reservation on cell.
func (p *Planner) startInstance(now int64, task *ledgerpb.Task, cell *cellEntry) {
	profiles.RefreshPrediction(p.state, task)
	start := max(now, task.Reservation[0].Start)
	task.WorkTime = start + min(p.replicas.EstimateStagingTime(task, cell.Cell), max(0, task.Spec.Deadline-start))
	task.Status = ledgerpb.Status_STATUS_STARTED
	task.Epoch = p.state.GetNextEpoch(task)
	p.addDispatch(now, task, cell, start)
	if task.StartedAt == 0 {
		task.StartedAt = start
	}
}
