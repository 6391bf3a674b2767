package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSumEqualsSingleAdditions(t *testing.T) {
	var actual Timeline
	for seed := range uint64(1000) {
		random, base, layer := rand.New(rand.NewPCG(seed, 0)), New(), New()
		drawGrant := func() Grant {
			grant := Grant{Start: random.Int64N(40), End: random.Int64N(50), Load: Load{random.Int64N(5) - 1, random.Int64N(3), Footprint{Storage: random.Int64N(2)}}}
			if grant.End >= 45 {
				grant.End = Forever
			}
			return grant
		}
		base.SetLimits([]Limit{{0, Load{9, 9, Footprint{Storage: 3}}}, {10 + random.Int64N(30), Load{random.Int64N(20), 9, Footprint{Storage: 3}}}})
		for range random.IntN(10) {
			base.AddGrant(drawGrant())
		}
		base.Trim(random.Int64N(20))
		base.DeferStorage(20, 20+random.Int64N(3), 1)
		from := random.Int64N(30)
		var expected Timeline
		expected.CopyFrom(&base, from)
		for range random.IntN(10) {
			grant := drawGrant()
			layer.AddGrant(grant)
			expected.AddGrant(grant)
		}
		actual.CopySum(&base, &layer, from, NoMinimum)
		_, isExpectedOvercommitted := expected.FindOvercommit(from)
		if _, isOvercommitted := actual.FindOvercommit(from); !slices.Equal(actual.Steps(0), expected.Steps(0)) || isOvercommitted != isExpectedOvercommitted {
			t.Fatalf("seed %d: steps = %v with overcommit %v, expected %v with %v", seed, actual.Steps(0), isOvercommitted, expected.Steps(0), isExpectedOvercommitted)
		}
		hasStorage := expected.MinimumFree(from, Forever).Get(Storage) >= 0
		if fitsDraw, fitsFootprint := base.CheckLayer(&layer, expected.Start()); fitsDraw == isExpectedOvercommitted || fitsFootprint != hasStorage {
			t.Fatalf("seed %d: CheckLayer = %v, %v, expected %v, %v", seed, fitsDraw, fitsFootprint, !isExpectedOvercommitted, hasStorage)
		}
	}
}
