package core

import (
	"cmp"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// A job's record is what its cell's disk has of it for the next process: its last point, its exit and its claim.
// None of the three replaces another. The point ends with a later one, or once a schedule shows the end of its instance.

// saveJobRecord makes the job's record match its point, its sealed exit and its claim. Nothing else calls Effects.SaveExit or Effects.ForgetExit.
func (c *Cell) saveJobRecord(j *job) {
	claimed := j.claim.getRecord()
	epoch := cmp.Or(claimed.GetEpoch(), claimed.GetDispatched().GetEpoch(), j.epoch, j.savedPoint.GetInstance().GetEpoch())
	point := j.findSavedPoint(epoch) // A claim has the point of an earlier epoch as its resume point.
	switch {
	case j.phase == phaseExited && j.commit.isCaptured:
		if j.exit.Claim != claimed || j.exit.LastPoint != point {
			j.exit = ledger.CopyMessage(j.exit) // An earlier write may still read it.
			j.exit.Claim, j.exit.LastPoint = claimed, point
		}
		c.effects.SaveExit(j.exit)
		j.hasRecord = true
	case claimed != nil || point != nil || j.hasRecord && j.phase != phaseAbsent:
		// Effects.ForgetExit is not durable, so an empty record replaces one that an instance has outlived.
		instance := &ledgerpb.Instance{TaskId: j.id, Epoch: epoch}
		c.effects.SaveExit(&ledgerpb.ExitReport{Instance: instance, Claim: claimed, Point: cmp.Or(point, &ledgerpb.CheckpointReport{})})
		j.hasRecord = true
	case j.hasRecord:
		c.effects.ForgetExit(j.id)
		j.hasRecord = false
	}
}

// restoreJobRecords recreates what saveJobRecord has saved in an earlier process.
func (c *Cell) restoreJobRecords(records []*ledgerpb.ExitReport) {
	for _, record := range records {
		j := c.getJob(record.Instance.TaskId)
		if j.hasRecord = true; record.Instance.Epoch < j.epoch {
			continue // A later instance has exited.
		}
		if record.Point == nil {
			j.restoreExit(record)
		}
		// A forgotten record can outlast the object of its point, which a restored ledger would take for the newest.
		point := cmp.Or(record.Point, record.LastPoint)
		if point.GetCheckpoint() != nil && (!ledger.HasData(point.Checkpoint.Content) || c.findObject(j.id) != nil) {
			j.savedPoint = point
		}
		if record.Claim != nil {
			j.claim = &claim{Claim: record.Claim, isSaved: true}
		}
	}
}

// discardObsoleteRecord drops what an earlier process has left of the job, if task shows that the ledger has moved past it.
// Such a record would keep the cell from claiming the task's present epoch.
func (c *Cell) discardObsoleteRecord(j *job, task *ledgerpb.Task) {
	if !c.stored.isRestored || c.isReconciling() || j.operation != nil || j.claim != nil && j.claim.mayRun {
		return
	}
	if j.phase == phaseExited && j.epoch < task.Epoch && !ledger.MayCollect(task, c.config.Name, j.epoch) {
		j.instance = instance{}
	}
	if j.claim != nil && j.claim.Dispatched.Epoch < task.Epoch && j.phase == phaseAbsent {
		j.claim = nil
	}
}

// findSavedPoint returns the job's last point if the instance with the given epoch has saved it, or nil.
func (j *job) findSavedPoint(epoch uint64) *ledgerpb.CheckpointReport {
	if j.savedPoint.GetInstance().GetEpoch() != epoch {
		return nil
	}
	return j.savedPoint
}

// findUnrecordedPoint returns the point that the report of the job's exit or eviction must carry, or nil.
func (j *job) findUnrecordedPoint() *ledgerpb.CheckpointReport {
	point := j.findSavedPoint(j.task.Epoch)
	if j.holdsSuccess() || ledger.CompareVersions(point.GetCheckpoint().GetContent(), ledger.GetLastVersion(j.task)) <= 0 {
		return nil
	}
	return point
}

// reportFencedPoint reports the last point of an instance that is fenced during a session, unless the schedule shows that
// as recorded. A ContactReport has the points of the instances that were fenced before the session.
func (c *Cell) reportFencedPoint(j *job) {
	point := j.findSavedPoint(j.epoch)
	isUnrecorded := ledger.CompareVersions(point.GetCheckpoint().GetContent(), ledger.GetLastVersion(j.task)) > 0
	if c.isSynchronized && isUnrecorded && !j.holdsSuccess() && !slices.Contains(c.contact.points, point) {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Stop{Stop: &ledgerpb.StopReport{Instance: j.getInstance(), LastPoint: point}}})
	}
}

// ListSavedPoints returns the value of Registration.Points: the last points of the instances that have
// failed or that an earlier process has lost. The ledger may have adopted the claim of a lost one.
func (c *Cell) ListSavedPoints() (points []*ledgerpb.CheckpointReport) {
	for _, j := range c.jobs.all {
		epoch := j.savedPoint.GetInstance().GetEpoch()
		if j.savedPoint != nil && (epoch != j.epoch || !j.isLive() && !j.holdsSuccess()) {
			points = append(points, j.savedPoint)
		}
	}
	return points
}

// forgetLostInstances follows a full schedule, which shows what the planner has made of the points that the registration listed.
// The release of a dispatch repeats its point, since a stage can record none until its dependencies have committed.
func (c *Cell) forgetLostInstances() {
	for _, j := range c.jobs.all {
		if j.phase == phaseAbsent && j.claim == nil && (!c.isOwner(j) || !ledger.GetDispatch(j.task).GetAwaitsPartner()) {
			c.dropJobRecord(j)
		}
	}
}

// trimJobRecord deletes the record of a job without an instance, except for a claim, or the point of an evicted instance that the schedule still shows.
func (c *Cell) trimJobRecord(j *job) {
	if j.claim == nil && (!c.isOwner(j) || j.findSavedPoint(j.task.Epoch) == nil) {
		c.dropJobRecord(j)
	}
}

// dropJobRecord deletes the record of a job that has neither an instance nor a claim.
func (c *Cell) dropJobRecord(j *job) {
	j.savedPoint = nil
	c.saveJobRecord(j)
}
