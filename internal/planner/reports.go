package planner

import (
	"cmp"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
)

// exitTimeout is for how many milliseconds after the deadline a connected cell may still report an exit.
const exitTimeout = 10 * 60_000

// recordProgress corrects the estimate of a started task's work, and extends
// its reservation if that no longer covers it.
func (p *Planner) recordProgress(now int64, cellName string, report *ledgerpb.ProgressReport) *ledgerpb.Result {
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	if ledger.HasJobExited(old) || ledger.IsStopping(old) {
		return commit.EmptyResult
	}
	task := lifecycle.CopyTask(old)
	task.WorkDone, task.WorkTime = min(max(0, report.WorkDone), maxWork), min(report.Time, now)
	if task.WorkDone > ledger.GetResumePoint(task).GetWorkDone() {
		gaps.RecordStart(task, task.WorkTime, task.WorkDone/task.Spec.Power)
	}
	if task.Lease != nil && !ledger.IsBorrowing(task) && !ledger.IsOverrunning(task) {
		return commit.EmptyResult // The report predates the lease.
	}
	if task.WorkDone >= ledger.ComputeTotalWork(task) && !extendWork(now, task) {
		if task.WorkTime < lifecycle.GetReservationEnd(task) && task.WorkDone < ledger.ComputeTotalWork(task)+task.Spec.Power*lifecycle.ProfilePadding {
			return commit.EmptyResult
		}
		if !ledger.IsAtTimeLimit(task.Spec, task.WorkDone, task.WorkTime) || now >= task.Spec.Deadline && extendWork(task.WorkTime, task) {
			// The cell ends the job at its deadline. If a gap has delayed the report, the job may have exited in time since.
			return commit.EmptyResult
		}
		task.Failure = ledger.DescribeTimeout(task.Spec)
		lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_FAILED)
		return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
	}
	if ledger.IsOverrunning(task) {
		if task.Lease == nil || ledger.IsBorrowing(task) {
			preemption.RequestLease(now, task)
		}
		return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
	}
	if task.ExtraWork > old.ExtraWork && !p.limitExtension(task, task.WorkDone/task.Spec.Power) {
		return p.suspendForQuota(now, task)
	}
	isAhead := ledger.GetDispatch(task) != nil && task.WorkDone > ledger.EstimateWorkDone(old, task.WorkTime)
	if lifecycle.ComputeUncoveredWork(task) == lifecycle.ComputeUncoveredWork(old) && task.ExtraWork == old.ExtraWork && !isAhead {
		return commit.EmptyResult
	}
	if lifecycle.ComputeUncoveredWork(task) > 0 && mayExtendReservation(task) && !ledger.IsBorrowing(task) {
		// Preemption reads the whole cell, so it is left to the task's retry, behind which no exit waits.
		p.continueTask(now, task, preemption.LevelNone)
	}
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
}

// recordJobEnd protects an instance whose job has ended until it has replicated its result.
// The report of a fenced instance is refused, but its task may collect the result under its next epoch.
func (p *Planner) recordJobEnd(now int64, cellName string, report *ledgerpb.JobEndReport) *ledgerpb.Result {
	p.fenceLostInstance(now, cellName, report.Instance)
	p.liveness.CollectResult(now, cellName, report.Instance)
	// A restore, or the failure of the other cell with the result, may yet make the task collect this one.
	id := report.Instance.GetTaskId()
	task := p.state.Task(id)
	// The cell's inventory may show that a finished task was requeued.
	mayReopen := task == nil && p.state.PredatesRestore(id) && p.state.Cell(cellName) != nil &&
		p.state.Cell(cellName).Record.Reconciliation == ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE
	if mayReopen || p.state.MayAdoptData(task) && ledger.MayCollect(task, cellName, report.Instance.Epoch) || ledger.GetDispatch(task).GetResultHolder() == cellName {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "task %d may need the result of cell %q later", id, cellName)
	}
	old, refusal := p.committer.FindInstance(cellName, report.Instance)
	if refusal != nil || ledger.HasJobExited(old) {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	task = lifecycle.CopyTask(old)
	lifecycle.RecordJobEnd(now, task)
	return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
}

// recordExit finishes the task of an instance that has ended, or returns it to the backlog for another attempt.
func (p *Planner) recordExit(now int64, cellName string, report *ledgerpb.ExitReport) *ledgerpb.Result {
	p.recordSavedPoint(now, cellName, report.LastPoint)
	old, refusal := p.findCommittingInstance(now, cellName, report.Instance, report.Result, true)
	if refusal != nil {
		return refusal
	}
	block := p.exits.Allocate(p.state.KeepsTasksDecoded())
	task := lifecycle.CopyTaskTo(&block.task, old)
	task.Epoch = report.Instance.Epoch
	if report.Usage != nil && !report.Interrupted {
		task.Usage = report.Usage
	}
	task.WorkDone, task.WorkTime = max(0, report.WorkDone), now
	if ledger.GetFencedInstance(old).GetIsFailureCounted() && task.FailedAttempts > 0 {
		task.FailedAttempts-- // The exit is decided as it was when its instance ended.
	}
	class := lifecycle.ClassifyExit(now, task, report, p.ComputeRetryMemory(now, task, report))
	if class == lifecycle.ExitRevoked {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "task %d has a higher limit than the one at which epoch=%d timed out", old.Id, old.Epoch)
	}
	gaps.RecordStart(task, min(now, cmp.Or(report.ExitedAt, now)), task.WorkDone/task.Spec.Power)
	transaction := p.committer.NewTransaction(now, task)
	status, isExcused := ledgerpb.Status_STATUS_SUCCEEDED, class == lifecycle.ExitExcused
	if isExcused {
		p.planRestart(now, task, report)
	} else {
		block.exitCode = report.ExitCode
		task.ExitCode, task.Failure = &block.exitCode, ""
		if class != lifecycle.ExitSucceeded {
			status, task.Failure = ledgerpb.Status_STATUS_FAILED, lifecycle.DescribeFailure(report)
			task.FailedAttempts++
		}
	}
	task.FailedAttempts = max(task.FailedAttempts, old.FailedAttempts)
	defer p.liveness.RecordJobOutcome(now, old, report)
	if !class.IsFinal() {
		lifecycle.RecordEngineFault(task, report.EngineFault)
		if !isExcused {
			p.avoidFailedCell(now, task)
		}
		if !report.Interrupted {
			task.DiscardedWork += max(0, task.WorkDone-ledger.GetResumePoint(task).GetWorkDone())
		}
		lifecycle.ReleaseCell(now, task)
		task.FencedInstance = nil
		if !isExcused {
			p.ApplyRetryPolicy(now, task, report)
		}
		p.DecideOrReject(now, task, umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED)
		return p.committer.CommitResult(transaction, commit.EmptyResult)
	}
	if refusal := p.replicas.AcceptResult(transaction, task, report); refusal != ledgerpb.Refusal_REFUSAL_NONE {
		return commit.Refuse(refusal, "result of task %d with epoch=%d is not acknowledged", task.Id, task.Epoch)
	}
	p.observeExitDelays(now, old, report)
	p.relocations.observeExit(now, old.Spec.Power)
	lifecycle.FinishTask(now, task, status)
	profiles.RecordJob(p.state, transaction, task)
	p.usagePrior.RecordJob(task)
	if report.ExitedAt > 0 {
		task.FinishedAt = min(max(report.ExitedAt, task.StartedAt), now)
	}
	return p.committer.CommitResult(transaction, commit.EmptyResult)
}

// failUnreportedTasks fails the started tasks of a connected cell that have reported no exit by exitTimeout
// after their deadline. A job meets its deadline by its exit, however long its result then waits for copies.
// A move that still transfers a save has a timeout of its own.
func (p *Planner) failUnreportedTasks(now int64, cell *cellEntry) {
	if cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED || now < max(p.leaderSince, cell.connectedAt)+exitTimeout {
		return
	}
	for old := range p.state.RereadTasks(cell.StartedTasks) {
		if old.Cell == cell.name && !ledger.HasJobExited(old) && old.Move == nil && now >= old.Spec.Deadline+exitTimeout {
			task := lifecycle.CopyTask(old)
			task.Failure = fmt.Sprintf("cell %q reported no exit within %v after the deadline", task.Cell, exitTimeout*time.Millisecond)
			lifecycle.FinishTask(now, task, ledgerpb.Status_STATUS_FAILED)
			_ = p.committer.CommitTasks(now, task)
		}
	}
}

// acknowledgeCheckpoint commits a checkpoint with its outputs, or records a recovery point. The final
// checkpoint of a move commits together with the transfer, or aborts a move that would cost the deadline.
func (p *Planner) acknowledgeCheckpoint(now int64, cellName string, report *ledgerpb.CheckpointReport) *ledgerpb.Result {
	old, refusal := p.findCommittingInstance(now, cellName, report.Instance, report.Checkpoint, false)
	if refusal != nil {
		return refusal
	}
	if report.MoveAttempt != 0 && report.MoveAttempt != old.Move.GetAttempt() {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "move attempt=%d, current attempt=%d", report.MoveAttempt, old.Move.GetAttempt())
	}
	if report.MoveAttempt == 0 && proto.Equal(report.Checkpoint.GetContent(), ledger.GetResumePoint(old).GetContent()) {
		return &ledgerpb.Result{}
	}
	if report.MoveAttempt != 0 {
		if result := p.migrations.AbortMoveToUnschedulableCell(now, old); result != nil {
			return result
		}
		if result := p.migrations.AbortUnusableHandoff(now, old, report.Checkpoint); result != nil {
			return result
		}
	}
	if report.MoveAttempt != 0 && lifecycle.IsHandoffTooStale(now, old, report.Checkpoint.GetWorkDone()) {
		return p.migrations.AbortStaleHandoff(now, old)
	}
	task := lifecycle.CopyTask(old)
	task.TransferredBytes += report.TransferredBytes
	task.Usage = cmp.Or(report.Usage, task.Usage)
	transaction := p.committer.NewTransaction(now, task)
	if refusal := p.replicas.SaveVersion(transaction, task, report); refusal != nil {
		return cmp.Or(p.migrations.AbortMoveWithInsufficientChain(now, old, report, refusal.Refusal), refusal)
	}
	if report.MoveAttempt != 0 {
		if refusal := p.migrations.TransferOwnership(transaction, task); refusal != nil {
			return refusal
		}
	} else {
		p.replicas.RecordSaveCost(task, report)
		p.replicas.ReplanSaves(now, task)
	}
	return p.committer.CommitResult(transaction, &ledgerpb.Result{})
}

// registerAgent records the recovery points that a restarted agent has found on its disk, and then connects
// its cell. The instances that the agent has lost therefore resume from those points.
func (p *Planner) registerAgent(now int64, registration *ledgerpb.Registration) *ledgerpb.Result {
	if cell := p.state.Cell(registration.Cell); cell != nil && cell.Record.Agent.GetDiskId() == registration.Agent.GetDiskId() {
		for _, point := range registration.Points {
			p.recordSavedPoint(now, registration.Cell, point)
		}
	}
	return p.liveness.RegisterAgent(now, registration)
}

// recordReplicaFailure replaces a replica that cannot store its object, and counts the failure against the cells unless their link is congested.
func (p *Planner) recordReplicaFailure(now int64, cellName string, report *ledgerpb.ReplicaFailureReport) *ledgerpb.Result {
	result := p.replicas.ReplaceFailedReplica(now, cellName, report)
	if result.Refusal != ledgerpb.Refusal_REFUSAL_CONFLICT && !report.IsCongested {
		p.liveness.RecordCopyFailure(now, cellName, report.FailedCell, report.ObjectId)
	}
	p.assignResultPartner(now, cellName, report.ObjectId)
	return result
}

// RetryTask implements replication.Planner.
func (p *Planner) RetryTask(now int64, id uint64) {
	if w := p.backlog.waiters[id]; w != nil && w.reservedCell == nil && !lifecycle.IsHeld(p.state.Task(id)) {
		p.retryWaiter(now, w)
	}
}
