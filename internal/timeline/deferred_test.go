package timeline

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDeferredStorageAndDraftsEqualSingleAdditions(t *testing.T) {
	replacementCount := 0
	for seed := range uint64(300) {
		random, expected, actual := rand.New(rand.NewPCG(seed, 0)), New(), New()
		deferStorage := func() {
			for range random.IntN(2*maxDeferredGrants) >> random.IntN(10) {
				start, end, byteCount := random.Int64N(400), random.Int64N(500), random.Int64N(5)-2
				expected.Add(start, end, NewLoad(Storage, byteCount))
				actual.DeferStorage(start, end, byteCount)
			}
		}
		var draft Draft
		for round := range int64(8) {
			grant := Grant{random.Int64N(400), random.Int64N(500), Load{Power: random.Int64N(3)}}
			deferStorage()
			draft.Reset(&actual)
			draft.AddGrant(grant)
			deferStorage()
			switch random.IntN(4) {
			case 0:
				actual.At(0)
			case 1:
				expected.Add(0, Forever, Load{Heat: 1})
				actual.Add(0, Forever, Load{Heat: 1})
			case 2:
				actual.Trim(10 * round)
			}
			if expected.AddGrant(grant); draft.CanReplace(&actual) {
				draft.Replace(&actual)
				replacementCount++
			} else {
				actual.AddGrant(grant)
			}
		}
		var expectedCopy, actualCopy Timeline
		expectedCopy.CopyFrom(&expected, 80)
		actualCopy.CopyFrom(&actual, 80)
		if !slices.Equal(actualCopy.Steps(0), expectedCopy.Steps(0)) || actual.At(200).Reserved != expected.At(200).Reserved {
			t.Fatalf("seed %d: steps = %v, expected %v", seed, actualCopy.Steps(0), expectedCopy.Steps(0))
		}
	}
	if replacementCount == 0 {
		t.Error("no draft has replaced its origin")
	}
}
