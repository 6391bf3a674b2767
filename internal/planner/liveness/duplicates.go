package liveness

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// Durations, in milliseconds.
const (
	// minOverlap is for how long a cell's agent must outlive the first refusal of another
	// process to prove that both run. It exceeds the delay of a dead agent's last heartbeat.
	minOverlap = 1_000
	// duplicateTimeout without a registration means that a refused process has stopped.
	duplicateTimeout = 12_000
	// confirmationDelay separates the two registrations that show a process to be alive. An agent repeats one after 500 ms.
	confirmationDelay = 400
)

// maxReplacedBootIDs bounds Cell.replaced_boot_ids, and so the copies of one disk that cannot displace each other.
const maxReplacedBootIDs = 4

// refusalSpan is the first and the last time at which a second process was refused a cell.
type refusalSpan struct{ firstAt, lastAt int64 }

// unconfirmedAgent is the first registration of a process that is older than the agent of its cell.
type unconfirmedAgent struct {
	bootID       uint64
	registeredAt int64
}

// duplicateAgents follows the cells for which two processes have credentials.
type duplicateAgents struct {
	// reportedCells holds the cells whose record has a DuplicateAgent.
	reportedCells btree.Set[string]
	// refusals and unconfirmed are local to one term of leadership.
	refusals    map[string]refusalSpan
	unconfirmed map[string]unconfirmedAgent
}

// observeCell observes the record of the named cell, which is nil after a deletion.
func (d *duplicateAgents) observeCell(name string, cell *ledgerpb.Cell) {
	if cell.GetDuplicateAgent() != nil {
		d.reportedCells.Insert(name)
	} else {
		d.reportedCells.Delete(name)
	}
}

// isDuplicateAgent reports whether agent may not replace the agent of the cell, because that one may still run.
// A new process on the same disk holds its lock, so its predecessor is dead. If the disk
// was copied instead, that predecessor returns, and is recognized by its boot_id.
func (m *Monitor) isDuplicateAgent(now int64, cell *ledger.Cell, agent *ledgerpb.Agent) bool {
	record := cell.Record
	if record.Agent == nil || record.Agent.BootId == agent.GetBootId() {
		return false
	}
	if record.Agent.DiskId == agent.GetDiskId() && !slices.Contains(record.ReplacedBootIds, agent.GetBootId()) {
		// A gap can deliver a dead process's registration after its successor's. A successor whose clock was set back only waits for the timeout.
		return agent.GetBootId() < record.Agent.BootId && m.isResponsive(now, cell)
	}
	if m.isResponsive(now, cell) {
		return true
	}
	return record.Liveness == ledgerpb.Liveness_LIVENESS_CONNECTED && m.getHeartbeatAge(now, cell) < m.getUnreachableTimeout(cell) ||
		record.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && m.reconnection.isActive && !m.reconnection.hasStalled
}

// confirmAgent reports whether agent, which is no duplicate, is known to be alive. A process that is older than the cell's agent may have died
// before its registration arrived, so it must repeat that. A live one is older if its clock was set back, or if it returns after a replacement.
func (m *Monitor) confirmAgent(now int64, cell *ledger.Cell, agent *ledgerpb.Agent) bool {
	first, exists := m.duplicates.unconfirmed[cell.Name]
	if agent.GetBootId() >= cell.Record.Agent.GetBootId() {
		delete(m.duplicates.unconfirmed, cell.Name)
		return true
	}
	if !exists || first.bootID != agent.GetBootId() {
		m.duplicates.unconfirmed[cell.Name] = unconfirmedAgent{agent.GetBootId(), now}
		return false
	}
	return now >= first.registeredAt+confirmationDelay
}

// refuseDuplicate refuses agent, and raises the alarm once both processes have proved to run.
func (m *Monitor) refuseDuplicate(now int64, cell *ledger.Cell, agent *ledgerpb.Agent) *ledgerpb.Result {
	span, exists := m.duplicates.refusals[cell.Name]
	if !exists || now-span.lastAt >= duplicateTimeout {
		span.firstAt = now
	}
	span.lastAt = now
	m.duplicates.refusals[cell.Name] = span
	if cell.Record.DuplicateAgent == nil && m.heartbeats[cell.Name] >= span.firstAt+minOverlap {
		record := lifecycle.CopyCell(cell.Record)
		record.DuplicateAgent = &ledgerpb.DuplicateAgent{Agent: agent, DetectedAt: now}
		m.committer.CommitCell(now, record)
	}
	owner := cell.Record.Agent
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_CONFLICT,
		"cell %q belongs to the agent with address=%s disk_id=%d, until that one is silent for %d ms",
		cell.Name, owner.Address, owner.DiskId, m.getUnreachableTimeout(cell))
}

// recordReplacement notes in record, a new one, that another process replaces previous.
func (m *Monitor) recordReplacement(record *ledgerpb.Cell, previous *ledgerpb.Agent) {
	kept := record.ReplacedBootIds[max(0, len(record.ReplacedBootIds)-maxReplacedBootIDs+1):]
	record.ReplacedBootIds, record.DuplicateAgent = append(slices.Clone(kept), previous.BootId), nil
	delete(m.duplicates.refusals, record.Name)
	delete(m.duplicates.unconfirmed, record.Name)
}

// checkDuplicate ends the cell's alarm once the refused process has stopped.
func (m *Monitor) checkDuplicate(now int64, cell *ledger.Cell) {
	if cell.Record.DuplicateAgent != nil && now-max(m.duplicates.refusals[cell.Name].lastAt, m.leaderSince) >= duplicateTimeout {
		record := lifecycle.CopyCell(cell.Record)
		record.DuplicateAgent = nil
		m.committer.CommitCell(now, record)
	}
}
