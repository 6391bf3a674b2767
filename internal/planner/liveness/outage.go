package liveness

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times, in milliseconds.
const (
	// DefaultPlatformTimeout fences a platform whose cells are all silent. It is three orbits of 100 minutes.
	DefaultPlatformTimeout = 300 * 60_000
	// CopyTimeout is the silence after which the copies on such a platform are replaced, even if it is not fenced.
	CopyTimeout = 15 * 60_000
	// recoveryMargin is the least slack with which a job leaves an unreachable platform to keep its deadline.
	recoveryMargin = 10_000
	// recoveryRetryDelay separates two searches for a job that no other cell could take.
	recoveryRetryDelay = 1_000
)

// recovery is the time at which a job on an unreachable platform next needs attention.
type recovery struct {
	time   int64
	taskID uint64
}

func compareRecoveries(a, b recovery) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.taskID, b.taskID))
}

// recoverUnreachableCell treats the loss of heartbeats from the cell's whole platform as a link outage,
// during which jobs keep running. Before the timeout it fences only the jobs that
// can still finish elsewhere from their checkpoint, but soon cannot, and only on a platform without planned gaps.
func (m *Monitor) recoverUnreachableCell(now int64, cell *ledger.Cell) {
	factor := int64(1)
	if m.isMajorityUnreachable {
		factor = sharedOutageFactor
	}
	switch platform, silentTime := cell.Record.Platform, m.getUnplannedSilence(now, cell); {
	case silentTime >= factor*cmp.Or(m.state.Policy().PlatformTimeout, DefaultPlatformTimeout),
		silentTime >= m.getCellTimeout() && m.silences[platform].missedCount >= factor*maxMissedContacts,
		cell.Record.AreCopiesExpired && ledger.IsLeavingService(cell.Record):
		m.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
	case silentTime >= factor*CopyTimeout && !cell.Record.AreCopiesExpired:
		record := lifecycle.CopyCell(cell.Record)
		record.AreCopiesExpired = true
		m.committer.CommitCell(now, record)
	case silentTime >= m.getCellTimeout() && !m.isMajorityUnreachable && m.expectsContinuousContact(now, platform):
		m.recoverDueTasks(now, cell)
	}
}

// ExplainUnreachableCell gives task, an uncommitted record of a job on an unreachable cell, that reason under its present outcome and window.
func (m *Monitor) ExplainUnreachableCell(now int64, task *ledgerpb.Task) {
	committed := task.Decision
	decision := lifecycle.AddDecision(now, task, committed.Outcome, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE})
	decision.Cell, decision.Changes = task.Cell, committed.Changes
	decision.WindowStart = committed.WindowStart
	decision.WindowEnd = committed.WindowEnd
	decision.WindowReserved = committed.WindowReserved
	m.nameSilentPlatform(decision)
}

// nameSilentPlatform completes a new decision whose cell is unreachable.
func (m *Monitor) nameSilentPlatform(decision *ledgerpb.Decision) {
	if platform := m.state.Cell(decision.Cell).Record.Platform; !m.links[platform].isReachable {
		decision.SilentPlatform = platform
	}
}

// recoverDueTasks reads the cell's tasks once for each outage, since an unreachable cell gains none.
func (m *Monitor) recoverDueTasks(now int64, cell *ledger.Cell) {
	pending, isListed := m.recoveries[cell.Name]
	if !isListed {
		for task := range cell.Tasks() {
			start, _ := m.computeRecoveryWindow(task)
			pending = append(pending, recovery{start, task.Id})
		}
		slices.SortFunc(pending, compareRecoveries)
	}
	for len(pending) > 0 && pending[0].time <= now {
		next := recovery{m.recoverTask(now, m.state.Task(pending[0].taskID), cell), pending[0].taskID}
		pending = pending[1:]
		if next.time != timeline.Forever {
			index, _ := slices.BinarySearchFunc(pending, next, compareRecoveries)
			pending = slices.Insert(pending, index, next)
		}
		if !m.committer.IsWithinCostLimit() {
			m.livenessQueue.Push(cell.Name)
			break
		}
	}
	m.recoveries[cell.Name] = pending
}

// recoverTask fences task, which may be nil, if it runs on source, is in its recovery window and
// fits elsewhere. A stage stays, since it could start nowhere before its producers. It returns when to try again, or timeline.Forever.
func (m *Monitor) recoverTask(now int64, task *ledgerpb.Task, source *ledger.Cell) int64 {
	if !ledger.IsStarted(task) || task.Cell != source.Name || ledger.HasJobExited(task) || ledger.IsBlocked(task) {
		return timeline.Forever
	}
	switch start, end := m.computeRecoveryWindow(task); {
	case now > end:
		return timeline.Forever
	case now < start:
		return start
	}
	if _, found := m.placer.FindPlacement(now, task, computeRecoveryWork(task), now, nil, func(cell *ledger.Cell) bool { return cell == source }); !found {
		return now + recoveryRetryDelay
	}
	_ = m.committer.CommitTasks(now, m.placer.Requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST))
	return timeline.Forever
}

// computeRecoveryWindow returns the last stretch of time in which the task can restart from its checkpoint and finish.
func (m *Monitor) computeRecoveryWindow(task *ledgerpb.Task) (start, end int64) {
	byteCount := lifecycle.GetContentBytes(ledger.FindOffPlatformCheckpoint(task).GetContent())
	runTime := computeRecoveryWork(task)/task.Spec.Power + m.replicas.EstimateTransferTime(task.Cell, byteCount)
	end = task.Spec.Deadline - runTime
	return end - recoveryMargin - runTime/10, end
}

// computeRecoveryWork returns the work of an instance that starts without the disks of the task's platform.
func computeRecoveryWork(task *ledgerpb.Task) int64 {
	return max(1, ledger.ComputeTotalWork(task)-ledger.FindOffPlatformCheckpoint(task).GetWorkDone())
}

// minReconnectingCells unreachable cells, if they are also a tenth of the shard,
// are more likely reconnecting than dead.
const minReconnectingCells = 32

// massReconnection follows many cells that lost their sessions together. Those that
// are still silent may be queued behind the others, however few of them remain,
// so their silence is evidence of a failure only once cells have stopped returning.
type massReconnection struct {
	isActive bool
	// hasStalled is set from a timeout without progress until more cells fall silent, or few are. The same silence may start another reconnection meanwhile.
	hasStalled bool
	// peakCount is the most cells that were disconnected, and lowCount the fewest since
	// then. Only a new extreme is progress, so a cell that flaps prolongs nothing.
	peakCount, lowCount int
	progressTime        int64
}

// recordScan takes the result of one scan. The reconnection ends after timeout without progress.
func (m *massReconnection) recordScan(now int64, disconnectedCount int, isMass bool, timeout int64) {
	switch {
	case !m.isActive && !isMass:
		m.hasStalled = false
	case !m.isActive || disconnectedCount > m.peakCount:
		*m = massReconnection{isActive: true, hasStalled: m.hasStalled && disconnectedCount <= m.peakCount, peakCount: disconnectedCount, lowCount: disconnectedCount, progressTime: now}
	case disconnectedCount < m.lowCount:
		m.lowCount, m.progressTime = disconnectedCount, now
	case now-m.progressTime >= timeout:
		m.isActive, m.hasStalled = false, true
	}
}
