package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// commitLimits commits record, the next record of cell, together with the shedding
// that its limits force. cell is nil if it is new.
func (p *Planner) commitLimits(now int64, cell *cellEntry, record *ledgerpb.Cell) error {
	transaction := p.committer.NewTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	if cell == nil || cell.TaskCount() == 0 {
		return p.committer.Commit(transaction)
	}
	if limits := ledger.ComputeCustomerLimits(record); !cell.Timeline.FitsLimits(limits, now) {
		plan := p.newCellPlanOf(now, cell, p.state.PeekCellTasks(cell.Cell))
		plan.shedToLimits(limits)
		transaction.Tasks = plan.listRevisions(umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED)
	}
	return p.committer.Commit(transaction)
}
