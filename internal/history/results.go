package history

import "slices"

// checkCommittedOutputs checks that a checkpoint lists the same outputs in each of its revisions (P3).
func (t *taskChecker) checkCommittedOutputs(previous, revision *Revision) {
	old, current := previous.Checkpoint, revision.Checkpoint
	if old.Version == current.Version && !slices.Equal(old.NewOutputs, current.NewOutputs) {
		t.report(RuleOutputMismatch, revision.Received, "the outputs of checkpoint %v changed from %v to %v", current.Version, old.NewOutputs, current.NewOutputs)
	}
}

// checkEndedJob checks that only a fault restarts or rejects a job that has exited with status 0 (P3).
// The report of an exit races with the ledger's decisions, so it has GracePeriod to commit.
func (t *taskChecker) checkEndedJob(previous, revision *Revision) {
	isDiscarded := revision.Epoch != previous.Epoch || revision.State == StatePending || revision.State == StateRejected
	if !previous.IsStarted() || previous.AwaitsDependencies || !isDiscarded || revision.State == StateCancelled || previous.IsHandoff(&revision.TaskRecord) && !t.hasEvent(JobStarted, revision.Epoch) {
		return
	}
	exit := findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobExited && event.Epoch == previous.Epoch })
	if exit != nil && exit.ExitCode == 0 && exit.Time+GracePeriod < revision.Time && !t.isDisturbed(Interval{t.Revisions[0].Time, revision.Received}) {
		t.report(RuleWorkDiscarded, revision.Received, "the task became %s under epoch %d, %v after the instance of epoch %d had exited with status 0",
			revision.State, revision.Epoch, revision.Time-exit.Time, previous.Epoch)
	}
}

// checkHandoff checks that a move fences its source only with a version that the source saved for it (P3).
func (t *taskChecker) checkHandoff(previous, revision *Revision) {
	if version := revision.GetResumePoint().Version; t.isTransfer(previous, revision) && !previous.GetResumePoint().precedes(version) && !t.IsHandoffWithoutState(previous, revision) {
		t.report(RuleWorkDiscarded, revision.Received, "the job moved from %s to %s with the old version %v, expected a final one", previous.Cell, revision.Cell, version)
	}
}

// checkCollection checks that an instance which has succeeded without a start commits the success of the last one that ran, on the same cell or its partner (P3).
func (t *taskChecker) checkCollection(previous, revision *Revision) {
	isStart := func(event *JobEvent) bool { return event.Kind == JobStarted && event.Epoch == revision.Epoch }
	if findFirst(t.Events, isStart) != nil || !t.requiresEvidence(previous.Cell, revision) {
		return
	}
	for _, earlier := range slices.Backward(t.Revisions) {
		if !earlier.IsStarted() || earlier.Epoch >= revision.Epoch || t.isCollecting(earlier) && (t.isCellOfDispatch(earlier) || t.isOfferedResult(earlier)) {
			continue
		}
		if earlier.Cell != previous.Cell && earlier.Grants.Partner != previous.Cell {
			t.report(RuleStaleCommit, revision.Received, "epoch %d committed a result on %s without a start, after the instance of epoch %d on %s",
				revision.Epoch, previous.Cell, earlier.Epoch, earlier.Cell)
			return
		}
		// Either cell may have the result of the dispatched epoch, which its source offers, but only that of its own grant.
		ownGrant, otherGrant := earlier.Grants.ResetEpoch, earlier.Grants.HandoffEpoch
		if earlier.Cell != previous.Cell {
			ownGrant, otherGrant = otherGrant, ownGrant
		}
		if t.hasEvent(JobExited, earlier.Epoch) || t.hasEvent(JobExited, ownGrant) {
			return
		}
		if t.hasEvent(JobExited, otherGrant) {
			t.report(RuleStaleCommit, revision.Received, "epoch %d committed a result on %s without a start, but only the other cell's grant of epoch %d has succeeded",
				revision.Epoch, previous.Cell, otherGrant)
			return
		}
	}
}
