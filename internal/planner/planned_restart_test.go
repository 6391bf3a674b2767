package planner_test

import "testing"

func TestDrainedCellKeepsItsPointThroughAReset(t *testing.T) {
	d := newPointPlane(t)
	id := d.submit("p0-c0", withLargeState)
	savedWork := d.runAndRecordPoint(id)
	d.drainHolder("p0-c0")
	d.silent["p0-c0"] = true
	d.advance(30 * second)
	d.registerWithPoints("p0-c0", 1, 2)
	d.advance(5 * second)
	d.expectResumedFrom(id, savedWork)
}
