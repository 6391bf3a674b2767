// Package quota keeps a tenant within its limits on any number of shards.
//
// A quota is a bounded counter. Each shard enforces its share, an Account, without asking another. A donor commits
// a gift first, and only from free quota. The receiver then copies the donor's cumulative counter. So the shares never sum to
// more than the total, whichever commands are lost, repeated or reordered, and however many servers send them.
//
// Servers read a report from each available shard, and send the commands of PlanSteps.
// A shard applies them with Merge and Give. The package is pure, like the planner.
package quota

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// OverrunPriority is the priority with which an overrunning job holds quota and waits for it.
const OverrunPriority = umbrav1.Priority_PRIORITY_UNSPECIFIED

// Account is a tenant's quota on one shard. It is valid until the tenant's record or the policy changes.
type Account struct {
	// Total limits the tenant in the whole cluster, and Share on this shard.
	Total, Share ledger.QuotaAmount
	// Weight is the tenant's part of contended capacity, relative to other tenants.
	Weight int64

	state  *ledger.State
	tenant string
	record *ledgerpb.Quota
}

// NewAccount returns the tenant's present account.
func NewAccount(state *ledger.State, tenant string) Account {
	record, policy := state.Quota(tenant), state.Policy()
	return Account{
		Total: ledger.ComputeQuotaTotal(record, policy), Share: ledger.ComputeQuotaShare(record, policy),
		Weight: ledger.AddQuotaDefaults(record, policy.DefaultQuota).Weight, state: state, tenant: tenant, record: record,
	}
}

// IsLimited reports whether the tenant has a limit on its power, its work or its devices.
func (a *Account) IsLimited() bool {
	return min(a.Total[ledger.QuotaPower], a.Total[ledger.QuotaWork], a.Total[ledger.QuotaDevices]) != ledger.UnlimitedQuota
}

// GetHeld returns what the tenant's tasks and artifacts hold on this shard.
func (a *Account) GetHeld() ledger.QuotaAmount { return a.state.GetHeldQuota(a.tenant) }

// GetFree returns what a request of priority may add to GetHeld. It is negative where the tenant holds more than it may take.
func (a *Account) GetFree(priority umbrav1.Priority) ledger.QuotaAmount {
	limit := a.Share
	for _, ceiling := range a.record.GetCeilings() {
		if priority <= ceiling.MaxPriority {
			limit = limit.Min(ledger.DecodeQuotaAmount(ceiling.Limit))
		}
	}
	return limit.Minus(a.GetHeld())
}

// GetDemand returns the quota for which the task waits. For a new instance that includes the energy to create or restore
// its state. If the total cannot cover that too, no wait would help, and the task needs only its work.
func (a *Account) GetDemand(task *ledgerpb.Task) ledger.QuotaAmount {
	demand := ledger.GetQuotaDemand(task)
	if total := a.Total[ledger.QuotaWork]; total != ledger.UnlimitedQuota && !ledger.IsStarted(task) && !ledger.IsOverrunning(task) {
		if work := timeline.MulDiv(task.Spec.Power, max(0, lifecycle.GetPaddingTime(task)-ledger.UnchargedPadding), 1000); work <= total-demand[ledger.QuotaWork] {
			demand[ledger.QuotaWork] += work
		}
	}
	return demand
}

// FindExcess returns the limit that a reservation for task at priority would exceed, if the tenant also held extraHeld.
func (a *Account) FindExcess(task *ledgerpb.Task, priority umbrav1.Priority, extraHeld ledger.QuotaAmount) (lifecycle.Cause, bool) {
	if !a.IsLimited() {
		return lifecycle.Cause{}, false
	}
	return DescribeExcess(a.GetDemand(task), a.GetFree(priority).Minus(extraHeld))
}

// CanGrow reports whether other shards have a part of the tenant's power or work.
func (a *Account) CanGrow() bool { return !selectReservable(a.Total.ExcessOver(a.Share)).IsZero() }

// HasClaim reports whether the servers are reclaiming quota for a waiter of this shard.
func (a *Account) HasClaim() bool { return a.record.GetHasClaim() }

// NeedsBalance reports whether the shard holds more than its share, or has a restriction that only the servers lift.
func (a *Account) NeedsBalance() bool {
	return len(a.record.GetCeilings()) > 0 || !a.GetHeld().ExcessOver(a.Share).IsZero()
}

// DescribeExcess returns the cause of a wait if the power, the devices or the work of demand exceed free.
func DescribeExcess(demand, free ledger.QuotaAmount) (lifecycle.Cause, bool) {
	const reason = umbrav1.ReasonCode_REASON_CODE_QUOTA_EXCEEDED
	if power, freePower := demand[ledger.QuotaPower], free[ledger.QuotaPower]; power > freePower {
		return lifecycle.NewCause(reason, umbrav1.Resource_RESOURCE_POWER, power, max(0, freePower)), true
	}
	if devices, freeDevices := demand[ledger.QuotaDevices], max(0, free[ledger.QuotaDevices]); devices > freeDevices {
		return lifecycle.NewCause(reason, umbrav1.Resource_RESOURCE_DEVICES, devices, freeDevices), true
	}
	if work, freeWork := demand[ledger.QuotaWork], max(0, free[ledger.QuotaWork]); work > freeWork {
		return lifecycle.NewCause(reason, umbrav1.Resource_RESOURCE_ENERGY, ledger.ToMicrojoules(work), ledger.ToMicrojoules(freeWork)), true
	}
	return lifecycle.Cause{}, false
}

// selectReservable returns the dimensions of amount for which a task waits: its power, its work and its devices.
func selectReservable(amount ledger.QuotaAmount) ledger.QuotaAmount {
	return ledger.QuotaAmount{ledger.QuotaPower: amount[ledger.QuotaPower], ledger.QuotaWork: amount[ledger.QuotaWork], ledger.QuotaDevices: amount[ledger.QuotaDevices]}
}
