package planner

import (
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
)

// PreparedCut is the shedding that one publication forces on its cell. Its storage is reused from one cut to the next.
type PreparedCut struct {
	// publication is nil unless record and revisions are its result at time, for a cell with that changeCount.
	publication *ledgerpb.Publication
	time        int64
	cell        *cellEntry
	changeCount uint64

	record    *ledgerpb.Cell
	revisions []*ledgerpb.Task
	change    ledger.PreparedChange
	host      cutHost
	plan      preemption.Plan
}

// cutHost is a planHost that keeps its cost, so that a plan writes nothing of the planner.
type cutHost struct {
	planHost
	cost int64
}

func (h *cutHost) AddCost(cost int64) { h.cost += cost }

// PrepareCut plans publication into cut, for ExecuteCut. It only reads the planner and the ledger, so
// calls with different cuts may run concurrently within ledger.State.RunReadOnly. A method of cutHost must therefore fill no cache.
func (p *Planner) PrepareCut(now int64, publication *ledgerpb.Publication, cut *PreparedCut) {
	now, cut.publication = max(now, p.state.Time()), nil
	cell := p.fleet.cells.Get(publication.Cell)
	if cell == nil {
		return
	}
	if record, refusal := telemetry.ApplyPublication(now, cell.Record, publication); record != nil && refusal == nil {
		p.planShedding(now, cell, record, cut)
		cut.publication, cut.time, cut.cell, cut.changeCount = publication, now, cell, cell.GetChangeCount()
	}
}

// ExecuteCut is Execute for a PublishCommand. It commits cut instead of planning the same
// publication again, unless its cell has changed since PrepareCut. It leaves cut empty.
func (p *Planner) ExecuteCut(now int64, command *ledgerpb.PublishCommand, cut *PreparedCut) *ledgerpb.Result {
	defer cut.releaseRecords()
	return p.publishTelemetry(max(now, p.state.Time()), command, cut)
}

// isResultOf reports whether c, which may be nil, was prepared for publication at now, on cell as it still is.
func (c *PreparedCut) isResultOf(now int64, publication *ledgerpb.Publication, cell *cellEntry) bool {
	return c != nil && c.publication == publication && c.time == now && c.cell == cell && c.changeCount == cell.GetChangeCount()
}

func (c *PreparedCut) releaseRecords() {
	c.change.Clear()
	c.publication, c.record, c.revisions = nil, nil, nil
}

// planShedding fills cut with record, the next record of cell, and with the shedding that its limits force. cell is nil if it is new.
func (p *Planner) planShedding(now int64, cell *cellEntry, record *ledgerpb.Cell, cut *PreparedCut) {
	cut.releaseRecords()
	cut.record, cut.host = record, cutHost{planHost: planHost{planner: p, cell: cell}}
	if cell == nil || cell.TaskCount() == 0 {
		return
	}
	limits := ledger.ComputeCustomerLimits(record)
	if cell.Timeline.FitsLimits(limits, now) {
		return
	}
	cut.plan.Reset(&cut.host, now, cell.Cell, p.state.DecodeCellTasks(cell.Cell, &cut.change))
	cut.plan.ShedToLimits(limits)
	cut.revisions = cut.plan.ListRevisions()
	for _, task := range cut.revisions {
		task.Phase = ledger.ComputePhase(task) // As in completeTransaction, which would otherwise outdate the preparation.
	}
	p.state.PrepareCut(record, cut.revisions, &cut.change)
}

// commitCut commits the record and the revisions of cut in one transaction.
func (p *Planner) commitCut(now int64, cut *PreparedCut) (err error) {
	transaction := p.committer.NewTransaction(now, cut.revisions...)
	transaction.Cells = []*ledgerpb.Cell{cut.record}
	p.committer.AddCost(cut.host.cost)
	p.RunWithPrepared(transaction, &cut.change, func() { err = p.committer.Commit(transaction) })
	return err
}

// RunWithPrepared is that of the ledger, and first loads what applying and observing transaction will read.
func (p *Planner) RunWithPrepared(transaction *ledgerpb.Transaction, change *ledger.PreparedChange, run func()) {
	keys := &p.scratch.prefetchKeys
	keys.Reset()
	change.Prefetch(keys)
	p.state.PrefetchIndexes(keys)
	p.PrefetchIndexes(keys)
	if len(transaction.Cells) == 1 {
		if cell := p.fleet.cells.Get(transaction.Cells[0].Name); cell != nil {
			prefetch.Slice(cell.slowed)
		}
	}
	p.margins.Prefetch(transaction.Tasks)
	p.state.RunWithPrepared(change, run)
}
