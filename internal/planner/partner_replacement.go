package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// scheduleDelay is the milliseconds by which the schedule with a transaction may follow a response of the same ledger time.
const scheduleDelay = 500

// ReplacePartner implements replication.Planner. A job may be handed off for as long as its cell's schedule names a
// partner. So one that is unusable is first revoked, and loses its epoch and its replica once that cell has acknowledged this.
func (p *Planner) ReplacePartner(now int64, id uint64) (isPending bool) {
	old := p.state.Task(id)
	dispatch := ledger.GetDispatch(old)
	if dispatch.GetPartner() == "" || dispatch.ResultHolder != "" || dispatch.PartnerRevokedAt == 0 && p.hasUsablePartner(old) {
		return false
	}
	if !p.hasReported(now, old.Cell) {
		return false // The job may be on its partner. A later repair repeats the call.
	}
	task := lifecycle.CopyTask(old)
	transaction := p.committer.NewTransaction(now, task)
	switch {
	case dispatch.PartnerRevokedAt == 0:
		gaps.EditDispatch(task).PartnerRevokedAt = now
	case !p.liveness.HasAcknowledged(now, old.Cell, dispatch.PartnerRevokedAt+scheduleDelay):
		return true
	case ledger.HasJobExited(old) && p.liveness.AwaitsReport(now, dispatch.Partner):
		return true // The offer of a result needs no release, so only the partner can tell whether it has taken one.
	default:
		dispatch = gaps.EditDispatch(task)
		if dispatch.Partner, dispatch.PartnerRevokedAt = "", 0; task.Phase == ledger.PhaseActive {
			p.assignPartner(transaction, task)
		}
	}
	return p.committer.Commit(transaction) != nil || task.Dispatch.GetPartnerRevokedAt() != 0
}
