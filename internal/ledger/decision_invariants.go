package ledger

import (
	"errors"
	"fmt"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// ErrUntrueDecision is the error of a record whose decision does not describe it.
var ErrUntrueDecision = errors.New("the decision does not describe the task")

// Margins, in milliseconds.
const (
	// maxUnlistedTime bounds the suspension and the missing run time that an acceptance need not list. It exceeds the padding of a start.
	maxUnlistedTime = 1_000
	// maxSilentSlowdown bounds the run time that a job may lose without a decision. That much may be padding, while its exit is in transit.
	maxSilentSlowdown = 3_000
)

// checkDecisionContent requires that each change of a task's grant is a decision, and that a wait or a rejection names an obstacle.
func checkDecisionContent(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) error {
	if !transaction.ChecksDecisions {
		return nil
	}
	if decision := task.Decision; decision.Version != old.GetDecision().GetVersion() && !IsAccepting(decision.Outcome) && !NamesObstacle(decision.Reason) {
		return fmt.Errorf("outcome=%s with reason=%s: %w", decision.Outcome, decision.Reason, ErrUntrueDecision)
	}
	if kind := FindUnlistedChange(transaction.Time, old, task); kind != umbrav1.ChangeKind_CHANGE_KIND_UNSPECIFIED {
		return fmt.Errorf("decision version=%d does not list %s: %w", task.Decision.Version, kind, ErrUntrueDecision)
	}
	if IsSilentlySlowed(transaction.Time, old, task) {
		return fmt.Errorf("the job is slowed under decision version=%d: %w", task.Decision.Version, ErrUntrueDecision)
	}
	return nil
}

// NamesObstacle is false for the reasons that say that a task has what it needs.
func NamesObstacle(reason umbrav1.ReasonCode) bool {
	return reason != umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET && reason != umbrav1.ReasonCode_REASON_CODE_RESERVATION_EXTENDED
}

func hasSameProfile(old, task *ledgerpb.Task) bool {
	return old != nil && slices.EqualFunc(GetProfile(old), GetProfile(task), func(a, b *ledgerpb.Segment) bool {
		return a.Start == b.Start && a.End == b.End && a.Power == b.Power
	})
}

// ComputeReservedDuration returns the run time that the task has had and has reserved, and whether that is short of its declared duration.
// A lease promises none, and the target of a move has the rest.
func ComputeReservedDuration(task *ledgerpb.Task) (duration int64, isShort bool) {
	if task.Lease != nil || task.Move.GetTarget() != "" {
		return 0, false
	}
	duration = (task.WorkDone + SumWork(task.Reservation, task.WorkTime, timeline.Forever)) / max(1, task.Spec.Power)
	return duration, duration+maxUnlistedTime < task.Spec.Duration
}

// FindUnlistedChange returns a way in which the profile of task differs from its request although its acceptance does not say so, or 0.
// It also returns 0 if task has the profile and the decision of old, which may be nil, or if only padding is left.
func FindUnlistedChange(now int64, old, task *ledgerpb.Task) umbrav1.ChangeKind {
	decision, segments := task.Decision, GetProfile(task)
	if len(segments) == 0 || segments[len(segments)-1].End <= now || !IsAccepting(decision.GetOutcome()) || HasJobExited(task) ||
		decision.Version == old.GetDecision().GetVersion() && (hasSameProfile(old, task) || EstimateWorkDone(task, now) >= ComputeTotalWork(task)) {
		return umbrav1.ChangeKind_CHANGE_KIND_UNSPECIFIED
	}
	isThrottled, suspendedTime, previousEnd := false, int64(0), now
	if !IsStarted(task) || AwaitsStart(task, now) {
		previousEnd = segments[0].Start
	}
	for _, segment := range segments {
		if segment.End > now {
			isThrottled = isThrottled || segment.Power < task.Spec.Power
			suspendedTime += max(0, segment.Start-max(now, previousEnd))
		}
		previousEnd = segment.End
	}
	_, isShort := ComputeReservedDuration(task)
	for _, change := range [...]struct {
		kind      umbrav1.ChangeKind
		isPresent bool
	}{
		{umbrav1.ChangeKind_CHANGE_KIND_REDUCED_POWER, isThrottled},
		{umbrav1.ChangeKind_CHANGE_KIND_PLANNED_SUSPENSION, suspendedTime > maxUnlistedTime},
		{umbrav1.ChangeKind_CHANGE_KIND_LEASED_POWER, IsBorrowing(task)},
		{umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION, isShort},
	} {
		if change.isPresent && !slices.ContainsFunc(decision.Changes, func(listed *ledgerpb.DecisionChange) bool { return listed.Kind == change.kind }) {
			return change.kind
		}
	}
	return umbrav1.ChangeKind_CHANGE_KIND_UNSPECIFIED
}

// IsSilentlySlowed reports whether task keeps the instance and the acceptance of old, which may be nil, although it grants over maxSilentSlowdown less run time.
// A lease promises no window, so it must also have less power at once. The decision of a stopped job follows the answer of its cell.
func IsSilentlySlowed(now int64, old, task *ledgerpb.Task) bool {
	if !IsStarted(old) || !IsStarted(task) || task.Decision.GetVersion() != old.Decision.GetVersion() || task.Epoch != old.Epoch ||
		!IsAccepting(task.Decision.GetOutcome()) || IsStopping(task) || HasJobExited(task) {
		return false
	}
	previous, segments := GetProfile(old), GetProfile(task)
	if len(previous) == 0 || hasSameProfile(old, task) || task.Lease != nil && FindSegment(segments, now).GetPower() >= FindSegment(previous, now).GetPower() {
		return false
	}
	end := previous[len(previous)-1].End
	if count := len(segments); count > 0 && segments[count-1].End > now && EstimateWorkDone(task, timeline.Forever) >= ComputeTotalWork(task) {
		end = min(end, segments[count-1].End) // The job needs no more.
	}
	return end > now && SumWork(previous, now, end)-SumWork(segments, now, end) > maxSilentSlowdown*task.Spec.Power
}
