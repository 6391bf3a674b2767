package planner

import (
	"cmp"

	"google.golang.org/protobuf/proto"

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
	observed := getObservation(lost)
	telemetry := &ledgerpb.Telemetry{
		PublisherIncarnation: lost.PublisherIncarnation, Sequence: lost.Sequence, ValidUntil: lost.ValidUntil,
		PowerLimit: observed.Power, HeatLimit: observed.Heat, SafetyPower: lost.SafetyPower, SafetyHeat: lost.SafetyHeat,
		RatedPower: lost.RatedPower, RatedHeat: lost.RatedHeat, BackplaneBytesPerSecond: lost.BackplaneBytesPerSecond,
		TransferHeat: lost.TransferHeat, Degraded: lost.Degraded, InEclipse: lost.InEclipse,
	}
	// An expired publication takes over no cell, so with a name it would be refused after a lost handover.
	if p.replicas.IsUpgraded() && lost.ValidUntil > now {
		telemetry.Publisher = lost.Publisher
	}
	publication := &ledgerpb.Publication{Cell: current.Name, Platform: current.Platform, Telemetry: telemetry, Forecast: previous.Limits}
	p.publishTelemetry(now, &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{publication}})
}

// recordNotices records the notices of the lost part of the history, and repeats their updates.
// It returns true if it has omitted an update, because not every server is upgraded.
func (p *Planner) recordNotices(now int64, notices []*ledgerpb.TaskNotice) (awaitsUpgrade bool, err error) {
	for _, notice := range notices {
		old := p.state.Task(notice.TaskId)
		if !p.replicas.IsLostSequence(notice.Sequence) || old == nil && p.replicas.IsLostSequence(notice.TaskId) || !p.replicas.IsLatestNotice(notice) {
			continue
		}
		if notice.Amendment != nil && !p.replicas.IsUpgraded() {
			awaitsUpgrade = true
			continue
		}
		if notice.Amendment != nil && old != nil && ledger.DigestRequest(old) == notice.RequestDigest {
			if err := p.repeatLostUpdate(now, old, notice.Amendment); err != nil {
				return false, err
			}
		}
		transaction := p.committer.NewTransaction(now)
		replication.AddNotice(transaction, notice)
		if err := p.committer.Commit(transaction); err != nil {
			return false, err
		}
	}
	return awaitsUpgrade, nil
}

func (p *Planner) repeatLostUpdate(now int64, old *ledgerpb.Task, amendment *ledgerpb.Amendment) error {
	if old.Cell != "" {
		// The task has been placed since the restore, so the update must fit its reservation as any other does.
		changes := proto.CloneOf(amendment)
		if changes.MayOverrun {
			changes.MaxDuration = 0
		}
		p.updateTask(now, &ledgerpb.AmendCommand{Key: &ledgerpb.TaskKey{Tenant: old.Tenant, RequestId: old.RequestId}, Changes: changes})
		return nil
	}
	task := lifecycle.CopyTask(old)
	if !setAmendment(task, amendment) {
		return nil
	}
	if lifecycle.IsAwaitingApproval(task) {
		restateDecision(now, task)
	} else {
		lifecycle.DecideTask(now, task, lifecycle.GetCause(old))
	}
	return p.committer.CommitTasks(now, task)
}

// setAmendment gives task, a new record, a spec with the values of amendment. It returns false if the spec already has them.
func setAmendment(task *ledgerpb.Task, amendment *ledgerpb.Amendment) bool {
	present := ledger.GetAmendment(task.Spec)
	if proto.Equal(amendment, present) {
		return false
	}
	spec := ledger.ReviseSpec(task)
	spec.Original = cmp.Or(spec.Original, present)
	ledger.ApplyAmendment(spec, amendment)
	return true
}

// supersedeLostUpdates keeps a later inventory from undoing transaction, which replaces old with its update, task.
func (p *Planner) supersedeLostUpdates(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) {
	if !p.state.PredatesRestore(task.Id) {
		return
	}
	if notice := ledger.MakeNotice(transaction.Sequence, old, task); p.replicas.IsLatestNotice(notice) {
		replication.AddNotice(transaction, notice)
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
