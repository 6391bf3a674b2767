package lifecycle

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// IsHeld reports whether the task may not be placed until an approver or another task acts.
func IsHeld(task *ledgerpb.Task) bool { return IsAwaitingApproval(task) || ledger.IsBlocked(task) }

// GetTargetFinish returns the task's deadline, or the earlier time at which its consumers need it.
func GetTargetFinish(task *ledgerpb.Task) int64 {
	return min(task.Spec.Deadline, cmp.Or(task.NeededBy, task.Spec.Deadline))
}

// GetTargetLead returns by how much GetTargetFinish precedes the deadline.
func GetTargetLead(task *ledgerpb.Task) int64 { return task.Spec.Deadline - GetTargetFinish(task) }

// ComputeTargetStart is ComputeLatestStart for GetTargetFinish. It is the measure of a task's urgency.
func ComputeTargetStart(task *ledgerpb.Task) int64 {
	return ComputeLatestStart(task) - GetTargetLead(task)
}
