package history

import "slices"

// Grants are the epochs under which a dispatched job may continue out of contact.
type Grants struct {
	ResetEpoch   uint64 `json:"reset_epoch,omitempty"`
	HandoffEpoch uint64 `json:"handoff_epoch,omitempty"`
	Partner      string `json:"partner,omitempty"`
}

// isGranting reports whether the record lets cell continue its job under epoch.
func (r *TaskRecord) isGranting(cell string, epoch uint64) bool {
	return epoch != 0 && (cell == r.Cell && epoch == r.Grants.ResetEpoch || cell == r.Grants.Partner && epoch == r.Grants.HandoffEpoch)
}

// findGrantor returns a revision that grants the epoch of start to its cell, or nil.
func (t *Task) findGrantor(start *JobEvent) *Revision {
	return findFirst(t.Revisions, func(revision *Revision) bool { return revision.isGranting(start.Cell, start.Epoch) })
}

// IsHandoff reports whether next has the instance that the record grants to its partner.
func (r *TaskRecord) IsHandoff(next *TaskRecord) bool {
	return next.IsStarted() && next.Cell != r.Cell && r.isGranting(next.Cell, next.Epoch)
}

// IsHandoffWithoutState reports whether revision passes the job of previous to its partner before it has begun or after it has succeeded.
func (t *Task) IsHandoffWithoutState(previous, revision *Revision) bool {
	return previous.IsHandoff(&revision.TaskRecord) && (!t.hasEvent(JobStarted, previous.Epoch) || t.hasEvent(JobExited, previous.Epoch))
}

// hasEvent reports whether the instance of epoch has an event of the given kind. An exit counts only if it is a success.
func (t *Task) hasEvent(kind string, epoch uint64) bool {
	return slices.ContainsFunc(t.Events, func(event *JobEvent) bool { return event.Kind == kind && event.Epoch == epoch && event.ExitCode == 0 })
}

// checkGrantedEpoch checks that a new epoch is either the adoption of a grant, or exceeds every grant (P3).
func (t *taskChecker) checkGrantedEpoch(previous, revision *Revision) {
	if revision.Epoch == previous.Epoch || revision.IsStarted() && previous.isGranting(revision.Cell, revision.Epoch) {
		return
	}
	if highest := max(previous.Grants.ResetEpoch, previous.Grants.HandoffEpoch); revision.Epoch <= highest {
		t.report(RuleEpochOrder, revision.Received, "epoch %d on %q does not exceed the granted epoch %d", revision.Epoch, revision.Cell, highest)
	}
}

// checkPartnerStart checks that a partner starts a job only after its source has stopped it (P3).
func (t *taskChecker) checkPartnerStart(start *JobEvent) {
	grantor := t.findGrantor(start)
	if grantor == nil || start.Cell == grantor.Cell {
		return
	}
	for _, event := range t.Events {
		isOfInstance := event.Kind != JobCopyVerified && event.Kind != JobCopyReleased
		if isOfInstance && event.Cell == grantor.Cell && event.Epoch == grantor.Epoch && event.Time > start.Time+clockTolerance {
			t.report(RuleUnissuedInstance, start.Time, "%s started epoch %d %v before an event of epoch %d on %s", start.Cell, start.Epoch, event.Time-start.Time, event.Epoch, event.Cell)
			return
		}
	}
}

// checkUnadoptedStart is checkStart for a granted epoch that the ledger has not adopted. Its cell may resume
// from any version of the dispatched instance, but from none before the checkpoint that came with the grant.
func (t *taskChecker) checkUnadoptedStart(grantor *Revision, start *JobEvent) {
	sinceGrant := Interval{grantor.Time, start.Time + GracePeriod}
	first := findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobStarted && event.Epoch == start.Epoch })
	if first != start && !t.run.mayHaveLostData(start.Cell, sinceGrant) {
		t.report(RuleUnissuedInstance, start.Time, "a second instance started under epoch %d", start.Epoch)
	}
	expected := Version{grantor.Epoch, start.Sequence}
	recorded := findFirst(t.Revisions, func(revision *Revision) bool {
		return revision.isGranting(start.Cell, start.Epoch) && revision.GetResumePoint().Sequence == start.Sequence
	})
	if recorded != nil {
		expected = recorded.GetResumePoint().Version
	}
	captured := findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobCaptured && event.Version == expected })
	isUnknown := recorded == nil && captured == nil && len(t.run.End.Errors) == 0 && !t.run.mayHaveLostEvents(grantor.Cell, sinceGrant)
	if start.Sequence < grantor.Checkpoint.Sequence || isUnknown || captured != nil && captured.StateDigest != start.StateDigest {
		t.report(RuleWrongResume, start.Time, "epoch %d restored the state %q of sequence %d, which epoch %d has not saved since checkpoint %v",
			start.Epoch, start.StateDigest, start.Sequence, grantor.Epoch, grantor.Checkpoint.Version)
	}
}
