package planner

import (
	"cmp"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A quota limits a tenant in the whole cluster, and a shard enforces its share.
// A tenant's share of the default quota is even, and needs no record, until it
// falls short. The servers then give the tenant shares of its own, and move them to where they are needed.
const (
	// maxListedShortfalls bounds the listed tenants that have no shares.
	maxListedShortfalls = 256
	// maxListedTenantsWithShares keeps the tenants that have used up their totals from displacing the others.
	maxListedTenantsWithShares = 32
	// shortfallLifetime is for how many milliseconds a refused request counts as waiting.
	shortfallLifetime = 10_000
)

// DefaultStorageQuota bounds the bytes of one tenant's artifacts.
const DefaultStorageQuota = 1 << 40

// NoTasks is a share of no live tasks, since 0 selects the default. The other
// limits need no such value: their least share, 1, is too small to use.
const NoTasks = -1

// shortfallIndex holds the last shortfall of each tenant that has had one.
type shortfallIndex = btree.Map[string, shortfall]

type shortfall struct {
	time int64
	// storageBytes is the size of a refused artifact, and taskCount is 1 after a refused task.
	storageBytes, taskCount int64
}

// AddQuotaDefaults returns the cluster-wide limits that apply under policy to a tenant that has the quota own, which may be nil.
func AddQuotaDefaults(own *ledgerpb.Quota, policy *ledgerpb.Policy) *ledgerpb.Quota {
	shared := policy.DefaultQuota
	return &ledgerpb.Quota{
		Tenant:        own.GetTenant(),
		RunningPower:  cmp.Or(own.GetRunningPower(), shared.GetRunningPower()),
		ReservedWork:  cmp.Or(own.GetReservedWork(), shared.GetReservedWork()),
		CriticalPower: cmp.Or(own.GetCriticalPower(), shared.GetCriticalPower()),
		Weight:        cmp.Or(own.GetWeight(), shared.GetWeight(), 1),
		LiveTasks:     cmp.Or(own.GetLiveTasks(), shared.GetLiveTasks(), ledger.DefaultLiveTasks),
		StorageBytes:  cmp.Or(own.GetStorageBytes(), shared.GetStorageBytes(), DefaultStorageQuota),
	}
}

// ComputeEvenShare returns one shard's part of a default limit. It is 0, for no limit, only if the limit is.
func ComputeEvenShare(limit int64, policy *ledgerpb.Policy) int64 {
	if policy.ShardCount <= 1 || limit == 0 {
		return limit
	}
	return max(1, limit/int64(policy.ShardCount))
}

// computeEvenTaskShare returns one shard's part of the default limit on live tasks.
func computeEvenTaskShare(policy *ledgerpb.Policy) int64 {
	return cmp.Or(cmp.Or(policy.DefaultQuota.GetLiveTasks(), ledger.DefaultLiveTasks)/int64(max(1, policy.ShardCount)), NoTasks)
}

// getTotalQuota returns the limits up to which the tenant's share can grow.
func (p *Planner) getTotalQuota(name string) *ledgerpb.Quota {
	own := p.state.Quota(name)
	return AddQuotaDefaults(cmp.Or(own.GetTotal(), own), p.state.Policy())
}

// noteShortfall records that the tenant's share has refused the amounts in refused, or has only made a task wait.
func (p *Planner) noteShortfall(name string, refused shortfall) {
	if _, isNoted := p.shortfalls.Get(name); p.state.Policy().ShardCount > 1 && (!isNoted || refused != shortfall{}) {
		recent := p.getRecentShortfall(name)
		p.shortfalls.Set(name, shortfall{p.getTime(), cmp.Or(refused.storageBytes, recent.storageBytes), cmp.Or(refused.taskCount, recent.taskCount)})
	}
}

func (p *Planner) getRecentShortfall(name string) shortfall {
	if last, _ := p.shortfalls.Get(name); p.getTime()-last.time < shortfallLifetime {
		return last
	}
	return shortfall{}
}

// ListQuotaLimitedTenants returns tenants that this shard's share has held back. One without shares of its
// own is listed until it gets them. Any other is listed once, or while a refusal counts as waiting.
func (p *Planner) ListQuotaLimitedTenants() (names []string) {
	var tenantsWithShares []string
	p.shortfalls.Scan(func(name string, _ shortfall) bool {
		if p.state.Quota(name).GetTotal() == nil {
			names = append(names, name)
		} else {
			tenantsWithShares = append(tenantsWithShares, name)
		}
		return len(names) < maxListedShortfalls
	})
	for _, name := range tenantsWithShares {
		if recent := p.getRecentShortfall(name); recent.storageBytes+recent.taskCount == 0 {
			p.shortfalls.Delete(name)
		}
	}
	return append(names, tenantsWithShares[:min(len(tenantsWithShares), maxListedTenantsWithShares)]...)
}

// CheckStorageQuota returns the refusal of an artifact that exceeds this shard's share, or nil.
func (p *Planner) CheckStorageQuota(name string, usedBytes, sizeBytes int64) *ledgerpb.Result {
	total := p.getTotalQuota(name).StorageBytes
	switch share := cmp.Or(p.state.Quota(name).GetStorageBytes(), ComputeEvenShare(total, p.state.Policy())); {
	case usedBytes+sizeBytes <= share:
		return nil
	case usedBytes+sizeBytes > total:
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_STORAGE_QUOTA, "size_bytes=%d exceeds the storage quota: %d of %d bytes are used", sizeBytes, usedBytes, total)
	default:
		p.noteShortfall(name, shortfall{storageBytes: sizeBytes})
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_EXHAUSTED, "size_bytes=%d exceeds this shard's share of the storage quota: %d of %d bytes are used; the share grows if other shards have unused quota",
			sizeBytes, usedBytes, share)
	}
}

// maxMeasuredWaiters bounds the work of MeasureTenant.
const maxMeasuredWaiters = 1024

// ListQuotaWaiters returns the first tasks that wait for the tenant's quota, except those that alone exceed its total.
// An overrunning job has no priority.
func (p *Planner) ListQuotaWaiters(name string) []*ledgerpb.QuotaUse {
	owner := p.getTenant(name)
	return p.listQuotaWaiters(owner, p.findFirstClaimant(p.getTime(), owner))
}

// listQuotaWaiters is ListQuotaWaiters, in which claimant, which may be nil, has a placement.
func (p *Planner) listQuotaWaiters(owner *tenant, claimant *waiter) (uses []*ledgerpb.QuotaUse) {
	for _, id := range p.listBlockedOverruns(owner) {
		uses = append(uses, p.describeQuotaWaiter(p.state.Task(id), 0, false))
	}
	if owner.demoted == nil {
		return uses
	}
	for entry, count := owner.demoted.list.first, 0; entry != nil && count < maxMeasuredWaiters; entry, count = entry.next, count+1 {
		if w := entry.waiter; w.tier == tierOverQuota && !w.isAboveQuota {
			uses = append(uses, p.describeQuotaWaiter(p.state.Task(w.id), w.rank, w == claimant))
		}
	}
	return uses
}

func (p *Planner) describeQuotaWaiter(task *ledgerpb.Task, rank int64, hasPlacement bool) *ledgerpb.QuotaUse {
	use := &ledgerpb.QuotaUse{Power: task.Spec.Power, Work: toMicrojoules(computeQuotaWork(task)), Duration: Never, HasStarted: true}
	if getQuotaPriority(task) != overrunPriority {
		use.Duration, use.Priority, use.Rank, use.HasStarted = task.Spec.Duration, task.Spec.Priority, rank, mayOvertakeQuotaWaiters(task)
		use.Slack, use.HasPlacement = lifecycle.ComputeExpiry(task)-p.getTime(), hasPlacement
	}
	return use
}

// ListQuotaHolders returns at most maxBackfillCount of the tenant's tasks that can yield their quota, in the order in which they do.
func (p *Planner) ListQuotaHolders(now int64, name string) (uses []*ledgerpb.QuotaUse) {
	if holders := p.getTenant(name).quotaHolders; holders != nil {
		holders.Scan(func(holder quotaHolder) bool {
			uses = append(uses, &ledgerpb.QuotaUse{Power: holder.power, Work: toMicrojoules(holder.work), Duration: holder.end - now,
				YieldOrder: int32(holder.order), IsOverrunning: holder.isOverrunning()})
			return len(uses) < maxBackfillCount
		})
	}
	return uses
}

// MeasureTenant returns, as the fields of a Quota, what a tenant's tasks count
// against its quota, and what the first of those that wait for quota would add.
func (p *Planner) MeasureTenant(name string) (held, waiting *ledgerpb.Quota) {
	owner := p.getTenant(name)
	var power, work int64
	for _, use := range p.listQuotaWaiters(owner, nil) {
		power, work = power+use.Power, work+use.Work/1000
	}
	held = &ledgerpb.Quota{RunningPower: owner.reserved.Power, CriticalPower: owner.critical.Power, ReservedWork: toMicrojoules(owner.reservedWork), LiveTasks: owner.countQuotaTasks()}
	refused := p.getRecentShortfall(name)
	return held, &ledgerpb.Quota{RunningPower: power, ReservedWork: toMicrojoules(work), LiveTasks: refused.taskCount, StorageBytes: refused.storageBytes}
}
