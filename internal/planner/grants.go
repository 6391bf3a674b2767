package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// grantEpochs completes each new dispatch of the transaction with the epochs and the partner under which its job may continue
// out of contact. A job with a device gets none, since its devices may differ after a reset, and the partner's have their holders.
// A stage gets them once its dependencies have succeeded.
func (p *Planner) grantEpochs(transaction *ledgerpb.Transaction) {
	for _, task := range transaction.Tasks {
		if dispatch := ledger.GetDispatch(task); dispatch == nil || dispatch.ResetEpoch != 0 || task.Spec.Resources != nil || ledger.HasJobExited(task) || ledger.IsBlocked(task) {
			continue
		}
		addGrants(task)
		p.assignPartner(transaction, task)
	}
}

// addGrants gives the dispatch of task, a new record, its two epochs.
func addGrants(task *ledgerpb.Task) {
	resetEpoch := ledger.GetSuccessorEpoch(task)
	gaps.EditDispatch(task).ResetEpoch, task.GrantedEpoch = resetEpoch, resetEpoch+1
}

// assignResultPartner names a partner for the task with the given id, if its job has exited on the named cell,
// and that is failing. The cell offers the result to its partner while the copies on other platforms are late.
func (p *Planner) assignResultPartner(now int64, cellName string, id uint64) {
	old := p.state.Task(id)
	dispatch := ledger.GetDispatch(old)
	if !ledger.HasJobExited(old) || old.Cell != cellName || !p.state.Cell(cellName).Record.Telemetry.GetDegraded() ||
		ledger.IsCollecting(old) || ledger.IsBlocked(old) || dispatch.GetPartner() != "" || dispatch.GetResultHolder() != "" {
		return
	}
	task := lifecycle.CopyTask(old)
	if dispatch == nil {
		task.Dispatch = &ledgerpb.Dispatch{Epoch: task.Epoch, Start: min(now, task.StartedAt)}
	}
	if task.Dispatch.ResetEpoch == 0 {
		addGrants(task)
	}
	if transaction := p.committer.NewTransaction(now, task); p.assignPartner(transaction, task) {
		_ = p.committer.Commit(transaction)
	}
}

// hasUsablePartner reports whether the task's partner is in service and, if the task has data, an active replica.
func (p *Planner) hasUsablePartner(task *ledgerpb.Task) bool {
	cell := p.state.Cell(ledger.GetPartner(task))
	if cell == nil || !ledger.IsDurable(cell.Record) {
		return false
	}
	return !ledger.NeedsObject(task.Spec) || isActiveReplica(p.state.Object(task.Id), cell.Name)
}

func isActiveReplica(object *ledgerpb.Object, cellName string) bool {
	replica := ledger.FindReplica(object, cellName)
	return replica != nil && !replica.Retiring
}

// assignPartner names a partner in the dispatch of task, a new record of the transaction, and reserves its storage there.
// It reports whether there is one. A partner runs the job on a lease, so a job that must not be suspended has none until it has exited.
func (p *Planner) assignPartner(transaction *ledgerpb.Transaction, task *ledgerpb.Task) bool {
	if task.Dispatch.ResetEpoch == 0 || task.Spec.ForbidSuspension && !ledger.HasJobExited(task) || p.state.IsReconciling() {
		return false
	}
	partner := p.choosePartner(transaction.Time, task)
	if partner == nil {
		return false
	}
	gaps.EditDispatch(task).Partner = partner.name
	if ledger.NeedsObject(task.Spec) {
		p.replicas.DesignateReplica(p.replicas.IncludeObject(transaction, task), partner.Record)
	}
	return true
}

// choosePartner returns another cell of the task's platform that could run its job, or nil. It prefers a
// replica, and otherwise spreads the jobs of a cell, so that they can use the spare power of all its neighbors.
func (p *Planner) choosePartner(now int64, task *ledgerpb.Task) (partner *cellEntry) {
	members, object := p.fleet.platforms[p.state.Cell(task.Cell).Record.Platform].members, p.state.Object(task.Id)
	for index := range members {
		cell := members[(int(replication.HashID(task.Id))+index)%len(members)]
		isReplica := isActiveReplica(object, cell.name)
		if cell.name == task.Cell || partner != nil && !isReplica {
			continue
		}
		p.committer.AddCost(1)
		if _, isBlocked := p.checkHost(task, cell); isBlocked || !p.replicas.CanHoldPartnerCopy(now, task, cell.Cell) {
			continue
		}
		if partner = cell; isReplica || object == nil {
			break
		}
	}
	return partner
}
