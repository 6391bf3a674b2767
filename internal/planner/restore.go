package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// reconcileInventory takes what a cell knows of the lost part of the history: its limit, and its stored versions.
func (p *Planner) reconcileInventory(now int64, cellName string, inventory *ledgerpb.InventoryReport) *ledgerpb.Result {
	if cell := p.fleet.cells.Get(cellName); cell != nil && inventory.SensedLimit != nil && p.state.IsReconciling() {
		telemetry, limits := cell.Record.Telemetry, cell.Record.Limits
		sensed := timeline.Load{Power: inventory.SensedLimit.Power + telemetry.GetSafetyPower(), Heat: inventory.SensedLimit.Heat + telemetry.GetSafetyHeat()}
		// The publisher does not repeat a cut that the lost part has acknowledged.
		if !findLimit(limits, now).FitsIn(sensed) {
			if err := p.commitLimits(now, cell, replaceLimits(cell.Record, capLimits(limits, sensed))); err != nil {
				return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
			}
		}
	}
	return p.replicas.ReconcileInventory(now, cellName, inventory)
}

// finishRestore also unblocks each task that has adopted a version. Its dependencies had succeeded, whatever the
// restore has made of them. It stays blocked only for a producer that must run again to complete its outputs.
func (p *Planner) finishRestore(now int64, command *ledgerpb.FinishRestoreCommand) *ledgerpb.Result {
	wasReconciling := p.state.IsReconciling()
	result := p.replicas.FinishRestore(now, command)
	if !wasReconciling || p.state.IsReconciling() {
		return result
	}
	lacksOutputs := func(id uint64) bool {
		producer := p.state.Task(id)
		return producer != nil && ledger.NeedsObject(producer.Spec)
	}
	for _, object := range p.state.Objects() {
		old := p.state.Task(object.Id)
		if ledger.IsBlocked(old) && ledger.GetResumePoint(old) != nil && !slices.ContainsFunc(old.Spec.Pipeline.BlockerIds, lacksOutputs) {
			task := lifecycle.CopyTask(old)
			p.replaceDependencies(task, slices.Clone(task.Spec.Inputs), nil)
			lifecycle.DecideTask(now, task, replication.RestoredCause)
			_ = p.committer.CommitTasks(now, task)
		}
	}
	return result
}

// RepeatLostRequeue returns finished, a final record or nil, to the live state if a later instance
// of it has stored version. The task was then requeued after the backup, and must be live to adopt its data.
func (p *Planner) RepeatLostRequeue(now int64, finished *ledgerpb.Task, version *ledgerpb.StoredVersion) {
	if !replication.IsVersionOf(version, finished) || !ledger.IsRequeueable(finished) || version.Checkpoint.GetContent().GetEpoch() <= finished.Epoch ||
		p.state.FindTask(finished.Tenant, finished.RequestId) != nil || !p.replicas.IsUpgraded() {
		return
	}
	now = max(now, p.state.Time())
	predecessor := ledger.ReplaceSpec(finished, nil)
	replication.RaiseTaskCounters(finished.FinishedAt, now, predecessor)
	predecessor.Epoch = max(predecessor.Epoch, p.state.Policy().EpochFloor)
	task := lifecycle.ReopenTask(now, ledger.ReplaceSpec(predecessor, finished.Spec))
	if task.Spec.Pipeline != nil {
		// The task has run, so its dependencies had succeeded.
		p.replaceDependencies(task, slices.Clone(task.Spec.Inputs), nil)
	}
	lifecycle.DecideTask(now, task, replication.RestoredCause)
	transaction := p.committer.NewTransaction(now, task)
	transaction.RequeuedTask = predecessor
	object := p.replicas.IncludeObject(transaction, task)
	object.ExpiresAt, object.KeepsState = 0, false
	object.ReservedBytes = max(object.ReservedBytes, ledger.ComputeReservedBytes(task.Spec))
	_ = p.committer.Commit(transaction)
}
