package planner

import (
	"math"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/dependency"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// reconcileInventory takes what a cell knows of the lost part of the history: its telemetry, its notices and its stored versions.
func (p *Planner) reconcileInventory(now int64, cellName string, inventory *ledgerpb.InventoryReport) *ledgerpb.Result {
	cell := p.fleet.cells.Get(cellName)
	if cell == nil || !p.state.IsReconciling() {
		return &ledgerpb.Result{}
	}
	// The last inventory decides which results are copied, and only connected cells can copy one.
	p.liveness.AcknowledgeSchedule(now, cell.Cell)
	p.repeatLostPublication(now, cell.Record, inventory.PreviousRecord)
	if inventory.SensedLimit != nil {
		limits := cell.Record.Limits
		sensed := ledger.GetPlatformLoad(cell.Record).Plus(timeline.Load{Power: inventory.SensedLimit.Power, Heat: inventory.SensedLimit.Heat})
		// The publisher does not repeat a cut that the lost part has acknowledged.
		if !telemetry.FindLimit(limits, now).FitsIn(sensed) {
			if err := p.commitLimits(now, cell, telemetry.ReplaceLimits(cell.Record, telemetry.CapLimits(limits, sensed))); err != nil {
				return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
			}
		}
	}
	if err := p.recordNotices(now, inventory.Notices); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	for _, instance := range inventory.DispatchedInstances {
		p.fenceLostDispatch(now, cellName, instance)
	}
	return p.replicas.ReconcileInventory(now, cellName, inventory)
}

// fenceLostInstance names instance, whose result the named cell offers, in the fence of its task, if it began after the backup.
// The cell then keeps that result, and the task collects it if the restore cannot adopt it. The cell of an earlier result becomes the partner.
func (p *Planner) fenceLostInstance(now int64, cellName string, instance *ledgerpb.Instance) {
	task := p.replaceFence(now, cellName, instance)
	if task == nil {
		return
	}
	task.FencedInstance.HasExited = true
	if earlier := ledger.GetFencedInstance(p.state.Task(task.Id)); earlier.GetHasExited() {
		task.FencedInstance.Partner, task.FencedInstance.PartnerEpoch = earlier.Cell, earlier.Epoch
	}
	_ = p.committer.CommitTasks(now, task)
}

// fenceLostDispatch is fenceLostInstance for an instance without a result, which a disk from the lost history
// may continue. The task awaits that cell, and takes its work, as for a dispatch that the backup has.
func (p *Planner) fenceLostDispatch(now int64, cellName string, instance *ledgerpb.Instance) {
	if task := p.replaceFence(now, cellName, instance); task != nil && !ledger.GetFencedInstance(p.state.Task(task.Id)).GetHasExited() {
		task.FencedInstance.IsRestoredDispatch, task.FencedInstance.WaitUntil = true, replication.ComputeRestoredWaitEnd(now, task)
		_ = p.committer.CommitTasks(now, task)
	}
}

// replaceFence returns the next revision of the task of instance, with a fence that names instance on the named cell.
// It returns nil unless instance is of the lost history, and later than what the present fence covers.
func (p *Planner) replaceFence(now int64, cellName string, instance *ledgerpb.Instance) *ledgerpb.Task {
	old := p.state.Task(instance.GetTaskId())
	if ledger.MayCollect(old, cellName, instance.GetEpoch()) || !p.state.MayFenceLostInstance(old, instance.GetEpoch()) || p.state.Cell(cellName) == nil {
		return nil
	}
	task := lifecycle.CopyTask(old)
	// A finished restore may have counted the failure of instance, from a copy of its result.
	isFailureCounted := ledger.GetFencedInstance(old).GetIsFailureCounted() || !p.state.IsReconciling() && old.FailedAttempts > 0
	task.FencedInstance = &ledgerpb.FencedInstance{Cell: cellName, Epoch: instance.Epoch, TaskEpoch: old.Epoch, StoppedAt: now, IsFailureCounted: isFailureCounted}
	return task
}

// finishRestore also unblocks each task that has adopted a version, or is to collect a listed result. Its dependencies had ended, whatever the
// restore has made of them. It stays blocked only for a producer that must run again to complete its outputs.
func (p *Planner) finishRestore(now int64, command *ledgerpb.FinishRestoreCommand) *ledgerpb.Result {
	if !p.state.IsReconciling() {
		return commit.EmptyResult
	}
	var stageIDs []uint64
	for _, task := range p.state.Tasks() {
		if ledger.IsBlocked(task) && ledger.GetFencedInstance(task).GetHasExited() && p.replicas.HasUncommittedResult(task) {
			stageIDs = append(stageIDs, task.Id)
		}
	}
	result := p.replicas.FinishRestore(now, command)
	if p.state.IsReconciling() {
		return result
	}
	for _, object := range p.state.Objects() {
		if ledger.GetResumePoint(p.state.Task(object.Id)) != nil {
			stageIDs = append(stageIDs, object.Id)
		}
	}
	slices.Sort(stageIDs)
	for _, id := range slices.Compact(stageIDs) {
		old := p.state.Task(id)
		lacksOutputs := func(id uint64) bool {
			producer := p.state.Task(id)
			return producer != nil && ledger.NeedsObject(producer.Spec) && !ledger.IsFailedDependency(old.Spec, producer.RequestId)
		}
		if ledger.IsBlocked(old) && !slices.ContainsFunc(old.Spec.Pipeline.BlockerIds, lacksOutputs) {
			task := lifecycle.CopyTask(old)
			p.dependencies.UnblockTask(task)
			if fenced := ledger.GetFencedInstance(task); !fenced.GetHasExited() || !p.liveness.CollectClaimedResult(now, task, fenced.Cell) {
				if ledger.GetResumePoint(task) == nil {
					continue
				}
				lifecycle.DeferOrReject(now, task, replication.RestoredCause)
			}
			_ = p.committer.CommitTasks(now, task)
		}
	}
	p.liveness.CollectRestoredResults(now)
	return result
}

// ListPossibleRequeues returns the arguments of RepeatLostRequeue for inventory: the
// versions that the ledger lacks, and the notices of lost requeues, of tasks that are not live.
func (p *Planner) ListPossibleRequeues(inventory *ledgerpb.InventoryReport) []*ledgerpb.StoredVersion {
	versions := slices.DeleteFunc(slices.Clone(inventory.Versions), func(version *ledgerpb.StoredVersion) bool {
		return ledger.CompareVersions(version.Checkpoint.GetContent(), p.state.Object(version.ObjectId).GetContent()) <= 0
	})
	for _, notice := range inventory.Notices {
		if notice.Requeue != nil && p.replicas.IsLostSequence(notice.Sequence) && !p.replicas.IsNoticeInBackup(notice) {
			versions = append(versions, notice.Requeue)
		}
	}
	return slices.DeleteFunc(versions, func(version *ledgerpb.StoredVersion) bool {
		return version.RequestId == "" || p.state.Task(version.ObjectId) != nil
	})
}

// RepeatLostRequeue returns finished, a final record or nil, to the live state if a later instance
// of it, other than one under a grant, has stored version. The task was then requeued after the backup, and must be live to adopt its data.
// version may also be the TaskNotice.Requeue of a lost transaction.
// findFinished returns the final record of another task of its tenant, or nil.
func (p *Planner) RepeatLostRequeue(now int64, finished *ledgerpb.Task, version *ledgerpb.StoredVersion, findFinished func(requestID string) *ledgerpb.Task) {
	if replication.IsVersionOf(version, finished) && ledger.IsRequeueable(finished) &&
		(version.Checkpoint.GetContent().GetEpoch() > max(finished.Epoch, finished.GrantedEpoch) || version.Checkpoint == nil && p.replicas.HasCountersOfBackup(finished)) &&
		p.state.FindTask(finished.Tenant, finished.RequestId) == nil {
		if p.replicas.IsLostSequence(version.LastBlockerId) && !p.state.HasTask(version.LastBlockerId) {
			return // The task was waiting for one that the ledger lacks.
		}
		repetition := &requeueRepetition{hasRun: version.Checkpoint != nil, needsInputs: version.Exit == nil}
		findDependency := findFinished
		if producerID := version.LastProducerId; p.replicas.IsLostSequence(producerID) && p.state.Object(producerID) == nil {
			// The backup has at most an earlier task with the producer's request ID, which was not requeued.
			finished, repetition.needsInputs, findDependency = ledger.ReplaceSpec(finished, finished.Spec), false, func(string) *ledgerpb.Task { return nil }
			ledger.UnbindInputs(finished)
		}
		now = max(now, p.state.Time())
		p.reopenRestoredTask(now, finished, version, repetition, findDependency)
		for _, id := range repetition.awaitedIDs {
			p.replicas.PostponeRequeue(now, id, version)
		}
		for _, id := range repetition.reopenedIDs {
			for _, requeue := range p.replicas.TakePostponedRequeues(now, id) {
				p.RepeatLostRequeue(now, findFinished(requeue.RequestId), requeue, findFinished)
			}
		}
	}
}

// requeueRepetition is the state that the repeated requeues of a task and of its dependencies share.
type requeueRepetition struct {
	hasRun, needsInputs bool
	// awaitedIDs has the finished dependencies whose own notices may yet let the task be reopened.
	awaitedIDs, reopenedIDs []uint64
}

// mayHaveExpired reports whether task would have expired by now if the restore had not paused expiry.
func (p *Planner) mayHaveExpired(now int64, task *ledgerpb.Task) bool {
	return ledger.Retention{Policy: p.state.Policy(), Time: now}.ComputeCutoffs().HasExpired(task)
}

// reopenRestoredTask repeats the lost requeue of finished, and returns its live record. Its dependencies
// were live or had succeeded then, so it first requeues those that the backup has as failed. If both the producer of an input and
// its outputs are gone, the input stays unbound or, with needsInputs, the result is nil. It is nil too if a cancelled dependency has rejected the task again.
// requeue shows which dependencies were unfinished. If it leaves that open for one that may have expired, the result is nil, with repetition.awaitedIDs.
func (p *Planner) reopenRestoredTask(now int64, finished *ledgerpb.Task, requeue *ledgerpb.StoredVersion, repetition *requeueRepetition, findFinished func(requestID string) *ledgerpb.Task) *ledgerpb.Task {
	// Request IDs that were used again can form a cycle.
	findOtherFinished := func(requestID string) *ledgerpb.Task {
		if requestID == finished.RequestId {
			return nil
		}
		return findFinished(requestID)
	}
	indirectRequeue := &ledgerpb.StoredVersion{}
	if !repetition.hasRun {
		indirectRequeue.LastBlockerId = math.MaxUint64
	}
	dependencyIDs := map[string]uint64{}
	var blockerIDs []uint64
	var failedIDs []string
	var cancelledDependency *ledgerpb.Task
	for requestID := range ledger.ListDependencies(finished.Spec) {
		dependency := p.state.FindTask(finished.Tenant, requestID)
		if dependency == nil {
			dependency = findFinished(requestID)
		}
		// A later task has the request ID if the dependency has expired. A requeue binds it only to a task that has never run.
		if dependency == nil || dependency.Status == ledgerpb.Status_STATUS_FORWARDED || dependency.Id == finished.Id ||
			dependency.Id > finished.Id && (finished.Epoch > 0 || dependency.Spec.Pipeline.GetGroup() != finished.Spec.Pipeline.GetGroup()) {
			continue
		}
		isBlocker, isKnown := ledger.FindBlocker(requeue, dependency.Id)
		if !isBlocker && ledger.IsFailedDependency(finished.Spec, requestID) {
			dependencyIDs[requestID], failedIDs = dependency.Id, append(failedIDs, requestID)
			continue
		}
		// The success may be that of a later task with the request ID. If it is this one's, its own notice or version reopens it.
		if isKnown && !isBlocker && p.mayHaveExpired(now, dependency) &&
			!slices.ContainsFunc(finished.Spec.Inputs, func(input *ledgerpb.Input) bool { return input.Task == requestID }) {
			continue
		}
		if dependency.Status == ledgerpb.Status_STATUS_CANCELLED && !repetition.hasRun {
			if p.replicas.HasCountersOfBackup(dependency) || finished.Epoch > 0 {
				return nil
			}
			// The restore has repeated this cancellation. The task's own may follow, so it is rejected only after the last inventory.
			cancelledDependency, blockerIDs = dependency, append(blockerIDs, dependency.Id)
		}
		if ledger.IsRequeueable(dependency) {
			id := dependency.Id
			if !isKnown && p.mayHaveExpired(now, dependency) {
				repetition.awaitedIDs = []uint64{id}
				return nil
			}
			if dependency = p.reopenRestoredTask(now, dependency, indirectRequeue, repetition, findOtherFinished); dependency == nil {
				if len(repetition.awaitedIDs) > 0 {
					// Only the two ends of the chain are kept, so the records are linear in its length.
					repetition.awaitedIDs = []uint64{repetition.awaitedIDs[0], id}
				}
				return nil
			}
		}
		if dependencyIDs[requestID] = dependency.Id; !ledger.IsFinished(dependency) {
			blockerIDs = append(blockerIDs, dependency.Id)
		}
	}
	inputs := slices.Clone(ledger.ListSubmittedInputs(finished.Spec))
	for index, input := range inputs {
		switch producerID := dependencyIDs[input.Task]; {
		case input.Task == "":
		case producerID != 0:
			inputs[index] = &ledgerpb.Input{Task: input.Task, TaskId: producerID, Path: input.Path, SizeBytes: input.SizeBytes}
		case p.state.Object(input.TaskId) != nil:
		case repetition.needsInputs:
			return nil
		default:
			inputs[index] = &ledgerpb.Input{Task: input.Task, Path: input.Path}
		}
	}
	predecessor := ledger.ReplaceSpec(finished, nil)
	replication.RaiseTaskCounters(finished.FinishedAt, now, predecessor)
	predecessor.Epoch = max(predecessor.Epoch, p.state.Policy().EpochFloor)
	task := lifecycle.ReopenTask(now, ledger.ReplaceSpec(predecessor, finished.Spec))
	if !repetition.hasRun {
		task.Approved, task.Verdict = false, nil
	}
	ledger.SetAmendment(task, p.findLostExtension(task))
	if task.Spec.Pipeline != nil {
		slices.Sort(blockerIDs)
		p.dependencies.ReplaceDependencies(task, inputs, slices.Compact(blockerIDs), failedIDs)
	}
	if cause, isRequired := p.findApprovalCause(task); isRequired && !repetition.hasRun {
		lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL, cause)
	} else {
		lifecycle.DecideTask(now, task, replication.RestoredCause)
	}
	transaction := p.committer.NewTransaction(now, task)
	transaction.RequeuedTask, transaction.RequeuedDecision = predecessor, finished.Decision
	p.dependencies.RemoveMarker(transaction, task.Id)
	if cancelledDependency != nil {
		dependency.AddMarker(transaction, cancelledDependency)
	}
	replication.ReportRepeatedRequeue(transaction, task)
	p.replicas.MarkRepetition(transaction, task)
	if ledger.NeedsObject(task.Spec) {
		object := p.replicas.IncludeObject(transaction, task)
		object.ExpiresAt, object.KeepsState = 0, false
		object.ReservedBytes = max(object.ReservedBytes, ledger.ComputeReservedBytes(task.Spec))
	}
	_ = p.committer.Commit(transaction)
	repetition.reopenedIDs = append(repetition.reopenedIDs, task.Id)
	return p.state.Task(task.Id)
}
