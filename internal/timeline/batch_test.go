package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestBatchEqualsSingleAdditions(t *testing.T) {
	for seed := range uint64(300) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), New()
		drawGrant := func() Grant {
			grant := Grant{Start: random.Int64N(40), End: random.Int64N(50), Load: Load{Power: random.Int64N(3), footprint: Footprint{Storage: random.Int64N(2)}}}
			if grant.End >= 45 {
				grant.End = Forever
			}
			return grant
		}
		expected.SetLimits([]Limit{{0, Load{Power: 9}}, {10 + random.Int64N(30), Load{Power: random.Int64N(20)}}})
		expected.AddGrant(drawGrant())
		expected.Trim(random.Int64N(20))
		actual := expected.Clone()
		actual.BeginBatch(new([]Grant))
		for range random.IntN(3*stackGrantCount) >> random.IntN(8) {
			grant := drawGrant()
			expected.AddGrant(grant)
			actual.AddGrant(grant)
		}
		actual.EndBatch()
		later := drawGrant()
		expected.AddGrant(later)
		actual.AddGrant(later)
		_, isExpectedOvercommitted := expected.FindOvercommit(0)
		if _, isOvercommitted := actual.FindOvercommit(0); !slices.Equal(actual.Steps(0), expected.Steps(0)) || isOvercommitted != isExpectedOvercommitted {
			t.Fatalf("seed %d: steps = %v with overcommit %v, expected %v with %v", seed, actual.Steps(0), isOvercommitted, expected.Steps(0), isExpectedOvercommitted)
		}
	}
}
