package core

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// gapStorageMargin, in milliseconds, exceeds both the silence that fences a cell in contact and the time in which a session notices a gap.
const gapStorageMargin = 10_000

// storedSchedule keeps the schedule on the cell's disk while the next process may be unable to get it from the servers: around the
// start of a planned gap, and from the end of a session to the next full schedule. A process that finds it resumes the dispatched jobs, each
// under the epoch that is granted for a reset.
type storedSchedule struct {
	// isRestored is set while the cell follows the schedule of an earlier process.
	isRestored bool
	// mayExist is set if the disk may have a schedule, and isCurrent if the last write has the cell's present records and inputs.
	mayExist, isCurrent bool
	// operation is the write in progress, or nil.
	operation *Operation
	retry     backoff
}

// HasStoredSchedule reports whether the next process may find a schedule.
func (c *Cell) HasStoredSchedule() bool { return c.stored.mayExist }

// needsStoredSchedule reports whether the disk should have the schedule now, and when the passage of time next changes that.
func (c *Cell) needsStoredSchedule() (isNeeded bool, changesAt int64) {
	gapAt := c.flags.GetNextGapAt() - c.clockOffset
	switch {
	case !c.isSynchronized || c.flags.GetNextGapAt() == 0 || c.now >= gapAt+gapStorageMargin:
		return !c.isSynchronized, Never
	case c.now < gapAt-gapStorageMargin:
		return false, gapAt - gapStorageMargin
	}
	return true, gapAt + gapStorageMargin
}

// storeSchedule begins to write or to delete the schedule if that is due, and returns when it must be called again.
func (c *Cell) storeSchedule() (wakeAt int64) {
	s := &c.stored
	isNeeded, changesAt := c.needsStoredSchedule()
	if s.isCurrent = s.isCurrent && isNeeded; s.operation != nil || s.isCurrent || !c.hasSchedule || !isNeeded && !s.mayExist {
		return changesAt
	}
	if c.now < s.retry.retryAt {
		return s.retry.retryAt
	}
	var schedule *agentpb.ScheduleUpdate
	if isNeeded {
		schedule, s.isCurrent = c.exportSchedule(), true
	}
	if schedule != nil || s.mayExist {
		s.mayExist, s.operation = true, &Operation{Kind: OperationStoreSchedule, Schedule: schedule, LedgerTime: c.getLedgerTime()}
		c.startOperation(s.operation)
	}
	return changesAt
}

func (c *Cell) completeScheduleWrite(result Result) {
	s := &c.stored
	if result.Status == StatusOK {
		s.mayExist, s.retry = s.operation.Schedule != nil, backoff{}
	} else {
		s.isCurrent = false
		s.retry.recordFailure(c.now)
	}
	s.operation = nil
}

// exportSchedule returns what the next process needs, or nil if no job is dispatched to the cell. A secret is never written to a disk.
func (c *Cell) exportSchedule() *agentpb.ScheduleUpdate {
	if !slices.ContainsFunc(c.jobs.all, func(j *job) bool { return ledger.GetDispatch(j.record) != nil }) {
		return nil
	}
	held := c.GetHeldSchedule()
	tasks := slices.DeleteFunc(held.Tasks, func(task *ledgerpb.Task) bool { return len(task.Spec.Exec.GetSecrets()) > 0 })
	return &agentpb.ScheduleUpdate{Record: c.backfill.record, Tasks: tasks, Objects: held.Objects}
}

// restoreSchedule makes the cell follow schedule, which may be nil, and claims each job that has neither ended nor used its grant.
// The earlier process may have released a job that awaits its partner.
func (c *Cell) restoreSchedule(schedule *agentpb.ScheduleUpdate) {
	if schedule == nil {
		return
	}
	c.hasSchedule, c.stored = true, storedSchedule{isRestored: true, mayExist: true, isCurrent: true}
	c.applyRecords(schedule)
	for _, task := range schedule.Tasks {
		j, epoch := c.findJob(task.Id), ledger.GetGrantedEpoch(task, c.config.Name)
		c.discardObsoleteRecord(j, task)
		if epoch == 0 || task.Cell != c.config.Name || task.Phase != ledger.PhaseActive || task.Dispatch.AwaitsPartner || j.claim != nil || j.phase != phaseAbsent {
			continue
		}
		resumePoint := &ledgerpb.CheckpointReport{Checkpoint: ledger.GetResumePoint(task)}
		if point := j.findSavedPoint(task.Epoch); ledger.CompareVersions(point.GetCheckpoint().GetContent(), ledger.GetLastVersion(task)) > 0 {
			resumePoint = point
		}
		j.claim = &claim{Claim: &ledgerpb.Claim{Dispatched: &ledgerpb.Instance{TaskId: j.id, Epoch: task.Epoch}, Epoch: epoch, ResumePoint: resumePoint}, mayRun: true}
		j.claim.needsInquiry = ledger.GetPartner(task) != ""
		c.deriveTask(j)
	}
}
