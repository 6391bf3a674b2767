package liveness

import (
	"cmp"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A task gets a collecting instance (see ledger.IsCollecting) on two occasions: when its cell returns with a
// result while the task still waits, and in place of a rejection while that cell is silent and may have one.

// Durations, in milliseconds.
const (
	// ResultTimeout is for how long after its deadline a task awaits a result from a lost platform.
	ResultTimeout = 24 * 3_600_000
	// ResetTimeout is for how long a task awaits a reported result from one lost cell, which may only have been reset.
	ResetTimeout = 5 * 60_000
	// exitReportDelay bounds the time from a job's exit to its report, on a cell that sends heartbeats.
	exitReportDelay = 3_000
)

// CollectResult gives a waiting task a collecting instance on the named cell, if it can take the result that instance has left there.
func (m *Monitor) CollectResult(now int64, cellName string, instance *ledgerpb.Instance) {
	old := m.state.Task(instance.GetTaskId())
	if !ledger.MayCollect(old, cellName, instance.GetEpoch()) {
		return
	}
	if ledger.IsStarted(old) {
		m.confirmAwaitedResult(now, old)
		return
	}
	fenced := lifecycle.DescribeFence(now, old)
	fenced.HasExited = true
	if !m.canCollect(old, fenced) {
		return
	}
	if record := m.state.Cell(cellName).Record; ledger.IsQuarantined(record) && m.canRestartElsewhere(now, old, cellName) ||
		isFencedForDisk(record) && !m.mayReturnResult(now, old, fenced) {
		return
	}
	task := lifecycle.CopyTask(old)
	startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET)
	_ = m.committer.CommitTasks(now, task)
}

// confirmAwaitedResult records that the cell of a collecting task has the result, which may need further contacts to commit.
func (m *Monitor) confirmAwaitedResult(now int64, old *ledgerpb.Task) {
	if old.FencedInstance.HasExited {
		return
	}
	task := lifecycle.CopyTask(old)
	task.FencedInstance = ledger.CopyMessage(old.FencedInstance)
	task.FencedInstance.HasExited = true
	lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_ACCEPTED, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET}).Cell = task.Cell
	_ = m.committer.CommitTasks(now, task)
}

// AwaitResult gives task, a new record that has no time left to run its job, a collecting
// instance if a silent cell may have its result. Otherwise it returns false and changes nothing.
func (m *Monitor) AwaitResult(now int64, task *ledgerpb.Task, cause lifecycle.Cause) bool {
	if !ledger.IsStarted(task) && task.FencedInstance == nil {
		return false
	}
	fenced := lifecycle.DescribeFence(now, m.state.Task(task.Id))
	if !m.canCollect(task, fenced) || !m.mayReturnResult(now, task, fenced) {
		return false
	}
	cause = getRejectionCause(fenced).OrElse(cause.OrElse(lifecycle.Cause{}))
	fenced.RejectionReason, fenced.RejectionResource = cause.Reason, cause.Resource
	fenced.RejectionRequested, fenced.RejectionAvailable = cause.Requested, cause.Available
	startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE)
	m.nameSilentPlatform(task.Decision)
	return true
}

// getRejectionCause returns the cause with which the task of fenced is rejected if no result arrives. It may be zero.
func getRejectionCause(fenced *ledgerpb.FencedInstance) lifecycle.Cause {
	return lifecycle.NewCause(fenced.RejectionReason, fenced.RejectionResource, fenced.RejectionRequested, fenced.RejectionAvailable)
}

// startCollection makes task, a new record, collect the result of fenced.
func startCollection(now int64, task *ledgerpb.Task, fenced *ledgerpb.FencedInstance, reason umbrav1.ReasonCode) {
	lifecycle.ReleaseCell(now, task)
	task.Status, task.Cell, task.Epoch = ledgerpb.Status_STATUS_STARTED, fenced.Cell, fenced.TaskEpoch
	task.FencedInstance, task.StorageCells = fenced, nil
	lifecycle.AddDecision(now, task, umbrav1.Outcome_OUTCOME_ACCEPTED, lifecycle.Cause{Reason: reason}).Cell = task.Cell
	lifecycle.RecordJobEnd(now, task)
}

// canCollect reports whether the ledger admits a collecting instance of the task on the cell of fenced, which may be nil.
func (m *Monitor) canCollect(task *ledgerpb.Task, fenced *ledgerpb.FencedInstance) bool {
	cell, object := m.state.Cell(fenced.GetCell()), m.state.Object(task.Id)
	return cell != nil && !m.state.IsReconciling() && !ledger.IsBlocked(task) &&
		(object == nil || ledger.FindReplica(object, cell.Name) != nil || cell.GetVacancy().Get(timeline.Storage) >= object.ReservedBytes+task.Spec.UnpackedBytes)
}

// mayReturnResult reports whether the cell of fenced is absent, and may return with a result of the task.
func (m *Monitor) mayReturnResult(now int64, task *ledgerpb.Task, fenced *ledgerpb.FencedInstance) bool {
	cell := m.state.Cell(fenced.Cell)
	record := cell.Record
	isGone := ledger.IsLeavingService(record) && record.Liveness == ledgerpb.Liveness_LIVENESS_LOST
	switch {
	case isGone || now >= task.Spec.Deadline+ResultTimeout:
		return false
	case ledger.HasDiskFault(record):
		return fenced.HasExited && now < fenced.StoppedAt+ResetTimeout
	case record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED:
		return false
	case m.isResponsive(now, cell):
		return m.cellLinks[cell.Name].awaitsSchedule // Its reports follow its schedule.
	case !fenced.HasExited && !ledger.IsCollecting(m.state.Task(task.Id)) && m.getLastAcknowledgement(cell.Name) >= fenced.StoppedAt+exitReportDelay:
		return false // The cell has stopped the job, and would have reported an earlier exit.
	}
	mayBeReset := fenced.HasExited && now < max(fenced.StoppedAt, m.GetLastHeartbeat(cell.Name), m.leaderSince)+ResetTimeout
	return mayBeReset || m.isLinkSuspected(now, cell) || m.getHeartbeatAge(now, cell) < m.getCellTimeout()
}

// isLinkSuspected reports whether the ground link explains the silence of cell: it is down, has only just returned, or is slow.
func (m *Monitor) isLinkSuspected(now int64, cell *ledger.Cell) bool {
	link := m.links[cell.Record.Platform]
	return !link.isReachable || now-link.reachableSince < m.getCellTimeout() ||
		cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && !m.hasFailedAlone(now, cell, link)
}

// AwaitsNeighbor reports whether the waiting task must not start on cell, because their
// platform is just returning, and the cell that may have the task's result has yet to register.
func (m *Monitor) AwaitsNeighbor(now int64, task *ledgerpb.Task, cell *ledger.Cell) bool {
	fenced := ledger.GetFencedInstance(task)
	if fenced == nil {
		return false
	}
	holder := m.state.Cell(fenced.Cell)
	return holder != nil && holder.Record.Platform == cell.Record.Platform && m.isLinkSuspected(now, holder) && m.mayReturnResult(now, task, fenced) &&
		now+m.getCellTimeout() < lifecycle.ComputeExpiry(task)
}

// RecordMissingResult returns a collecting task to the backlog, or rejects it.
func (m *Monitor) RecordMissingResult(now int64, cellName string, report *ledgerpb.MissingResultReport) *ledgerpb.Result {
	old, refusal := m.committer.FindInstance(cellName, &ledgerpb.Instance{TaskId: report.GetTaskId(), Epoch: report.GetEpoch()})
	if !ledger.IsCollecting(old) {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	task := lifecycle.CopyTask(old)
	lifecycle.ReleaseCell(now, task)
	task.FencedInstance = nil
	fenced := old.FencedInstance
	m.placer.DecideOrRejectWithCause(now, task, getRejectionCause(fenced).OrElse(lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_CELL_LOST}))
	return m.committer.CommitResult(m.committer.NewTransaction(now, task), commit.EmptyResult)
}

// ReviewCollections requeues the tasks that await a result from cell in vain, or whose extended deadline lets them run again.
func (m *Monitor) ReviewCollections(now int64, cell *ledger.Cell) {
	if cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED || m.isResponsive(now, cell) && !ledger.HasDiskFault(cell.Record) {
		return
	}
	for task := range m.state.RereadTasks(cell.StartedTasks) {
		fenced := ledger.GetFencedInstance(task)
		if fenced != nil && (!m.mayReturnResult(now, task, fenced) || !fenced.HasExited && now < lifecycle.ComputeRestartExpiry(task, ledger.GetResumePoint(task))-recoveryMargin) {
			_ = m.committer.CommitTasks(now, m.placer.Requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST))
		}
	}
}
