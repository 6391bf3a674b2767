package planner

import "testing"

func TestJobIsRelocatedOnlyIfOtherCellsHaveItsMemory(t *testing.T) {
	for busyMemory, expectsMove := range map[int64]bool{0: true, cellMemory: false} {
		s := newTestShard(t, 4, 1)
		for _, platform := range []string{"p1", "p2", "p3"} {
			s.submit(platform+"/busy", 1000, 200*second, 203*second, onPlatform(platform), withMemory(busyMemory))
		}
		s.submit("a/scene", 200, 50*second, 75*second, onCell("p0-c0"), withMemory(cellMemory/2))
		s.advance(10 * second)

		s.submit("b/large", 1700, minute, 64*second)
		s.advance(second)

		expectEqual(t, "the job has lost its profile", len(s.tasks["a/scene"].Reservation) == 0, expectsMove)
		expectEqual(t, "the job moves", s.tasks["a/scene"].Move != nil, expectsMove)
	}
}
