package planner

import "testing"

func TestGracePeriodAdvancesTheMaintenanceMoveOfNoOtherJob(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.setDraining("p0-c1", true)
	s.submit("other/signalled", 100, hour, 24*hour, asProgram, withGracePeriod(10*minute), onPlatform("p0"))
	s.submit("short", 100, 45*second, hour, asProgram, onPlatform("p0"))
	s.submit("long", 100, hour, 24*hour, asCrashSafeProgram, onPlatform("p0"))
	s.setDraining("p0-c1", false)
	s.advance(5 * second)
	s.scheduleMaintenance("p0-c0", 100*second, 10*minute)
	expectEqual(t, "other/signalled is moving", s.tasks["other/signalled"].Move != nil, true)
	expectEqual(t, "short is moving", s.tasks["short"].Move != nil, false)
	expectEqual(t, "long is moving", s.tasks["long"].Move != nil, false)
	s.advance(92 * second)
	s.expectSuccessInPlace("short")
	expectEqual(t, "long is moving 8 s before the window", s.tasks["long"].Move != nil, true)
}
