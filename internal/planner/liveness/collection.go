package liveness

import (
	"cmp"

	"google.golang.org/protobuf/proto"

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
	// ResetTimeout is for how long a task awaits a result from one lost cell, which may only have been reset.
	ResetTimeout = 5 * 60_000
	// exitReportDelay bounds the time from a job's exit to its report, on a cell that sends heartbeats.
	exitReportDelay = 3_000
)

// CollectResult gives a task a collecting instance on the named cell, if it can take the result that instance has left there.
// During a reconciliation it only records that result, for CollectRestoredResults.
func (m *Monitor) CollectResult(now int64, cellName string, instance *ledgerpb.Instance) {
	old := m.state.Task(instance.GetTaskId())
	if !ledger.MayCollect(old, cellName, instance.GetEpoch()) {
		return
	}
	if ledger.IsStarted(old) && old.Cell == cellName {
		m.confirmAwaitedResult(now, old)
		return
	}
	if ledger.IsStarted(old) && old.FencedInstance.HasExited && m.HasReported(now, old.Cell) {
		m.RecordResultHolder(now, old, cellName, instance.Epoch)
		return
	}
	task, fenced := lifecycle.CopyTask(old), ledger.ViewFenceFrom(lifecycle.DescribeFence(now, old), cellName)
	fenced.HasExited = true
	switch record := m.state.Cell(cellName).Record; {
	case m.state.MayAdoptData(old):
		if fenced.TaskEpoch = old.Epoch; proto.Equal(fenced, old.FencedInstance) {
			return
		}
		task.FencedInstance = fenced
	case !m.canCollect(old, fenced), m.mustAbandonResult(now, old, record), isFencedForDisk(record) && !m.mayReturnResult(now, old, fenced):
		return
	default:
		startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET)
	}
	_ = m.committer.CommitTasks(now, task)
}

// RecordResultHolder notes that the named cell has a second copy of the result that old delivers, under epoch. It keeps that until the task has finished.
func (m *Monitor) RecordResultHolder(now int64, old *ledgerpb.Task, cellName string, epoch uint64) {
	if ledger.GetDispatch(old).GetResultHolder() != "" {
		return
	}
	task := lifecycle.CopyTask(old)
	task.Dispatch = ledger.CopyMessage(cmp.Or(ledger.GetDispatch(old), &ledgerpb.Dispatch{Epoch: old.Epoch, Start: min(now, old.StartedAt)}))
	task.Dispatch.ResultHolder, task.Dispatch.ResultEpoch = cellName, epoch
	_ = m.committer.CommitTasks(now, task)
}

// CollectClaimedResult fences the dispatch of task, a new record, and has it collect the result of the named cell's claim. It reports whether it can.
func (m *Monitor) CollectClaimedResult(now int64, task *ledgerpb.Task, cellName string) bool {
	fenced := ledger.ViewFenceFrom(lifecycle.DescribeFence(now, task), cellName)
	if !m.canCollect(task, fenced) {
		return false
	}
	fenced.HasExited = true
	startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET)
	return true
}

// CollectFromUnresolvedCell fences the dispatch of task, a new record, and has its own cell deliver a result or report that it has none. It reports whether it can.
func (m *Monitor) CollectFromUnresolvedCell(now int64, task *ledgerpb.Task) bool {
	fenced := lifecycle.DescribeFence(now, task)
	if !m.canCollect(task, fenced) {
		return false
	}
	fenced.RejectionReason = umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED
	startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_INSTANCE_RESTARTED)
	return true
}

// CollectRestoredResults follows the end of a reconciliation. It collects the reported results that the restore has not adopted.
func (m *Monitor) CollectRestoredResults(now int64) {
	for _, task := range m.state.Tasks() {
		if fenced := ledger.GetFencedInstance(task); fenced.GetHasExited() && (m.HasReported(now, fenced.Cell) || m.MayReturnWork(now, task, fenced.Cell)) {
			if ledger.IsBlocked(task) && !ledger.IsStarted(task) {
				m.collectRestoredStage(now, task)
			} else {
				m.CollectResult(now, fenced.Cell, &ledgerpb.Instance{TaskId: task.Id, Epoch: fenced.Epoch})
			}
		}
	}
}

// collectRestoredStage has old, a stage that waits, collect its result behind its unfinished dependencies, if those all collect theirs.
func (m *Monitor) collectRestoredStage(now int64, old *ledgerpb.Task) {
	task, fenced := lifecycle.CopyTask(old), lifecycle.DescribeFence(now, old)
	dispatch := &ledgerpb.Dispatch{Epoch: fenced.TaskEpoch, Start: now}
	for _, id := range old.Spec.Pipeline.BlockerIds {
		switch producer := m.state.Task(id); {
		case ledger.IsCollecting(producer):
			dispatch.Producers = append(dispatch.Producers, &ledgerpb.Producer{TaskId: id, Epoch: producer.Epoch})
		case producer != nil || m.state.HasFailureMarker(id):
			return
		}
	}
	if m.canStoreResult(old, fenced) && !lifecycle.IsAwaitingApproval(old) {
		startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET)
		task.Dispatch = dispatch
		_ = m.committer.CommitTasks(now, task)
	}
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

// awaitResult replaces the rejection in task, the next revision of old, with a collecting instance, if a cell that has not reported may have its result,
// or if the claim of that result has had to wait for the partner.
func (m *Monitor) awaitResult(now int64, old, task *ledgerpb.Task) {
	last := m.describeFence(now, task)
	if last == nil {
		return
	}
	for _, name := range ledger.ListFencedCells(last) {
		fenced := ledger.ViewFenceFrom(last, name)
		hasWaitingExit := name == old.Cell && m.FindWaitingClaim(now, old).GetHasJobEnded()
		if !m.canCollect(task, fenced) || !hasWaitingExit && !m.mayReturnResult(now, task, fenced) && !m.mayHaveExitInTransit(now, old, fenced) {
			continue
		}
		cause := getRejectionCause(fenced).OrElse(lifecycle.GetCause(task))
		fenced.RejectionReason, fenced.RejectionResource = cause.Reason, cause.Resource
		fenced.RejectionRequested, fenced.RejectionAvailable = cause.Requested, cause.Available
		task.Status, task.Decision, task.FinishedAt = old.Status, old.Decision, 0
		lifecycle.RewindProgress(now, task)
		startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE)
		m.nameSilentPlatform(task.Decision)
		if ledger.IsBlocked(task) { // The stage is recalled unless its producers collect their results too.
			task.Dispatch = &ledgerpb.Dispatch{Epoch: task.Epoch, Start: old.Dispatch.Start, Producers: old.Dispatch.Producers}
		}
		return
	}
}

// mayHaveExitInTransit reports whether the cell of fenced has acknowledged nothing since the job of old was to stop, so that its link may still be carrying the job's end.
// Heartbeats then keep the cell connected, although they are as late as that report. The rejection of a started task before RejectionMargin follows the cell's report of a stop.
func (m *Monitor) mayHaveExitInTransit(now int64, old *ledgerpb.Task, fenced *ledgerpb.FencedInstance) bool {
	hasMissedDeferral := !ledger.IsAccepting(old.Decision.Outcome) && !m.HasAcknowledged(now, fenced.Cell, old.Decision.DecidedAt)
	isInDoubt := hasMissedDeferral || m.HasSlowLink(fenced.Cell) || !lifecycle.IsConnected(m.state, fenced.Cell) && !isUnresolved(old)
	mayRun := !ledger.IsStarted(old) && now > fenced.StoppedAt ||
		old.Cell == fenced.Cell && !ledger.HasJobExited(old) && now >= old.Spec.Deadline-lifecycle.RejectionMargin && isInDoubt
	return mayRun && m.HasReported(now, fenced.Cell) && !m.HasAcknowledged(now, fenced.Cell, fenced.StoppedAt)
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
	return !m.state.MayAdoptData(task) && (!ledger.IsBlocked(task) || ledger.IsStarted(m.state.Task(task.Id))) && m.canStoreResult(task, fenced)
}

// canStoreResult reports whether the cell of fenced, which may be nil, is or can become a replica of the task's object.
func (m *Monitor) canStoreResult(task *ledgerpb.Task, fenced *ledgerpb.FencedInstance) bool {
	cell, object := m.state.Cell(fenced.GetCell()), m.state.Object(task.Id)
	return cell != nil &&
		(object == nil || ledger.FindReplica(object, cell.Name) != nil || cell.GetVacancy().Get(timeline.Storage) >= object.ReservedBytes+task.Spec.UnpackedBytes)
}

// mayReturnResult reports whether the cell of fenced has yet to report or to deliver a result of the task, and may still do so.
func (m *Monitor) mayReturnResult(now int64, task *ledgerpb.Task, fenced *ledgerpb.FencedInstance) bool {
	cell := m.state.Cell(fenced.Cell)
	record := cell.Record
	switch {
	case isGone(record) && !m.mayBeInReset(now, cell, fenced) || now >= task.Spec.Deadline+ResultTimeout:
		return false
	case m.HasReported(now, cell.Name):
		// The disk may have recovered in a gap, and its report follows the ContactReport.
		reportedBy := max(m.links[record.Platform].reachableSince, m.leaderSince) + m.getUnreachableTimeout(cell)
		isAsked := ledger.IsCollecting(m.state.Task(task.Id)) && m.state.Task(task.Id).Cell == cell.Name
		return ledger.HasDiskFault(record) && (fenced.HasExited || isAsked) && now < max(fenced.StoppedAt+ResetTimeout, reportedBy)
	case m.isResponsive(now, cell):
		return true // Its reports follow its schedule.
	case !fenced.HasExited && !fenced.IsRestoredDispatch && !ledger.IsCollecting(m.state.Task(task.Id)) && m.getLastAcknowledgement(cell.Name) >= fenced.StoppedAt+exitReportDelay:
		return false // The cell has stopped the job, and would have reported an earlier exit.
	}
	return m.mayBeInReset(now, cell, fenced) || m.isLinkSuspected(now, cell) || m.getHeartbeatAge(now, cell) < m.getCellTimeout()
}

// isLinkSuspected reports whether the ground link explains the silence of cell: it is down, has only just returned, or is slow.
func (m *Monitor) isLinkSuspected(now int64, cell *ledger.Cell) bool {
	link := m.links[cell.Record.Platform]
	return !link.isReachable || now-link.reachableSince < m.getCellTimeout() ||
		cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && !m.hasFailedAlone(now, cell, link)
}

// RecordMissingResult returns a task whose cell lacks its result to the backlog, or rejects it. The other cell of its dispatch may still have the result.
func (m *Monitor) RecordMissingResult(now int64, cellName string, report *ledgerpb.MissingResultReport) *ledgerpb.Result {
	old, refusal := m.committer.FindInstance(cellName, &ledgerpb.Instance{TaskId: report.GetTaskId(), Epoch: report.GetEpoch()})
	if !ledger.HasJobExited(old) {
		return cmp.Or(refusal, commit.EmptyResult)
	}
	task := lifecycle.CopyTask(old)
	lifecycle.ReleaseCell(now, task)
	fenced := task.FencedInstance
	if task.FencedInstance = ledger.ViewFenceFrom(fenced, fenced.Partner); task.FencedInstance != nil {
		task.FencedInstance.Partner, task.FencedInstance.PartnerEpoch = "", 0
	}
	m.placer.DecideOrRejectWithCause(now, task, getRejectionCause(fenced).OrElse(lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_CELL_LOST}))
	return m.committer.CommitResult(m.committer.NewTransaction(now, task), commit.EmptyResult)
}

// ReviewCollections requeues the tasks that await a result from cell in vain, or for which shouldRestart holds.
func (m *Monitor) ReviewCollections(now int64, cell *ledger.Cell) {
	if !cell.HasCollectingTasks() || cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED || m.isResponsive(now, cell) && !ledger.HasDiskFault(cell.Record) {
		return
	}
	for task := range m.state.RereadTasks(cell.StartedTasks) {
		fenced := ledger.GetFencedInstance(task)
		if fenced != nil && (!m.mayReturnResult(now, task, fenced) || shouldRestart(now, task, fenced)) {
			_ = m.committer.CommitTasks(now, m.placer.Requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST))
		}
	}
}
