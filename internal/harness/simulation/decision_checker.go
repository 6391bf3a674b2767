package simulation

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// maxUnannouncedLoss is the milliseconds of run time that a job may lose without a decision, and that an acceptance may omit.
const maxUnannouncedLoss = 3_000

// checkDecisionContent checks that the decision of task, which replaces old, describes it.
func (l *ledgerChecker) checkDecisionContent(old, task *ledgerpb.Task) {
	decision, isNew := task.Decision, task.Decision.GetVersion() != old.GetDecision().GetVersion()
	if !ledger.IsAccepting(decision.GetOutcome()) {
		if isNew && decision.GetReason() == umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET {
			l.cluster.Failf("P1: task %d does not run, although it is within budget: {%v}", task.Id, decision)
		}
		return
	}
	if task.Phase != ledgerpb.Phase_PHASE_ACTIVE && task.Phase != ledgerpb.Phase_PHASE_SAVING {
		return
	}
	if isNew {
		l.checkListedChanges(task)
		return
	}
	previous, profile := ledger.GetProfile(old), ledger.GetProfile(task)
	if old.Epoch != task.Epoch || ledger.FindSegment(profile, l.time).GetPower() >= ledger.FindSegment(previous, l.time).GetPower() {
		return
	}
	end := previous[len(previous)-1].End
	if len(profile) > 0 && profile[len(profile)-1].End > l.time {
		end = min(end, profile[len(profile)-1].End)
	}
	if lostTime := (ledger.SumWork(previous, l.time, end) - ledger.SumWork(profile, l.time, end)) / task.Spec.Power; lostTime > maxUnannouncedLoss {
		l.cluster.Failf("P1: %v has lost %d ms of run time without a decision", taskSummary{task}, lostTime)
	}
}

func (l *ledgerChecker) checkListedChanges(task *ledgerpb.Task) {
	isListed := func(kind umbrav1.ChangeKind) bool {
		return slices.ContainsFunc(task.Decision.Changes, func(change *ledgerpb.DecisionChange) bool { return change.Kind == kind })
	}
	work, end := task.WorkDone, int64(0)
	for _, segment := range task.Reservation {
		if end = segment.End; end > l.time && segment.Power < task.Spec.Power && !isListed(umbrav1.ChangeKind_CHANGE_KIND_REDUCED_POWER) {
			l.cluster.Failf("P1: %v is accepted with an unlisted power=%d", taskSummary{task}, segment.Power)
		}
		work += segment.Power * max(0, segment.End-max(segment.Start, task.WorkTime))
	}
	if end > l.time && task.Move == nil && work/task.Spec.Power+maxUnannouncedLoss < task.Spec.Duration && !isListed(umbrav1.ChangeKind_CHANGE_KIND_SHORTER_DURATION) {
		l.cluster.Failf("P1: %v is accepted with an unlisted run time of %d ms", taskSummary{task}, work/task.Spec.Power)
	}
}
