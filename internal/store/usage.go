package store

import (
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const microjoulesPerJoule = 1e6

// usageTable caches every tenant's usage row, so that an update reads nothing.
type usageTable struct {
	totals  map[string]*usageTotal
	changed []*usageTotal
}

type usageTotal struct {
	*storepb.Usage
	isChanged bool
}

func (s *Store) loadUsage() (usageTable, error) {
	table := usageTable{totals: map[string]*usageTotal{}}
	err := scanRecords(s, tableUsage, func(usage *storepb.Usage) {
		table.totals[usage.Tenant] = &usageTotal{Usage: usage}
	})
	return table, err
}

// updateTotal returns the tenant's row, which the write in progress will include.
func (u *usageTable) updateTotal(tenant string) *storepb.Usage {
	total := u.totals[tenant]
	if total == nil {
		total = &usageTotal{Usage: &storepb.Usage{Tenant: tenant}}
		u.totals[tenant] = total
	}
	if !total.isChanged {
		total.isChanged = true
		u.changed = append(u.changed, total)
	}
	return total.Usage
}

// countTask adds a finished task to the usage, multiplied by sign, and returns its tenant's row.
func (u *usageTable) countTask(task *ledgerpb.Task, sign int64) *storepb.Usage {
	usage := u.updateTotal(task.Tenant)
	switch task.Status {
	case ledgerpb.Status_STATUS_FORWARDED:
	case ledgerpb.Status_STATUS_SUCCEEDED:
		usage.SucceededTasks += sign
	case ledgerpb.Status_STATUS_FAILED:
		usage.FailedTasks += sign
	case ledgerpb.Status_STATUS_CANCELLED:
		usage.CancelledTasks += sign
	default:
		usage.RejectedTasks += sign
	}
	usage.EnergyJoules += float64(sign) * float64(task.WorkDone+task.DiscardedWork) / microjoulesPerJoule
	usage.MeasuredEnergyJoules += float64(sign) * float64(ledger.GetMeasuredEnergy(task)) / microjoulesPerJoule
	usage.TransferredBytes += sign * (task.TransferredBytes + task.Usage.GetInputBytes())
	if request := task.Spec.GetResources(); request != nil {
		runSeconds := float64(task.WorkDone+task.DiscardedWork) / float64(task.Spec.Power) / 1000
		usage.DeviceSeconds += float64(sign*request.Thousandths) / 1000 * runSeconds
	}
	usage.CpuTime += sign * task.Usage.GetCpuTime()
	usage.PeakMemoryBytes = max(usage.PeakMemoryBytes, task.Usage.GetPeakMemoryBytes())
	return usage
}

func (u *usageTable) addStorage(tenant string, deltaBytes int64) {
	if deltaBytes != 0 {
		u.updateTotal(tenant).StorageBytes += deltaBytes
	}
}

func (u *usageTable) addRows(rows *rowBuffer) {
	for _, total := range u.changed {
		rows.putRecord(makeNameKey(tableUsage, total.Tenant), total.Usage)
		total.isChanged = false
	}
	u.changed = u.changed[:0]
}

// Outcomes counts the tasks that have finished since a store was opened.
type Outcomes struct {
	ByStatus [ledgerpb.Status_STATUS_FORWARDED + 1]atomic.Uint64
	// Late counts the tasks that had started, and then were rejected, or ended after their deadline.
	Late atomic.Uint64
}

// Outcomes returns the store's counters.
func (s *Store) Outcomes() *Outcomes { return &s.outcomes }

func (o *Outcomes) countTask(task *ledgerpb.Task) {
	o.ByStatus[task.Status].Add(1)
	isLate := task.Status == ledgerpb.Status_STATUS_REJECTED || task.FinishedAt > task.Spec.GetDeadline()
	if isLate && task.StartedAt != 0 && task.Status != ledgerpb.Status_STATUS_CANCELLED {
		o.Late.Add(1)
	}
}
