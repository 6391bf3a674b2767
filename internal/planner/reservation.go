package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// displacementProbeCount bounds the cells on which one attempt tries to make room.
const displacementProbeCount = 8

// outlook is the result of an attempt to reserve a profile for a task.
type outlook struct {
	isReserved bool
	// displaced holds the next revisions of the tasks that made room.
	displaced []*ledgerpb.Task
	// Without a reservation, obstacle is why, and [start, end) is the best window found, or zero.
	obstacle   cause
	start, end int64
}

// checkPolicy returns why the task may not get a reservation now, whatever is free.
func (p *Planner) checkPolicy(task *ledgerpb.Task, owner *tenant) (cause, bool) {
	if p.state.Policy().AdmissionPaused && task.StartedAt == 0 {
		return cause{reason: umbrav1.ReasonCode_REASON_CODE_ADMISSION_PAUSED}, true
	}
	return p.checkQuota(task, owner)
}

// reserveTask gives task, a new record that is pending and has no reservation,
// a reservation and a decision if it can. It changes no state.
func (p *Planner) reserveTask(now int64, task *ledgerpb.Task, owner *tenant) outlook {
	if why, isBlocked := p.checkPolicy(task, owner); isBlocked {
		return outlook{obstacle: why}
	}
	search := p.newSearch(now, task)
	search.run(p.listPreferredCells(task))
	profile := search.getProfile()
	startsOnTime := search.best != nil && profile[0].Start == search.demand.Start
	if !startsOnTime {
		if rank := p.classify(task, owner); rank == classCritical {
			if displaced, found := p.reserveByDisplacement(now, task, rank); found {
				return outlook{isReserved: true, displaced: displaced}
			}
		}
	}
	if search.best == nil {
		return search.describeOutlook()
	}
	why := p.findObstacle(now, task, search.best, isAsRequested(now, task, profile))
	p.assignProfile(now, task, search.best, profile)
	decideWithCause(now, task, why)
	return outlook{isReserved: true}
}

// describeOutlook returns the outlook of a task that stays without a reservation after the search.
func (s *search) describeOutlook() outlook {
	switch {
	case s.best != nil:
		profile := s.getProfile()
		return outlook{obstacle: s.planner.findObstacle(s.now, s.task, s.best, false), start: profile[0].Start, end: getEnd(profile)}
	case s.emptiest != nil:
		return outlook{obstacle: s.planner.findObstacle(s.now, s.task, s.emptiest, false)}
	case s.obstacle.reason != umbrav1.ReasonCode_REASON_CODE_UNSPECIFIED:
		return outlook{obstacle: s.obstacle}
	}
	return outlook{obstacle: cause{reason: umbrav1.ReasonCode_REASON_CODE_NO_ELIGIBLE_CELL}}
}

// reserveByDisplacement gives task, a new record, a profile and a decision on
// the cell where making room costs least. It returns the tasks that make room.
func (p *Planner) reserveByDisplacement(now int64, task *ledgerpb.Task, rank class) ([]*ledgerpb.Task, bool) {
	var best *cellPlan
	p.sampleCells(now, task, displacementProbeCount, func(cell *cellEntry) bool {
		if _, isBlocked := p.checkHost(task, cell); isBlocked {
			return false
		}
		if plan := p.newCellPlan(now, cell); plan.makeRoom(task, rank) && (best == nil || plan.cost < best.cost) {
			best = plan
		}
		return best != nil && best.cost < lossCost
	})
	if best == nil {
		return nil, false
	}
	return best.admit(task), true
}

// continueTask gives task, a new record of a started task that its reservation
// no longer covers, a covering profile on its own cell if it can.
func (p *Planner) continueTask(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode) ([]*ledgerpb.Task, bool) {
	cell, owner := p.fleet.cells[task.Cell], p.getTenant(task.Tenant)
	if _, isBlocked := p.checkQuota(task, owner); isBlocked {
		return nil, false
	}
	var displaced []*ledgerpb.Task
	demand := p.newCellDemand(now, task, cell)
	profile, found := p.fitProfile(now, task, cell, &demand)
	if !found {
		plan := p.newCellPlan(now, cell)
		if !plan.makeRoom(task, p.classify(task, owner)) {
			return nil, false
		}
		profile, displaced = plan.incoming, plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_PREEMPTED)
	}
	replaceProfile(now, task, profile)
	p.decide(now, task, reason)
	return displaced, true
}

// moveTask starts to move a started task to the cell where it finishes first, and reports whether it has.
func (p *Planner) moveTask(now int64, task *ledgerpb.Task) bool {
	if _, isBlocked := p.checkQuota(task, p.getTenant(task.Tenant)); isBlocked ||
		!p.custodian.isConnected(task.Cell) || now < p.custodian.moveRetryTimes[task.Id] {
		return false
	}
	target, found := p.findPlacement(now, task, computeRemainingWork(now, task), now, p.listPreferredCells(task),
		func(cell *ledger.Cell) bool { return cell.Record.Name == task.Cell })
	return found && p.custodian.startMove(now, task, target, umbrav1.ReasonCode_REASON_CODE_REBALANCED)
}
