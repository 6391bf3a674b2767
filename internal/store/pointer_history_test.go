package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPointersToUnfinishedTasksAreNoHistory(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.NewMem()})
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{HistoryLimit: 1_000}})
	for index := range 20 {
		f.putTask("tenant", fmt.Sprint(index), ledgerpb.Status_STATUS_FORWARDED)
	}
	f.expectFullTenants("without a finished task")
}

func TestPointersAreBoundedUntilARetentionAfterTheirDeadlines(t *testing.T) {
	const retention, deadline, limit = 80_000, 100_000_000, 10_000
	policy := &ledgerpb.Policy{TaskRetention: retention, HistoryLimit: limit}
	usages, limiter := &usageTable{totals: map[string]*usageTotal{}}, historyLimiter{liveTaskLimits: map[string]int64{}}
	limiter.recordQuota(&ledgerpb.Quota{Tenant: "large", LiveTasks: 1, Total: &ledgerpb.Quota{LiveTasks: 2 * ledger.DefaultLiveTasks}})
	for _, tenant := range []string{"default", "large"} {
		usage := usages.updateTotal(tenant)
		for index := range int64(1000) {
			pointer := &ledgerpb.Task{Status: ledgerpb.Status_STATUS_FORWARDED, Spec: &ledgerpb.Spec{Deadline: deadline - index*retention}}
			addHistory(usage, pointer, ledger.DefaultLiveTasks/1000*pointerBytesPerLiveTask, 0, retention)
		}
		if len(usage.Pointers) > 50 {
			t.Errorf("the pointers have %d periods, expected at most 50", len(usage.Pointers))
		}
	}
	for _, now := range []int64{0, 100 * retention, 2 * deadline} {
		if limiter.updateFullTenants(usages, policy, now); limiter.fullTenants["default"] != (now < deadline) || limiter.fullTenants["large"] {
			t.Errorf("full tenants at time=%d are %v", now, limiter.fullTenants)
		}
	}
}
