package history

import "slices"

// GetResumePoint returns what a new instance restores: the last recovery point, or else the checkpoint.
func (r *TaskRecord) GetResumePoint() Checkpoint {
	if count := len(r.Points); count > 0 {
		return r.Points[count-1]
	}
	return r.Checkpoint
}

func (r *TaskRecord) hasPoint(version Version) bool {
	return slices.ContainsFunc(r.Points, func(point Checkpoint) bool { return point.Version == version })
}

// ListAncestry returns version, then the version from which its instance resumed, and so on back to the job's start.
func (t *Task) ListAncestry(version Version) (ancestry []Version) {
	for version.Epoch != 0 {
		ancestry = append(ancestry, version)
		resumed, isKnown := t.findGrantedResumePoint(version.Epoch)
		if issuer := t.findIssuer(version.Epoch); issuer != nil {
			resumed, isKnown = issuer.GetResumePoint().Version, true
		}
		if !isKnown || resumed.Epoch >= version.Epoch {
			break
		}
		version = resumed
	}
	return ancestry
}

// descendsFrom reports whether the state of version continues that of ancestor, which is zero for the job's start.
func (t *Task) descendsFrom(version, ancestor Version) bool {
	return ancestor == Version{} || slices.ContainsFunc(t.ListAncestry(version), func(last Version) bool {
		return last.Epoch == ancestor.Epoch && last.Sequence >= ancestor.Sequence
	})
}

// checkPoints checks that the revision's recovery points continue its checkpoint, and
// that a new one comes from the last instance and has the copies that it names.
func (t *taskChecker) checkPoints(previous, revision *Revision) {
	at, ancestor := revision.Received, revision.Checkpoint.Version
	for _, point := range revision.Points {
		isNew := !previous.hasPoint(point.Version)
		if isNew && (!previous.IsStarted() || point.Epoch != previous.Epoch) && !t.isFencedEpoch(revision, point.Epoch) {
			t.report(RuleStaleCommit, at, "recovery point %v was recorded in state %s under epoch %d", point.Version, previous.State, previous.Epoch)
		} else if point.Version == ancestor || !t.descendsFrom(point.Version, ancestor) {
			t.report(RuleWrongResume, at, "recovery point %v does not descend from %v", point.Version, ancestor)
		}
		if isNew {
			t.checkVerification(point, revision)
		}
		ancestor = point.Version
	}
}

// checkOutputs checks that a new checkpoint commits what its job staged since the previous one. That
// includes what earlier instances staged before the recovery points from which their successors resumed.
func (t *taskChecker) checkOutputs(previous, revision *Revision, addedCount int) {
	checkpoint := revision.Checkpoint
	var staged []Output
	isComplete := true
	for _, last := range t.ListAncestry(checkpoint.Version) {
		issuer := t.findIssuer(last.Epoch)
		if !previous.Checkpoint.precedes(last) {
			break
		}
		if issuer == nil || !t.requiresEvidence(issuer.Cell, revision) {
			isComplete = false
			break
		}
		staged = append(t.getStagedOutputs(previous.Checkpoint.Version, last), staged...)
	}
	listed := checkpoint.NewOutputs
	comparedCount := min(len(staged), len(listed))
	if len(staged) > addedCount || isComplete && len(staged) < addedCount || !slices.Equal(staged[len(staged)-comparedCount:], listed[len(listed)-comparedCount:]) {
		t.report(RuleOutputMismatch, revision.Received, "checkpoint %v committed the outputs %v, but the job staged %v", checkpoint.Version, listed, staged)
	}
}
