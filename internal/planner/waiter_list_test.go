package planner

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestWaiterListMatchesStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var list waiterList
	waiters := make([]waiter, 50)
	var expected []*waiter
	for range 20_000 {
		w, time := &waiters[random.IntN(len(waiters))], int64(Never)
		expected = slices.DeleteFunc(expected, func(other *waiter) bool { return other == w })
		if random.IntN(3) > 0 {
			time, expected = random.Int64N(20), append(expected, w)
		}
		list.reschedule(&w.retry, w, time)
		slices.SortStableFunc(expected, func(a, b *waiter) int { return cmp.Compare(a.retry.getKey(), b.retry.getKey()) })

		if time == Never && (w.retry.previous != nil || w.retry.next != nil) {
			t.Fatal("a removed entry links to other waiters, expected no link")
		}
		var actual []*waiter
		keys := map[int64]bool{}
		for entry := list.first; entry != nil; entry = entry.next {
			actual, keys[entry.getKey()] = append(actual, entry.waiter), true
		}
		if !slices.Equal(actual, expected) || list.runs.Len() != len(keys) || w.retry.getKey() != time {
			t.Fatalf("list = %p with %d runs, expected the %d waiters in order, with %d runs", actual, list.runs.Len(), len(expected), len(keys))
		}
	}
}
