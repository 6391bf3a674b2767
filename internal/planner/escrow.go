package planner

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
)

// This file connects the planner to package quota: it checks requests against a shard's share, and runs the commands that change it.

// shareTimeout is for how many milliseconds a task waits for the unused quota of other shards before it evicts.
const shareTimeout = 3_000

// checkQuota returns the quota that a first reservation for the task would exceed, if any.
func (p *Planner) checkQuota(task *ledgerpb.Task, owner *tenant) (lifecycle.Cause, bool) {
	if ledger.HoldsQuota(task) {
		return lifecycle.Cause{}, false
	}
	extraHeld := owner.promotedQuota
	if ledger.IsOverrunning(task) && !leasesQuota(task) {
		extraHeld = extraHeld.Plus(owner.getLeasedQuota())
	}
	cause, isExceeded := owner.quota.FindExcess(task, getQuotaPriority(task), extraHeld)
	if !isExceeded {
		cause, isExceeded = owner.findAwaitedQuota(task)
	}
	if isExceeded {
		p.noteShortfall(owner.name)
	}
	return cause, isExceeded
}

// limitPadding returns as many of the milliseconds of padding, for a new profile of task, as its tenant's free energy quota covers.
func (p *Planner) limitPadding(task *ledgerpb.Task, padding int64) int64 {
	if padding <= 0 {
		return padding
	}
	account := &p.getTenant(task.Tenant).quota
	if account.Total[ledger.QuotaWork] == ledger.UnlimitedQuota || ledger.IsOverrunning(task) {
		return padding
	}
	free := account.GetFree(task.Spec.Priority).Plus(ledger.GetReservedQuota(p.state.Task(task.Id))).ExcessOver(account.GetDemand(task))
	return min(padding, ledger.ToMicrojoules(free[ledger.QuotaWork])/task.Spec.Power)
}

// checkLiveTasks returns the refusal of one more live task of owner, or nil.
func (p *Planner) checkLiveTasks(owner *tenant) *ledgerpb.Result {
	freeCount := owner.quota.GetFree(umbrav1.Priority_PRIORITY_CRITICAL)[ledger.QuotaTasks]
	if freeCount > 0 {
		return nil
	}
	p.noteRefusal(owner.name, ledger.QuotaTasks, 1)
	heldCount := owner.quota.GetHeld()[ledger.QuotaTasks]
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "tenant %q has %d unfinished tasks, which count as %d by the size of their specs, limit %d",
		owner.name, owner.liveTasks, heldCount, max(0, heldCount+freeCount))
}

// CheckStorageQuota returns the refusal of an artifact that exceeds this shard's share, or nil.
func (p *Planner) CheckStorageQuota(name string, usedBytes, sizeBytes int64) *ledgerpb.Result {
	account := &p.getTenant(name).quota
	total := account.Total[ledger.QuotaStorage]
	switch share := account.GetFree(umbrav1.Priority_PRIORITY_CRITICAL).Plus(account.GetHeld())[ledger.QuotaStorage]; {
	case usedBytes+sizeBytes <= share:
		return nil
	case usedBytes+sizeBytes > total:
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_STORAGE_QUOTA, "size_bytes=%d exceeds the storage quota: %d of %d bytes are used", sizeBytes, usedBytes, total)
	default:
		p.noteRefusal(name, ledger.QuotaStorage, sizeBytes)
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "size_bytes=%d exceeds this shard's share of the storage quota: %d of %d bytes are used; the share grows if other shards have unused quota",
			sizeBytes, usedBytes, max(0, share))
	}
}

// computeShareWaitEnd returns until when a task that exceeds the share evicts no task itself, because the servers may find quota on other shards.
func (p *Planner) computeShareWaitEnd(now int64, task *ledgerpb.Task, owner *tenant) int64 {
	if !owner.quota.CanGrow() {
		return 0
	}
	waitEnd := now + shareTimeout
	if w := p.backlog.waiters[task.Id]; w != nil && w.tier == tierOverQuota && !owner.quota.HasClaim() {
		waitEnd = w.shareWaitEnd
	}
	return min(waitEnd, lifecycle.ComputeExpiry(task)-minQuotaWaitSlack)
}

// noteShortfall asks the servers to balance the tenant's shares.
func (p *Planner) noteShortfall(name string) {
	if p.state.Policy().ShardCount > 1 {
		p.shortfalls.AddTenant(name)
	}
}

// noteRefusal is noteShortfall for a refused request, which needed amount of dimension.
func (p *Planner) noteRefusal(name string, dimension int, amount int64) {
	if p.state.Policy().ShardCount > 1 {
		p.shortfalls.AddRefusal(p.getTime(), name, dimension, amount)
	}
}

// noteUnbalancedShares calls noteShortfall for each of the tenants names that needs it without a waiter.
func (p *Planner) noteUnbalancedShares(names []string) {
	for _, name := range names {
		if p.getTenant(name).quota.NeedsBalance() {
			p.noteShortfall(name)
		}
	}
}

// ListQuotaLimitedTenants returns the next of the tenants that this shard's share holds back.
func (p *Planner) ListQuotaLimitedTenants() []string {
	return p.shortfalls.ListTenants(p.getTime(), func(name string) bool {
		owner := p.getTenant(name)
		return owner.hasQuotaWaiters() || owner.quota.NeedsBalance() ||
			slices.ContainsFunc(owner.lesseeIDs, func(id uint64) bool { return lacksLeasedQuota(p.state.Task(id)) })
	})
}

// ReportQuota returns what the servers need of this shard to balance the tenant's shares.
func (p *Planner) ReportQuota(now int64, name string) *ledgerpb.QuotaReport {
	now, owner, report := max(now, p.state.Time()), p.getTenant(name), quota.NewReport(p.state, name)
	report.Held = owner.quota.GetHeld().Plus(owner.getLeasedQuota()).Encode()
	report.Refused = p.shortfalls.GetRefused(p.getTime(), name).Encode()
	report.Waiters, report.Holders = p.listQuotaWaiters(now, owner), p.listQuotaHolders(now, owner)
	return report
}

// changeQuota runs a command with set_quota, sync_quota or give_quota. A lower limit or share revokes no reservation; it binds the next ones.
func (p *Planner) changeQuota(now int64, command *ledgerpb.Command) *ledgerpb.Result {
	own, sync, give := command.GetSetQuota(), command.GetSyncQuota(), command.GetGiveQuota()
	name := cmp.Or(own.GetTenant(), sync.GetTotal().GetTenant(), give.GetTenant())
	old := quota.GetRecord(p.state, name)
	if command.ReadSequence != nil && old.Revision > *command.ReadSequence {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "the quota of %q has revision=%d, after read_sequence=%d", name, old.Revision, *command.ReadSequence)
	}
	var record *ledgerpb.Quota
	switch {
	case sync != nil:
		record = quota.Merge(p.state, sync)
	case give != nil:
		if reclaim := give.Reclaim; reclaim != nil {
			p.reclaimQuota(now, p.getTenant(name), ledger.DecodeQuotaAmount(reclaim.Limit), reclaim.MaxPriority, reclaim.Slack)
		}
		record = quota.Give(p.state, give, p.state.GetHeldQuota(name).Plus(p.getTenant(name).getLeasedQuota()))
	default:
		record = quota.SetLimits(p.state, now, own)
	}
	if proto.Equal(record, old) {
		return commit.EmptyResult
	}
	transaction := p.committer.NewTransaction(now)
	record.Revision = transaction.Sequence
	transaction.Quotas, transaction.RestoresGifts = []*ledgerpb.Quota{record}, len(sync.GetReceivedByPeers()) > 0
	if old.Revision == 0 {
		for _, key := range quota.ListObsoleteSettings(p.state, name) {
			transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: key, Revision: transaction.Sequence})
		}
	}
	return p.committer.CommitResult(transaction, commit.EmptyResult)
}
