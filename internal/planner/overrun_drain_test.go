package planner

import "testing"

func TestOverrunningJobWithoutATargetContinuesOnItsDrainedCell(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 400, 2*second, hour, mayOverrun, asCrashSafeProgram, onPlatform("p0"))
	s.submitMany("large", 2, 1500, 10*minute, 24*hour)
	s.drain("p0-c0")
	s.submit("waiting", 1500, 10*minute, 24*hour, asBatch)
	s.advanceEndless("job", 30*second)
	s.expectFirstInstanceRunning("job")
	expectEqual(t, "move", s.tasks["job"].Move, nil)
}
