package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// savedWorkChecker knows each success and each point that a cell has made durable, whether or not the ledger learns of it.
// It checks that the ledger discards none of them that no fault has destroyed, and whose cell is connected or returns.
type savedWorkChecker struct {
	// unresolved lists the work whose task has no instanceEnd for it yet, or whose cell has yet to return.
	unresolved   []*savedWork
	instanceEnds map[uint64][]*instanceEnd
}

// savedWork is a success or a point in a job's record on a disk.
type savedWork struct {
	cell    *cell
	disk    *cellDisk
	savedAt time.Duration
	record  *ledgerpb.ExitReport
	// epoch is that of the instance that has saved it. dispatchedEpoch is lower if the ledger had yet to adopt that instance.
	epoch, dispatchedEpoch uint64
	// point is nil for a success, and version for a success without data.
	point   *ledgerpb.Checkpoint
	version *storedVersion
}

// instanceEnd is a revision after which no earlier instance of its task can commit: the task has finished, or has a new instance that runs its job.
type instanceEnd struct {
	old, task       *ledgerpb.Task
	committedAt     time.Duration
	ledgerTime      int64
	cells           map[string]*ledgerpb.Cell
	hasLostProducer bool
}

// recordSavedWork follows the write of a job's record to the cell's disk.
func (c *cell) recordSavedWork(record *ledgerpb.ExitReport) {
	dispatchedEpoch := cmp.Or(record.Claim.GetDispatched().GetEpoch(), record.Instance.Epoch)
	addWork := func(epoch uint64, point *ledgerpb.Checkpoint, content *ledgerpb.Content) {
		work := &savedWork{cell: c, disk: c.disk, savedAt: c.fleet.Now(), record: record, epoch: epoch, dispatchedEpoch: min(epoch, dispatchedEpoch), point: point}
		if work.version = c.disk.findIntactVersion(record.Instance.TaskId, content); work.version != nil || point == nil && !ledger.HasData(content) {
			c.shard.savedWork.add(work)
		}
	}
	// A claim's resume point of an earlier epoch is one that the ledger has had.
	for _, report := range []*ledgerpb.CheckpointReport{record.Claim.GetResumePoint(), record.Point, record.LastPoint} {
		if point := report.GetCheckpoint(); point.GetContent().GetEpoch() >= dispatchedEpoch {
			addWork(point.Content.Epoch, point, point.Content)
		}
	}
	if record.Point == nil && record.ExitCode == 0 && record.Failure == "" && !record.Interrupted {
		addWork(record.Instance.Epoch, nil, record.Result.GetContent())
	}
}

// add replaces the earlier work of the same kind that the instance has saved on the cell.
func (s *savedWorkChecker) add(work *savedWork) {
	s.unresolved = append(slices.DeleteFunc(s.unresolved, func(earlier *savedWork) bool {
		return earlier.cell == work.cell && earlier.record.Instance.TaskId == work.record.Instance.TaskId && earlier.epoch == work.epoch && earlier.getKind() == work.getKind()
	}), work)
}

func (w *savedWork) getKind() string {
	if w.point == nil {
		return "result"
	}
	return "point"
}

// isDestroyed reports whether a fault has taken the work from its cell. A deletion by the cell's agent is no fault.
func (w *savedWork) isDestroyed() bool {
	isRolledBack := w.disk.rolledBackAt >= w.savedAt && w.disk.exits[w.record.Instance.TaskId] != w.record
	return w.cell.disk != w.disk || isRolledBack || w.version != nil && w.version.isCorrupt
}

// isEndedBy reports whether end is a revision that the work's instance does not outlast.
func (w *savedWork) isEndedBy(end *instanceEnd) bool {
	if !isLive(end.task) {
		return end.task.Epoch >= w.dispatchedEpoch
	}
	return end.task.Epoch > w.dispatchedEpoch && end.task.Epoch != w.epoch
}

// recordInstanceEnd notes task, which follows old, if it is an instanceEnd. The instance with which a partner delivers a result runs no job.
func (l *ledgerChecker) recordInstanceEnd(old, task *ledgerpb.Task) {
	isNewInstance := ledger.IsStarted(task) && (!ledger.IsStarted(old) || task.Epoch != old.Epoch)
	runsJob := isNewInstance && !isCollecting(task) && (!isHandoff(old, task) || !ledger.HasJobExited(task))
	if !isLive(old) || !runsJob && isLive(task) {
		return
	}
	if l.savedWork.instanceEnds == nil {
		l.savedWork.instanceEnds = map[uint64][]*instanceEnd{}
	}
	l.savedWork.instanceEnds[task.Id] = append(l.savedWork.instanceEnds[task.Id], &instanceEnd{
		old: old, task: task, committedAt: l.cluster.Now(), ledgerTime: l.time, cells: maps.Clone(l.cells),
		hasLostProducer: slices.ContainsFunc(l.listLastInstance(task.Id), l.hasLostProducer),
	})
}

// listLastInstance returns the revisions of the task's last instance that has run its job.
func (l *ledgerChecker) listLastInstance(id uint64) (revisions []*ledgerpb.Task) {
	for _, task := range slices.Backward(l.revisions[id]) {
		if ledger.IsStarted(task) && !isCollecting(task) && (revisions == nil || task.Epoch == revisions[0].Epoch) {
			revisions = append(revisions, task)
		}
	}
	return revisions
}

// checkSavedWork follows each transaction.
func (l *ledgerChecker) checkSavedWork() {
	l.savedWork.unresolved = slices.DeleteFunc(l.savedWork.unresolved, func(work *savedWork) bool {
		if work.isDestroyed() {
			return true
		}
		ends := l.savedWork.instanceEnds[work.record.Instance.TaskId]
		index := slices.IndexFunc(ends, work.isEndedBy)
		if index < 0 {
			return false
		}
		if !l.isDiscarded(work, ends[index]) {
			l.cluster.counters["saved work checked: "+work.getKind()]++
			return true
		}
		if record := l.cells[work.cell.name]; record.GetLiveness() != ledgerpb.Liveness_LIVENESS_CONNECTED || !work.cell.isSynchronized() {
			return false
		}
		l.reportDiscard(work, ends[index])
		return true
	})
}

// isSynchronized reports whether the cell's agent has a session with a schedule.
func (c *cell) isSynchronized() bool {
	return c.agent.IsAlive() && c.agent.session != nil && c.agent.session.hasSchedule
}

// isDiscarded reports whether the task could have used the work, and goes on without it at end.
func (l *ledgerChecker) isDiscarded(work *savedWork, end *instanceEnd) bool {
	task, resumePoint := end.task, ledger.GetResumePoint(end.task)
	if !isLive(task) {
		resumePoint = ledger.GetResumePoint(end.old)
	}
	switch {
	case task.Status == ledgerpb.Status_STATUS_SUCCEEDED, task.Status == ledgerpb.Status_STATUS_CANCELLED, end.hasLostProducer:
		return false
	case work.version != nil && !l.descendsFrom(work.version.content, resumePoint.GetContent()):
		return false // The ledger has a later version, or one of another branch.
	case work.point == nil:
		return work.record.ExitedAt <= task.Spec.Deadline
	case ledger.CompareVersions(work.point.Content, resumePoint.GetContent()) <= 0:
		return false
	case task.Status == ledgerpb.Status_STATUS_REJECTED:
		// The cell is back at the earliest now.
		remainingTime := (ledger.ComputeTotalWork(task) - work.point.WorkDone) / task.Spec.Power
		return max(end.ledgerTime, l.time)+remainingTime < task.Spec.Deadline
	}
	return isLive(task)
}

// isDispatched reports whether the ledger has let the work's instance run out of contact.
func (l *ledgerChecker) isDispatched(work *savedWork) bool {
	return slices.ContainsFunc(l.revisions[work.record.Instance.TaskId], func(task *ledgerpb.Task) bool {
		return task.Epoch == work.dispatchedEpoch && ledger.GetDispatch(task) != nil
	})
}

// couldDeliver reports whether record shows the cell as connected and sound, with the agent that has its disk.
func (c *cell) couldDeliver(record *ledgerpb.Cell) bool {
	return record.GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED && record.Quarantine == nil && record.Agent.Address == c.name
}

// mayRecompute reports whether end may run the job again instead of waiting for the work.
func (l *ledgerChecker) mayRecompute(work *savedWork, end *instanceEnd) bool {
	if l.isDispatched(work) {
		return false
	}
	if work.point == nil && !isLive(end.task) {
		return work.record.ExitedAt > end.ledgerTime
	}
	return work.savedAt > end.committedAt || !work.cell.couldDeliver(end.cells[work.cell.name])
}

func (l *ledgerChecker) reportDiscard(work *savedWork, end *instanceEnd) {
	if l.mayRecompute(work, end) {
		l.cluster.counters["saved work recomputed: "+work.getKind()]++
		return
	}
	outcome := end.task.Status.String()
	if ledger.IsStarted(end.task) && end.task.Epoch == ledger.GetGrantedEpoch(end.old, end.task.Cell) {
		outcome = "ADOPTED"
	}
	class := fmt.Sprintf("discarded %s: %s dispatched=%t claimed=%t saved_first=%t %v sound=%t", work.getKind(), outcome, l.isDispatched(work), work.epoch != work.dispatchedEpoch,
		work.savedAt <= end.committedAt, end.cells[work.cell.name].GetLiveness(), work.cell.couldDeliver(end.cells[work.cell.name]))
	l.cluster.counters[class]++
	l.cluster.Logf("%s: %s saved it under epoch %d at %v, and at %v the ledger committed %v", class, work.cell.name, work.epoch, work.savedAt, end.committedAt, taskSummary{end.task})
}
