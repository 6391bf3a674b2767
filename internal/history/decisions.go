package history

import (
	"slices"
	"time"
)

// checkDecisions checks the committed revisions against each other, and against the calls that could cause them (P1).
func (t *taskChecker) checkDecisions() {
	previous := &Revision{TaskRecord: TaskRecord{Status: Status{State: StatePending}}}
	for index, revision := range t.Revisions {
		at, decision := revision.Received, revision.Decision
		if revision.State == "" || decision.Outcome == "" || decision.Reason == "" {
			t.report(RuleDecisionMissing, at, "revision %d has state %q, outcome %q and reason %q",
				revision.Revision, revision.State, decision.Outcome, decision.Reason)
		}
		if revision.Revision != previous.Revision+1 {
			t.report(RuleVersionOrder, at, "revision %d follows revision %d", revision.Revision, previous.Revision)
		}
		if decision != previous.Decision && decision.Version != previous.Decision.Version+1 {
			t.report(RuleVersionOrder, at, "decision %+v follows decision %+v", decision, previous.Decision)
		}
		if decision != previous.Decision && !decision.isReasonConsistent() {
			t.report(RuleFalseReason, at, "decision %d (%s) has reason %s with requested=%v and available=%v of %q",
				decision.Version, decision.Outcome, decision.Reason, decision.Requested, decision.Available, decision.Resource)
		}
		if previous.IsFinished() && !t.isRequeue(previous, revision) {
			t.report(RuleChangeAfterFinish, at, "revision %d in state %s follows the final state %s", revision.Revision, revision.State, previous.State)
		}
		if revision.IsFinished() && len(revision.GetProfile())+len(revision.MoveReservation) > 0 {
			t.report(RuleChangeAfterFinish, at, "the task keeps a reservation in state %s", revision.State)
		}
		if index > 0 && revision.Shard != previous.Shard {
			t.report(RuleConflictingShards, at, "shards %d and %d both decided the task", previous.Shard, revision.Shard)
		}
		t.checkCause(previous, revision)
		previous = revision
	}
}

// isReasonConsistent reports whether the reason agrees with its quantities and with the outcome.
// Every code but WITHIN_BUDGET states that its resource, if it names one, has less available than requested.
func (d Decision) isReasonConsistent() bool {
	isShortfall := d.Available < d.Requested
	if d.Reason == "REASON_CODE_WITHIN_BUDGET" {
		return !isShortfall && d.Outcome != OutcomeRejected
	}
	return isShortfall || d.Resource == ""
}

// checkCause checks that a change that needs a call or a decision had one.
func (t *taskChecker) checkCause(previous, revision *Revision) {
	requireCall := func(method Method, change string) {
		if !slices.ContainsFunc(t.Calls, func(call *Call) bool {
			// A call that was answered with an earlier revision has had its effect. An approval lasts.
			isSpent := method != MethodApprove && call.Reply != nil && call.Reply.Revision < revision.Revision
			return call.Method == method && !isSpent && call.Invoked <= revision.Received && (call.Code == CodeOK || call.Code == CodeUnanswered)
		}) {
			t.report(RuleUnrequestedChange, revision.Received, "the task was %s without a %s call", change, method)
		}
	}
	if previous.Revision == 0 {
		requireCall(MethodSubmit, "created")
	}
	if revision.State == StateCancelled {
		requireCall(MethodCancel, "cancelled")
	}
	if !revision.IsStarted() || previous.IsStarted() {
		return
	}
	if !revision.Decision.IsAccepting() {
		t.report(RuleUnrequestedChange, revision.Received, "the task was started under the outcome %s", revision.Decision.Outcome)
	}
	if threshold := t.run.ApprovalThreshold; threshold > 0 && t.FirstSubmit != nil && t.FirstSubmit.Request.Power > threshold {
		requireCall(MethodApprove, "started above the approval threshold")
	}
}

// checkReplies checks that every reply shows committed state (P1, P5), and that the final read has the task (P1).
func (t *taskChecker) checkReplies() {
	finalReadCount := 0
	for _, call := range t.Calls {
		if call.Method == MethodFinalRead {
			finalReadCount++
		}
		if call.Reply != nil {
			t.checkReply(call)
		} else if call.Code == CodeOK && len(call.Decisions) == 0 {
			t.report(RuleDecisionMissing, call.Returned, "%s succeeded without a decision", call.Method)
		}
		for index, decision := range call.Decisions {
			if decision.Version != uint64(index+1) {
				t.report(RuleVersionOrder, call.Returned, "list_decisions has version %d at index %d", decision.Version, index)
			} else if findFirst(t.Revisions, func(revision *Revision) bool { return revision.Decision == decision }) == nil {
				t.report(RuleConflictingReply, call.Returned, "list_decisions has %+v, which was not committed", decision)
			}
		}
	}
	// A task that an unanswered call created after the end may or may not be listed.
	isDue := len(t.Revisions) > 0 && (t.Revisions[0].Received <= t.run.End.Time || t.FirstSubmit != nil && t.FirstSubmit.Reply != nil)
	if finalReadCount > 1 || isDue && finalReadCount == 0 && len(t.run.End.Errors) == 0 {
		t.report(RuleAcknowledgedLost, t.run.End.Time, "the final listing has the task %d times", finalReadCount)
	}
}

func (t *taskChecker) checkReply(call *Call) {
	reply := call.Reply
	committed := findFirst(t.Revisions, func(revision *Revision) bool { return revision.Revision == reply.Revision })
	if committed == nil {
		t.report(RuleAcknowledgedLost, call.Returned, "%s returned revision %d, which no watcher got", call.Method, reply.Revision)
		return
	}
	// A started task alternates between running and suspended without a commit.
	isSameState := reply.State == committed.State || reply.IsStarted() && committed.IsStarted()
	if !isSameState || reply.Decision != committed.Decision || reply.Cell != committed.Cell || reply.Epoch != committed.Epoch {
		t.report(RuleConflictingReply, call.Returned, "%s returned %+v, but the ledger committed %+v", call.Method, *reply, committed.Status)
	}
}

// checkDeadline checks that the task was not left waiting at its deadline (P4).
func (t *taskChecker) checkDeadline() {
	for index, revision := range t.Revisions {
		outcome := revision.Decision.Outcome
		if revision.IsFinished() || outcome != OutcomeDeferred && outcome != OutcomeNeedsApproval {
			continue
		}
		deadline := t.findDeadline(revision)
		due := extendPastOutages(t.run.getOutages(revision.Shard), deadline)
		waitedUntil := t.run.End.Time
		if index+1 < len(t.Revisions) {
			waitedUntil = min(waitedUntil, t.run.getDecisionTime(t.Revisions[index+1].Position))
		}
		if waitedUntil > due {
			t.report(RuleOverdue, deadline, "decision %d (%s) still stood %v after the deadline", revision.Decision.Version, outcome, waitedUntil-deadline)
			return
		}
	}
}

// getCommitTime returns the time by which the transaction is known to have committed. Ledger time alone says only when it was planned.
func (p Position) getCommitTime() time.Duration { return max(p.Time, p.Received) }

// getDecisionTime returns the commit time. A failover on a busy host can delay a decision that was
// planned in time, so within GracePeriod of a server's fault, up to GracePeriod of that delay does not count.
func (r *Run) getDecisionTime(p Position) time.Duration {
	hasFault := func(server string) bool { return r.hasFault(server, Interval{p.Time - GracePeriod, p.Received}) }
	if int(p.Shard) < len(r.Shards) && slices.ContainsFunc(r.Shards[p.Shard], hasFault) {
		return max(p.Time, p.Received-GracePeriod)
	}
	return p.getCommitTime()
}
