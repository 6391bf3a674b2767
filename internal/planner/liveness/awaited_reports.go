package liveness

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Out of contact, a cell starts, saves, ends and hands off jobs by itself. Only its reports tell the ledger of that. So a
// cell is connected once it has reported, and once no dispatch of it awaits the report of a partner.

// HasReported reports whether this leader knows what the named cell has done out of contact, and the cell is still in contact.
func (m *Monitor) HasReported(now int64, cellName string) bool {
	cell, link := m.state.Cell(cellName), m.cellLinks[cellName]
	return cell != nil && m.isResponsive(now, cell) && !link.awaitsSchedule && !link.awaitsContactReport
}

// AwaitsContactReport reports whether the named cell has been silent or has registered, and has yet to report what it has done meanwhile.
// Any other report of the cell is then from before that, and its process may have been replaced.
func (m *Monitor) AwaitsContactReport(cellName string) bool {
	link := m.cellLinks[cellName]
	return link.awaitsSchedule || link.awaitsContactReport
}

// HasAcknowledged reports whether the named cell has reported, and has answered a response from after time.
func (m *Monitor) HasAcknowledged(now int64, cellName string, time int64) bool {
	return m.HasReported(now, cellName) && m.getConfirmedTime(m.state.Cell(cellName)) > time
}

// AwaitsReport reports whether the named cell, which may not exist, has yet to report, and is neither lost nor overdue.
func (m *Monitor) AwaitsReport(now int64, cellName string) bool {
	cell := m.state.Cell(cellName)
	if cell == nil || cell.Record.Liveness == ledgerpb.Liveness_LIVENESS_LOST || m.HasReported(now, cellName) || m.isOverdue(now, cell) {
		return false
	}
	// An agent that keeps registering is never lost, although it may never get its schedule.
	contactTime := now - m.links[cell.Record.Platform].reachableSince
	return !m.isResponsive(now, cell) || min(m.getAcknowledgementAge(now, cell), contactTime) < vouchedTimeoutFactor*m.getCellTimeout()
}

// AwaitsPartnerReport is AwaitsReport for the partner of a task whose own cell has registered. A slow link keeps a
// silent cell connected for longer than a handoff takes, so that partner must also have answered since the registration.
func (m *Monitor) AwaitsPartnerReport(now int64, task *ledgerpb.Task) bool {
	partner := ledger.GetPartner(task)
	return m.AwaitsReport(now, partner) || m.HasSlowLink(partner) && m.HasReported(now, partner) && !m.HasAcknowledged(now, partner, m.cellLinks[task.Cell].registeredAt)
}

// isOverdue reports whether the cell has been silent for its timeout, and neither its link nor this leader explains that.
func (m *Monitor) isOverdue(now int64, cell *ledger.Cell) bool {
	link := m.links[cell.Record.Platform]
	return link.isReachable && !m.reconnection.isActive && !m.isExcusedByLeaderLag(now, cell) && m.hasFailedAlone(now, cell, link)
}

// RecordContactReport notes that the planner has applied the ContactReport of the cell.
func (m *Monitor) RecordContactReport(cell *ledger.Cell) {
	link := m.cellLinks[cell.Name]
	link.awaitsContactReport = false
	m.cellLinks[cell.Name] = link
	m.livenessQueue.Push(cell.Name)
}

// FindWaitingClaim returns the report with which the task's own cell awaits its partner, or nil.
func (m *Monitor) FindWaitingClaim(now int64, task *ledgerpb.Task) *ledgerpb.ClaimReport {
	report := m.cellLinks[task.Cell].waitingClaims[task.Id]
	if !isUnresolved(task) || !m.HasReported(now, task.Cell) || report.GetClaim().GetDispatched().GetEpoch() != task.Epoch {
		return nil
	}
	return report
}

// AwaitPartner records that the dispatched instance of old has ended on its cell, as report shows. That cell stays unreachable until the dispatch is resolved.
func (m *Monitor) AwaitPartner(now int64, old *ledgerpb.Task, report *ledgerpb.ClaimReport) {
	link := m.cellLinks[old.Cell]
	if link.waitingClaims == nil {
		link.waitingClaims = map[uint64]*ledgerpb.ClaimReport{}
	}
	link.waitingClaims[old.Id], m.cellLinks[old.Cell] = report, link
	if isUnresolved(old) {
		return
	}
	transaction := m.committer.NewTransaction(now)
	if lifecycle.IsConnected(m.state, old.Cell) {
		transaction.Cells = []*ledgerpb.Cell{lifecycle.CopyCell(m.state.Cell(old.Cell).Record)}
		transaction.Cells[0].Liveness = ledgerpb.Liveness_LIVENESS_UNREACHABLE
	}
	transaction.Tasks = append(transaction.Tasks, markUnresolved(old))
	_ = m.committer.Commit(transaction)
}

// markUnresolved returns the next revision of old, with Dispatch.AwaitsPartner.
func markUnresolved(old *ledgerpb.Task) *ledgerpb.Task {
	task := lifecycle.WithoutMove(old)
	gaps.EditDispatch(task).AwaitsPartner = true
	return task
}

// awaitsAnyPartner reports whether a partner may yet claim a job of the cell. The cell's fence would void that claim.
func (m *Monitor) awaitsAnyPartner(now int64, cell *ledger.Cell) bool {
	for task := range cell.StartedTasks {
		if task.Cell == cell.Name && m.AwaitsReport(now, ledger.GetPartner(task)) {
			return true
		}
	}
	return false
}

func isUnresolved(task *ledgerpb.Task) bool { return ledger.GetDispatch(task).GetAwaitsPartner() }

func hasUnresolvedDispatch(cell *ledger.Cell) bool {
	for task := range cell.StartedTasks {
		if task.Cell == cell.Name && isUnresolved(task) {
			return true
		}
	}
	return false
}
