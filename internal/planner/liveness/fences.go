package liveness

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// A fence ends the right to commit, not the work. Until the cells of a fenced instance have reported or
// timed out, they keep their replicas, and the task is not rejected for lack of time.

// CompleteTransaction records the silence of the transaction's cells, and what its fences await. It
// turns a rejection into a collecting instance if a cell that has not reported may have the task's result.
func (m *Monitor) CompleteTransaction(transaction *ledgerpb.Transaction) {
	now := transaction.Time
	for _, cell := range transaction.Cells {
		cell.IsSilentSinceGap = cell.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED && (cell.IsSilentSinceGap || cell.NextContactAt != 0)
		if cell.Liveness != ledgerpb.Liveness_LIVENESS_LOST {
			cell.LostAt = 0
		} else if old := m.state.Cell(cell.Name); old != nil && old.Record.Liveness != cell.Liveness {
			cell.LostAt = now
		}
	}
	for _, task := range transaction.Tasks {
		if (task.Dispatch.GetResultHolder() != "" || task.Dispatch.GetPartner() != "") && m.collectFromHolder(now, task) {
			continue
		}
		if task.Dispatch.GetPartner() != "" && task.FencedInstance == nil {
			m.awaitOfferedResult(now, task)
		}
		if task.Epoch == 0 || task.Status != ledgerpb.Status_STATUS_REJECTED && (task.FencedInstance == nil || task.Status != ledgerpb.Status_STATUS_PENDING) {
			continue
		}
		old := m.state.Task(task.Id)
		// A transaction that leaves a fenced instance without a record knows that its result is not to be collected.
		isFenced := task.Epoch != old.GetEpoch()
		if old == nil || task.FencedInstance == nil && (isFenced || !ledger.IsStarted(old)) || ledger.IsBlocked(old) && !ledger.IsStarted(old) {
			continue
		}
		if isFenced && ledger.IsStarted(old) && !ledger.IsCollecting(old) {
			task.FencedInstance = m.describeFence(now, task)
		}
		// A result changes neither the failure of a dependency, an approver's refusal, nor a rejection that a restore repeats.
		isFinal := task.Decision.Dependency != "" || lifecycle.IsAwaitingApproval(old) || m.state.PredatesRestore(old.Id) && ledger.IsStarted(old) && !isFenced
		if task.Status == ledgerpb.Status_STATUS_REJECTED && !isFinal {
			m.awaitResult(now, old, task)
		}
	}
}

// collectFromHolder has task, a new record, collect its result from Dispatch.ResultHolder, if it has lost the instance that was to deliver
// that. If its own cell has no result, it also asks a partner that is in contact, whose claim of an offered one may be in transit.
func (m *Monitor) collectFromHolder(now int64, task *ledgerpb.Task) bool {
	old := m.state.Task(task.Id)
	holder, _ := ledger.GetOtherInstance(old)
	isFenced := task.Epoch > old.GetEpoch() && !ledger.IsAdoption(old, task) && !ledger.IsCollecting(task)
	if holder == "" || !isFenced || ledger.IsFinished(task) && task.Status != ledgerpb.Status_STATUS_REJECTED {
		return false
	}
	fenced := ledger.ViewFenceFrom(lifecycle.DescribeFence(now, old), holder)
	isResultMissing := task.FencedInstance.GetCell() != old.Cell
	if fenced.HasExited = old.Dispatch.ResultHolder != ""; !fenced.HasExited {
		if !isResultMissing || !mayHaveOffered(old, task) || !m.HasReported(now, holder) {
			return false
		}
		fenced.RejectionReason = task.Decision.Reason
	}
	if !m.canCollect(task, fenced) || !m.HasReported(now, holder) && !m.mayReturnResult(now, task, fenced) {
		return false
	}
	if isResultMissing {
		fenced.Partner, fenced.PartnerEpoch = "", 0
	}
	task.Status, task.Decision, task.FinishedAt = old.Status, old.Decision, 0
	startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET)
	return true
}

// mayHaveOffered reports whether task fences the instance of old after the end of its job, and without a failure of that job.
// The offer of a result needs no release, so only the partner can tell whether it has taken one.
func mayHaveOffered(old, task *ledgerpb.Task) bool {
	return ledger.HasJobExited(old) && task.Epoch > old.Epoch && task.FailedAttempts == old.FailedAttempts
}

// awaitOfferedResult names the partner in the fence of task, a new record, if its job has ended and its
// own cell has no result. That cell may have offered one before it lost its copy.
func (m *Monitor) awaitOfferedResult(now int64, task *ledgerpb.Task) {
	old := m.state.Task(task.Id)
	if mayHaveOffered(old, task) && !ledger.IsStarted(task) && !m.HasReported(now, ledger.GetPartner(old)) {
		task.FencedInstance = ledger.ViewFenceFrom(lifecycle.DescribeFence(now, old), ledger.GetPartner(old))
		if task.FencedInstance != nil {
			task.FencedInstance.Partner, task.FencedInstance.PartnerEpoch = "", 0
		}
	}
}

// describeFence returns the record for the epoch that follows the one in the ledger, or nil. task is a new record.
// That of a dispatch names its partner, since the job's cell may miss the fence. It omits a silent
// partner if that cell has reported that it has not handed the job off, and has no result to offer.
func (m *Monitor) describeFence(now int64, task *ledgerpb.Task) *ledgerpb.FencedInstance {
	old := m.state.Task(task.Id)
	fenced := lifecycle.DescribeFence(now, old)
	if own := task.FencedInstance; own != nil && own.TaskEpoch > old.Epoch && (ledger.IsCollecting(old) || own.Cell != old.Cell) {
		fenced = ledger.CopyMessage(own)
	}
	if !ledger.IsStarted(old) || ledger.IsCollecting(old) {
		return fenced
	}
	isOnOwnCell := lifecycle.IsConnected(m.state, old.Cell) && m.HasReported(now, old.Cell) && !ledger.HasJobExited(old) && old.Dispatch.GetResultHolder() == ""
	if m.state.Cell(fenced.Partner) == nil || isOnOwnCell && !m.HasReported(now, fenced.Partner) {
		fenced.Partner, fenced.PartnerEpoch = "", 0
	}
	for _, name := range ledger.ListFencedCells(fenced) {
		if m.state.Cell(name).Record.IsSilentSinceGap && !m.HasReported(now, name) {
			fenced.WaitUntil = computeWaitEnd(now, task)
		}
	}
	return fenced
}

// computeWaitEnd returns FencedInstance.WaitUntil. Backfill may have run the job for as
// long as the task has existed, and the points on the silent platform are at stake too.
func computeWaitEnd(now int64, task *ledgerpb.Task) int64 {
	runTime := min(computeRecoveryWork(task)/task.Spec.Power, now-task.SubmittedAt)
	return now + replication.ComputeResetWait(runTime, lifecycle.ComputeRestartExpiry(task, ledger.GetResumePoint(task))-now)
}

// RestartWaits follows a change of the deadline of task, a new record. Its waits for a silent cell depend on its slack.
func (m *Monitor) RestartWaits(now int64, task *ledgerpb.Task) {
	if task.Recovery.GetWaitUntil() != 0 {
		lifecycle.EditRecovery(task).WaitUntil = 0
	}
	if fenced := ledger.GetFencedInstance(task); fenced.GetWaitUntil() != 0 {
		task.FencedInstance = ledger.CopyMessage(fenced)
		task.FencedInstance.WaitUntil = computeWaitEnd(now, task)
	}
}

// MayReturnWork reports whether the named cell may have a point or a result of a fenced instance that the task can still take. task may be nil.
func (m *Monitor) MayReturnWork(now int64, task *ledgerpb.Task, cellName string) bool {
	fenced := ledger.ViewFenceFrom(ledger.GetFencedInstance(task), cellName)
	if isHolder := ledger.GetDispatch(task).GetResultHolder() == cellName; isHolder || fenced == nil {
		return isHolder
	}
	cell := m.state.Cell(cellName)
	return cell != nil && !m.HasReported(now, cellName) && (!isGone(cell.Record) || now < fenced.WaitUntil) && (m.isLinkSuspected(now, cell) || m.mayBeInReset(now, cell, fenced))
}

// AwaitsFencedCell reports whether the waiting task must not start on cell yet, since that would discard what a cell of its fenced
// instance is about to report. That cell is registering or resuming its session, or is on the platform of cell, which is just returning, or is lost since a gap,
// or may just have taken the offer of the result.
func (m *Monitor) AwaitsFencedCell(now int64, task *ledgerpb.Task, cell *ledger.Cell) bool {
	fenced := ledger.GetFencedInstance(task)
	if fenced == nil {
		return false
	}
	for _, name := range ledger.ListFencedCells(fenced) {
		holder := m.state.Cell(name)
		if holder == nil {
			continue
		}
		if now < fenced.WaitUntil && m.MayReturnWork(now, task, name) {
			return true
		}
		isReturning := m.isResponsive(now, holder) && !m.HasReported(now, name) || holder.Record.Platform == cell.Record.Platform && m.isLinkSuspected(now, holder)
		mayReport := isReturning && m.mayReturnResult(now, task, ledger.ViewFenceFrom(fenced, name)) || m.isResumingSession(now, holder, fenced)
		mayClaimOffer := fenced.HasExited && name == fenced.Partner && now < fenced.StoppedAt+exitReportDelay
		if (mayReport || mayClaimOffer) && now+m.getCellTimeout() < lifecycle.ComputeExpiry(task) {
			return true
		}
	}
	return false
}

// isResumingSession reports whether the session of cell has outlasted a silence in which its instance was fenced, and has only just
// resumed. No ContactReport follows, and heartbeats precede the cell's answer to the fence.
func (m *Monitor) isResumingSession(now int64, cell *ledger.Cell, fenced *ledgerpb.FencedInstance) bool {
	link := m.cellLinks[cell.Name]
	isRecent := cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE || fenced.StoppedAt < link.connectedAt && now < link.connectedAt+exitReportDelay
	return isRecent && link.registeredAt < fenced.StoppedAt && m.isResponsive(now, cell)
}

// isGone reports whether the cell is lost, and an operator has taken it out of service.
func isGone(cell *ledgerpb.Cell) bool {
	return ledger.IsLeavingService(cell) && cell.Liveness == ledgerpb.Liveness_LIVENESS_LOST
}

// mayBeInReset reports whether the cell of fenced has been lost for less than ResetTimeout, or not at all.
func (m *Monitor) mayBeInReset(now int64, cell *ledger.Cell, fenced *ledgerpb.FencedInstance) bool {
	return cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_LOST || now < max(fenced.StoppedAt, cell.Record.LostAt)+ResetTimeout
}
