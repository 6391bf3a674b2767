// Package planner makes a shard's decisions. It turns commands and the passage
// of time into ledger transactions, and applies each one at once, so the next
// decision sees it.
//
// The package is pure: it has no I/O, clock, goroutine or floating point, and no
// result depends on map order. Units are those of ledgerpb.
package planner

import (
	"fmt"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/base/arena"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Never is the result of NextWakeTime when no work is scheduled.
const Never = timeline.Forever

// Planner decides for one shard. Every replica has one and calls Observe; only
// the leader calls the other methods. It is not safe for concurrent use.
//
// A method that takes now treats a value before the ledger's time as that time.
type Planner struct {
	state        *ledger.State
	custodian    *custodian
	fleet        fleet
	tenants      tenantIndex
	shortfalls   shortfallIndex
	lastTickTime int64
	backlog      backlog
	margins      margins
	relocations  relocations
	// overrunCounts counts, by cell, the overrunning jobs that hold a reservation.
	overrunCounts btree.Map[string, int]
	scratch       scratch

	leaderSince int64
	fullTenants map[string]bool
	// audit is the record of the command in progress, until its first transaction takes it.
	audit *ledgerpb.AuditRecord
	// callBucket holds the record of its call ID, for as long.
	callBucket *ledgerpb.Setting
	// effort is the part of getEffort that the ledger does not count, and effortLimit ends the phase in progress.
	effort, effortLimit int64
	effortRate          effortRate

	changes []*ledger.Change
	errs    []error

	submissions arena.Arena[submissionBlock]
	exits       arena.Arena[exitBlock]
}

// scratch holds buffers that each search for a placement reuses.
type scratch struct {
	budget        timeline.Timeline
	profile, best []timeline.Grant
	cursors       []queueCursor
	tasks         []*ledgerpb.Task
	plans         [2]cellPlan
	planIndex     int
	prefetchSink  prefetch.Sink
}

// New returns a planner for state, and indexes the records that state already has.
func New(state *ledger.State) *Planner {
	p := &Planner{state: state, fleet: newFleet(), backlog: newBacklog(), margins: newMargins()}
	p.custodian = newCustodian(p)
	existing := &ledger.Change{}
	for cell := range state.Cells("") {
		existing.Cells = append(existing.Cells, ledger.Replacement[ledgerpb.Cell]{New: cell.Record})
	}
	for _, task := range state.Tasks() {
		existing.Tasks = append(existing.Tasks, ledger.Replacement[ledgerpb.Task]{New: task})
	}
	for _, object := range state.Objects() {
		existing.Objects = append(existing.Objects, ledger.Replacement[ledgerpb.Object]{New: object})
	}
	p.ObserveLoaded(existing)
	return p
}

// ObserveLoaded is Observe for the result of ledger.State.Load. A task must be loaded with or before its object.
func (p *Planner) ObserveLoaded(change *ledger.Change) {
	p.Observe(change)
	// The last leader may have left any object in need of repair.
	for _, object := range change.Objects {
		p.custodian.repairs.schedule(object.New.Id, 0)
	}
}

// Observe updates the indexes after the caller has applied or reverted
// change. The planner observes the changes of Execute and Tick by itself.
func (p *Planner) Observe(change *ledger.Change) {
	for _, cell := range change.Cells {
		if cell.New != nil {
			p.fleet.putCell(p.state.Time(), cell.Old, p.state.Cell(cell.New.Name))
		}
	}
	for _, task := range change.Tasks {
		p.observeTask(task.Old, task.New)
	}
	for _, cell := range change.Cells {
		if cell.New == nil && cell.Old != nil {
			p.fleet.removeCell(cell.Old.Name)
		}
	}
	if len(change.Quotas) > 0 || change.Policy.New != nil {
		p.observeQuotas(change)
	}
	p.custodian.observe(change)
}

func (p *Planner) observeTask(old, task *ledgerpb.Task) {
	if old == nil && task == nil {
		return
	}
	p.fleet.replaceTask(old, task)
	p.margins.replaceTask(old, task)
	p.countOverrun(old, -1)
	p.countOverrun(task, 1)
	owner := p.replaceTenantUsage(old, task)
	if old != nil && needsWaiter(old) {
		p.removeWaiter(old)
	}
	if task != nil && needsWaiter(task) {
		p.addWaiter(task, owner)
	}
}

// PrefetchIndexes loads into the processor's caches the cells and the tenants under keys.
func (p *Planner) PrefetchIndexes(keys *ledger.PrefetchKeys) prefetch.Sink {
	cells, cellSink := p.fleet.cells.Prefetch(keys.Cells, make([]*cellEntry, 0, ledger.PrefetchCount))
	tenants, sink := p.tenants.byName.Prefetch(keys.Tenants, make([]*tenant, 0, ledger.PrefetchCount))
	for _, cell := range cells {
		sink += prefetch.Struct(&cell.taskFields)
	}
	sink += cellSink + prefetch.Structs(tenants)
	for _, cell := range cells {
		sink += prefetch.Struct(&cell.platform.queues.counts)
	}
	return sink
}

// BecomeLeader restarts the timers that are not in the ledger. The caller has
// applied every entry of earlier terms.
func (p *Planner) BecomeLeader(now int64) {
	p.backlog.behindSince = 0
	p.leaderSince = max(now, p.state.Time())
	p.state.RestoreTimelines(p.leaderSince)
	p.custodian.becomeLeader(p.leaderSince)
}

// SetFullTenants replaces the set of tenants that have reached the history limit, and so get no new task.
func (p *Planner) SetFullTenants(tenants map[string]bool) { p.fullTenants = tenants }

// Execute runs a validated command. Its result may be revealed once the
// ledger's present sequence has committed.
func (p *Planner) Execute(now int64, command *ledgerpb.Command) (result *ledgerpb.Result) {
	now, p.audit = max(now, p.state.Time()), command.Audit
	if key := getCallKey(command); key.id != 0 {
		result = p.executeOnce(now, command, key)
	} else {
		result = p.executeCommand(now, command)
	}
	p.audit = nil
	return result
}

func (p *Planner) executeCommand(now int64, command *ledgerpb.Command) *ledgerpb.Result {
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Submit:
		return p.submitTask(now, kind.Submit)
	case *ledgerpb.Command_Plan:
		return p.planTask(now, kind.Plan)
	case *ledgerpb.Command_Explain:
		return p.explainTask(now, kind.Explain)
	case *ledgerpb.Command_Cancel:
		return p.cancelTask(now, kind.Cancel)
	case *ledgerpb.Command_Approve:
		return p.approveTask(now, kind.Approve)
	case *ledgerpb.Command_Publish:
		return p.publishTelemetry(now, kind.Publish)
	case *ledgerpb.Command_SetPolicy:
		return p.setPolicy(now, kind.SetPolicy, command.ReadSequence)
	case *ledgerpb.Command_SetQuota:
		return p.setQuota(now, kind.SetQuota, command.ReadSequence)
	case *ledgerpb.Command_PutSettings:
		return p.putSettings(now, kind.PutSettings)
	case *ledgerpb.Command_Refuse:
		return &ledgerpb.Result{Refusal: kind.Refuse}
	}
	switch kind := command.GetReport().GetKind().(type) {
	case *ledgerpb.Report_Progress:
		return p.recordProgress(now, command.GetReport().Cell, kind.Progress)
	case *ledgerpb.Report_Exit:
		return p.recordExit(now, command.GetReport().Cell, kind.Exit)
	}
	return p.custodian.execute(now, command)
}

// Tick does a bounded amount of the work that is due by now. If more remains,
// NextWakeTime is at most now afterwards.
func (p *Planner) Tick(now int64) {
	p.lastTickTime = now
	now = max(now, p.state.Time())
	p.effortRate.update(now, p.getEffort())
	tickLimit := p.getEffort() + tickEffort
	for _, runPhase := range [...]func(int64){p.serveAlarms, p.custodian.tick, p.promoteWaiters, p.visitCells, p.retryWaiters} {
		p.effortLimit = max(tickLimit, p.getEffort()+minPhaseEffort)
		runPhase(now)
	}
	p.backlog.recordTickEnd(now)
}

// NextWakeTime returns when Tick next has work, which may be in the past, or
// Never. Any other call may change it.
func (p *Planner) NextWakeTime() int64 {
	if len(p.tenants.underShare) > 0 {
		return 0
	}
	return min(p.backlog.getNextWakeTime(), p.fleet.getNextVisitTime(), p.custodian.nextWakeTime())
}

// RecordHeartbeat notes that the cell's agent was alive at now.
func (p *Planner) RecordHeartbeat(now int64, cell string) {
	p.custodian.recordHeartbeat(max(now, p.state.Time()), cell)
}

// TakeChanges returns, in order, the changes that the planner has applied since
// the last call. The slice is valid until the next Execute or Tick.
func (p *Planner) TakeChanges() []*ledger.Change {
	changes := p.changes
	p.changes = changes[:0]
	return changes
}

// TakeErrors returns why the ledger has refused transactions of the planner
// since the last call. Each error is a planner bug that changed nothing.
func (p *Planner) TakeErrors() []error {
	errs := p.errs
	p.errs = nil
	return errs
}

// newTransaction returns the ledger's next transaction, with the given tasks.
func (p *Planner) newTransaction(now int64, tasks ...*ledgerpb.Task) *ledgerpb.Transaction {
	transaction := p.state.NewTransaction()
	transaction.Sequence, transaction.Time, transaction.Tasks = p.state.Sequence()+1, now, append(transaction.Tasks, tasks...)
	return transaction
}

// commit applies the transaction and observes it. On error, the state is
// unchanged and the error is kept for TakeErrors.
func (p *Planner) commit(transaction *ledgerpb.Transaction) error {
	transaction.Audit, p.audit = p.audit, nil
	transaction.ChecksOccupancy = true
	if p.callBucket != nil {
		transaction.Settings, p.callBucket = append(transaction.Settings, p.callBucket), nil
	}
	p.effort += commitEffort * int64(1+len(transaction.Tasks)+len(transaction.Cells))
	p.custodian.completeTransaction(transaction)
	change, err := p.state.Apply(transaction)
	if err != nil {
		p.errs = append(p.errs, err)
		return err
	}
	p.changes = append(p.changes, change)
	p.Observe(change)
	return nil
}

// commitResult commits the transaction and returns result, or an internal refusal.
func (p *Planner) commitResult(transaction *ledgerpb.Transaction, result *ledgerpb.Result) *ledgerpb.Result {
	if err := p.commit(transaction); err != nil {
		return refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	return result
}

// refuse returns the result of a command that changed nothing.
func refuse(refusal ledgerpb.Refusal, format string, arguments ...any) *ledgerpb.Result {
	return &ledgerpb.Result{Refusal: refusal, Message: fmt.Sprintf(format, arguments...)}
}

// getTime returns a recent time, also on a shard that has had no transaction for a while.
func (p *Planner) getTime() int64 { return max(p.state.Time(), p.lastTickTime) }
