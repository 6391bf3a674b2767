package fluid

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const startTime = 1_800_000_000_000

func predictNothing(int64) Amount { return Amount{} }

func TestSupplyMatchesSumOverChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var supply Supply
	var changes []Amount // Work is the time.
	for now := int64(startTime); now < startTime+20_000; now += random.Int64N(3) {
		supply.Advance(now)
		if index := random.IntN(2*len(changes) + 1); index < len(changes) {
			supply.AddChange(changes[index].Work, -changes[index].Power)
			changes = slices.Delete(changes, index, index+1)
		} else {
			change := Amount{random.Int64N(2e8) - 1e8, now - 10 + random.Int64N(200)}
			supply.AddChange(change.Work, change.Power)
			changes = append(changes, change)
		}
		end, expected := now+random.Int64N(250), Amount{}
		for _, change := range changes {
			if now < change.Work && change.Work <= end {
				expected = expected.Plus(Amount{change.Power, change.Power * (end - change.Work)})
			}
		}
		if actual := supply.measure(end); actual != expected {
			t.Fatalf("measure(now + %d) = %v, expected %v", end-now, actual, expected)
		}
	}
}

func TestQueueMatchesSortedList(t *testing.T) {
	type entry struct {
		key      int64
		request  Amount
		position Position
	}
	random := rand.New(rand.NewPCG(2, 0))
	var queue Queue
	var entries []entry
	findFirst := func(key int64) int {
		index, _ := slices.BinarySearchFunc(entries, key, func(e entry, key int64) int { return int(e.key - key) })
		return index
	}
	sum := func(entries []entry) (total Amount) {
		for _, e := range entries {
			total = total.Plus(e.request)
		}
		return total
	}
	for range 20_000 {
		key := random.Int64N(60)
		if index := findFirst(key); index < len(entries) && random.IntN(400) < len(entries) {
			queue.Remove(entries[index].position, entries[index].request)
			entries = slices.Delete(entries, index, index+1)
		} else {
			request := Amount{1 + random.Int64N(1000), random.Int64N(1e9)}
			entries = slices.Insert(entries, findFirst(key+1), entry{key, request, queue.Add(key, request)})
		}
		if actual, expected := queue.SumThrough(key), sum(entries[:findFirst(key+1)]); actual != expected || queue.Sum() != sum(entries) {
			t.Fatalf("SumThrough(%d) = %v and Sum = %v, expected %v and %v", key, actual, queue.Sum(), expected, sum(entries))
		}
		if index := random.IntN(len(entries) + 1); index < len(entries) && queue.SumBefore(entries[index].position) != sum(entries[:index]) {
			t.Fatalf("SumBefore(entry %d) = %v, expected %v", index, queue.SumBefore(entries[index].position), sum(entries[:index]))
		}
	}
}

// The naive plan gives each request, in order, the first of 200 lanes that is free.
func TestFindStartIsNearListScheduling(t *testing.T) {
	const laneCount, requestCount, power = 200, 4_000, 100
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 3))
		drawDuration := func() int64 { return 1_000 + int64(random.ExpFloat64()*30_000) }
		var supply Supply
		supply.Advance(startTime)
		freeTimes := make([]int64, laneCount)
		for index := range freeTimes {
			freeTimes[index] = startTime + int64(seed%2)*100_000 + drawDuration()
			supply.AddChange(freeTimes[index], power)
		}
		var demand Amount
		for index := range requestCount {
			duration, lane := drawDuration(), slices.Index(freeTimes, slices.Min(freeTimes))
			expected := freeTimes[lane] - startTime
			freeTimes[lane] += duration
			demand = demand.Plus(Amount{power, power * duration})
			start, found := supply.FindStart(startTime+1e9, demand, nil, predictNothing)
			if wait := start - startTime; !found || index >= laneCount && max(wait-expected, expected-wait) > expected/4 {
				t.Fatalf("seed %d: wait of request %d = %d, found = %v, expected within a quarter of %d", seed, index, wait, found, expected)
			}
		}
	}
}

func TestRequestIsNotSelectedBehindTooMuchWork(t *testing.T) {
	var supply Supply
	supply.Advance(startTime)
	supply.AddChange(startTime+1_000, 100)
	tenRequests := Amount{1_000, 1_000 * 10_000}
	for name, test := range map[string]struct {
		latest        int64
		predictInflow func(int64) Amount
		expected      bool
	}{
		"in time":           {100_000, predictNothing, true},
		"too late":          {80_000, predictNothing, false},
		"inflow of all":     {1e9, func(wait int64) Amount { return Amount{wait / 100, wait * 100} }, false},
		"inflow of a third": {150_000, func(wait int64) Amount { return Amount{wait / 300, wait * 33} }, true},
	} {
		if _, found := supply.FindStart(startTime+test.latest, tenRequests, nil, test.predictInflow); found != test.expected {
			t.Errorf("%s: found = %v, expected %v", name, found, test.expected)
		}
	}
}

func TestInflowExtrapolatesStreamButNotArray(t *testing.T) {
	var stream, array Inflow
	for elapsed := range int64(60_000) {
		stream.Add(startTime+elapsed, Amount{1, 1_000})
	}
	array.Add(startTime+59_000, Amount{60_000, 60e6})
	for now := int64(startTime + 59_000); now < startTime+600_000; now += 500 {
		array.Advance(now)
		if actual := array.Predict(100_000); actual != (Amount{}) {
			t.Fatalf("prediction after an array = %v, expected none", actual)
		}
	}
	if actual, expected := stream.Predict(100_000), (Amount{100_000, 100e6}); actual != expected {
		t.Errorf("prediction of a stream = %v, expected %v", actual, expected)
	}
	stream.Advance(startTime + 80_000)
	if actual := stream.Predict(100_000); actual != (Amount{}) {
		t.Errorf("prediction after the stream has ended = %v, expected none", actual)
	}
}
