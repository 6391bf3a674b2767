package liveness

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// A platform without a plan that keeps losing contact gets an estimated one, with the one gap that should come next.
// Dispatch and liveness then need no rule of their own for it. A wrong estimate costs little: heartbeats
// override a gap that does not come, and an early gap is the surprise that it would be without an estimate.
const (
	// minObservedGap is the milliseconds of silence from which it counts as a gap.
	minObservedGap = 10_000
	// Two gaps form a series if the contact between them is at most maxContactFactor times as long as the second.
	maxContactFactor = 10
	// An estimate uses the shortest of the last observationCount contacts, and the shortest of their gaps.
	observationCount = 4
)

// contactHistory is what this leader has observed of one platform's ground link. Times are milliseconds.
type contactHistory struct {
	// contactStart is the end of the last gap, or 0.
	contactStart int64
	// lastHeartbeatAt is the last heartbeat of a cell, whose agent had bootID. It is 0 before the first.
	lastHeartbeatAt int64
	cell            string
	bootID          uint64

	contactLengths, gapLengths []int64
}

// observeContact notes that cell, which is on platform, is responsive. A silence that has ended with it may renew the estimated plan.
func (m *Monitor) observeContact(now int64, platform *replication.Platform, cell *ledger.Cell) {
	history := m.contacts[platform.Name]
	if history == nil {
		history = &contactHistory{}
		m.contacts[platform.Name] = history
	}
	heartbeatAt := m.heartbeats[cell.Name]
	if gapLength := heartbeatAt - history.lastHeartbeatAt; history.lastHeartbeatAt > m.leaderSince && gapLength >= minObservedGap {
		contactLength, witness := history.lastHeartbeatAt-history.contactStart, m.state.Cell(history.cell)
		switch {
		case witness == nil || witness.Record.Agent.GetBootId() != history.bootID: // The agent was down, and not the link.
			*history = contactHistory{}
		case history.contactStart == 0 || contactLength > maxContactFactor*gapLength:
			*history = contactHistory{contactStart: heartbeatAt}
		default:
			history.contactStart = heartbeatAt
			history.contactLengths, history.gapLengths = appendObservation(history.contactLengths, contactLength), appendObservation(history.gapLengths, gapLength)
			m.commitEstimatedPlan(now, platform.Name, heartbeatAt+slices.Min(history.contactLengths), slices.Min(history.gapLengths))
		}
	}
	history.lastHeartbeatAt, history.cell, history.bootID = heartbeatAt, cell.Name, cell.Record.Agent.GetBootId()
}

func appendObservation(lengths []int64, length int64) []int64 {
	return append(lengths[max(0, len(lengths)+1-observationCount):], length)
}

// commitEstimatedPlan plans one gap of the platform's ground link, unless an operator has planned that link.
func (m *Monitor) commitEstimatedPlan(now int64, platform string, gapStart, gapLength int64) {
	old := m.state.LinkPlan(platform)
	if len(old.GetGroundLink()) > 0 && !old.IsGroundLinkEstimated {
		return
	}
	transaction := m.committer.NewTransaction(now)
	setting := ledger.NewLinkPlanSetting(&ledgerpb.LinkPlan{
		Platform: platform, Crosslink: old.GetCrosslink(), IsGroundLinkEstimated: true,
		GroundLink: []*ledgerpb.LinkStep{{Start: gapStart}, {Start: gapStart + gapLength, BitsPerSecond: ledger.UnplannedRate}},
	})
	setting.Revision = transaction.Sequence
	transaction.Settings = []*ledgerpb.Setting{setting}
	_ = m.committer.Commit(transaction)
}
