package planner

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
)

// findAwaitedQuota returns a quota that the task needs, and for which a task of a higher priority waits, if there is one.
// A task that lacks the device quota waits for that alone, since no power or energy would start it.
func (t *tenant) findAwaitedQuota(task *ledgerpb.Task) (lifecycle.Cause, bool) {
	if !t.quota.IsLimited() {
		return lifecycle.Cause{}, false
	}
	higher := getQuotaPriority(task) + 1
	hasDeviceWaiter := slices.Max(t.overQuotaDeviceCounts[higher:]) > 0
	awaitsDevices := hasDeviceWaiter && t.lacksDeviceQuota(t.getFirstQuotaWaiter(), t.promotedQuota)
	isPromoting := slices.Max(t.promotedCounts[higher:]) > 0
	awaitsPower := isPromoting || hasDeviceWaiter && !awaitsDevices || !slices.Equal(t.overQuotaCounts[higher:], t.overQuotaDeviceCounts[higher:])
	if !hasDeviceWaiter && !awaitsPower || mayOvertakeQuotaWaiters(task) {
		return lifecycle.Cause{}, false
	}
	free := t.quota.Total
	for dimension, isAwaited := range [...]bool{ledger.QuotaPower: awaitsPower, ledger.QuotaWork: awaitsPower, ledger.QuotaDevices: hasDeviceWaiter || isPromoting} {
		if isAwaited && free[dimension] != ledger.UnlimitedQuota {
			free[dimension] = 0
		}
	}
	return quota.DescribeExcess(ledger.GetQuotaDemand(task), free)
}

// getFirstQuotaWaiter returns the first of the waiters in overQuotaCounts, of which the tenant has one.
func (t *tenant) getFirstQuotaWaiter() *waiter {
	entry := t.demoted.list.first
	for entry.waiter.isAboveQuota {
		entry = entry.next
	}
	return entry.waiter
}

// lacksDeviceQuota reports whether w needs more devices than the tenant's quota has free besides extraHeld.
func (t *tenant) lacksDeviceQuota(w *waiter, extraHeld ledger.QuotaAmount) bool {
	return w.devices > 0 && w.devices > t.quota.GetFree(umbrav1.Priority(w.priority)).Minus(extraHeld)[ledger.QuotaDevices]
}
