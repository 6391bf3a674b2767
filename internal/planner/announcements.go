package planner

import (
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// announceChanges decides each accepted task of the transaction again whose decision does not describe its new profile.
// The ledger refuses such a record, and whatever has changed the profile need not know the rule.
func (p *Planner) announceChanges(transaction *ledgerpb.Transaction) {
	now := transaction.Time
	for _, task := range transaction.Tasks {
		if task.Cell == "" || ledger.IsFinished(task) || !ledger.IsAccepting(task.Decision.GetOutcome()) {
			continue
		}
		var old *ledgerpb.Task
		if task.Revision > 1 {
			old = p.state.Task(task.Id)
		}
		if ledger.FindUnlistedChange(now, old, task) == umbrav1.ChangeKind_CHANGE_KIND_UNSPECIFIED && !ledger.IsSilentlySlowed(now, old, task) {
			continue
		}
		previous := task.Decision
		lifecycle.DecideTask(now, task, findChangeCause(old, task))
		if previous.Version != old.GetDecision().GetVersion() { // No client has seen it.
			task.Decision.Version, task.Decision.Verdict = previous.Version, previous.Verdict
		}
		if lifecycle.GetReservationEnd(task) <= now {
			keepAcceptance(now, old, task.Decision, lifecycle.GetReservationEnd(old))
		}
	}
}

// findChangeCause returns why the profile of task differs from that of old.
func findChangeCause(old, task *ledgerpb.Task) lifecycle.Cause {
	var cause lifecycle.Cause
	switch {
	case task.Decision.Version != old.GetDecision().GetVersion():
		cause = lifecycle.GetCause(task)
	case task.Eviction != nil && !proto.Equal(task.Eviction, old.Eviction):
		cause = preemption.GetClaim(task).Report
	}
	return cause.OrElse(lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_REBALANCED})
}

// keepAcceptance makes decision, a new deferral of a job that has lost the whole profile of old, an acceptance with a suspension until end.
// Whatever took the profile has not deferred the job, since it is expected to exit, to leave with its save, or to be moved or rejected at once.
func keepAcceptance(now int64, old *ledgerpb.Task, decision *ledgerpb.Decision, end int64) {
	decision.Outcome, decision.WindowStart = umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES, old.Decision.WindowStart
	decision.WindowEnd = max(now, decision.WindowStart)
	decision.Changes = []*ledgerpb.DecisionChange{{Kind: umbrav1.ChangeKind_CHANGE_KIND_PLANNED_SUSPENSION, Granted: end - now}}
}
