package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// placement is a profile that fits on a cell and finishes a task by its deadline.
type placement struct {
	cell    *ledger.Cell
	profile []*ledgerpb.Segment
}

// findPlacement returns a placement for remainingWork of task that starts at or
// after earliestStart, trying preferredCells first. isExcluded may be nil.
func (p *Planner) findPlacement(now int64, task *ledgerpb.Task, remainingWork, earliestStart int64,
	preferredCells []string, isExcluded func(*ledger.Cell) bool) (placement, bool) {
	return placement{}, false
}

// decide gives task, a new record, its next decision, derived from its status and reservation.
func (p *Planner) decide(now int64, task *ledgerpb.Task, reason umbrav1.ReasonCode) {}
