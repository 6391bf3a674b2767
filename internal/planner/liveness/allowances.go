package liveness

import (
	"encoding/binary"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
)

// The ledger holds the allowance of each slow ground link, since a leader that is elected during a gap cannot measure it.
const (
	// allowanceKeyPrefix precedes a platform's name in the setting that holds those milliseconds as a varint.
	allowanceKeyPrefix = "link-allowances/"
	// minStoredAllowance is the least allowance whose handover time exceeds the default cell timeout.
	minStoredAllowance = DefaultCellTimeout / handoverAllowances
)

func (m *Monitor) readAllowance(platform string) int64 {
	allowance, _ := binary.Varint(m.state.Setting(allowanceKeyPrefix + platform).GetValue())
	return allowance
}

// loadAllowances gives each cell its platform's stored allowance, until a heartbeat replaces it.
func (m *Monitor) loadAllowances() {
	for cell := range m.state.Cells("") {
		if allowance := m.readAllowance(cell.Record.Platform); allowance > 0 {
			m.cellLinks[cell.Name], m.mayHaveSlowLink = cellLink{allowance: allowance}, true
		}
	}
}

// storeAllowance commits the largest allowance of the platform's responsive cells, once it has grown by a quarter or halved.
func (m *Monitor) storeAllowance(now int64, platform *replication.Platform) {
	var measured int64
	for _, cell := range platform.Cells {
		if allowance := m.cellLinks[cell.Name].allowance; allowance > measured && m.isResponsive(now, cell) {
			measured = allowance
		}
	}
	if stored := m.readAllowance(platform.Name); measured >= stored/2 && measured <= max(minStoredAllowance, stored+stored/4) {
		return
	}
	transaction := m.committer.NewTransaction(now)
	setting := &ledgerpb.Setting{Key: allowanceKeyPrefix + platform.Name, Revision: transaction.Sequence}
	if measured > minStoredAllowance {
		setting.Value = binary.AppendVarint(nil, measured)
	}
	transaction.Settings = []*ledgerpb.Setting{setting}
	_ = m.committer.Commit(transaction)
}
