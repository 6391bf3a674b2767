package planner

// scheduledVisit is the time at which a cell's free load next changes by itself. It is void unless that is the cell's nextVisitAt.
type scheduledVisit struct {
	time int64
	cell *cellEntry
}

// visitHeap is a binary heap by time. It keeps void visits until they are due, so a change touches no other cell.
type visitHeap []scheduledVisit

func (h *visitHeap) push(visit scheduledVisit) {
	*h = append(*h, visit)
	h.siftUp(len(*h)-1, visit)
}

func (h visitHeap) siftUp(index int, visit scheduledVisit) {
	for ; index > 0 && h[(index-1)/2].time > visit.time; index = (index - 1) / 2 {
		h[index] = h[(index-1)/2]
	}
	h[index] = visit
}

func (h *visitHeap) pop() scheduledVisit {
	visits, first, index := *h, (*h)[0], 0
	for child := 1; child < len(visits); index, child = child, 2*child+1 {
		if child+1 < len(visits) && visits[child+1].time < visits[child].time {
			child++
		}
		visits[index] = visits[child]
	}
	visits.siftUp(index, visits[len(visits)-1])
	*h = visits[:len(visits)-1]
	return first
}

// scheduleVisit has the cell visited at time. A distant visit that is earlier stays, which bounds the void ones.
func (f *fleet) scheduleVisit(now int64, cell *cellEntry, time int64) {
	if time < cell.nextVisitAt || time > cell.nextVisitAt && cell.nextVisitAt < now+freeWindow {
		cell.nextVisitAt = time
		f.visits.push(scheduledVisit{time, cell})
	}
}

// markDueCells marks up to maxDueVisits cells whose visit is due as changed.
func (f *fleet) markDueCells(now int64) {
	for count := 0; count < maxDueVisits && len(f.visits) > 0 && f.visits[0].time <= now; count++ {
		if visit := f.visits.pop(); visit.time == visit.cell.nextVisitAt {
			visit.cell.nextVisitAt = Never
			f.markChanged(visit.cell)
		}
	}
}

func (f *fleet) getNextVisitTime() int64 {
	switch {
	case len(f.changed) > 0:
		return 0
	case len(f.visits) > 0:
		return f.visits[0].time
	}
	return Never
}
