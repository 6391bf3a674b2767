package history

import "slices"

// isCollecting reports whether revision has an instance that only commits the result of a fenced one: it has no power, no grant and no start.
func (t *Task) isCollecting(revision *Revision) bool {
	hasNoPower := len(revision.Reservation) == 0 && len(revision.Lease) == 0
	return revision.IsStarted() && hasNoPower && revision.Grants == Grants{} && !t.hasEvent(JobStarted, revision.Epoch)
}

// findLastInstance returns the last revision before revision whose instance may run the job, or nil.
func (t *Task) findLastInstance(revision *Revision) *Revision {
	for _, earlier := range slices.Backward(t.Revisions[:slices.Index(t.Revisions, revision)]) {
		if earlier.IsStarted() && !t.isCollecting(earlier) {
			return earlier
		}
	}
	return nil
}

// isFencedEpoch reports whether revision has fenced epoch, which is that of the task's last instance or one of its grants.
func (t *Task) isFencedEpoch(revision *Revision, epoch uint64) bool {
	last := t.findLastInstance(revision)
	return last != nil && epoch < revision.Epoch && (epoch == last.Epoch || epoch == last.Grants.ResetEpoch || epoch == last.Grants.HandoffEpoch)
}

// isCellOfDispatch reports whether revision follows the fence of a dispatch with a partner, and is on one of its two cells.
func (t *Task) isCellOfDispatch(revision *Revision) bool {
	last := t.findLastInstance(revision)
	return last != nil && last.Grants.Partner != "" && revision.Epoch > last.Grants.HandoffEpoch && (revision.Cell == last.Cell || revision.Cell == last.Grants.Partner)
}

// isOfferedResult reports whether revision has the instance with which a partner delivers the success of the last one.
func (t *Task) isOfferedResult(revision *Revision) bool {
	last := t.findLastInstance(revision)
	return last != nil && last.IsHandoff(&revision.TaskRecord) && t.hasEvent(JobExited, last.Epoch)
}

// isTransfer reports whether revision moves the job of previous to another cell. A collection from either cell of a dispatch moves none.
func (t *Task) isTransfer(previous, revision *Revision) bool {
	return previous.IsStarted() && revision.IsStarted() && revision.Cell != previous.Cell && (!t.isCollecting(revision) || !t.isCellOfDispatch(revision))
}

// findGrantedResumePoint returns the version from which the instance of epoch resumed, if that is a grant that the ledger has not adopted.
func (t *Task) findGrantedResumePoint(epoch uint64) (version Version, isGranted bool) {
	for _, grantor := range slices.Backward(t.Revisions) {
		if epoch != grantor.Grants.ResetEpoch && epoch != grantor.Grants.HandoffEpoch {
			continue
		}
		version = grantor.GetResumePoint().Version
		start := findFirst(t.Events, func(event *JobEvent) bool { return event.Kind == JobStarted && event.Epoch == epoch })
		if start != nil && start.Sequence != version.Sequence {
			version = Version{grantor.Epoch, start.Sequence}
		}
		return version, true
	}
	return Version{}, false
}
