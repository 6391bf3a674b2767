package history

import "time"

// checkEarliestStart checks that no instance, however early it got its epoch, started before the request allowed.
func (t *taskChecker) checkEarliestStart(start *JobEvent) {
	// An instance is created without power shortly before its window.
	const creationLead = 200 * time.Millisecond
	if t.FirstSubmit == nil || t.run.hasSeparateClocks() {
		return
	}
	if lead := t.FirstSubmit.Request.EarliestStart - start.Time; t.FirstSubmit.Request.EarliestStart != 0 && lead > creationLead+clockTolerance {
		t.report(RuleUnrequestedChange, start.Time, "epoch %d started on %s %v before the earliest start", start.Epoch, start.Cell, lead)
	}
}

// checkStageCommit checks that a stage that is dispatched behind its dependencies commits nothing before those have succeeded (P1).
func (t *taskChecker) checkStageCommit(previous, revision *Revision) {
	if previous.AwaitsDependencies && (revision.State == StateSucceeded || revision.GetResumePoint().Version != previous.GetResumePoint().Version) {
		t.report(RuleDependencyOrder, revision.Received, "epoch %d saved a version or succeeded before its dependencies had succeeded", previous.Epoch)
	}
}
