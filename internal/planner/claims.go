package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// Only the reports of its cells resolve a dispatch. The claim of a partner waits for no report, since the task's cell has
// released the job. What that cell reports waits for the partner, because a disk that was rolled back or replaced knows of no handoff.

// resolveDispatch decides a claim, and has its cell keep the logs of an instance that will commit nothing.
func (p *Planner) resolveDispatch(now int64, cellName string, report *ledgerpb.ClaimReport) *ledgerpb.Result {
	id := report.GetClaim().GetDispatched().GetTaskId()
	if old := p.state.Task(id); old != nil && report.Timeout != nil && !ledger.IsTimeoutRevoked(old.Spec, report.Timeout) && ledger.GetGrantedEpoch(old, cellName) == report.Claim.Epoch {
		report = ledger.CopyMessage(report)
		report.HasJobEnded = true
	}
	result := p.decideClaim(now, cellName, report)
	task := p.state.Task(id)
	// A live task may yet collect the exit of a job that has ended, and that result has its logs.
	mayCommit := task != nil && (task.Epoch <= report.Claim.Epoch || report.HasJobEnded && ledger.GetFencedInstance(task) != nil)
	if report.HasLogs && !mayCommit {
		p.replicas.RecordClaimedLogs(now, id, cellName, report.Claim.Epoch)
	}
	return result
}

// decideClaim adopts the instance that a cell has started under a granted epoch, if that continues the task's last
// version. Otherwise, or if the cell has lost that instance, the task restarts from the newest point that is valid.
func (p *Planner) decideClaim(now int64, cellName string, report *ledgerpb.ClaimReport) *ledgerpb.Result {
	claim := report.GetClaim()
	if claim.GetEpoch() == 0 {
		p.recordSavedPoint(now, cellName, report.LastPoint)
	}
	old := p.state.Task(claim.GetDispatched().GetTaskId())
	if report.IsLost && ledger.IsStarted(old) && old.Cell == cellName && old.Epoch == claim.Epoch {
		return p.restartLostClaim(now, old, report) // The previous leader has committed only the adoption.
	}
	grantedEpoch := ledger.GetGrantedEpoch(old, cellName)
	isRelease := claim.GetEpoch() == 0 && cellName == old.GetCell() && ledger.GetDispatch(old) != nil
	if !isRelease && (grantedEpoch == 0 || claim.Epoch != grantedEpoch) || old.Epoch != claim.Dispatched.Epoch {
		p.recordFencedPoint(now, claim.GetDispatched().GetTaskId(), cellName, report.LastPoint)
		p.recordFencedPoint(now, claim.GetDispatched().GetTaskId(), cellName, claim.GetResumePoint())
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_STALE_EPOCH, "task %d grants no epoch=%d to cell %q", claim.GetDispatched().GetTaskId(), claim.GetEpoch(), cellName)
	}
	if cell := p.state.Cell(cellName); cell == nil || cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_LOST {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "cell %q is lost and must register again", cellName)
	}
	if cellName == old.Cell && p.liveness.AwaitsPartnerReport(now, old) {
		p.liveness.AwaitPartner(now, old, report)
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "the partner %q of task %d has yet to report", old.Dispatch.Partner, old.Id)
	}
	if own := p.liveness.FindWaitingClaim(now, old); cellName != old.Cell && supersedesHandoff(old, own, report) {
		p.resolveDispatch(now, old.Cell, own)
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "cell %q has more work of task %d", old.Cell, old.Id)
	}
	if claim.HasResult && ledger.HasJobExited(old) && p.hasReported(now, old.Cell) && !ledger.IsQuarantined(p.state.Cell(old.Cell).Record) {
		p.liveness.RecordResultHolder(now, old, cellName, claim.Epoch)
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT, "cell %q is delivering the result of task %d", old.Cell, old.Id)
	}
	if isRelease && claim.ResumePoint == nil {
		task := p.liveness.RestartLostInstance(now, old, p.state.Cell(cellName).Record.Agent)
		if ledger.HasJobExited(old) {
			task.FencedInstance = nil // The result was lost with the process that had reported its end.
		}
		return p.committer.CommitResult(p.committer.NewTransaction(now, task), commit.EmptyResult)
	}
	task := lifecycle.CopyTask(old)
	transaction := p.committer.NewTransaction(now, task)
	if isRelease || !p.mayAdopt(now, task, cellName, report) {
		return p.restartFromClaim(transaction, task, cellName, report)
	}
	if hasResult := claim.HasResult && report.HasJobEnded; !hasResult && !p.replicas.AddClaimedPoint(transaction, task, claim.ResumePoint, cellName) {
		// A result names its ancestors, so it needs no record of the point from which its job resumed.
		if report.HasJobEnded && !report.IsLost && p.liveness.CollectClaimedResult(now, task, cellName) {
			if report.LastPoint.GetIsRecoveryPoint() { // The job has failed, and its next attempt resumes from that.
				p.replicas.AddClaimedPoint(transaction, task, report.LastPoint, cellName)
				lifecycle.RewindProgress(now, task)
			}
			return p.committer.CommitResult(transaction, commit.EmptyResult)
		}
		return p.restartFromClaim(transaction, task, cellName, report)
	}
	p.adoptInstance(now, task, cellName, report)
	result := p.committer.CommitResult(transaction, commit.EmptyResult)
	if result.Refusal == ledgerpb.Refusal_REFUSAL_NONE && report.IsLost {
		return p.restartLostClaim(now, task, report)
	}
	return result
}

// supersedesHandoff reports whether own, a claim of the task's cell or nil, is decided before handoff, that of its partner. Both cells have
// run the job only if a disk was rolled back. own must continue the task's last version, and have the only success, or more work than a failure.
func supersedesHandoff(task *ledgerpb.Task, own, handoff *ledgerpb.ClaimReport) bool {
	if own.GetClaim().GetEpoch() == 0 || handoff.HasSucceeded || handoff.Claim.HasResult || handoff.IsLost ||
		ledger.CompareVersions(own.Claim.ResumePoint.GetCheckpoint().GetContent(), ledger.GetLastVersion(task)) < 0 {
		return false
	}
	getSavedWork := func(report *ledgerpb.ClaimReport) int64 {
		return max(report.LastPoint.GetCheckpoint().GetWorkDone(), report.Claim.ResumePoint.GetCheckpoint().GetWorkDone())
	}
	return own.HasSucceeded || handoff.HasJobEnded && getSavedWork(own) > getSavedWork(handoff)
}

// hasReported reports whether the named cell is connected, and has told this leader what it has done out of contact.
func (p *Planner) hasReported(now int64, cellName string) bool {
	return lifecycle.IsConnected(p.state, cellName) && p.liveness.HasReported(now, cellName)
}

// mayAdopt reports whether the claimed job of task has ended, or else has its footprint on the named cell and the time to finish.
func (p *Planner) mayAdopt(now int64, task *ledgerpb.Task, cellName string, report *ledgerpb.ClaimReport) bool {
	if report.HasJobEnded {
		return true
	}
	// The adoption of a lost claim only records a handoff, and would void a result that the task's cell has saved after a rollback.
	if report.IsLost && cellName != task.Cell && !p.hasReported(now, task.Cell) && (report.LastPoint == nil || report.LastPoint.IsRecoveryPoint) {
		return false
	}
	holdsFootprint := !ledger.IsEvicted(task) && (cellName == task.Cell || cellName == task.Move.GetTarget())
	hasFootprint := holdsFootprint || ledger.GetInstanceFootprint(task.Spec).FitsIn(p.state.Cell(cellName).GetVacancy())
	hasTime := cellName == task.Cell && lifecycle.GetReservationEnd(task) > now || now < lifecycle.ComputeRestartExpiry(task, &ledgerpb.Checkpoint{WorkDone: report.WorkDone})
	return hasFootprint && hasTime && !ledger.IsStopping(task) && !ledger.HasJobExited(task) && ledger.MeetsRequirements(p.state.Cell(cellName).Record.Agent, task.Spec)
}

// adoptInstance gives task, a new record, the claimed instance. After a reset it keeps its reservation, and after a handoff it needs a new one.
func (p *Planner) adoptInstance(now int64, task *ledgerpb.Task, cellName string, report *ledgerpb.ClaimReport) {
	cause := lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED}
	isHandoff, dispatch := cellName != task.Cell, &ledgerpb.Dispatch{Epoch: report.Claim.Epoch, Start: task.Dispatch.Start}
	if isHandoff && report.Claim.HasResult {
		dispatch.ResultHolder, dispatch.ResultEpoch = task.Cell, task.Epoch
	}
	lifecycle.FenceInstance(now, task)
	task.Epoch, task.Dispatch = report.Claim.Epoch, dispatch
	task.WorkDone = min(max(task.WorkDone, report.WorkDone), maxWork)
	if task.WorkDone > 0 || isHandoff {
		gaps.RecordStart(task, now, task.WorkDone/task.Spec.Power)
	}
	if isHandoff {
		cause.Reason = umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED
		task.Cell, task.Reservation, task.Eviction = cellName, nil, nil
		task.MoveCount++
	}
	if report.HasJobEnded {
		lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_ACCEPTED, cause).Cell = cellName
		lifecycle.RecordJobEnd(now, task)
		return
	}
	if !report.IsLost && lifecycle.ComputeUncoveredWork(task) > 0 && !ledger.IsOverrunning(task) {
		if _, isContinued := p.continueTask(now, task, preemption.LevelNone); isContinued {
			return
		}
	}
	lifecycle.DecideTask(now, task, cause)
}

// restartFromClaim is restartTask for a claim that is not adopted, and keeps its newest point that is valid.
// After the claim of a partner, the task first asks its own cell for a result, if that cell's claim has had to wait.
func (p *Planner) restartFromClaim(transaction *ledgerpb.Transaction, task *ledgerpb.Task, cellName string, report *ledgerpb.ClaimReport) *ledgerpb.Result {
	if !report.LastPoint.GetIsRecoveryPoint() || !p.replicas.AddClaimedPoint(transaction, task, report.LastPoint, cellName) {
		p.replicas.AddClaimedPoint(transaction, task, report.Claim.ResumePoint, cellName)
	}
	if cellName != task.Cell && task.Dispatch.AwaitsPartner && p.liveness.CollectFromUnresolvedCell(transaction.Time, task) {
		return p.committer.CommitResult(transaction, commit.EmptyResult)
	}
	return p.restartTask(transaction, task, cellName)
}

// restartLostClaim fences the adopted instance of old, which its cell no longer has, and keeps its last point.
func (p *Planner) restartLostClaim(now int64, old *ledgerpb.Task, report *ledgerpb.ClaimReport) *ledgerpb.Result {
	task := lifecycle.CopyTask(old)
	transaction := p.committer.NewTransaction(now, task)
	p.replicas.AddClaimedPoint(transaction, task, report.LastPoint, task.Cell)
	return p.restartTask(transaction, task, task.Cell)
}

// restartTask commits transaction with a fence of task, a new record whose claim by the named cell is not adopted or is lost.
func (p *Planner) restartTask(transaction *ledgerpb.Transaction, task *ledgerpb.Task, cellName string) *ledgerpb.Result {
	hasLostResult := ledger.HasJobExited(task) && cellName == task.Cell
	if lifecycle.ReleaseCell(transaction.Time, task); hasLostResult {
		task.FencedInstance = nil
	}
	p.DecideOrReject(transaction.Time, task, umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED)
	return p.committer.CommitResult(transaction, commit.EmptyResult)
}

// MayReturnWork implements replication.Planner.
func (p *Planner) MayReturnWork(now int64, task *ledgerpb.Task, cellName string) bool {
	return p.liveness.MayReturnWork(now, task, cellName)
}
