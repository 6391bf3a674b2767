package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Times, in milliseconds.
const (
	// exitTimeout is how long after the deadline a connected cell may still report
	// an exit. It allows for replicating a large result.
	exitTimeout = 10 * 60_000
)

// emptyResult is shared by the reports that succeed. No caller modifies a result.
var emptyResult = &ledgerpb.Result{}

// recordProgress corrects the estimate of a started task's work, and extends
// its reservation if that no longer covers it.
func (p *Planner) recordProgress(now int64, cellName string, report *ledgerpb.ProgressReport) *ledgerpb.Result {
	old, refusal := p.custodian.findInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	task := copyTask(old)
	task.WorkDone, task.WorkTime = min(max(0, report.WorkDone), maxWork), min(report.Time, now)
	if task.WorkDone >= ledger.ComputeTotalWork(task) && !extendWork(now, task) {
		if task.WorkTime < getReservationEnd(task) && task.WorkDone < ledger.ComputeTotalWork(task)+task.Spec.Power*profilePadding {
			return emptyResult
		}
		task.Failure = ledger.DescribeTimeout(task.Spec)
		finishTask(now, task, ledgerpb.Status_STATUS_FAILED)
		return p.commitResult(p.newTransaction(now, task), emptyResult)
	}
	if computeUncoveredWork(task) == computeUncoveredWork(old) && task.ExtraWork == old.ExtraWork {
		return emptyResult
	}
	if computeUncoveredWork(task) > 0 && task.Move == nil {
		// Making room reads the whole cell, so it is left to the task's retry, behind which no exit waits.
		p.continueTask(now, task, forceNone)
	}
	return p.commitResult(p.newTransaction(now, task), emptyResult)
}

// recordExit finishes the task of an instance that has ended, or returns it to the backlog for another attempt.
func (p *Planner) recordExit(now int64, cellName string, report *ledgerpb.ExitReport) *ledgerpb.Result {
	old, refusal := p.custodian.findInstance(cellName, report.Instance)
	if refusal != nil {
		return refusal
	}
	block := ledger.AllocateTaskBlock(p.state, &p.exits)
	task := copyTaskTo(&block.task, old)
	task.Epoch = report.Instance.Epoch
	task.WorkDone, task.WorkTime = max(0, report.WorkDone), now
	transaction := p.newTransaction(now, task)
	status := ledgerpb.Status_STATUS_SUCCEEDED
	isCellAtFault := (report.Interrupted || report.SuspectedCellFault != "") && planRestart(now, task, report)
	if !isCellAtFault {
		block.exitCode, task.ExitCode, task.Failure = report.ExitCode, &block.exitCode, report.Failure
		if report.ExitCode != 0 || report.Failure != "" || report.Interrupted {
			status = ledgerpb.Status_STATUS_FAILED
			task.FailedAttempts++
			task.Failure = cmp.Or(report.Failure, fmt.Sprintf("job exited with exit_code=%d", report.ExitCode))
		}
	}
	defer p.custodian.recordJobOutcome(now, old, report)
	if isCellAtFault || status == ledgerpb.Status_STATUS_FAILED && p.canRetry(now, task) {
		if !isCellAtFault {
			recordFailedResume(now, task)
		}
		if !report.Interrupted {
			task.DiscardedWork += max(0, task.WorkDone-task.Checkpoint.GetWorkDone())
		}
		p.custodian.releaseCell(now, task, umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED)
		return p.commitResult(transaction, emptyResult)
	}
	if refusal := p.custodian.acceptResult(transaction, task, report); refusal != ledgerpb.Refusal_REFUSAL_NONE {
		return refuse(refusal, "result of task %d with epoch=%d is not acknowledged", task.Id, task.Epoch)
	}
	p.margins.observeExit(now, old, report)
	p.relocations.observeExit(now, old.Spec.Power)
	finishTask(now, task, status)
	if report.ExitedAt > 0 {
		task.FinishedAt = min(max(report.ExitedAt, task.StartedAt), now)
	}
	return p.commitResult(transaction, emptyResult)
}

// canRetry reports whether a failed task has attempts left, and time to repeat the work since its checkpoint.
func (p *Planner) canRetry(now int64, task *ledgerpb.Task) bool {
	restarted := &ledgerpb.Task{Spec: task.Spec, ExtraWork: task.ExtraWork, WorkDone: task.Checkpoint.GetWorkDone()}
	trimOverrun(restarted, restarted.WorkDone)
	return task.FailedAttempts < task.Spec.MaxAttempts && now < computeExpiry(restarted)
}

// failSilentTasks fails the started tasks of a connected cell that have reported
// no exit by exitTimeout after their deadline. A result that waits
// for the cells of a silent platform is not late.
func (p *Planner) failSilentTasks(now int64, cell *cellEntry) {
	if cell.ObjectCount() > 0 && !p.custodian.canAcknowledge(now, cell.Cell) {
		cell.lackedHoldersAt = now
	}
	if cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED || now < max(p.leaderSince, cell.connectedAt, cell.lackedHoldersAt)+exitTimeout {
		return
	}
	for _, old := range slices.Collect(cell.Tasks()) {
		if ledger.IsStarted(old) && old.Cell == cell.name && now >= old.Spec.Deadline+exitTimeout {
			task := copyTask(old)
			task.Failure = fmt.Sprintf("cell %q reported no exit within %v after the deadline", task.Cell, exitTimeout*time.Millisecond)
			finishTask(now, task, ledgerpb.Status_STATUS_FAILED)
			_ = p.commit(p.newTransaction(now, task))
		}
	}
}
