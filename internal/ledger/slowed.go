package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// IsSlowed reports whether the task's job is throttled or suspended at now.
func IsSlowed(task *ledgerpb.Task, now int64) bool {
	return isPlannedBelow(task, now, task.Spec.GetPower()) && !AwaitsStart(task, now) && !awaitsResult(task, now)
}

// IsUnpowered reports whether the task's job has no power at now. Unlike IsSlowed, it also holds before and after the planned run of a dispatch.
func IsUnpowered(task *ledgerpb.Task, now int64) bool { return isPlannedBelow(task, now, 1) }

func isPlannedBelow(task *ledgerpb.Task, now, power int64) bool {
	return IsStarted(task) && task.Move == nil && !HasJobExited(task) && FindSegment(GetProfile(task), now).GetPower() < power
}

// awaitsResult reports whether the planned run of a job whose cell can be out of contact has ended without a report.
func awaitsResult(task *ledgerpb.Task, now int64) bool {
	profile := GetProfile(task)
	return GetDispatch(task) != nil && IsAccepting(task.Decision.Outcome) && (len(profile) == 0 || profile[len(profile)-1].End <= now)
}
