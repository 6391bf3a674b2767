package ledger

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLazyIDSetAgreesWithMap(t *testing.T) {
	random, set, expected := rand.New(rand.NewPCG(1, 1)), &lazyIDSet{}, map[uint64]bool{}
	for step := range uint64(20_000) {
		switch id := 1 + step - random.Uint64N(min(step+1, 40)); {
		case expected[id] && random.IntN(50) > 0:
			set.removeID(id)
			delete(expected, id)
		case expected[id] || random.IntN(20) == 0:
			set.addID(id)
			expected[id] = true
		default:
			set.addID(1 + step)
			expected[1+step] = true
		}
		if set.countIDs() != len(expected) || step%500 == 0 && !slices.Equal(set.listIDs(), slices.Sorted(maps.Keys(expected))) {
			t.Fatalf("step %d: the set's %d ids differ from the map's %d", step, set.countIDs(), len(expected))
		}
	}
}
