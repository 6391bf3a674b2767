package liveness

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Heartbeat ages, in milliseconds, after which the leader acts. A slow link adds its allowance to the first two.
const (
	// unreachableTimeout stops new work from going to a cell.
	unreachableTimeout = 3_000
	// DefaultCellTimeout fences one silent cell of a reachable platform.
	DefaultCellTimeout = 8_000
	// sharedOutageFactor lengthens the timeouts while many cells are silent together,
	// because the servers or their network are then the more likely cause.
	sharedOutageFactor = 4
)

// RecordHeartbeat notes that the cell's agent was alive at now.
func (m *Monitor) RecordHeartbeat(now int64, cell string) {
	if m.state.Cell(cell) != nil {
		m.heartbeats[cell] = now
	}
}

// getHeartbeatAge returns for how long this leader has had no heartbeat of the cell.
func (m *Monitor) getHeartbeatAge(now int64, cell *ledger.Cell) int64 {
	return now - max(m.heartbeats[cell.Record.Name], m.leaderSince)
}

func (m *Monitor) isResponsive(now int64, cell *ledger.Cell) bool {
	lastHeartbeatAt, hasHeartbeat := m.heartbeats[cell.Record.Name]
	return hasHeartbeat && now-lastHeartbeatAt < m.getUnreachableTimeout(cell) && !m.isOutOfContact(now, cell)
}

// scanLiveness finds which platforms are silent, and queues the cells whose heartbeats or silence may have consequences.
func (m *Monitor) scanLiveness(now int64) {
	if now-m.lastScan > unreachableTimeout/2 {
		// The leader itself was stalled, so the silence says nothing about the cells.
		m.leaderSince = now
		clear(m.silences)
	}
	// reconnectingCount is the part of unreachableCount that is on reachable platforms.
	var unreachablePlatformCount, disconnectedCount, unreachableCount, reconnectingCount int
	for _, platform := range m.replicas.ListPlatforms() {
		earlierCount, link := unreachableCount, m.links[platform.Name]
		link.confirmedAt = 0
		for _, cell := range platform.Cells {
			link.confirmedAt = max(link.confirmedAt, m.getConfirmedTime(cell))
			liveness := m.findReachability(now, cell)
			if liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
				disconnectedCount++
			}
			if liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE {
				unreachableCount++
			}
			if liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE || liveness != cell.Record.Liveness {
				m.livenessQueue.Push(cell.Name)
			}
		}
		responsiveIndex := slices.IndexFunc(platform.Cells, func(cell *ledger.Cell) bool { return m.isResponsive(now, cell) })
		if link.isReachable = responsiveIndex >= 0; link.isReachable {
			m.observeContact(now, platform, platform.Cells[responsiveIndex])
			reconnectingCount += unreachableCount - earlierCount
			delete(m.silences, platform.Name)
			m.storeAllowance(now, platform)
		} else {
			link.reachableSince = now
			silence := m.silences[platform.Name]
			silence.extend(now-max(m.lastScan, m.leaderSince), !m.state.IsInPlannedContact(platform.Name, now))
			m.silences[platform.Name] = silence
			if !silence.isPlanned() {
				unreachablePlatformCount++
			}
		}
		m.links[platform.Name] = link
	}
	m.isMajorityUnreachable = 2*unreachablePlatformCount > len(m.replicas.ListPlatforms())
	massCount := max(minReconnectingCells, m.state.CellCount()/10)
	isMass := reconnectingCount >= massCount || m.isMajorityUnreachable && unreachableCount >= massCount
	m.reconnection.recordScan(now, disconnectedCount, isMass, sharedOutageFactor*m.getCellTimeout())
}

// findReachability returns the liveness that the cell's heartbeats imply, short of fencing it.
func (m *Monitor) findReachability(now int64, cell *ledger.Cell) ledgerpb.Liveness {
	isConnected := cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED
	switch {
	case !isConnected && cell.Record.Agent != nil && !isFencedForDisk(cell.Record) && m.HasReported(now, cell.Name) && !hasUnresolvedDispatch(cell):
		return ledgerpb.Liveness_LIVENESS_CONNECTED
	case isConnected && (m.getAcknowledgementAge(now, cell) >= m.getUnreachableTimeout(cell) || m.isOutOfContact(now, cell)):
		return ledgerpb.Liveness_LIVENESS_UNREACHABLE
	}
	return cell.Record.Liveness
}

// checkLiveness commits the consequences of the cell's heartbeats, or of their absence.
// It fences a cell that stays silent although its platform's link works.
func (m *Monitor) checkLiveness(now int64, cell *ledger.Cell) {
	if liveness := m.findReachability(now, cell); liveness != cell.Record.Liveness ||
		liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && m.findNextContact(now, cell) != cell.Record.NextContactAt {
		m.commitLiveness(now, cell, liveness)
	}
	switch link := m.links[cell.Record.Platform]; {
	case cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_UNREACHABLE || m.isExcusedByLeaderLag(now, cell):
	case !link.isReachable && m.mayBeInHandover(now, cell):
	case !link.isReachable:
		m.recoverUnreachableCell(now, cell)
	case m.isOverdue(now, cell) && !m.awaitsAnyPartner(now, cell):
		m.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
	}
}

func (m *Monitor) getCellTimeout() int64 {
	return cmp.Or(m.state.Policy().CellTimeout, DefaultCellTimeout)
}

// commitLiveness changes the cell's liveness. A cell is lost in the same
// transaction that fences its jobs.
func (m *Monitor) commitLiveness(now int64, cell *ledger.Cell, liveness ledgerpb.Liveness) {
	record := lifecycle.CopyCell(cell.Record)
	record.Liveness, record.NextContactAt = liveness, m.findNextContact(now, cell)
	transaction := m.committer.NewTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	if liveness == ledgerpb.Liveness_LIVENESS_CONNECTED {
		link := m.cellLinks[cell.Name]
		link.connectedAt = now
		m.cellLinks[cell.Name] = link
	}
	if liveness == ledgerpb.Liveness_LIVENESS_LOST {
		for task := range cell.Tasks() {
			if lifecycle.KeepsWindow(record, task) {
				continue
			}
			if task.Cell == record.Name {
				transaction.Tasks = append(transaction.Tasks, m.placer.Requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST))
			} else {
				transaction.Tasks = append(transaction.Tasks, lifecycle.WithoutMove(task))
			}
		}
	}
	_ = m.committer.Commit(transaction)
}
