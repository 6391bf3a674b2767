package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The ledger counts a job's own cell and a quarantined one toward a version's copies, because released logs
// have such versions. The planner is stricter: it counts an unhealthy cell only as the source of a move.

func isHealthy(cell *ledger.Cell) bool {
	return ledger.IsDurable(cell.Record) && !ledger.IsQuarantined(cell.Record)
}

// selectCountedHolders returns those of holders whose copies count toward the next version of task, which may be nil.
func (m *Manager) selectCountedHolders(holders []string, task *ledgerpb.Task) []string {
	isUncounted := func(name string) bool {
		return !isHealthy(m.state.Cell(name)) && (name != task.Cell || task.Move == nil)
	}
	if !ledger.IsStarted(task) || !slices.ContainsFunc(holders, isUncounted) {
		return holders
	}
	return slices.DeleteFunc(slices.Clone(holders), isUncounted)
}

// areSufficientHolders reports whether copies on the named cells would acknowledge a version of object. Its task may be nil.
func (m *Manager) areSufficientHolders(object *ledgerpb.Object, holders []string, task *ledgerpb.Task) bool {
	if !m.state.AreSufficientHoldersOf(object, holders, getOwnCell(task)) {
		return false
	}
	counted := m.selectCountedHolders(holders, task)
	if len(counted) == len(holders) {
		return true
	}
	for _, platform := range m.platforms {
		if m.isUsefulPlatform(counted, platform) &&
			slices.ContainsFunc(platform.Cells, func(cell *ledger.Cell) bool { return isHealthy(cell) && !slices.Contains(counted, cell.Name) }) {
			return false
		}
	}
	return true
}

// isUsefulPlatform reports whether holders lack a copy or a platform that a further holder on platform would supply.
func (m *Manager) isUsefulPlatform(holders []string, platform *Platform) bool {
	if len(holders) < ledger.RequiredCopies {
		return true
	}
	first := m.FindPlatformOf(holders[0])
	return platform != first && !slices.ContainsFunc(holders, func(name string) bool { return m.FindPlatformOf(name) != first })
}

// getOwnCell returns the cell of the instance of task, which may be nil, or "".
func getOwnCell(task *ledgerpb.Task) string {
	if ledger.IsStarted(task) {
		return task.Cell
	}
	return ""
}
