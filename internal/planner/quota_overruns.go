package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A suspended overrunning job is in no queue. The shard lists it separately, so that the unused quota of other shards reaches it.

// maxBlockedOverruns bounds tenant.blockedOverrunIDs.
const maxBlockedOverruns = 32

// isSuspendedOverrun reports whether task, which may be nil, is an overrunning job that has no reservation and fits in its tenant's total.
func (p *Planner) isSuspendedOverrun(task *ledgerpb.Task) bool {
	if !ledger.IsStarted(task) || !ledger.IsOverrunning(task) || holdsReservation(task) || task.Move != nil || task.HasJobEnded {
		return false
	}
	_, isAboveQuota := p.checkQuotaSize(task)
	return !isAboveQuota
}

// noteBlockedOverrun observes that the share of its tenant blocks task.
func (p *Planner) noteBlockedOverrun(task *ledgerpb.Task) {
	if p.state.Policy().ShardCount <= 1 || !p.isSuspendedOverrun(task) {
		return
	}
	owner := p.getTenant(task.Tenant)
	if ids := p.listBlockedOverruns(owner); len(ids) < maxBlockedOverruns && !slices.Contains(ids, task.Id) {
		owner.blockedOverrunIDs = slices.Concat(ids, []uint64{task.Id})
	}
}

// listBlockedOverruns returns those of owner.blockedOverrunIDs that are still suspended.
func (p *Planner) listBlockedOverruns(owner *tenant) []uint64 {
	return slices.DeleteFunc(slices.Clone(owner.blockedOverrunIDs), func(id uint64) bool { return !p.isSuspendedOverrun(p.state.Task(id)) })
}
