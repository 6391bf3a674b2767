package simulation

import (
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// cancelTask makes one call that cancels the task of r.
func (w *fleetWorkload) cancelTask(r *request) {
	command := &ledgerpb.Command{TaskCall: &ledgerpb.TaskCall{Tenant: r.key.Tenant, Id: 1 + w.Random.Uint64N(1<<62)}, Kind: &ledgerpb.Command_Cancel{Cancel: r.key}}
	w.findOwner(r, w.drawView(), func(owner *ledgerChecker) {
		owner.openCancellations[r.key.RequestId]++
		w.callAboutTask(r, owner, command, func(result *ledgerpb.Result) {
			owner.openCancellations[r.key.RequestId]--
			w.scheduleDelayedAttempt(owner, command, result)
		})
	})
}

// scheduleDelayedAttempt delivers command again, seconds after its call has succeeded with result.
func (w *fleetWorkload) scheduleDelayedAttempt(shard *ledgerChecker, command *ledgerpb.Command, result *ledgerpb.Result) {
	if result.Refusal != ledgerpb.Refusal_REFUSAL_NONE {
		return
	}
	w.Schedule(w.DrawDuration(time.Second, 10*time.Second), func() {
		w.counters["delayed attempts"]++
		w.execute(clientHost, shard, command, func(*ledgerpb.Result) {})
	})
}

// checkCancellation checks that a task is cancelled only with its group, or by a call that has no answer yet.
func (l *ledgerChecker) checkCancellation(task *ledgerpb.Task) {
	if task.Status == ledgerpb.Status_STATUS_CANCELLED && l.openCancellations[task.RequestId] == 0 && l.cancelledAt[task.Spec.GetPipeline().GetGroup()] == 0 {
		l.cluster.Failf("P1: %s was cancelled without an open call", task.RequestId)
	}
}

// checkApproval checks that a task that was submitted or requeued above the approval threshold starts only after an approval.
func (l *ledgerChecker) checkApproval(old, task *ledgerpb.Task) {
	if !isLive(old) {
		l.heldRequests[task.RequestId] = l.policy.GetApprovalThreshold() > 0 && task.Spec.GetPower() > l.policy.GetApprovalThreshold()
	}
	if task.Status != ledgerpb.Status_STATUS_STARTED || old.GetStatus() == task.Status || !l.heldRequests[task.RequestId] {
		return
	}
	if l.cluster.counters["starts after an approval"]++; !l.approvedRequests[task.RequestId] {
		l.cluster.Failf("P1: %s started above the approval threshold without an approval", task.RequestId)
	}
}
