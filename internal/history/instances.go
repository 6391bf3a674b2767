package history

import (
	"slices"
	"strings"
	"time"
)

// An acknowledged checkpoint has this many copies, unless its shard has fewer healthy cells or platforms.
const (
	requiredCopies    = 3
	requiredPlatforms = 2
)

// checkInstances checks epochs, checkpoints and outputs against what the cells saw (P3).
func (t *taskChecker) checkInstances() {
	previous := &Revision{}
	for _, revision := range t.Revisions {
		t.checkEpoch(previous, revision)
		t.checkGrantedEpoch(previous, revision)
		t.checkStageCommit(previous, revision)
		t.checkPoints(previous, revision)
		t.checkCommittedOutputs(previous, revision)
		t.checkEndedJob(previous, revision)
		t.checkHandoff(previous, revision)
		if revision.Checkpoint.Version != previous.Checkpoint.Version {
			t.checkCheckpoint(previous, revision)
		} else if revision.Checkpoint.OutputCount != previous.Checkpoint.OutputCount {
			t.report(RuleOutputMismatch, revision.Received, "the output count went from %d to %d without a checkpoint",
				previous.Checkpoint.OutputCount, revision.Checkpoint.OutputCount)
		}
		if revision.State == StateSucceeded {
			t.checkSuccess(previous, revision)
			t.checkCollection(previous, revision)
		}
		if revision.hasLostCheckpoint() {
			t.checkLoss(previous.Checkpoint, revision)
		}
		previous = revision
	}
	for _, event := range t.Events {
		// A revision that follows the end may not be in the history.
		if event.Time > t.run.End.Time {
			break
		}
		switch event.Kind {
		case JobStarted:
			t.checkStart(event)
			t.checkEarliestStart(event)
			t.checkPartnerStart(event)
		case JobCopyReleased:
			t.checkRelease(event)
		}
	}
}

func (t *taskChecker) checkEpoch(previous, revision *Revision) {
	isTransfer := t.isTransfer(previous, revision)
	isNewInstance := isTransfer || revision.IsStarted() && !previous.IsStarted()
	if revision.Epoch < previous.Epoch || isNewInstance && revision.Epoch == previous.Epoch {
		t.report(RuleEpochOrder, revision.Received, "%s on %q under epoch %d follows %s on %q under epoch %d",
			revision.State, revision.Cell, revision.Epoch, previous.State, previous.Cell, previous.Epoch)
	}
	checkpoint := revision.GetResumePoint()
	if isTransfer && checkpoint.HasState && !slices.Contains(checkpoint.Holders, revision.Cell) && !t.IsHandoffWithoutState(previous, revision) {
		t.report(RuleUnverifiedCopy, revision.Received, "the job moved to %s, but the holders of checkpoint %v are %v",
			revision.Cell, checkpoint.Version, checkpoint.Holders)
	}
}

// findIssuer returns the revision that created the instance with the given epoch, or nil.
func (t *Task) findIssuer(epoch uint64) *Revision {
	return findFirst(t.Revisions, func(revision *Revision) bool { return revision.IsStarted() && revision.Epoch == epoch })
}

func (t *Task) findEvent(kind, cell string, version Version) *JobEvent {
	return findFirst(t.Events, func(event *JobEvent) bool {
		return event.Kind == kind && event.Cell == cell && event.Version == version
	})
}

// requiresEvidence reports whether the cell must have reported what it did for the commit of revision.
// An incomplete history fails in any case, and what it lacks says nothing about the cell.
func (t *taskChecker) requiresEvidence(cell string, revision *Revision) bool {
	return len(t.run.End.Errors) == 0 && revision.Received <= t.run.End.Time &&
		!t.run.mayHaveLostEvents(cell, Interval{t.Revisions[0].Time, revision.Received + GracePeriod})
}

// maxListedOutputs is how many of its last outputs a checkpoint lists.
const maxListedOutputs = 64

func (t *taskChecker) checkCheckpoint(previous, revision *Revision) {
	at, checkpoint := revision.Received, revision.Checkpoint
	if checkpoint.precedes(previous.Checkpoint.Version) {
		t.report(RuleCheckpointLost, at, "checkpoint %v replaced the later checkpoint %v", checkpoint.Version, previous.Checkpoint.Version)
		return
	}
	// checkPoints has checked the epoch of a version that was first recorded as a recovery point.
	if (!previous.IsStarted() || checkpoint.Epoch != previous.Epoch) && !previous.hasPoint(checkpoint.Version) {
		t.report(RuleStaleCommit, at, "checkpoint %v committed in state %s under epoch %d", checkpoint.Version, previous.State, previous.Epoch)
		return
	}
	addedCount := int(checkpoint.OutputCount - previous.Checkpoint.OutputCount)
	if len(checkpoint.NewOutputs) != min(addedCount, maxListedOutputs) {
		t.report(RuleOutputMismatch, at, "checkpoint %v adds %d outputs, but the count went from %d to %d",
			checkpoint.Version, len(checkpoint.NewOutputs), previous.Checkpoint.OutputCount, checkpoint.OutputCount)
	}
	if !t.descendsFrom(checkpoint.Version, previous.Checkpoint.Version) {
		t.report(RuleCheckpointLost, at, "checkpoint %v does not descend from checkpoint %v", checkpoint.Version, previous.Checkpoint.Version)
	}
	t.checkOutputs(previous, revision, addedCount)
	if checkpoint.HasState || len(checkpoint.Holders) > 0 {
		t.checkCopies(previous, revision)
	}
}

// getStagedOutputs returns the outputs that the instance which captured through had staged since after.
func (t *Task) getStagedOutputs(after, through Version) []Output {
	var outputs []Output
	for _, event := range t.Events {
		if event.Epoch == through.Epoch && after.precedes(event.Version) && !through.precedes(event.Version) {
			outputs = append(outputs, event.Outputs...)
		}
	}
	return outputs
}

// checkCopies checks a new checkpoint's holders. The job's cell counts even if it is failing, but only in a move or if no cell is healthy.
func (t *taskChecker) checkCopies(previous, revision *Revision) {
	checkpoint, ready := revision.Checkpoint, t.run.health.countReady(revision.Position)
	countsSource := previous.State == StateMoving || revision.IsStarted() && revision.Cell != previous.Cell || ready.cellCount == 0
	cells, platforms := map[string]bool{}, map[string]bool{}
	for _, holder := range checkpoint.Holders {
		state, platform := t.run.health.getCell(holder, revision.Position)
		if holder == previous.Cell && countsSource || state == CellReady || state == CellCordoned || state == CellUnreachable {
			cells[holder], platforms[platform] = true, true
		}
	}
	t.checkVerification(checkpoint, revision)
	if len(cells) < max(1, min(requiredCopies, ready.cellCount)) || len(platforms) < min(requiredPlatforms, ready.platformCount) {
		t.report(RuleInsufficientCopies, revision.Received, "the holders %v of checkpoint %v are %d healthy cells on %d platforms, of %d on %d",
			checkpoint.Holders, checkpoint.Version, len(cells), len(platforms), ready.cellCount, ready.platformCount)
	}
}

// checkVerification checks that each holder of a checkpoint or recovery point had verified it before revision recorded it.
func (t *taskChecker) checkVerification(checkpoint Checkpoint, revision *Revision) {
	for _, holder := range checkpoint.Holders {
		verified := t.findEvent(JobCopyVerified, holder, checkpoint.Version)
		isLate := verified != nil && verified.Time > revision.Received+clockTolerance
		if (verified == nil || isLate) && t.requiresEvidence(holder, revision) {
			t.report(RuleUnverifiedCopy, revision.Received, "checkpoint %v was recorded before its holder %s verified it", checkpoint.Version, holder)
		}
	}
}

func (t *taskChecker) checkSuccess(previous, revision *Revision) {
	if !previous.IsStarted() || revision.Epoch != previous.Epoch {
		t.report(RuleStaleCommit, revision.Received, "the task succeeded under epoch %d from state %s under epoch %d",
			revision.Epoch, previous.State, previous.Epoch)
		return
	}
	exit := findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobExited && event.Epoch == revision.Epoch })
	if exit == nil && t.requiresEvidence(previous.Cell, revision) || exit != nil && exit.ExitCode != 0 {
		t.report(RuleStaleCommit, revision.Received, "the task succeeded, but the instance of epoch %d did not exit with status 0", revision.Epoch)
	}
	const roundingTolerance = 20 * time.Millisecond
	startTime := findFirst(t.Revisions, (*Revision).IsStarted).Time
	elapsed := revision.Received - startTime
	if t.run.hasSeparateClocks() {
		// The recorder's clock may be behind the ledger's, and a new leader's behind the last one's.
		// A job that its cell saw run for long enough has done its work whatever those clocks say.
		elapsed = max(elapsed, revision.Time-startTime)
		if start := findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobStarted }); start != nil && exit != nil &&
			exit.Time <= revision.Received+clockTolerance {
			elapsed = max(elapsed, exit.Time-start.Time)
		}
	}
	if t.FirstSubmit != nil && elapsed < t.FirstSubmit.Request.GetActualDuration()-roundingTolerance {
		t.report(RuleSuccessWithoutWork, revision.Received, "a job of %v succeeded %v after its start", t.FirstSubmit.Request.GetActualDuration(), elapsed)
	}
}

// checkStart checks that the ledger issued the instance, and that it resumed from the resume point that came with its epoch.
func (t *taskChecker) checkStart(start *JobEvent) {
	issuer := t.findIssuer(start.Epoch)
	if grantor := t.findGrantor(start); issuer == nil && grantor != nil {
		t.checkUnadoptedStart(grantor, start)
		return
	}
	if issuer == nil || issuer.Cell != start.Cell {
		t.report(RuleUnissuedInstance, start.Time, "an instance started on %s under epoch %d, which the ledger did not issue to that cell", start.Cell, start.Epoch)
		return
	}
	if findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobStarted && event.Epoch == start.Epoch }) != start {
		t.report(RuleUnissuedInstance, start.Time, "a second instance started under epoch %d", start.Epoch)
	}
	expected := issuer.GetResumePoint().Version
	if start.Sequence != expected.Sequence {
		t.report(RuleWrongResume, start.Time, "epoch %d resumed from checkpoint sequence %d, expected checkpoint %v", start.Epoch, start.Sequence, expected)
		return
	}
	captured := findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobCaptured && event.Version == expected })
	if captured != nil && captured.StateDigest != start.StateDigest {
		t.report(RuleWrongResume, start.Time, "epoch %d restored the state %q, but checkpoint %v captured %q",
			start.Epoch, start.StateDigest, expected, captured.StateDigest)
	}
}

// checkRelease checks that a cell did not delete the last copy of the acknowledged checkpoint of an unfinished task.
func (t *taskChecker) checkRelease(release *JobEvent) {
	// A release may follow a commit that no watcher has got yet, so ledger time selects the revision.
	current := t.GetRevisionAt(release.Time + clockTolerance)
	if current == nil || current.IsFinished() || !current.Checkpoint.HasState || current.Checkpoint.Version != release.Version {
		return
	}
	if len(t.listCopies(current.Checkpoint, release.Time)) == 0 {
		t.report(RuleCheckpointLost, release.Time, "%s deleted the last copy of the acknowledged checkpoint %v", release.Cell, release.Version)
	}
}

// hasLostCheckpoint reports whether the task failed for want of its checkpoint.
func (r *Revision) hasLostCheckpoint() bool {
	return r.State == StateFailed && strings.Contains(r.Failure, "checkpoint")
}

// checkLoss checks that a task gave up its checkpoint only if a fault had destroyed every copy.
func (t *taskChecker) checkLoss(checkpoint Checkpoint, failure *Revision) {
	for _, cell := range t.listCopies(checkpoint, failure.Time-clockTolerance) {
		if !t.run.mayHaveLostData(cell, Interval{t.Revisions[0].Time, failure.Received}) {
			t.report(RuleCheckpointLost, failure.Received, "the task failed with %q, but %s had an intact copy of checkpoint %v", failure.Failure, cell, checkpoint.Version)
			return
		}
	}
}

// listCopies returns the cells that had verified the checkpoint by the given time and not deleted it.
func (t *Task) listCopies(checkpoint Checkpoint, at time.Duration) []string {
	cells := slices.Clone(checkpoint.Holders)
	for _, event := range t.Events {
		if event.Version == checkpoint.Version && event.Time <= at {
			switch event.Kind {
			case JobCopyVerified:
				cells = append(cells, event.Cell)
			case JobCopyReleased:
				cells = slices.DeleteFunc(cells, func(cell string) bool { return cell == event.Cell })
			}
		}
	}
	return cells
}
