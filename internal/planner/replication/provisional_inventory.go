package replication

import (
	"slices"
	"strconv"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Without version 3, the next leader may run an earlier release, which ignores the listed versions. So the record of a cell
// that holds an unadopted version stays INVENTORY_DUE: the cell repeats its inventory, and such a leader waits for it.

// provisionalCellPrefix precedes the name of such a cell. Once the inventory is complete, the value is the cell's incarnation in decimal.
const provisionalCellPrefix = "restore/provisional/"

// HasProvisionalInventory reports whether the whole inventory of cell is recorded, although its record still asks for one.
func (m *Manager) HasProvisionalInventory(cell *ledgerpb.Cell) bool {
	setting := m.state.Setting(provisionalCellPrefix + cell.Name)
	return setting != nil && string(setting.Value) == strconv.FormatUint(cell.Incarnation, 10)
}

// isInventoryProvisional reports whether part, or an earlier part of the cell's inventory, has a version that an earlier release would lose.
func (m *Manager) isInventoryProvisional(cellName string, part *ledgerpb.InventoryReport) bool {
	isUnadopted := func(version *ledgerpb.StoredVersion) bool {
		task := m.state.Task(version.ObjectId)
		return IsVersionOf(version, task) && ledger.CompareVersions(version.Checkpoint.GetContent(), task.Checkpoint.GetContent()) > 0
	}
	return !m.committer.HasVersion3() && (m.state.Setting(provisionalCellPrefix+cellName) != nil || slices.ContainsFunc(part.Versions, isUnadopted))
}

func addProvisionalSetting(transaction *ledgerpb.Transaction, cell *ledgerpb.Cell, isComplete bool) {
	value := "incomplete"
	if isComplete {
		value = strconv.FormatUint(cell.Incarnation, 10)
	}
	transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: provisionalCellPrefix + cell.Name, Value: []byte(value), Revision: transaction.Sequence})
}

// listProvisionalDeletions returns the record, if one is needed, after which the cell's next inventory is recorded again.
func (m *Manager) listProvisionalDeletions(cellName string) []*ledgerpb.Setting {
	if key := provisionalCellPrefix + cellName; m.state.Setting(key) != nil {
		return []*ledgerpb.Setting{{Key: key}}
	}
	return nil
}
