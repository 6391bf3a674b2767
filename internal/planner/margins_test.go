package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestDelayEstimateFollowsNinetiethPercentile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var estimate delayEstimate
	for _, maxDelay := range []int64{100, 1000, 50} {
		for range 3000 {
			estimate.addSample(random.Int64N(maxDelay))
		}
		if actual := estimate.scale(1, 1); actual < maxDelay*8/10 || actual > maxDelay*11/10 {
			t.Errorf("estimate = %d ms for delays uniform in [0, %d), expected about 90%% of that", actual, maxDelay)
		}
	}
}

func TestPostponedJobKeepsMarginForObservedExitDelay(t *testing.T) {
	for exitDelay, expectedPower := range map[int64]int64{0: 0, second: 1800} {
		t.Run(fmt.Sprint("exitDelay=", exitDelay), func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			s.hasManualExits = true
			for index := range 400 {
				task := s.submit(fmt.Sprint("sample", index), 1, second, hour)
				s.execute(newExitCommand(task, &pb.ExitReport{WorkDone: watt * second, ExitedAt: s.now - exitDelay}))
			}
			s.submit("holder", 1800, minute, minute+12*second)
			s.submit("critical", 1800, 10*second, hour, asCritical)

			expectEqual(t, "power of a job that postponement would leave 1.8 s of slack", s.sumPower("holder"), expectedPower)
		})
	}
}
