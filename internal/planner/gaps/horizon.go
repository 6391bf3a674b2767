// Package gaps decides what is committed ahead for a platform that will be out of contact.
package gaps

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Times are milliseconds. journal/dispatch.md measures the divisors.
const (
	// Dispatch begins 1/leadDivisor of a gap's length before it, for the tasks that cannot wait until its end. The others
	// follow from 1/fillLeadDivisor, so that they take only what remains. Either lead is at least minLead.
	leadDivisor     = 5
	fillLeadDivisor = 20
	minLead         = 3_000
	// DeliveryMargin before a gap, a schedule may no longer reach its cell.
	DeliveryMargin = 500
	// reconnectionTime after a gap, a cell may still lack its session.
	reconnectionTime = 2_000
	// maxContactDelay after a gap, a cell that is still silent loses its reserved windows.
	maxContactDelay = 30_000
	// maxLength bounds the part of a gap that is filled. It is four orbits of 90 minutes.
	maxLength = 6 * 3_600_000
)

// Horizon describes the dispatch for one gap. During [OpensAt, ClosesAt), jobs that start before End get their epochs.
// From FillsAt, any waiting task may take the free load. During [ReservesAt, OpensAt), large tasks reserve their windows.
type Horizon struct{ ReservesAt, OpensAt, FillsAt, ClosesAt, End int64 }

// FindHorizon returns the horizon of the platform's present or next gap. All its times are timeline.Forever if there is none.
func FindHorizon(state *ledger.State, platform string, now int64) Horizon {
	start, end, hasGap := state.GetNextGap(platform, now)
	if !hasGap || end == timeline.Forever { // No result would return from a gap without an end.
		return Horizon{timeline.Forever, timeline.Forever, timeline.Forever, timeline.Forever, timeline.Forever}
	}
	length := min(end-start, maxLength)
	return Horizon{
		ReservesAt: start - length, OpensAt: start - max(minLead, length/leadDivisor), FillsAt: start - max(minLead, length/fillLeadDivisor),
		ClosesAt: start - DeliveryMargin, End: start + length + reconnectionTime,
	}
}

// KeepsWindow reports whether the advance reservation of task stands although its cell is silent, because it follows a planned gap.
func KeepsWindow(state *ledger.State, cell *ledgerpb.Cell, task *ledgerpb.Task, now int64) bool {
	start, end, hasGap := state.GetNextGap(cell.Platform, now-maxContactDelay)
	isOnlySilent := cell.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && !cell.Cordoned && !ledger.MustMoveJobs(cell)
	return hasGap && start <= now && end < task.Reservation[0].Start && isOnlySilent
}

// HasGap reports whether the platform has a gap ahead.
func (h Horizon) HasGap() bool { return h.End != timeline.Forever }

// IsOpen reports whether jobs are dispatched at now.
func (h Horizon) IsOpen(now int64) bool { return h.OpensAt <= now && now < h.ClosesAt }

// IsFilling reports whether now lies between FillsAt and the gap's start.
func (h Horizon) IsFilling(now int64) bool {
	return h.FillsAt <= now && now < h.ClosesAt+DeliveryMargin
}

// Covers reports whether a job that begins at start is dispatched at now.
func (h Horizon) Covers(now, start int64) bool { return h.IsOpen(now) && start < h.End }
