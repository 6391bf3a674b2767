package planner_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/planner"
)

func TestWaitForResetCellEndsAfterRewind(t *testing.T) {
	d := newPointPlane(t)
	d.advance(hour)
	id := d.submit("p0-c0", withLargeState)
	d.advance(minute)
	d.checkpoint(id)
	partnerWork := d.runAndRecordPoint(id, d.findPartner(id))
	d.runAndRecordPoint(id)
	d.silent["p0-c0"] = true
	d.advance(minute)
	if d.state.Task(id).Recovery.GetWaitUntil() == 0 {
		t.Fatalf("task = %v, expected it to wait for its cell", d.state.Task(id))
	}

	d.now -= hour
	d.planner.RewindTime(d.now)
	d.planner = planner.New(d.state)
	d.planner.BecomeLeader(d.now)
	d.advance(6 * minute)

	d.expectResumedFrom(id, partnerWork)
}

func TestStopOutlastsRewind(t *testing.T) {
	d := newConfirmingDataPlane(t)
	d.advance(hour)
	id := d.submitStoppableProgram(hour, true)
	d.publishSafetyShare("p0-c0")

	d.now -= hour
	d.planner.RewindTime(d.now)

	if errs, task := d.planner.TakeErrors(), d.state.Task(id); len(errs) > 0 || !task.Eviction.GetTakesFootprint() || task.Eviction.ReleaseAt > d.now {
		t.Errorf("errors = %v, task = %v, expected it to be still stopping, from the new time", errs, task)
	}
}
