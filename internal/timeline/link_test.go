package timeline

import (
	"math/rand/v2"
	"testing"
)

// naiveLink holds the unreserved bytes of each millisecond.
type naiveLink [200]int64

func (n *naiveLink) planTransfer(byteCount, earliestStart int64) (Transfer, bool) {
	transfer := Transfer{Start: Forever}
	for time := earliestStart; time < int64(len(n)) && byteCount > 0; time++ {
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
			byteCount, earliestStart := 1+random.Int64N(40), random.Int64N(200)
			expected, isFound := naive.planTransfer(byteCount, earliestStart)
			if !isFound {
				expected.End = Forever
			}
			actual := link.ReserveTransfer(byteCount, earliestStart)
			if actual != expected {
				t.Fatalf("seed=%d byteCount=%d earliestStart=%d: transfer = %v, expected %v", seed, byteCount, earliestStart, actual, expected)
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
