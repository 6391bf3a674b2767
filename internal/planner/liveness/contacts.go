package liveness

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// maxMissedContacts is the number of consecutive planned contacts without a heartbeat that fences a platform.
	maxMissedContacts = 3
	// A heartbeat that arrives within transitTime milliseconds, plus the allowance, of a gap's start may have been sent before it.
	transitTime = 250
)

// platformSilence compares a platform's present silence with its link plan. The scans accumulate it,
// because a new plan need not repeat the gaps that have passed.
type platformSilence struct {
	// includesGap tells whether a part of the silence was planned.
	includesGap bool
	// contactTime is the milliseconds of it that were not.
	contactTime int64
	// missedCount counts the contacts that lie wholly within the silence.
	missedCount int64
	isInGap     bool
}

// extend adds elapsed milliseconds, at the end of which the platform was in a planned gap or not.
func (s *platformSilence) extend(elapsed int64, isInGap bool) {
	if !isInGap {
		s.contactTime += elapsed
	} else if s.includesGap && !s.isInGap {
		s.missedCount++
	}
	s.includesGap, s.isInGap = s.includesGap || isInGap, isInGap
}

// isPlanned reports whether the plan explains the silence.
func (s *platformSilence) isPlanned() bool { return s.isInGap && s.missedCount == 0 }

// isOutOfContact reports whether the cell is in a planned gap that no heartbeat has contradicted. An election contradicts nothing.
// A gap that is shorter than the cell's timeout only delays its messages.
func (m *Monitor) isOutOfContact(now int64, cell *ledger.Cell) bool {
	if m.state.IsInPlannedContact(cell.Record.Platform, now) {
		return false
	}
	start, end, _ := m.state.GetNextGap(cell.Record.Platform, now)
	return end >= start+m.getUnreachableTimeout(cell) && m.heartbeats[cell.Name] < start+transitTime+m.cellLinks[cell.Name].allowance
}

// IsEnteringGap reports whether a schedule that is sent to the cell now would arrive in a planned gap that no heartbeat has contradicted.
func (m *Monitor) IsEnteringGap(now int64, cell *ledger.Cell) bool {
	return m.state.HasLinkPlans() && m.isOutOfContact(now+gaps.DeliveryMargin, cell)
}

// getUnplannedSilence returns the part of a cell's silence that counts toward the timeouts of its unreachable platform.
// A drained cell with no further contact would otherwise keep its jobs for good.
func (m *Monitor) getUnplannedSilence(now int64, cell *ledger.Cell) int64 {
	platform := cell.Record.Platform
	isAbandoned := ledger.IsLeavingService(cell.Record) && m.state.GetNextContact(platform, now) == timeline.Forever
	if silence := m.silences[platform]; silence.includesGap && !isAbandoned {
		return silence.contactTime
	}
	return m.getHeartbeatAge(now, cell)
}

// expectsContinuousContact reports whether the silent platform has no planned gap, either in its silence or ahead.
func (m *Monitor) expectsContinuousContact(now int64, platform string) bool {
	_, _, hasGap := m.state.GetNextGap(platform, now)
	return !hasGap && !m.silences[platform].includesGap
}

// findNextContact returns Cell.NextContactAt for the cell, if it is unreachable. It stays while a contact is late, unless the cell alone is silent.
func (m *Monitor) findNextContact(now int64, cell *ledger.Cell) int64 {
	switch contactAt := m.state.GetNextContact(cell.Record.Platform, now); {
	case contactAt == timeline.Forever || m.links[cell.Record.Platform].isReachable && !m.isOutOfContact(now, cell):
		return 0
	case contactAt > now:
		return contactAt
	}
	return cell.Record.NextContactAt
}
