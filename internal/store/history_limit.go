package store

import (
	"cmp"
	"maps"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// DefaultHistoryLimit applies when the policy sets none. It is about 20 million typical tasks.
const DefaultHistoryLimit = 8_000_000_000

const (
	// A tenant's history is counted in periods, so a task counts for up to one period after it has expired.
	periodsPerRetention = 8
	// Estimates of a task's other rows: its keys, and each decision.
	taskOverheadBytes = 64
	decisionBytes     = 64
)

// ListFullTenants returns the set of tenants whose finished tasks have reached
// the policy's history limit. The result must not be modified.
func (s *Store) ListFullTenants() map[string]bool { return *s.fullTenants.Load() }

// historyLimiter bounds the disk space that one tenant's finished tasks take within the retention.
type historyLimiter struct {
	// policy is the one by which every tenant was last checked.
	policy *ledgerpb.Policy
	// fullTenants is copied on write.
	fullTenants map[string]bool
}

// addHistory counts a task or a pointer that has just finished.
func addHistory(usage *storepb.Usage, task *ledgerpb.Task, encodedBytes int, now, retention int64) {
	byteCount := encodedBytes + 2*(len(task.Tenant)+len(task.RequestId)) + taskOverheadBytes + decisionBytes*int(ledger.CountDecisions(task.Decision.GetVersion()))
	if count := len(usage.History); count == 0 || now-usage.History[count-1].Start > retention/periodsPerRetention {
		usage.History = append(listRetainedPeriods(usage, now-retention), &storepb.HistoryPeriod{Start: now})
	}
	period := usage.History[len(usage.History)-1]
	period.Duration = now - period.Start
	period.Bytes += int64(byteCount)
}

// listRetainedPeriods omits the periods that ended before expiryTime.
func listRetainedPeriods(usage *storepb.Usage, expiryTime int64) []*storepb.HistoryPeriod {
	periods := usage.History
	for len(periods) > 0 && periods[0].Start+periods[0].Duration < expiryTime {
		periods = periods[1:]
	}
	return periods
}

// updateFullTenants checks the tenants that are full or have changed, and all of them after a change of the policy.
func (h *historyLimiter) updateFullTenants(usages *usageTable, policy *ledgerpb.Policy, now int64) {
	limit, expiryTime := cmp.Or(policy.HistoryLimit, DefaultHistoryLimit), now-getRetention(policy)
	changes := map[string]bool{}
	checkTenant := func(usage *storepb.Usage) {
		var byteCount int64
		for _, period := range listRetainedPeriods(usage, expiryTime) {
			byteCount += period.Bytes
		}
		if isFull := byteCount >= limit; isFull != h.fullTenants[usage.Tenant] {
			changes[usage.Tenant] = isFull
		}
	}
	for _, total := range usages.changed {
		checkTenant(total.Usage)
	}
	for tenant := range h.fullTenants {
		checkTenant(usages.totals[tenant].Usage)
	}
	if h.policy != policy {
		for _, total := range usages.totals {
			checkTenant(total.Usage)
		}
	}
	h.policy = policy
	if len(changes) > 0 {
		fullTenants := map[string]bool{}
		maps.Copy(fullTenants, h.fullTenants)
		maps.Copy(fullTenants, changes)
		maps.DeleteFunc(fullTenants, func(_ string, isFull bool) bool { return !isFull })
		h.fullTenants = fullTenants
	}
}
