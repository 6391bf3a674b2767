package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// An extension that does not cover its job is due again at once, and so is committed without end.
func TestExtensionOfAnOverrunCoversItsStaging(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("endless", 100, second, hour, mayOverrun)
	s.advanceEndless("endless", 10*second)
	task := lifecycle.CopyTask(s.tasks["endless"])
	lifecycle.ReplaceProfile(s.now, task, nil)
	task.WorkTime = s.now + 20*second

	preemption.RequestLease(s.now, task)

	if work := lifecycle.ComputeUncoveredWork(task); work > 0 {
		t.Errorf("uncovered work = %d, expected none", work)
	}
}
