package store

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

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
	// pointerBytesPerLiveTask bounds the pointer of a task that counts once against the limit on live tasks.
	pointerBytesPerLiveTask = 2 << 10
)

// ListFullTenants returns the set of tenants whose finished tasks have reached
// the policy's history limit, or whose pointers exceed that by more than unfinished tasks can explain. The result must not be modified.
func (s *Store) ListFullTenants() map[string]bool { return *s.fullTenants.Load() }

// historyLimiter bounds the disk space that one tenant's finished tasks take within the retention.
type historyLimiter struct {
	// policy is the one by which every tenant was last checked.
	policy *ledgerpb.Policy
	// fullTenants is copied on write.
	fullTenants map[string]bool
	// liveTaskLimits holds the cluster-wide limit of each tenant with a quota, or 0 for the default.
	liveTaskLimits map[string]int64
}

func (h *historyLimiter) recordQuota(quota *ledgerpb.Quota) {
	h.liveTaskLimits[quota.Tenant] = cmp.Or(quota.Total, quota).LiveTasks
}

func estimateHistoryBytes(task *ledgerpb.Task, encodedBytes int) int {
	if task.RequeueCount > 0 {
		encodedBytes += int(task.RequeueCount) * ledger.ReplaceSpec(task, nil).SizeVT() // The rows of tableReplacedTasks.
	}
	return encodedBytes + 2*(len(task.Tenant)+len(task.RequestId)) + taskOverheadBytes + estimateTermBytes(task) + decisionBytes*int(ledger.CountDecisions(task.Decision.GetVersion()))
}

// removeHistory undoes addHistory for a finished task that is requeued.
func removeHistory(usage *storepb.Usage, task *ledgerpb.Task) {
	for _, period := range slices.Backward(usage.History) {
		if period.Start <= task.FinishedAt+task.FinishDelay {
			period.Bytes = max(0, period.Bytes-int64(estimateHistoryBytes(task, task.SizeVT())))
			return
		}
	}
}

// addHistory counts a task or a pointer that has just finished.
func addHistory(usage *storepb.Usage, task *ledgerpb.Task, encodedBytes int, now, retention int64) {
	byteCount := estimateHistoryBytes(task, encodedBytes)
	if task.Status == ledgerpb.Status_STATUS_FORWARDED {
		addPointer(usage, int64(byteCount), max(now, task.Spec.GetDeadline()), now-retention)
		return
	}
	if count := len(usage.History); count == 0 || now-usage.History[count-1].Start > retention/periodsPerRetention {
		usage.History = append(listRetainedPeriods(usage.History, now-retention), &storepb.HistoryPeriod{Start: now})
	}
	period := usage.History[len(usage.History)-1]
	period.Duration = now - period.Start
	period.Bytes += int64(byteCount)
}

// addPointer counts a pointer in a period that ends at or after finishTime. Later periods are longer, which bounds their number.
func addPointer(usage *storepb.Usage, byteCount, finishTime, expiryTime int64) {
	width := int64(1) << bits.Len64(uint64((finishTime-expiryTime)/(2*periodsPerRetention)))
	end := finishTime | (width - 1)
	usage.Pointers = listRetainedPeriods(usage.Pointers, expiryTime)
	index, found := slices.BinarySearchFunc(usage.Pointers, end, func(period *storepb.HistoryPeriod, end int64) int { return cmp.Compare(period.Start, end) })
	if !found {
		usage.Pointers = slices.Insert(usage.Pointers, index, &storepb.HistoryPeriod{Start: end})
	}
	usage.Pointers[index].Bytes += byteCount
}

func sumRetainedBytes(periods []*storepb.HistoryPeriod, expiryTime int64) (byteCount int64) {
	for _, period := range listRetainedPeriods(periods, expiryTime) {
		byteCount += period.Bytes
	}
	return byteCount
}

// listRetainedPeriods omits the periods that ended before expiryTime.
func listRetainedPeriods(periods []*storepb.HistoryPeriod, expiryTime int64) []*storepb.HistoryPeriod {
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
		// A home does not learn when a task finishes, so its pointers have room for all the live tasks that the tenant may have.
		liveTaskLimit := max(ledger.DefaultLiveTasks, policy.DefaultQuota.GetLiveTasks(), h.liveTaskLimits[usage.Tenant])
		hasExcessPointers := (sumRetainedBytes(usage.Pointers, expiryTime)-limit)/pointerBytesPerLiveTask >= liveTaskLimit
		if isFull := hasExcessPointers || sumRetainedBytes(usage.History, expiryTime) >= limit; isFull != h.fullTenants[usage.Tenant] {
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
