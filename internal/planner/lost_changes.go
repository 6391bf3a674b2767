package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// repeatLostPublication treats previous, the cell's record from before a restore or nil, as a delayed publication.
func (p *Planner) repeatLostPublication(now int64, current, previous *ledgerpb.Cell) {
	if ledger.ComparePublications(previous.GetTelemetry(), current.Telemetry) <= 0 {
		return
	}
	lost := previous.Telemetry
	observed := ledger.GetObservation(lost)
	telemetry := &ledgerpb.Telemetry{
		PublisherIncarnation: lost.PublisherIncarnation, Sequence: lost.Sequence, ValidUntil: lost.ValidUntil,
		PowerLimit: observed.Power, HeatLimit: observed.Heat, SafetyPower: lost.SafetyPower, SafetyHeat: lost.SafetyHeat,
		RatedPower: lost.RatedPower, RatedHeat: lost.RatedHeat, BackplaneBytesPerSecond: lost.BackplaneBytesPerSecond,
		TransferHeat: lost.TransferHeat, Degraded: lost.Degraded, InEclipse: lost.InEclipse,
	}
	// An expired publication takes over no cell, so with a name it would be refused after a lost handover.
	if lost.ValidUntil > now {
		telemetry.Publisher = lost.Publisher
	}
	publication := &ledgerpb.Publication{Cell: current.Name, Platform: current.Platform, Telemetry: telemetry, Forecast: previous.Limits}
	p.publishTelemetry(now, &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{publication}}, nil)
}

// recordNotices records the notices of the lost part of the history, and repeats the updates that cannot end a task.
func (p *Planner) recordNotices(now int64, notices []*ledgerpb.TaskNotice) error {
	for _, notice := range notices {
		old := p.state.Task(notice.TaskId)
		if !p.replicas.IsLostSequence(notice.Sequence) || old == nil && p.replicas.IsLostSequence(notice.TaskId) {
			continue
		}
		transaction := p.committer.NewTransaction(now)
		if !p.replicas.AddNotice(transaction, notice) {
			continue
		}
		if err := p.committer.Commit(transaction); err != nil {
			return err
		}
		if old != nil {
			if err := p.RepeatLostUpdates(now, old, replication.LostChanges{Amendment: p.findLostExtension(old)}); err != nil {
				return err
			}
		}
	}
	return nil
}

// AwaitsNotices reports whether a cell without an inventory may have a notice of task.
func (p *Planner) AwaitsNotices(task *ledgerpb.Task) bool { return p.replicas.AwaitsNotices(task) }

// findLostExtension returns the recorded updates of task without those that shorten its time, which a later inventory may replace.
func (p *Planner) findLostExtension(task *ledgerpb.Task) *ledgerpb.Amendment {
	extension := ledger.MergeAmendments(nil, p.replicas.MergeNotices(task).Amendment)
	extension.Deadline = max(extension.Deadline, task.Spec.Deadline)
	if task.Spec.MayOverrun || extension.MaxDuration < task.Spec.MaxDuration {
		extension.MaxDuration = 0
	}
	return extension
}

// RepeatLostUpdates gives old, a live task, the amendment and the requeue count of changes.
func (p *Planner) RepeatLostUpdates(now int64, old *ledgerpb.Task, changes replication.LostChanges) error {
	markRepetition := func(transaction *ledgerpb.Transaction) { p.replicas.MarkRepetition(transaction, old) }
	if changes.RequeueCount > old.RequeueCount {
		task := lifecycle.CopyTask(old)
		task.RequeueCount, task.FailedAttempts, task.Restart, task.ExitCode, task.Failure = changes.RequeueCount, 0, nil, nil, ""
		if err := p.committer.CommitTasks(now, task); err != nil {
			return err
		}
		old = p.state.Task(old.Id)
	}
	task := lifecycle.CopyTask(old)
	switch {
	case !ledger.SetAmendment(task, changes.Amendment):
		return nil
	case old.Cell != "":
		// The task has been placed since the restore. The update was confirmed, so a reservation that it does not fit is released.
		if p.amendLiveTask(now, old, &ledgerpb.AmendCommand{Changes: changes.Amendment}, markRepetition).Refusal == ledgerpb.Refusal_REFUSAL_NONE {
			return nil
		}
		if ledger.HasJobExited(task) {
			restateDecision(now, task) // A job that has exited needs no reservation.
			break
		}
		lifecycle.ReleaseCell(now, task)
		lifecycle.DecideTask(now, task, replication.RestoredCause)
	case lifecycle.IsAwaitingApproval(task):
		restateDecision(now, task)
	default:
		lifecycle.DecideTask(now, task, lifecycle.GetCause(old))
	}
	transaction := p.committer.NewTransaction(now, task)
	markRepetition(transaction)
	return p.committer.Commit(transaction)
}

// recordPartialUpdate keeps a later inventory from undoing changes, which transaction makes to task. The lost updates of the other fields still apply.
func (p *Planner) recordPartialUpdate(transaction *ledgerpb.Transaction, task *ledgerpb.Task, changes *ledgerpb.Amendment) {
	if p.state.PredatesRestore(task.Id) {
		p.replicas.AddNotice(transaction, &ledgerpb.TaskNotice{
			TaskId: task.Id, RequestDigest: ledger.DigestRequest(task), Sequence: transaction.Sequence, Amendment: ledger.MergeAmendments(nil, changes), IsPartial: true,
		})
	}
}

// findApprovalCause returns why task needs an approval, if it does.
func (p *Planner) findApprovalCause(task *ledgerpb.Task) (lifecycle.Cause, bool) {
	threshold := p.state.Policy().ApprovalThreshold
	if threshold <= 0 || task.Spec.Power <= threshold || task.Approved {
		return lifecycle.Cause{}, false
	}
	return lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_APPROVAL_REQUIRED, umbrav1.Resource_RESOURCE_POWER, task.Spec.Power, threshold), true
}
