package liveness

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// vouchValidity, in milliseconds, covers the offset between the heartbeats of a platform's cells.
	vouchValidity = 1_500
	// A cell that runs but reaches no server, while its neighbors do, is fenced after vouchedTimeoutFactor cell timeouts.
	vouchedTimeoutFactor = 15
	// A leader that stays behind fences a cell after laggingTimeoutFactor cell timeouts.
	laggingTimeoutFactor = 8
	// A link through distant relays may be silent for handoverAllowances, which is 48 s at a round trip of 1.5 s.
	handoverAllowances = 8
)

// LinkStatus is what a heartbeat shows about a cell's ground link. The zero value describes an ideal link.
type LinkStatus struct {
	// Allowance is the milliseconds that the link's round trip adds to a timeout.
	Allowance int64
	// Lag is the age, in milliseconds, of the last response that the agent had applied.
	Lag int64
	// AwaitsSchedule is true until the agent has the schedule that answers its registration.
	AwaitsSchedule bool
	// LiveNeighbors names the unreachable cells for which the agent vouches.
	LiveNeighbors []string
}

// cellLink is what this leader knows about one cell's connection.
type cellLink struct {
	allowance, lag int64
	awaitsSchedule bool
	// awaitsContactReport is set from a registration that announces that report until its arrival.
	awaitsContactReport bool
	// registeredAt is the time of the last registration, and connectedAt that at which heartbeats last connected the cell.
	registeredAt, connectedAt int64
	// acknowledgedAt is the last heartbeat before awaitsSchedule was set.
	acknowledgedAt int64
	// vouchedAt is the time of the last response after which a neighbor vouched for the cell, or 0.
	vouchedAt int64
	// waitingClaims holds, by task id, the claims since the last registration that have had to wait for a partner.
	waitingClaims map[uint64]*ledgerpb.ClaimReport
}

// RecordLinkStatus is RecordHeartbeat with what the heartbeat shows about the cell's link.
func (m *Monitor) RecordLinkStatus(now int64, name string, status LinkStatus) {
	cell := m.state.Cell(name)
	if cell == nil {
		return
	}
	link := m.getCellLink(name, status.AwaitsSchedule)
	if m.cellLinks[name].awaitsSchedule && !status.AwaitsSchedule {
		m.livenessQueue.Push(cell.Name)
	}
	link.allowance, link.lag = status.Allowance, status.Lag
	m.mayHaveSlowLink = m.mayHaveSlowLink || link.allowance > minStoredAllowance
	m.cellLinks[name], m.heartbeats[name] = link, now
	for _, neighborName := range status.LiveNeighbors {
		if neighbor := m.state.Cell(neighborName); neighbor != nil && neighbor.Record.Platform == cell.Record.Platform {
			neighborLink := m.cellLinks[neighborName]
			neighborLink.vouchedAt = max(neighborLink.vouchedAt, now-status.Lag)
			m.cellLinks[neighborName] = neighborLink
		}
	}
}

// AcknowledgeSchedule connects a responsive cell at once, for a report that answers its schedule.
// Such a report may precede both the heartbeat with the acknowledgement and the tick that would act on it.
func (m *Monitor) AcknowledgeSchedule(now int64, cell *ledger.Cell) {
	m.cellLinks[cell.Name] = m.getCellLink(cell.Name, false)
	const connected = ledgerpb.Liveness_LIVENESS_CONNECTED
	if cell.Record.Liveness != connected && m.findReachability(now, cell) == connected {
		m.commitLiveness(now, cell, connected)
	}
}

// getCellLink returns the cell's entry of cellLinks with awaitsSchedule replaced. It precedes the update of heartbeats.
func (m *Monitor) getCellLink(name string, awaitsSchedule bool) cellLink {
	link := m.cellLinks[name]
	if !link.awaitsSchedule {
		link.acknowledgedAt = m.heartbeats[name]
	}
	link.awaitsSchedule = awaitsSchedule
	return link
}

// getUnreachableTimeout returns the silence after which the cell gets no new work.
func (m *Monitor) getUnreachableTimeout(cell *ledger.Cell) int64 {
	return unreachableTimeout + m.cellLinks[cell.Name].allowance
}

// getAcknowledgementAge returns for how long this leader has had no heartbeat of the cell with a schedule.
func (m *Monitor) getAcknowledgementAge(now int64, cell *ledger.Cell) int64 {
	if link := m.cellLinks[cell.Name]; link.awaitsSchedule {
		return now - max(link.acknowledgedAt, m.leaderSince)
	}
	return m.getHeartbeatAge(now, cell)
}

// getConfirmedTime returns the time of the last response that the cell has answered, or 0.
func (m *Monitor) getConfirmedTime(cell *ledger.Cell) int64 {
	if link := m.cellLinks[cell.Name]; !link.awaitsSchedule {
		return m.heartbeats[cell.Name] - link.lag
	}
	return 0
}

// RecordLeaderLag notes that this leader was behind at now, so that heartbeats until then may be waiting for it.
func (m *Monitor) RecordLeaderLag(now int64) { m.laggedAt = now }

// isExcusedByLeaderLag reports whether this leader's own delay may explain the cell's silence.
func (m *Monitor) isExcusedByLeaderLag(now int64, cell *ledger.Cell) bool {
	return m.laggedAt != 0 && now-m.laggedAt < m.getCellTimeout() && m.getHeartbeatAge(now, cell) < laggingTimeoutFactor*m.getCellTimeout()
}

// mayBeInHandover reports whether the silence of the cell's platform is still as short as a change of relays and a reconnection.
func (m *Monitor) mayBeInHandover(now int64, cell *ledger.Cell) bool {
	return m.getHeartbeatAge(now, cell) < handoverAllowances*m.cellLinks[cell.Name].allowance
}

// hasFailedAlone reports whether the silence of a cell on a reachable platform shows a failure of the cell, and not a slow link.
//
// A response from halfway between the two timeouts lists the cell as silent. So a neighbor that
// has answered such a response without vouching for the cell has failed to reach it on board.
func (m *Monitor) hasFailedAlone(now int64, cell *ledger.Cell, platformLink groundLink) bool {
	link, timeout := m.cellLinks[cell.Name], m.getCellTimeout()
	overdueSince := max(now-m.getHeartbeatAge(now, cell), platformLink.reachableSince) + link.allowance
	if platformLink.confirmedAt < overdueSince+(unreachableTimeout+timeout)/2 {
		return false
	}
	if link.vouchedAt != 0 && platformLink.confirmedAt-link.vouchedAt <= vouchValidity {
		timeout *= vouchedTimeoutFactor
	}
	return now-overdueSince >= timeout
}

// UnreachableTimeout is the silence, in milliseconds, after which a cell on an ideal link is unreachable.
const UnreachableTimeout = unreachableTimeout

// getLastAcknowledgement returns the time of the cell's last heartbeat with a schedule, by which it had sent its reports.
func (m *Monitor) getLastAcknowledgement(name string) int64 {
	if link := m.cellLinks[name]; link.awaitsSchedule {
		return link.acknowledgedAt
	}
	return m.GetLastHeartbeat(name)
}

// HasSlowLink reports whether the round trip of the named cell's ground link exceeds about 250 ms.
func (m *Monitor) HasSlowLink(name string) bool {
	return m.mayHaveSlowLink && m.cellLinks[name].allowance > minStoredAllowance
}
