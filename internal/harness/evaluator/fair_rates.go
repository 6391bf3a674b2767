package evaluator

import (
	"container/heap"
)

// linkFill is the state of a link during raiseRates.
type linkFill struct {
	// flows lists the rising flows that passed the link at the beginning. risingCount counts those that still rise, and demand sums their weights.
	flows       []*flow
	risingCount int
	demand      float64
	// fullAt is a lower bound of computeFullRise, and the link's key in a linkHeap.
	fullAt float64
}

// computeFullRise returns the rise of its flows that fills the link. It only grows as other links stop some of them.
func (l *link) computeFullRise() float64 {
	if l.free <= l.capacity*1e-9 {
		return 0
	}
	return l.free / l.demand
}

// linkHeap has the link with the least fullAt first.
type linkHeap []*link

func (h linkHeap) Len() int           { return len(h) }
func (h linkHeap) Less(a, b int) bool { return h[a].fullAt < h[b].fullAt }
func (h linkHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }
func (h *linkHeap) Push(added any)    { *h = append(*h, added.(*link)) }

func (h *linkHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// raiseRates raises the flows that no link limits yet by equal amounts, each until one of its links is full.
func raiseRates(flows []*flow) {
	var links linkHeap
	for _, f := range flows {
		for index := 0; !f.isLimited && index < len(f.uses); index++ {
			use := f.uses[index]
			if use.risingCount == 0 {
				links, use.flows, use.demand = append(links, use.link), use.flows[:0], 0
			}
			use.flows, use.risingCount, use.demand = append(use.flows, f), use.risingCount+1, use.demand+use.weight
		}
	}
	for _, l := range links {
		l.fullAt = l.computeFullRise()
	}
	heap.Init(&links)
	for len(links) > 0 {
		first := links[0]
		if first.risingCount > 0 && first.computeFullRise() > first.fullAt {
			first.fullAt = first.computeFullRise()
			heap.Fix(&links, 0)
			continue
		}
		heap.Pop(&links)
		for _, f := range first.flows {
			if !f.isLimited {
				f.stopRising(first.fullAt)
			}
		}
	}
}

// stopRising adds rise to the rate of the flow, and takes that from its links.
func (f *flow) stopRising(rise float64) {
	f.rate, f.isLimited = f.rate+rise, true
	for _, use := range f.uses {
		use.free, use.risingCount, use.demand = use.free-rise*use.weight, use.risingCount-1, max(use.demand-use.weight, 1e-18)
	}
}
