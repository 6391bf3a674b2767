package planner

// scheduledVisit is the time at which a cell's free load next changes by itself.
type scheduledVisit struct {
	time int64
	cell *cellEntry
}

func (a scheduledVisit) precedes(b scheduledVisit) bool {
	return a.time < b.time || a.time == b.time && a.cell.name < b.cell.name
}

// scheduleVisit has the cell visited at time or earlier.
func (f *fleet) scheduleVisit(cell *cellEntry, time int64) {
	if time < cell.nextVisitAt {
		f.cancelVisit(cell)
		cell.nextVisitAt = time
		f.visits.Set(scheduledVisit{time, cell})
	}
}

func (f *fleet) cancelVisit(cell *cellEntry) {
	if cell.nextVisitAt != Never {
		f.visits.Delete(scheduledVisit{cell.nextVisitAt, cell})
		cell.nextVisitAt = Never
	}
}

// markDueCells marks up to maxDueVisits cells whose visit is due as changed.
func (f *fleet) markDueCells(now int64) {
	for range maxDueVisits {
		first, found := f.visits.Min()
		if !found || first.time > now {
			return
		}
		f.cancelVisit(first.cell)
		f.markChanged(first.cell)
	}
}

func (f *fleet) getNextVisitTime() int64 {
	if len(f.changed) > 0 {
		return 0
	}
	if first, found := f.visits.Min(); found {
		return first.time
	}
	return Never
}
