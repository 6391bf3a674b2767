package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// IsSlowed reports whether the task's job is throttled or suspended at now.
func IsSlowed(task *ledgerpb.Task, now int64) bool {
	return IsStarted(task) && task.Move == nil && !HasJobExited(task) && FindSegment(GetProfile(task), now).GetPower() < task.Spec.Power
}
