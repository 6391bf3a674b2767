package liveness

import (
	"fmt"
	"slices"

	"github.com/tidwall/btree"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Durations, in milliseconds.
const (
	// A job that cannot commit waits between minQuarantineWait and maxQuarantineWait for its
	// cell to recover. Within the former, other cells that share the fault report it too.
	minQuarantineWait = 1_000
	maxQuarantineWait = 30_000
	// sharedRecoveryTime lets the last of many cells with a shared fault report its recovery.
	sharedRecoveryTime = 5_000
	// quarantineDuration ends a quarantine that rests on failures, which only new work can repeat.
	quarantineDuration = 60_000
	// A series of failures counts once its cell has sent heartbeats through minSeriesDuration of it, since a
	// silent cell is about to be unreachable instead. It ends after maxSeriesGap without a failure.
	minSeriesDuration = 2_000
	maxSeriesGap      = 30_000
)

// MinSeriesLength failures of one cell, with no success between them, quarantine it.
const MinSeriesLength = 4

// activity is what a cell can fail at.
type activity string

const (
	activityReceive activity = "copies to the cell"
	activitySend    activity = "copies from the cell"
	activityJob     activity = "jobs on the cell"
)

// countRequiredPeers returns how many peers or tenants a series must involve, so that one cannot take a
// healthy cell out of service. One faulty member of a chain makes its sender fail at every other member too.
func (a activity) countRequiredPeers() int {
	if a == activitySend {
		return ledger.RequiredCopies
	}
	return 2
}

type seriesKey struct {
	cell     string
	activity activity
}

// failureSeries counts the consecutive failures of one activity.
type failureSeries struct {
	count           int
	firstAt, lastAt int64
	// distinctPeers holds the peers or tenants of the failures, at most as many as the activity requires.
	distinctPeers []string
	// hasNeighbor is set once a copy has failed within the cell's platform, which no crosslink explains.
	hasNeighbor bool
}

// cellHealth follows the cells that send heartbeats but may not work.
type cellHealth struct {
	quarantinedCells btree.Set[string]
	// The rest is local to one term of leadership. sharedFaultAt is the last time at which most cells were quarantined.
	series        map[seriesKey]failureSeries
	sharedFaultAt int64
	// disconnectedTimes has, for a cell with a faulty disk, the last time at which it was not connected.
	disconnectedTimes map[string]int64
}

// observeCell observes the record of the named cell, which is nil after a deletion.
func (h *cellHealth) observeCell(name string, cell *ledgerpb.Cell) {
	if cell == nil || !ledger.IsSchedulable(cell) {
		// What has taken the cell out of service explains its failures.
		for _, failed := range []activity{activityReceive, activitySend, activityJob} {
			delete(h.series, seriesKey{name, failed})
		}
	}
	if ledger.IsQuarantined(cell) {
		h.quarantinedCells.Insert(name)
	} else {
		h.quarantinedCells.Delete(name)
		delete(h.disconnectedTimes, name)
	}
}

// observeCopies ends the series of each cell that has verified a copy since old. Either record may be nil.
func (h *cellHealth) observeCopies(old, object *ledgerpb.Object) {
	if len(h.series) == 0 {
		return
	}
	isNewVersion := ledger.CompareVersions(old.GetContent(), object.GetContent()) != 0
	for _, replica := range object.GetReplicas() {
		if replica.Verified && (isNewVersion || !ledger.FindReplica(old, replica.Cell).GetVerified()) {
			h.recordSuccess(replica.Cell, activityReceive)
		}
	}
}

// observeCheckpoint ends the series of the cell whose copies have led to a new checkpoint. Either record may be nil.
func (h *cellHealth) observeCheckpoint(old, task *ledgerpb.Task) {
	if len(h.series) > 0 && old != nil && ledger.HasData(task.GetCheckpoint().GetContent()) &&
		ledger.CompareVersions(old.Checkpoint.GetContent(), task.Checkpoint.Content) != 0 {
		h.recordSuccess(old.Cell, activitySend)
	}
}

func (h *cellHealth) recordSuccess(cellName string, succeeded activity) {
	delete(h.series, seriesKey{cellName, succeeded})
}

// isFailing reports whether the series is recent, and has too many peers for one of them to be its cause.
func (h *cellHealth) isFailing(now int64, key seriesKey) bool {
	series := h.series[key]
	return len(series.distinctPeers) >= key.activity.countRequiredPeers() && now-series.lastAt <= maxSeriesGap
}

// countFailingReceivers returns how many cells have lately failed to receive from several peers.
func (h *cellHealth) countFailingReceivers(now int64) (cellCount int) {
	for key := range h.series {
		if key.activity == activityReceive && h.isFailing(now, key) {
			cellCount++
		}
	}
	return cellCount
}

// isFailureShared reports whether copies have lately failed on most cells of the shard, or on most of those that share the named cell's backplane.
func (m *Monitor) isFailureShared(now int64, cellName string) bool {
	cells, failingCount := m.replicas.FindPlatformOf(cellName).Cells, 0
	for _, cell := range cells {
		if m.health.isFailing(now, seriesKey{cell.Name, activityReceive}) || m.health.isFailing(now, seriesKey{cell.Name, activitySend}) {
			failingCount++
		}
	}
	return failingCount > 1 && 2*failingCount > len(cells) || !m.isMinority(m.health.countFailingReceivers(now))
}

// extendSeries counts a failure with peer, and returns the series.
func (h *cellHealth) extendSeries(now int64, key seriesKey, peer string) failureSeries {
	series := h.series[key]
	if series.count == 0 || now-series.lastAt > maxSeriesGap {
		series = failureSeries{firstAt: now}
	}
	series.count++
	series.lastAt = now
	if len(series.distinctPeers) < key.activity.countRequiredPeers() && !slices.Contains(series.distinctPeers, peer) {
		series.distinctPeers = append(series.distinctPeers, peer)
	}
	h.series[key] = series
	return series
}

// recordFailure counts a failure of the cell, and quarantines the cell if that completes a series.
// peer is the peer of the failed copy, or the tenant whose job it interrupted.
func (m *Monitor) recordFailure(now int64, cellName string, failed activity, peer string) {
	key, cell := seriesKey{cellName, failed}, m.state.Cell(cellName)
	if cell == nil || !ledger.IsSchedulable(cell.Record) {
		return
	}
	series := m.health.extendSeries(now, key, peer)
	series.hasNeighbor = series.hasNeighbor || failed != activityJob && m.replicas.FindPlatformOf(peer) == m.replicas.FindPlatformOf(cellName)
	m.health.series[key] = series
	if series.count < MinSeriesLength || failed != activityJob && !series.hasNeighbor || len(series.distinctPeers) < failed.countRequiredPeers() ||
		m.GetLastHeartbeat(cellName)-series.firstAt < minSeriesDuration || !m.isMinority(m.health.quarantinedCells.Len()+1) {
		return
	}
	if failed != activityJob && m.isFailureShared(now, cellName) {
		m.health.series[key] = failureSeries{count: 1, firstAt: now, lastAt: now, distinctPeers: series.distinctPeers}
		return
	}
	delete(m.health.series, key)
	reason := fmt.Sprintf("%d consecutive %s failed", series.count, failed)
	m.commitQuarantine(now, cell, &ledgerpb.Quarantine{Reason: reason, StartedAt: now, ExpiresAt: now + quarantineDuration})
}

// RecordJobOutcome judges the cell of task by the exit of its instance. Jobs without data do not test a cell.
func (m *Monitor) RecordJobOutcome(now int64, task *ledgerpb.Task, exit *ledgerpb.ExitReport) {
	if exit.EngineFault != nil { // The job or its image is the more likely cause.
		return
	}
	if exit.IsPlanned {
		return
	}
	if exit.Interrupted {
		m.recordFailure(now, task.Cell, activityJob, task.Tenant)
	} else if len(m.health.series) > 0 && ledger.NeedsObject(task.Spec) {
		m.health.recordSuccess(task.Cell, activityJob)
		if m.state.Task(task.Id) == nil && exit.Result != nil {
			m.health.recordSuccess(task.Cell, activitySend)
		}
	}
}

// RecordCopyFailure handles the report of reporter that failedCell did not store a version of the task with the given id.
func (m *Monitor) RecordCopyFailure(now int64, reporter, failedCell string, taskID uint64) {
	cell, task := m.state.Cell(reporter), m.state.Task(taskID)
	switch {
	case cell == nil || failedCell == "" || failedCell == reporter:
		// A cell judges its own disk by probes.
	case !ledger.IsQuarantined(cell.Record):
		failed := m.state.Cell(failedCell)
		m.recordFailure(now, failedCell, activityReceive, reporter)
		if failed != nil && ledger.IsSchedulable(failed.Record) {
			m.recordFailure(now, reporter, activitySend, failedCell)
		}
	case !ledger.HasDiskFault(cell.Record) && ledger.IsStarted(task) && task.Cell == reporter:
		m.health.extendSeries(now, seriesKey{reporter, activitySend}, failedCell)
		m.abandonBlockedJob(now, task, cell.Record)
	}
}

// RecordDiskStatus begins or ends the quarantine of a cell's disk. fault is empty if the disk works.
func (m *Monitor) RecordDiskStatus(now int64, cellName, fault string) *ledgerpb.Result {
	cell := m.state.Cell(cellName)
	switch {
	case cell == nil || cell.Record.Agent == nil:
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q has no registered agent", cellName)
	case ledger.HasDiskFault(cell.Record) == (fault != ""):
		return commit.EmptyResult
	case fault == "":
		return m.commitQuarantine(now, cell, nil)
	}
	return m.commitQuarantine(now, cell, &ledgerpb.Quarantine{Reason: fault, StartedAt: now})
}

func (m *Monitor) commitQuarantine(now int64, cell *ledger.Cell, quarantine *ledgerpb.Quarantine) *ledgerpb.Result {
	record := lifecycle.CopyCell(cell.Record)
	record.Quarantine = quarantine
	return m.committer.CommitCell(now, record)
}

// isMinority reports whether cellCount faulty cells are few enough to be at fault by themselves.
// More of them share a cause, and their jobs would fare no better elsewhere.
func (m *Monitor) isMinority(cellCount int) bool { return 2*cellCount <= m.state.CellCount() }

// checkQuarantine ends a quarantine that has expired. No move can leave a faulty disk, so it
// restarts the jobs of one elsewhere, and then fences the cell to have its copies replaced.
func (m *Monitor) checkQuarantine(now int64, cell *ledger.Cell) {
	quarantine := cell.Record.Quarantine
	if !ledger.HasDiskFault(cell.Record) {
		if quarantine != nil && now >= quarantine.ExpiresAt {
			m.commitQuarantine(now, cell, nil)
		}
		return
	}
	if !m.isMinority(m.health.quarantinedCells.Len()) {
		m.health.sharedFaultAt = now
	}
	if cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
		m.health.disconnectedTimes[cell.Name] = now
		return
	}
	// The disk may have recovered while the cell could not report.
	reportedBy := max(m.health.disconnectedTimes[cell.Name], m.leaderSince) + m.getUnreachableTimeout(cell)
	if now < max(reportedBy, m.health.sharedFaultAt+sharedRecoveryTime) {
		return
	}
	for task := range m.state.RereadTasks(cell.Tasks()) {
		if ledger.IsStarted(task) && task.Cell == cell.Name && ledger.NeedsObject(task.Spec) {
			m.abandonBlockedJob(now, task, cell.Record)
		}
	}
	if age := now - quarantine.StartedAt; age >= maxQuarantineWait || cell.JobCount == 0 && age >= m.getCellTimeout() {
		m.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
	}
}

// abandonBlockedJob requeues a task that cannot commit on its quarantined cell, but never on the delayed report of a silent one.
// A stage could start nowhere before its producers, and is fenced with them.
func (m *Monitor) abandonBlockedJob(now int64, task *ledgerpb.Task, cell *ledgerpb.Cell) {
	isDue := m.hasAwaitedRecovery(now, task, cell.Quarantine) && (!ledger.HasJobExited(task) || m.mustAbandonResult(now, task, cell))
	if !isDue || !lifecycle.IsConnected(m.state, task.Cell) || ledger.IsBlocked(task) {
		return
	}
	// A task that cannot run again loses nothing by waiting, and the report of its exit may be in transit.
	if requeued := m.placer.Requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST); !ledger.IsFinished(requeued) {
		_ = m.committer.CommitTasks(now, requeued)
	}
}

// hasAwaitedRecovery reports whether quarantine has lasted for as long as the task's unsaved
// work would take to repeat, or for as long as a restart can wait and still meet the deadline. A result on a faulty disk waits for the longer of the two.
func (m *Monitor) hasAwaitedRecovery(now int64, task *ledgerpb.Task, quarantine *ledgerpb.Quarantine) bool {
	wait := int64(maxQuarantineWait)
	if start, end := m.computeRecoveryWindow(task); now <= end {
		unsavedTime := (ledger.EstimateWorkDone(task, quarantine.StartedAt) - ledger.FindOffCellCheckpoint(task).GetWorkDone()) / task.Spec.Power
		limit := min(unsavedTime, start-quarantine.StartedAt)
		if ledger.HasJobExited(task) && quarantine.ExpiresAt == 0 {
			// The result has met the deadline, a full disk still sends, and most stalls end.
			limit = max((ledger.ComputeTotalWork(task)-ledger.FindOffCellCheckpoint(task).GetWorkDone())/task.Spec.Power, start-quarantine.StartedAt)
		}
		wait = max(minQuarantineWait, min(wait, limit))
	}
	return now-quarantine.StartedAt >= wait
}

// mustAbandonResult reports whether the task gives up its result on cell for an instance that can start at once. A quarantine alone
// is no reason: the cell must have a faulty disk, or have failed to send to several peers since.
func (m *Monitor) mustAbandonResult(now int64, task *ledgerpb.Task, cell *ledgerpb.Cell) bool {
	cannotSend := ledger.HasDiskFault(cell) || ledger.IsQuarantined(cell) && m.health.isFailing(now, seriesKey{cell.Name, activitySend})
	return cannotSend && m.canRestartElsewhere(now, task, cell.Name)
}

// canRestartElsewhere reports whether a cell other than the named one could now start the task from its checkpoint, and finish it in time.
func (m *Monitor) canRestartElsewhere(now int64, task *ledgerpb.Task, cellName string) bool {
	target, found := m.placer.FindPlacement(now, task, computeRecoveryWork(task), now, nil, func(cell *ledger.Cell) bool { return cell.Name == cellName })
	return found && lifecycle.IsImmediate(now, target.Profile[0].Start)
}

// isFencedForDisk reports whether heartbeats must not bring the cell back, because its disk is still faulty.
func isFencedForDisk(cell *ledgerpb.Cell) bool {
	return cell.Liveness == ledgerpb.Liveness_LIVENESS_LOST && ledger.HasDiskFault(cell)
}
