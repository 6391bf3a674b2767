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
