package estimates

import (
	"math/rand/v2"
	"testing"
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
