package timeline

import (
	"math/rand/v2"
	"testing"
)

// naiveLink holds the unreserved bytes of each millisecond.
type naiveLink [200]int64

// planTransfer scans from time in direction, which is 1 or -1, and not below earliestStart.
func (n *naiveLink) planTransfer(byteCount, earliestStart, time, direction int64) (Transfer, bool) {
	transfer := Transfer{Start: Forever}
	for ; time >= earliestStart && time < int64(len(n)) && byteCount > 0; time += direction {
		if n[time] > 0 {
			transfer, byteCount = Transfer{min(transfer.Start, time), max(transfer.End, time+1)}, byteCount-n[time]
		}
	}
	return transfer, byteCount <= 0
}

func TestLinkAgreesWithNaiveLink(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var naive naiveLink
		var rates []LinkRate
		for time := range naive {
			if time == 0 || random.IntN(15) == 0 {
				rates = append(rates, LinkRate{int64(time), 1000 * random.Int64N(4)})
			}
			naive[time] = rates[len(rates)-1].BytesPerSecond / 1000
		}
		link := NewLink(append(rates, LinkRate{Start: int64(len(naive))})...)
		for range 20 {
			byteCount, earliestStart, latestEnd := 1+random.Int64N(40), random.Int64N(200), random.Int64N(200)
			expected, isFound := naive.planTransfer(byteCount, earliestStart, earliestStart, 1)
			if !isFound {
				expected.End = Forever
			}
			var actual Transfer
			if random.IntN(2) == 0 {
				actual = link.ReserveTransfer(byteCount, earliestStart)
			} else {
				if latest, isInTime := naive.planTransfer(byteCount, earliestStart, latestEnd-1, -1); isInTime {
					expected = latest
				}
				actual = link.PlanTransferBefore(byteCount, earliestStart, latestEnd)
				link.Reserve(actual)
			}
			if actual != expected {
				t.Fatalf("seed=%d byteCount=%d earliestStart=%d latestEnd=%d: transfer = %v, expected %v", seed, byteCount, earliestStart, latestEnd, actual, expected)
			}
			if isFound {
				clear(naive[expected.Start:expected.End])
			}
		}
	}
}

func TestLinkPlansExtremeTransfers(t *testing.T) {
	const now = 1_800_000_000_000
	for name, c := range map[string]struct {
		link      Link
		byteCount int64
		expected  Transfer
	}{
		"no bytes in a gap":      {NewLink(), 0, Transfer{now, now}},
		"no rate":                {NewLink(), 1, Transfer{Forever, Forever}},
		"part of a millisecond":  {NewLink(LinkRate{BytesPerSecond: 1 << 40}), 1, Transfer{now, now + 1}},
		"before the first rate":  {NewLink(LinkRate{2 * now, 1000}), 5, Transfer{now, now + 5}},
		"time beyond any number": {NewLink(LinkRate{BytesPerSecond: 1}), 1 << 62, Transfer{now, Forever}},
	} {
		if actual := c.link.PlanTransfer(c.byteCount, now); actual != c.expected {
			t.Errorf("%s: transfer = %v, expected %v", name, actual, c.expected)
		}
	}
}
