package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// SetTrimming selects the prototype of the cut that commits only the limit; see ledger.TrimKeyPrefix.
func (p *Planner) SetTrimming(isTrimming bool) { p.isTrimming = isTrimming }

// PrepareRedecisions is PrepareCut for the present limits of a trimmed cell.
func (p *Planner) PrepareRedecisions(now int64, cellName string, cut *PreparedCut) {
	cell := p.fleet.cells.Get(cellName)
	p.planShedding(max(now, p.state.Time()), cell, lifecycle.CopyCell(cell.Record), cut, false)
	cut.cell, cut.changeCount = cell, cell.GetChangeCount()
}

// ExecuteRedecisions commits the result of PrepareRedecisions, which ends the trim.
func (p *Planner) ExecuteRedecisions(now int64, cut *PreparedCut) {
	defer cut.releaseRecords()
	if cut.changeCount != cut.cell.GetChangeCount() {
		p.PrepareRedecisions(now, cut.cell.name, cut)
	}
	_ = p.commitCut(max(now, p.state.Time()), cut)
}

// addTrimMarker makes transaction begin or end the trim of the cell of cut.
func (p *Planner) addTrimMarker(transaction *ledgerpb.Transaction, cut *PreparedCut) {
	marker := &ledgerpb.Setting{Key: ledger.TrimKeyPrefix + cut.record.Name, Revision: transaction.Sequence}
	if cut.isTrimmed {
		marker.Value = []byte{ledger.TrimVersion}
	}
	if cut.isTrimmed != (p.state.Setting(marker.Key) != nil) {
		transaction.Settings = append(transaction.Settings, marker)
	}
}
