package timeline

import (
	"math/rand/v2"
	"testing"
)

func TestCoarseLimitsAreFewAndLowerAndKeepTheFirstOvercommit(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		exact, cutIndex := New(), random.Int64N(1100)
		var limits []Limit
		for index := range int64(1000) {
			load := Load{Power: 1000 + random.Int64N(1000), Heat: 1000 + random.Int64N(1000)}
			if index >= cutIndex {
				load.Power -= 900
			}
			limits = append(limits, Limit{10 * index, load})
		}
		exact.SetLimits(limits)
		for range 10 {
			exact.Add(random.Int64N(5000), 5000+random.Int64N(6000), Load{Power: 100, Heat: 100})
		}
		coarse := exact.Clone()
		coarse.CoarsenLimits()

		if stepCount := len(coarse.Steps(0)); stepCount > 70 {
			t.Fatalf("seed %d: %d steps, expected at most 70", seed, stepCount)
		}
		expected, _ := exact.FindOvercommit(0)
		if actual, _ := coarse.FindOvercommit(0); actual != expected {
			t.Fatalf("seed %d: first overcommit = %v, expected %v", seed, actual, expected)
		}
		for _, step := range exact.Steps(0) {
			if actual := coarse.At(step.Start); actual.Reserved != step.Reserved || !actual.Limit.FitsIn(step.Limit) {
				t.Fatalf("seed %d: step = %v, expected the reservations and at most the limit of %v", seed, actual, step)
			}
		}
	}
}
