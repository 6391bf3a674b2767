package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// restartDuration is the milliseconds from a cell's return to the start of a job from its work.
const restartDuration = 1_000

// savedWorkChecker knows each success and each point that a cell has made durable, whether or not the ledger learns of it.
// It checks that the ledger discards none of them that no fault has destroyed, and whose cell is connected or returns.
type savedWorkChecker struct {
	// unresolved lists the work whose task has no instanceEnd for it yet, or whose cell has yet to return.
	unresolved   []*savedWork
	instanceEnds map[uint64][]*instanceEnd
	// fences holds each task's last.
	fences map[uint64]fence
}

// fence describes the revision with which a task has lost an instance that ran its job.
type fence struct {
	ledgerTime int64
	cells      map[string]*ledgerpb.Cell
	wasBlocked bool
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
// A revision that gives up a recorded point is one for that point.
type instanceEnd struct {
	old, task                *ledgerpb.Task
	committedAt              time.Duration
	ledgerTime               int64
	fence                    fence
	cells                    map[string]*ledgerpb.Cell
	runsJob, hasLostProducer bool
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
		// The record of a refused claim no longer names its dispatch.
		return end.task.Epoch >= w.dispatchedEpoch || ledger.GetGrantedEpoch(end.old, w.cell.name) == w.epoch
	}
	if !end.runsJob {
		return w.point != nil && ledger.FindPoint(end.old, w.point.Content) != nil && ledger.FindPoint(end.task, w.point.Content) == nil
	}
	return end.task.Epoch > w.dispatchedEpoch && end.task.Epoch != w.epoch
}

// recordInstanceEnd notes task, which follows old, if it is an instanceEnd. An instance that is adopted after its exit runs no job, so what follows it is judged.
func (l *ledgerChecker) recordInstanceEnd(old, task *ledgerpb.Task) {
	s := &l.savedWork
	if s.instanceEnds == nil {
		s.instanceEnds, s.fences = map[uint64][]*instanceEnd{}, map[uint64]fence{}
	}
	if ledger.IsStarted(old) && !isCollecting(old) {
		s.fences[task.Id] = fence{l.time, maps.Clone(l.cells), ledger.IsBlocked(old)}
	}
	isNewInstance := ledger.IsStarted(task) && (!ledger.IsStarted(old) || task.Epoch != old.Epoch)
	isAdopted := task.Epoch == ledger.GetGrantedEpoch(old, task.Cell)
	runsJob := isNewInstance && !isCollecting(task) && (!isAdopted || !ledger.HasJobExited(task))
	dropsPoint := ledger.CompareVersions(ledger.GetResumePoint(task).GetContent(), ledger.GetResumePoint(old).GetContent()) < 0
	if isLive(old) && (runsJob || dropsPoint || !isLive(task)) {
		s.instanceEnds[task.Id] = append(s.instanceEnds[task.Id], &instanceEnd{
			old: old, task: task, committedAt: l.cluster.Now(), ledgerTime: l.time, fence: s.fences[task.Id], runsJob: runsJob, cells: maps.Clone(l.cells),
			hasLostProducer: slices.ContainsFunc(l.listLastInstance(task.Id), l.hasLostProducer),
		})
	}
}

// listLastInstance returns the revisions of the task's last instance that has run its job.
func (l *ledgerChecker) listLastInstance(id uint64) (revisions []*ledgerpb.Task) {
	for _, task := range slices.Backward(l.revisions[id]) {
		if ledger.IsStarted(task) && !isCollecting(task) && !isDeliveringOffer(task) && (revisions == nil || task.Epoch == revisions[0].Epoch) {
			revisions = append(revisions, task)
		}
	}
	return revisions
}

// checkSavedWork follows each transaction.
func (l *ledgerChecker) checkSavedWork() {
	l.savedWork.unresolved = slices.DeleteFunc(l.savedWork.unresolved, func(work *savedWork) bool {
		// A second process with the cell's identity states that the cell lacks the work.
		if agent := l.cells[work.cell.name].GetAgent(); work.isDestroyed() || agent.GetAddress() != work.cell.name {
			return true
		}
		if l.hasOtherHolder(work) || l.isSuperseded(work) {
			l.cluster.counters["saved work checked: "+work.getKind()]++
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

func (l *ledgerChecker) reportDiscard(work *savedWork, end *instanceEnd) {
	if l.mayRecompute(work, end) {
		l.cluster.counters["saved work recomputed: "+work.getKind()]++
		return
	}
	l.cluster.Failf("saved work: %s has returned with the %s that it saved under epoch %d at %v, but at %v the ledger committed %v",
		work.cell.name, work.getKind(), work.epoch, work.savedAt, end.committedAt, taskSummary{end.task})
}

// hasOtherHolder reports whether the work is a recorded point that the ledger has moved off its cell, as in a drain.
func (l *ledgerChecker) hasOtherHolder(work *savedWork) bool {
	holders := ledger.FindPoint(l.liveTasks[work.record.Instance.TaskId], work.point.GetContent()).GetHolders()
	return len(holders) > 0 && !slices.Contains(holders, work.cell.name)
}

// isSuperseded reports whether the ledger has recorded a later point than the work, or one of another branch.
func (l *ledgerChecker) isSuperseded(work *savedWork) bool {
	points := ledger.GetPoints(l.liveTasks[work.record.Instance.TaskId])
	return work.version != nil && len(points) > 0 && !l.descendsFrom(work.version.content, points[len(points)-1].Content)
}

// isSynchronized reports whether the cell's agent has a session with a schedule.
func (c *cell) isSynchronized() bool {
	return c.agent.IsAlive() && c.agent.session != nil && c.agent.session.hasSchedule
}

// getFallback returns the version that the task has kept, or nil.
func (end *instanceEnd) getFallback() *ledgerpb.Checkpoint {
	if isLive(end.task) {
		return ledger.GetResumePoint(end.task)
	}
	return ledger.GetResumePoint(end.old)
}

// isDiscarded reports whether the task could have used the work, and goes on without it at end.
func (l *ledgerChecker) isDiscarded(work *savedWork, end *instanceEnd) bool {
	task, fallback := end.task, end.getFallback()
	isRivalAdopted := work.epoch != work.dispatchedEpoch && ledger.IsStarted(task) && task.Epoch == ledger.GetGrantedEpoch(end.old, task.Cell)
	switch {
	case task.Status == ledgerpb.Status_STATUS_SUCCEEDED, task.Status == ledgerpb.Status_STATUS_CANCELLED, end.hasLostProducer, l.hasReadVoidResult(task.Id, work.epoch):
		return false
	case work.disk.rolledBackAt > 0 && (isRivalAdopted || work.disk.rolledBackAt > end.committedAt && work.savedAt > end.committedAt):
		return false // A rolled-back disk has used a grant that the task no longer had, or beside its partner.
	case work.version != nil && !l.descendsFrom(work.version.content, fallback.GetContent()):
		return false // The ledger has a later version, or one of another branch.
	case work.point == nil:
		isLate := task.Status == ledgerpb.Status_STATUS_FAILED && ledger.IsAtTimeLimit(task.Spec, work.record.WorkDone, work.record.ExitedAt)
		return work.record.ExitedAt <= task.Spec.Deadline && !isLate
	case ledger.CompareVersions(work.point.Content, fallback.GetContent()) <= 0, ledger.CompareVersions(work.point.Content, ledger.GetLastVersion(end.old)) < 0:
		return false
	case task.Status == ledgerpb.Status_STATUS_REJECTED:
		// Only the point would have left the time, and its cell is back at the earliest now.
		return end.old.WorkDone < work.point.WorkDone && lifecycle.ComputeRestartExpiry(task, fallback) <= end.ledgerTime &&
			l.time+restartDuration < lifecycle.ComputeRestartExpiry(task, work.point)
	}
	return isLive(task)
}

// hasInstance reports whether the ledger's history has the dispatch of the work's instance. Only a restore can lose it.
func (l *ledgerChecker) hasInstance(work *savedWork) bool {
	return slices.ContainsFunc(l.revisions[work.record.Instance.TaskId], func(task *ledgerpb.Task) bool {
		return ledger.IsStarted(task) && task.Epoch == work.dispatchedEpoch
	})
}

// mayRecompute reports whether end need not have waited for the work any longer. A result is always worth more than a rejection.
func (l *ledgerChecker) mayRecompute(work *savedWork, end *instanceEnd) bool {
	record := end.cells[work.cell.name]
	switch {
	case record.GetAgent().GetAddress() != work.cell.name:
		return true
	case work.version == nil && !l.hasInstance(work):
		return true // A backup lacks the instance, and no inventory lists a result without data.
	case work.point == nil && !isLive(end.task):
		return !record.IsSilentSinceGap && work.record.ExitedAt > end.ledgerTime
	case work.point != nil && end.fence.wasBlocked:
		return true // A stage can record no point before its producers have committed.
	case !record.IsSilentSinceGap && work.savedAt > end.committedAt:
		return true
	}
	// Nothing tells the ledger of unreported work on a cell that fails outside a gap.
	isRecorded := work.point != nil && ledger.CompareVersions(work.point.Content, ledger.GetLastVersion(end.task)) == 0
	return slices.ContainsFunc([]*ledgerpb.Cell{end.fence.cells[work.cell.name], record}, func(record *ledgerpb.Cell) bool {
		isAwaited := (isRecorded || record.GetIsSilentSinceGap()) && l.time+restartDuration < end.fence.ledgerTime+computePromisedWait(work, end)
		return record != nil && (record.Quarantine != nil || record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED && !isAwaited)
	})
}

// computePromisedWait returns for how long a task awaits a silent cell that may have saved work; see docs/checkpoints.md.
func computePromisedWait(work *savedWork, end *instanceEnd) int64 {
	fallback := end.getFallback()
	workDone := work.record.WorkDone
	if work.point != nil {
		workDone = work.point.WorkDone
	}
	runTime := (min(workDone, ledger.ComputeTotalWork(end.task)) - fallback.GetWorkDone()) / end.task.Spec.Power
	return min(4*runTime, 5*60_000, (lifecycle.ComputeRestartExpiry(end.task, fallback)-end.fence.ledgerTime)/2)
}
