package ledger

import (
	"cmp"
	"strings"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// UnchargedPadding is how many milliseconds at full power a reservation may have beyond its task's work, outside the
// energy quota. It covers the fixed padding of a start, so that a task whose work equals the quota stays within it.
const UnchargedPadding = 200

// HoldsQuota reports whether task, which may be nil, has a reservation on its cell or on the target of its move.
func HoldsQuota(task *ledgerpb.Task) bool {
	return len(task.GetReservation()) > 0 || len(task.GetMove().GetReservation()) > 0
}

// GetQuotaDemand returns the power and the work that task needs of its tenant's quota. Its padding takes only what is free besides.
func GetQuotaDemand(task *ledgerpb.Task) QuotaAmount {
	work := ComputeTotalWork(task)
	if task.Spec.MayOverrun {
		work -= task.ExtraWork // The energy quota does not limit an overrun.
	}
	return QuotaAmount{QuotaPower: task.Spec.Power, QuotaDevices: task.Spec.Resources.GetThousandths(), QuotaWork: max(0, work-task.WorkDone) / 1000}
}

// GetReservedQuota returns what the reservation of task, which may be nil, holds.
func GetReservedQuota(task *ledgerpb.Task) QuotaAmount {
	if !HoldsQuota(task) {
		return QuotaAmount{}
	}
	amount := GetQuotaDemand(task)
	if !IsOverrunning(task) {
		reservedWork := SumWork(task.Reservation, task.WorkTime, timeline.Forever) - task.Spec.Power*UnchargedPadding
		amount[QuotaWork] = max(amount[QuotaWork], reservedWork/1000)
	}
	if task.Spec.Priority == umbrav1.Priority_PRIORITY_CRITICAL {
		amount[QuotaCriticalPower] = task.Spec.Power
	}
	return amount
}

// GetHeldQuota returns what the tenant's live tasks and artifacts count against its quota on this shard.
func (s *State) GetHeldQuota(tenant string) QuotaAmount {
	if held := s.heldQuotas.Get(tenant); held != nil {
		return *held
	}
	return QuotaAmount{}
}

// ListTenants returns the tenants with a live task or an artifact, in order of name.
func (s *State) ListTenants() []string { return s.heldQuotas.List() }

func (s *State) replaceTaskQuota(old, task *ledgerpb.Task) {
	difference := GetReservedQuota(task).Minus(GetReservedQuota(old))
	if old == nil || task == nil || old.Spec.Revision != task.Spec.Revision {
		difference[QuotaTasks] = countQuotaTasks(task) - countQuotaTasks(old)
	}
	s.addHeldQuota(cmp.Or(task, old).GetTenant(), difference)
}

// countQuotaTasks returns as how many live tasks task, which may be nil, counts.
func countQuotaTasks(task *ledgerpb.Task) int64 {
	if task == nil {
		return 0
	}
	return 1 + computeSpecWeight(task.Spec)
}

func (s *State) replaceObjectQuota(old, object *ledgerpb.Object) {
	if artifact := cmp.Or(object, old); artifact.GetName() != "" {
		s.addHeldQuota(artifact.Tenant, QuotaAmount{QuotaStorage: object.GetReservedBytes() - old.GetReservedBytes()})
	}
}

func (s *State) addHeldQuota(tenant string, difference QuotaAmount) {
	if difference.IsZero() {
		return
	}
	held := s.heldQuotas.Get(tenant)
	if held == nil {
		held = &QuotaAmount{}
		// The name may be part of a task's encoding.
		s.heldQuotas.Put(strings.Clone(tenant), held)
	}
	if *held = held.Plus(difference); held.IsZero() {
		s.heldQuotas.Delete(tenant)
	}
}
