package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// ledgerResolution is the unit to which ledger time is truncated. A transaction
// counts from the end of its millisecond, so that it cannot precede its own cause.
const ledgerResolution = time.Millisecond

// riseTolerance is by how much a reservation may precede the rise of a limit that caused it, in a cluster on
// other hosts. Its ledger and its simulator may have different clocks. A cut gets no more time.
const riseTolerance = 100 * time.Millisecond

// Cell is everything that a history holds about one cell.
type Cell struct {
	Name     string
	Versions []*CellVersion
	// ScenarioLimit is what the scenario prescribes, and TrueLimit what the simulator applied.
	ScenarioLimit, TrueLimit Curve
	// Metered includes the safety share.
	Metered Curve
	// Reserved sums, at each time, the tasks' reservations as they were planned at that time.
	Reserved Curve
	// Transfers are those that the cell sent.
	Transfers []*Transfer

	reservations []*reservationSpan
	// committed is Reserved with each transaction in effect only from its commit time.
	committed Curve
}

// CellVersion is a cell's record with the commit that wrote it.
type CellVersion struct {
	Position
	CellRecord
}

// reservationSpan is the reservation that one revision of a task holds on one cell, from its commit until the next one.
type reservationSpan struct {
	From, Until Position
	Segments    []Segment
}

// cellItem has Cell and at most one other field set.
type cellItem struct {
	Cell        string
	Version     *CellVersion
	Meter       *Meter
	Transfer    *Transfer
	Reservation *reservationSpan
}

func (c *checker) assembleCell(items []*cellItem) *Cell {
	cell := &Cell{Name: items[0].Cell, ScenarioLimit: c.run.limits[items[0].Cell]}
	var meters []*Meter
	for _, item := range items {
		switch {
		case item.Version != nil:
			cell.Versions = append(cell.Versions, item.Version)
		case item.Meter != nil:
			meters = append(meters, item.Meter)
		case item.Transfer != nil:
			cell.Transfers = append(cell.Transfers, item.Transfer)
		case item.Reservation != nil:
			cell.reservations = append(cell.reservations, item.Reservation)
		}
	}
	slices.SortStableFunc(meters, func(a, b *Meter) int { return cmp.Compare(a.Time, b.Time) })
	for _, meter := range meters {
		cell.TrueLimit, cell.Metered = cell.TrueLimit.Append(meter.Time, meter.Limit), cell.Metered.Append(meter.Time, meter.Load)
	}
	cell.Reserved = sumReservations(cell.reservations, func(position Position) time.Duration { return position.Time + ledgerResolution })
	commitTimes := computeCommitTimes(cell.reservations)
	cell.committed = sumReservations(cell.reservations, func(position Position) time.Duration { return commitTimes[position] })
	return cell
}

// sumReservations adds up spans. getEffectiveTime returns when a transaction takes effect.
func sumReservations(spans []*reservationSpan, getEffectiveTime func(Position) time.Duration) Curve {
	var deltas []Step
	for _, span := range spans {
		from, until := getEffectiveTime(span.From), getEffectiveTime(span.Until)
		for _, segment := range span.Segments {
			if start, end := max(segment.Start, from), min(segment.End, until); start < end {
				deltas = append(deltas, Step{start, segment.Load}, Step{end, Load{}.Add(segment.Load, -1)})
			}
		}
	}
	slices.SortFunc(deltas, func(a, b Step) int { return cmp.Compare(a.Start, b.Start) })
	return sumDeltas(nil, deltas)
}

// computeCommitTimes returns the commit time of each transaction that begins or ends a span. Two
// watchers may date transactions out of order, so each time is capped by those of later sequences.
func computeCommitTimes(spans []*reservationSpan) map[Position]time.Duration {
	var positions []Position
	for _, span := range spans {
		positions = append(positions, span.From, span.Until)
	}
	slices.SortFunc(positions, func(a, b Position) int { return cmp.Compare(b.Sequence, a.Sequence) })
	times, earliest := map[Position]time.Duration{}, Never
	for _, position := range positions {
		earliest = min(earliest, position.getCommitTime())
		times[position] = earliest
	}
	return times
}

func (c *checker) checkCells(items []*cellItem) {
	for _, group := range groupItems(items, func(item *cellItem) string { return item.Cell }) {
		cell := c.assembleCell(group)
		if len(cell.Versions) > 0 && cell.Versions[0].IsGround {
			if len(cell.reservations) > 0 {
				c.findings.add(RuleOvercommittedState, cell.reservations[0].From.Time, cell.Name, "the cell is on the ground, and has %d reservations", len(cell.reservations))
			}
			continue
		}
		if len(cell.Versions) == 0 || len(cell.Metered) == 0 {
			c.findings.add(RuleIncompleteHistory, 0, cell.Name, "the cell has %d ledger records and %d meter samples", len(cell.Versions), len(cell.Metered))
			continue
		}
		c.checkCommittedStates(cell)
		c.checkLimit(cell, "simulator's", cell.TrueLimit)
		if len(cell.ScenarioLimit) > 0 {
			c.checkLimit(cell, "scenario's", cell.ScenarioLimit)
		}
		c.findSpuriousFence(cell)
		c.notifyObserver(func() { c.observer.ObserveCell(cell) })
	}
}

// checkLimit checks the metered load and the reservations against the limit's
// maximum over the last GracePeriod (P2). An outage or a gap excuses the reservations
// only; checkCommittedStates holds them to the last limit that reached the ledger.
func (c *checker) checkLimit(cell *Cell, source string, limit Curve) {
	allowed, wholeRun := limit.getTrailingMax(GracePeriod), Interval{0, c.run.End.Time}
	for excess := range cell.Metered.FindExcesses(allowed, wholeRun) {
		c.findings.add(RuleMeteredOverLimit, excess.Start, cell.Name, "metered %s, but the %s limit is %s",
			formatLoad(excess.Load), source, formatLoad(excess.Limit))
		break
	}
	if c.run.hasSeparateClocks() {
		allowed = limit.getTrailingMax(GracePeriod + riseTolerance)
		for index := range allowed {
			allowed[index].Start -= riseTolerance
		}
	}
	outages, budget := c.run.addGroundGaps(c.run.getOutages(cell.Versions[0].Shard), cell.Name), allowed.SubtractSafety(c.run.Safety)
	for _, reserved := range []Curve{cell.Reserved, cell.committed} {
		for excess := range reserved.FindExcesses(budget, wholeRun) {
			if at := extendPastOutages(outages, excess.Start); at < excess.End {
				c.findings.add(RuleReservedOverLimit, at, cell.Name, "tasks reserve %s, but the %s limit leaves them %s",
					formatLoad(excess.Load), source, formatLoad(excess.Limit))
				return
			}
		}
	}
}

// stateChange is one part of a commit: a new limit, or a reservation that begins (sign 1) or ends (sign -1).
type stateChange struct {
	Position
	limit    *CellVersion
	segments []Segment
	sign     int64
}

// checkCommittedStates checks after every commit that the reservations fit the
// ledger's own limits, at the time of the commit and at all later times (P2).
func (c *checker) checkCommittedStates(cell *Cell) {
	var changes []stateChange
	for _, version := range cell.Versions {
		changes = append(changes, stateChange{Position: version.Position, limit: version})
	}
	for _, reservation := range cell.reservations {
		changes = append(changes, stateChange{reservation.From, nil, reservation.Segments, 1}, stateChange{reservation.Until, nil, reservation.Segments, -1})
	}
	slices.SortStableFunc(changes, func(a, b stateChange) int { return cmp.Compare(a.Sequence, b.Sequence) })
	var deltas []Step
	var allowed, reserved Curve
	for index, change := range changes {
		if change.limit != nil {
			allowed = change.limit.Limits.SubtractSafety(c.run.Safety)
		}
		for _, segment := range change.segments {
			deltas = addDelta(addDelta(deltas, segment.Start, segment.Load, change.sign), segment.End, segment.Load, -change.sign)
		}
		// The state before the run is pieced together from several reads.
		if change.Sequence == 0 || index+1 < len(changes) && changes[index+1].Sequence == change.Sequence {
			continue
		}
		reserved = sumDeltas(reserved, deltas)
		for excess := range reserved.FindExcesses(allowed, Interval{change.Time, Never}) {
			c.findings.add(RuleOvercommittedState, change.Time, cell.Name, "after sequence %d, tasks reserve %s at %v, but the ledger's limit leaves them %s",
				change.Sequence, formatLoad(excess.Load), excess.Start, formatLoad(excess.Limit))
			return
		}
	}
}

// addDelta adds load times sign to the change at the given time, and keeps deltas sorted and without zero changes.
func addDelta(deltas []Step, at time.Duration, load Load, sign int64) []Step {
	index, found := slices.BinarySearchFunc(deltas, at, func(step Step, at time.Duration) int { return cmp.Compare(step.Start, at) })
	if !found {
		deltas = slices.Insert(deltas, index, Step{Start: at})
	}
	deltas[index].Load = deltas[index].Add(load, sign)
	if deltas[index].Load == (Load{}) {
		return slices.Delete(deltas, index, index+1)
	}
	return deltas
}

// findSpuriousFence reports a cell that the ledger declared lost although nothing was injected into it.
func (c *checker) findSpuriousFence(cell *Cell) {
	lost := findFirst(cell.Versions, func(version *CellVersion) bool {
		return version.State == CellLost && version.Sequence > 0 && version.Time <= c.run.End.Time
	})
	explainsFence := func(fault Fault) bool {
		return fault.Action != ActionGroundGap && fault.Overlaps(Interval{-Never, lost.Received})
	}
	if lost != nil && !slices.ContainsFunc(c.run.faultsByNode[cell.Name], explainsFence) {
		c.findings.add(RuleSpuriousFence, lost.Time, cell.Name, "the cell was fenced at sequence %d without a fault", lost.Sequence)
	}
}

func formatLoad(load Load) string {
	return fmt.Sprintf("%.3f W of power and %.3f W of heat", float64(load.Power)/1000, float64(load.Heat)/1000)
}
