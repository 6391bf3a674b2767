package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// recordOverhead commits what the cell reserves for its agent, together with the shedding that this forces.
func (p *Planner) recordOverhead(now int64, cellName string, report *ledgerpb.OverheadReport) *ledgerpb.Result {
	cell := p.fleet.cells.Get(cellName)
	if cell == nil || cell.Record.Agent == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q has no registered agent", cellName)
	}
	record := lifecycle.CopyCell(cell.Record)
	record.Agent = ledger.CopyMessage(record.Agent)
	record.Agent.OverheadPower, record.Agent.OverheadHeat = max(0, report.Power), max(0, report.Heat)
	if err := p.commitLimits(now, cell, record); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	return commit.EmptyResult
}
