package planner

import (
	"math"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxMeasuredWaiters bounds the work of MeasureTenant.
const maxMeasuredWaiters = 1024

// MeasureTenant returns, as the fields of a Quota, what a tenant's tasks count
// against its quota, and what the first of those that wait for quota would add.
func (p *Planner) MeasureTenant(name string) (held, waiting *ledgerpb.Quota) {
	owner := p.getTenant(name)
	var power, work int64
	if owner.demoted != nil {
		waiterCount := 0
		for entry := owner.demoted.list.first; entry != nil && waiterCount < maxMeasuredWaiters; entry = entry.next {
			if w := entry.waiter; w.tier == tierOverQuota {
				power, work = power+w.power, work+computeQuotaWork(p.state.Task(w.id))
			}
			waiterCount++
		}
	}
	toMicrojoules := func(millijoules int64) int64 { return 1000 * min(millijoules, math.MaxInt64/1000) }
	held = &ledgerpb.Quota{RunningPower: owner.reserved.Power, CriticalPower: owner.critical.Power, ReservedWork: toMicrojoules(owner.reservedWork), LiveTasks: owner.countQuotaTasks()}
	refused := p.getRecentShortfall(name)
	return held, &ledgerpb.Quota{RunningPower: power, ReservedWork: toMicrojoules(work), LiveTasks: refused.taskCount, StorageBytes: refused.storageBytes}
}
