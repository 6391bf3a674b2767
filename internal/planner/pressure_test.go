package planner

import "testing"

func TestPressureCountsFreePowerAndEveryQueuedTask(t *testing.T) {
	s := newTestShard(t, 2, 1)
	measure := func() Pressure {
		s.advance(pressureLifetime)
		return s.planner.MeasurePressure(s.now)
	}
	expectEqual(t, "pressure of an empty shard, whose heat limit binds", measure(), Pressure{Permille: -1000 * 1700 / 1800, MaxCellPower: 1800 * watt})

	s.submit("first", 1700, 10*minute, 10*minute+second, onPlatform("p0"))
	s.submit("second", 1700, 10*minute, 10*minute+second, onPlatform("p1"))
	full := measure().Permille
	if full < -60 || full > 0 {
		t.Errorf("Permille = %d with 200 of 3,600 W free, expected -60 to 0", full)
	}
	s.submitMany("waiting", 4, 900, minute, hour)
	expectEqual(t, "pressure with 3,600 W that wait", measure().Permille, full+1000)
	const unlikelyCount = 2 * minShortBacklog
	s.submitMany("unlikely", unlikelyCount, 900, minute, 2*minute)
	expectEqual(t, "pressure with tasks that cannot start in time", measure().Permille, full+1000+1000*unlikelyCount/4)
	s.advance(2 * minute)
	expectEqual(t, "pressure after their rejection", measure().Permille, full+1000)

	s.publish("p0-c0", 700)
	s.publish("p1-c0", 900)
	expectEqual(t, "highest limit after a cut", measure().MaxCellPower, 700*watt)
}
