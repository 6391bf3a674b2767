package timeline

import (
	"slices"
	"sort"
)

// LinkRate holds from Start until the next rate's Start. A rate of 0 is a gap.
type LinkRate struct {
	Start          int64
	BytesPerSecond int64
}

// Transfer is the interval [Start, End) from the first byte of a transfer to its last.
type Transfer struct{ Start, End int64 }

// Link is the unreserved rate of one link over time, from time 0 on.
//
// Transfers queue instead of sharing the link, so that each ends as early as it can. A transfer takes
// the whole rate, and pauses during gaps and earlier reservations. A reservation is therefore a new gap.
type Link struct {
	// rates begins at time 0, and has no two equal adjacent rates.
	rates []LinkRate
}

// NewLink returns a link with rates, which are in ascending order. The first one also holds before its Start, and no rates means zero.
func NewLink(rates ...LinkRate) Link {
	if len(rates) == 0 {
		return Link{rates: []LinkRate{{}}}
	}
	link := Link{rates: slices.CompactFunc(slices.Clone(rates), haveEqualRates)}
	link.rates[0].Start = 0
	return link
}

// PlanTransfer returns the earliest transfer of byteCount from earliestStart on. Its End is Forever if the link never carries that much.
func (l *Link) PlanTransfer(byteCount, earliestStart int64) Transfer {
	if byteCount <= 0 {
		return Transfer{earliestStart, earliestStart}
	}
	transfer := Transfer{Forever, Forever}
	for index := l.findRate(earliestStart); index < len(l.rates); index++ {
		rate, start, end := l.rates[index].BytesPerSecond, max(earliestStart, l.rates[index].Start), l.getRateEnd(index)
		if rate == 0 {
			continue
		}
		transfer.Start = min(transfer.Start, start)
		if wireTime := computeWireTime(byteCount, rate); wireTime <= end-start {
			transfer.End = start + wireTime
			break
		}
		byteCount -= MulDiv(rate, end-start, 1000)
	}
	return transfer
}

// ReserveTransfer reserves and returns PlanTransfer(byteCount, earliestStart).
func (l *Link) ReserveTransfer(byteCount, earliestStart int64) Transfer {
	transfer := l.PlanTransfer(byteCount, earliestStart)
	l.reserveInterval(transfer)
	return transfer
}

// reserveInterval takes the link for a planned transfer. One that never ends reserves nothing.
func (l *Link) reserveInterval(transfer Transfer) {
	if transfer.Start >= transfer.End || transfer.End == Forever {
		return
	}
	first, last := l.findRate(transfer.Start), l.findRate(transfer.End)
	if l.rates[first].Start < transfer.Start {
		first++
	}
	l.rates = slices.Replace(l.rates, first, last+1, LinkRate{transfer.Start, 0}, LinkRate{transfer.End, l.rates[last].BytesPerSecond})
	l.rates = slices.CompactFunc(l.rates, haveEqualRates)
}

// findRate returns the index of the rate that holds at time.
func (l *Link) findRate(time int64) int {
	return sort.Search(len(l.rates)-1, func(index int) bool { return l.rates[index+1].Start > time })
}

func (l *Link) getRateEnd(index int) int64 {
	if index+1 < len(l.rates) {
		return l.rates[index+1].Start
	}
	return Forever
}

func haveEqualRates(a, b LinkRate) bool { return a.BytesPerSecond == b.BytesPerSecond }

// computeWireTime returns the milliseconds, rounded up, that byteCount takes at bytesPerSecond.
func computeWireTime(byteCount, bytesPerSecond int64) int64 {
	wireTime := MulDiv(byteCount, 1000, bytesPerSecond)
	if wireTime < Forever && MulDiv(bytesPerSecond, wireTime, 1000) < byteCount {
		wireTime++
	}
	return wireTime
}
