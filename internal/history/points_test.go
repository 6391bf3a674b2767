package history

import (
	"maps"
	"slices"
	"testing"
)

// handOffAsPoint makes the job's move commit its second version as a recovery point on the source and
// the target. The next instance's result then commits that version's output together with its own.
func (f *fixture) handOffAsPoint() {
	moved, finished := f.getJob(2), f.getJob(3)
	point := moved.Checkpoint
	point.Holders, point.NewOutputs = []string{"p0-c0", "p1-c0"}, nil
	result, own := Version{2, 3}, Output{"tile-3", "cd"}
	finished.Checkpoint = Checkpoint{Version: result, OutputCount: 3, NewOutputs: append(slices.Clone(moved.Checkpoint.NewOutputs), own)}
	moved.Checkpoint, moved.Points = f.getJob(1).Checkpoint, []Checkpoint{point}
	f.getEvent(JobExited, "p1-c0", result).Outputs = []Output{own}
}

// discardPoint has the second instance resume from the checkpoint, so that the recovery point's branch is discarded.
func (f *fixture) discardPoint() {
	moved := f.getJob(2)
	moved.Points = nil
	start := f.getEvent(JobStarted, "p1-c0", Version{2, 2})
	start.Sequence, start.StateDigest = 1, "state-1"
}

// fenceFirstInstance turns the move into a restart, by making the task pending between its two instances.
func (f *fixture) fenceFirstInstance() {
	record := *f.getJob(1)
	record.Revision, record.State, record.Cell, record.Reservation = 3, StatePending, "", nil
	f.getJob(2).Revision, f.getJob(3).Revision = 4, 5
	f.calls[3] = newCall(MethodFinalRead, 61*second, f.job[3])
	f.job = slices.Insert(f.job, 2, newTaskCommit(19*second, record))
}

// acknowledgePoint commits the version of the move as a checkpoint with the given holders, while the second instance runs.
func (f *fixture) acknowledgePoint(holders ...string) {
	record, finished := *f.getJob(2), f.getJob(3)
	record.Revision, record.Points = 4, nil
	record.Checkpoint = Checkpoint{Version{1, 2}, true, holders, 2, finished.Checkpoint.NewOutputs[:1]}
	finished.Revision, finished.Checkpoint.NewOutputs = 5, finished.Checkpoint.NewOutputs[1:]
	f.calls[3] = newCall(MethodFinalRead, 61*second, f.job[3])
	f.job = slices.Insert(f.job, 3, newTaskCommit(30*second, record))
}

func TestCheckFollowsBranchesOfRecoveryPoints(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fixture)
		expected Rule
	}{
		"the point's output commits with a later checkpoint": {func(*fixture) {}, ""},
		"a discarded branch commits nothing": {func(f *fixture) {
			f.discardPoint()
			finished := &f.getJob(3).Checkpoint
			finished.OutputCount, finished.NewOutputs = 2, finished.NewOutputs[1:]
			f.fenceFirstInstance()
		}, ""},
		"the point is recorded after the fence": {(*fixture).fenceFirstInstance, ""},
		"the point is recorded after the next start": {func(f *fixture) {
			f.acknowledgePoint()
			late := f.getJob(3)
			late.Checkpoint, late.Points, f.getJob(2).Points = f.getJob(2).Checkpoint, f.getJob(2).Points, nil
		}, RuleStaleCommit},
		"the point is acknowledged later":           {func(f *fixture) { f.acknowledgePoint("p0-c0", "p0-c1", "p1-c0") }, ""},
		"the point is acknowledged with two copies": {func(f *fixture) { f.acknowledgePoint("p0-c0", "p1-c0") }, RuleInsufficientCopies},
		"a discarded point is acknowledged": {func(f *fixture) {
			f.discardPoint()
			f.acknowledgePoint("p0-c0", "p0-c1", "p1-c0")
		}, RuleStaleCommit},
		"a discarded branch's output commits": {(*fixture).discardPoint, RuleOutputMismatch},
		"the point's output is skipped": {func(f *fixture) {
			finished := &f.getJob(3).Checkpoint
			finished.OutputCount, finished.NewOutputs = 2, finished.NewOutputs[1:]
		}, RuleOutputMismatch},
		"the point commits its output":        {func(f *fixture) { f.getJob(2).Checkpoint.OutputCount++ }, RuleOutputMismatch},
		"the instance ignores the point":      {func(f *fixture) { f.getEvent(JobStarted, "p1-c0", Version{2, 2}).Sequence = 1 }, RuleWrongResume},
		"the point precedes the checkpoint":   {func(f *fixture) { f.getJob(2).Points[0].Sequence = 0 }, RuleWrongResume},
		"the point comes from another epoch":  {func(f *fixture) { f.getJob(2).Points[0].Epoch = 2 }, RuleStaleCommit},
		"the target does not hold the point":  {func(f *fixture) { f.getJob(2).Points[0].Holders = []string{"p0-c0"} }, RuleUnverifiedCopy},
		"a holder has not verified the point": {func(f *fixture) { f.getEvent(JobCopyVerified, "p1-c0", Version{1, 2}).Sequence = 9 }, RuleUnverifiedCopy},
	} {
		t.Run(name, func(t *testing.T) {
			result := checkFixture(t, func(f *fixture) {
				f.handOffAsPoint()
				test.change(f)
			})

			if test.expected == "" && len(result.Violations) > 0 || test.expected != "" && result.FindingCounts[test.expected] == 0 {
				t.Errorf("broken rules = %v, expected %q", slices.Collect(maps.Keys(result.FindingCounts)), test.expected)
			}
		})
	}
}
