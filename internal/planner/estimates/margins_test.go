package estimates

import (
	"math/rand/v2"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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

// A negative slack would make a margin negative, and let a profile end after the deadline.
func TestInitialSlackIsZeroAfterAStepOfTheClocks(t *testing.T) {
	task := &ledgerpb.Task{SubmittedAt: 3_600_000, Spec: &ledgerpb.Spec{Duration: 1_000, Deadline: 30_000}}

	if slack := ComputeInitialSlack(task); slack != 0 {
		t.Errorf("slack = %d, expected 0", slack)
	}
}
