// Package planner makes a shard's decisions. It turns commands and the passage
// of time into ledger transactions, and applies each one at once, so the next
// decision sees it.
//
// This package decides where and when tasks run. Its subpackages replication, liveness and
// migration plan the data plane, and reach it only through their interfaces. They are level-triggered:
// Observe notes which records may need attention, and a tick commits the difference between those
// records and what they should be. A new leader therefore continues from the ledger alone.
//
// The package is pure: it has no I/O, clock or goroutine, and no result depends on map order. A few estimates
// use floating point, so a seed may give other decisions on another architecture. Units are those of ledgerpb.
package planner

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/base/arena"
	"github.com/kobalt-orbital/umbra/internal/base/prefetch"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/arraylock"
	"github.com/kobalt-orbital/umbra/internal/planner/calls"
	"github.com/kobalt-orbital/umbra/internal/planner/cancellation"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/dependency"
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
	"github.com/kobalt-orbital/umbra/internal/planner/migration"
	"github.com/kobalt-orbital/umbra/internal/planner/pipelines"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
	"github.com/kobalt-orbital/umbra/internal/planner/profiles"
	"github.com/kobalt-orbital/umbra/internal/planner/quota"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Never is the result of NextWakeTime when no work is scheduled.
const Never = timeline.Forever

// Planner decides for one shard. Every replica has one and calls Observe; only
// the leader calls the other methods. It is not safe for concurrent use.
//
// A method that takes now treats a value before the ledger's time as that time.
type Planner struct {
	stages        stageIndex
	state         *ledger.State
	committer     *commit.Committer
	reconciler    *preemption.Reconciler
	replicas      *replication.Manager
	liveness      *liveness.Monitor
	migrations    *migration.Manager
	dependencies  *dependency.Graph
	pipelines     *pipelines.Manager
	cancellations *cancellation.Manager
	calls         *calls.Log
	arrayLocks    *arraylock.Locks
	fleet         fleet
	tenants       tenantIndex
	shortfalls    quota.Shortfalls
	lastTickTime  int64
	backlog       backlog
	margins       estimates.Margins
	maintenance   maintenanceIndex
	relocations   relocations
	usagePrior    profiles.Prior
	// revocableCount counts the instances for which ledger.IsRevocable holds.
	revocableCount int
	scratch        scratch

	leaderSince int64
	fullTenants map[string]bool
	costRate    costRate
	// postponedUntil is when the last PostponeOptionalWork ends.
	postponedUntil int64
	// finishedTasks is the argument of the ExecuteWithFinished in progress.
	finishedTasks map[string]*ledgerpb.Task

	submissions arena.Arena[submissionBlock]
	exits       arena.Arena[exitBlock]
}

// scratch holds buffers that each search for a placement reuses.
type scratch struct {
	budget        timeline.Timeline
	leasedBudget  timeline.Timeline
	spareBudget   spareBudget
	profile, best []timeline.Grant
	cursors       []queueCursor
	tasks         []*ledgerpb.Task
	plans         [2]preemption.Plan
	prefetchKeys  ledger.PrefetchKeys
	planIndex     int
	lastRenewal   renewalAttempt
	cut           PreparedCut
}

// New returns a planner for state, and indexes the records that state already has.
func New(state *ledger.State) *Planner {
	p := &Planner{state: state, fleet: newFleet(), backlog: newBacklog()}
	p.committer = commit.NewCommitter(state, p.completeTransaction, p.Observe)
	p.reconciler = preemption.NewReconciler(state, p)
	p.replicas = replication.NewManager(state, p.committer, p)
	p.liveness = liveness.NewMonitor(state, p.committer, p, p.replicas)
	p.migrations = migration.NewManager(state, p.committer, p, p.replicas)
	p.dependencies = dependency.NewGraph(state, p.committer, p)
	p.pipelines = pipelines.NewManager(state, p.committer, p, p.dependencies)
	p.cancellations = cancellation.NewManager(state, p.committer, p.makeCancelledTask)
	p.calls = calls.NewLog(state, p.committer)
	p.arrayLocks = arraylock.NewLocks(state, p.committer)
	existing := &ledger.Change{}
	for setting := range state.Settings("") {
		existing.Settings = append(existing.Settings, ledger.Replacement[ledgerpb.Setting]{New: setting})
	}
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
		p.replicas.ScheduleRepair(object.New.Id)
	}
}

// Observe updates the indexes after the caller has applied or reverted
// change. The planner observes the changes of Execute and Tick by itself.
func (p *Planner) Observe(change *ledger.Change) {
	for _, cell := range change.Cells {
		p.maintenance.observeCell(cell.Old, cell.New)
		if cell.New != nil {
			p.fleet.putCell(p.state.Time(), cell.Old, p.state.Cell(cell.New.Name))
		}
	}
	p.fleet.all.plan.supply.Advance(p.state.Time())
	for _, task := range change.Tasks {
		p.observeTask(task.Old, task.New)
	}
	for _, cell := range change.Cells {
		if cell.New == nil && cell.Old != nil {
			p.fleet.removeCell(cell.Old)
		}
	}
	if len(change.Quotas) > 0 || change.Policy.New != nil {
		p.observeQuotas(change)
	}
	p.observeLinkPlans(change)
	p.replicas.Observe(change)
	p.liveness.Observe(change)
	p.migrations.Observe(change)
	p.dependencies.Observe(change)
	p.pipelines.Observe(change)
	p.cancellations.Observe(change)
	p.arrayLocks.Observe(change)
}

// completeTransaction adds the records that the transaction's tasks imply.
func (p *Planner) completeTransaction(transaction *ledgerpb.Transaction) {
	p.state.AssignLedgerID(transaction)
	p.cancellations.CompleteTransaction(transaction)
	p.assignDevices(transaction)
	p.reconcileTransaction(transaction)
	p.liveness.CompleteTransaction(transaction)
	p.liveness.CollectFromProducers(transaction)
	p.followProducers(transaction)
	p.dependencies.CompleteTransaction(transaction)
	gaps.CompleteTransaction(p.state, transaction)
	p.grantEpochs(transaction)
	p.replicas.CompleteTransaction(transaction)
	for _, task := range transaction.Tasks {
		task.Phase = ledger.ComputePhase(task)
	}
	p.announceChanges(transaction)
	p.estimateWindows(transaction)
}

// observeTask has a counterpart in ListLazyObservers, which must update every index that a lazily indexed task enters.
func (p *Planner) observeTask(old, task *ledgerpb.Task) {
	if old == nil && task == nil {
		return
	}
	p.fleet.cells.Remember(cmp.Or(task, old).Cell)
	p.fleet.replaceTask(old, task)
	p.margins.ReplaceTask(old, task)
	p.stages.replaceTask(old, task)
	if old != nil && ledger.IsRevocable(old) {
		p.revocableCount--
	}
	if task != nil && ledger.IsRevocable(task) {
		p.revocableCount++
	}
	owner := p.replaceTenantUsage(old, task)
	if old != nil && needsWaiter(old) {
		p.removeWaiter(old)
	}
	if task == nil {
		return
	}
	level := getTier(ledger.GetPriorityRank(task.Spec))
	if needsWaiter(task) {
		level = p.addWaiter(task, owner).tier
	}
	if task.Revision == 1 && level < tierOverQuota {
		p.fleet.countArrival(task.SubmittedAt, task, level)
	} else if ledger.IsBlocked(old) && level < tierOverQuota {
		p.fleet.countArrival(p.state.Time(), task, level)
	}
}

// PrefetchIndexes loads into the processor's caches the cells and the tenants under keys.
func (p *Planner) PrefetchIndexes(keys *ledger.PrefetchKeys) {
	cells := p.fleet.cells.Prefetch(keys.Cells, make([]*cellEntry, 0, ledger.PrefetchCount))
	tenants := p.tenants.byName.Prefetch(keys.Tenants, make([]*tenant, 0, ledger.PrefetchCount))
	for _, cell := range cells {
		prefetch.Struct(&cell.taskFields)
	}
	prefetch.Structs(tenants)
	for _, cell := range cells {
		prefetch.Struct(&cell.platform.queues.count)
		prefetch.Struct(&cell.platform.plan.supply)
	}
}

// BecomeLeader restarts the timers that are not in the ledger. The caller has
// applied every entry of earlier terms.
func (p *Planner) BecomeLeader(now int64) {
	p.backlog.behindSince = 0
	p.scratch.spareBudget.cell, p.scratch.lastRenewal = nil, renewalAttempt{} // A revert reuses their sequence numbers.
	p.leaderSince = max(now, p.state.Time())
	p.state.RestoreTimelines(p.leaderSince)
	p.replicas.BecomeLeader()
	p.liveness.BecomeLeader(p.leaderSince)
	p.migrations.BecomeLeader()
	p.cancellations.BecomeLeader()
	p.noteUnbalancedShares(p.state.ListTenants())
}

// SetFullTenants replaces the set of tenants that have reached the history limit, and so get no new task.
func (p *Planner) SetFullTenants(tenants map[string]bool) { p.fullTenants = tenants }

// Execute runs a validated command. Its result may be revealed once the
// ledger's present sequence has committed.
func (p *Planner) Execute(now int64, command *ledgerpb.Command) (result *ledgerpb.Result) {
	if refusal := p.replicas.CheckCancellation(command); refusal != nil {
		return refusal
	}
	now, p.committer.Audit = max(now, p.state.Time()), command.Audit
	result = p.calls.ExecuteOnce(now, command, func() *ledgerpb.Result { return p.executeCommand(now, command) })
	p.committer.Audit = nil
	return result
}

func (p *Planner) executeCommand(now int64, command *ledgerpb.Command) *ledgerpb.Result {
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Submit:
		return p.submitTask(now, kind.Submit)
	case *ledgerpb.Command_LockArrays:
		return p.arrayLocks.Execute(now, kind.LockArrays)
	case *ledgerpb.Command_Plan:
		return p.planTask(now, kind.Plan)
	case *ledgerpb.Command_Explain:
		return p.explainTask(now, kind.Explain)
	case *ledgerpb.Command_Cancel:
		return p.cancelTask(now, kind.Cancel)
	case *ledgerpb.Command_CancelTasks:
		return p.cancellations.Begin(now, kind.CancelTasks)
	case *ledgerpb.Command_Update:
		return p.updateTask(now, kind.Update)
	case *ledgerpb.Command_Requeue:
		return p.requeueTask(now, kind.Requeue)
	case *ledgerpb.Command_Approve:
		return p.approveTask(now, kind.Approve)
	case *ledgerpb.Command_Publish:
		return p.publishTelemetry(now, kind.Publish, nil)
	case *ledgerpb.Command_SetPolicy:
		return p.setPolicy(now, kind.SetPolicy, command.ReadSequence)
	case *ledgerpb.Command_SetQuota, *ledgerpb.Command_SyncQuota, *ledgerpb.Command_GiveQuota:
		return p.changeQuota(now, command)
	case *ledgerpb.Command_PutSettings:
		return p.putSettings(now, kind.PutSettings)
	case *ledgerpb.Command_Register:
		return p.registerAgent(now, kind.Register)
	case *ledgerpb.Command_Drain:
		return p.liveness.DrainCell(now, kind.Drain)
	case *ledgerpb.Command_CordonCell:
		return p.cordonCell(now, kind.CordonCell)
	case *ledgerpb.Command_Maintenance:
		return p.changeMaintenance(now, kind.Maintenance)
	case *ledgerpb.Command_FenceCell:
		return p.liveness.FenceCell(now, kind.FenceCell)
	case *ledgerpb.Command_RetireCell:
		if p.replicas.HoldsListedVersion(kind.RetireCell) {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %q holds copies that the restore may adopt; finish the restore first", kind.RetireCell)
		}
		return p.liveness.RetireCell(now, kind.RetireCell)
	case *ledgerpb.Command_FinishRestore:
		return p.finishRestore(now, kind.FinishRestore)
	case *ledgerpb.Command_Artifact:
		return p.replicas.ChangeArtifact(now, kind.Artifact)
	case *ledgerpb.Command_Refuse:
		return &ledgerpb.Result{Refusal: kind.Refuse}
	}
	return p.executeReport(now, command.GetReport())
}

// executeReport runs the report of an agent, which is nil for a command of an unknown kind.
func (p *Planner) executeReport(now int64, report *ledgerpb.Report) *ledgerpb.Result {
	if refusal := p.refuseOutdatedReport(report); refusal != nil {
		return refusal
	}
	switch kind := report.GetKind().(type) {
	case *ledgerpb.Report_Progress:
		return p.recordProgress(now, report.Cell, kind.Progress)
	case *ledgerpb.Report_JobEnd:
		return p.recordJobEnd(now, report.Cell, kind.JobEnd)
	case *ledgerpb.Report_Stop:
		return p.completeStop(now, report.Cell, kind.Stop)
	case *ledgerpb.Report_MissingResult:
		return p.liveness.RecordMissingResult(now, report.Cell, kind.MissingResult)
	case *ledgerpb.Report_Claim:
		return p.resolveDispatch(now, report.Cell, kind.Claim)
	case *ledgerpb.Report_Contact:
		return p.recordContact(now, report.Cell, kind.Contact)
	case *ledgerpb.Report_Exit:
		return p.recordExit(now, report.Cell, kind.Exit)
	case *ledgerpb.Report_Checkpoint:
		return p.acknowledgeCheckpoint(now, report.Cell, kind.Checkpoint)
	case *ledgerpb.Report_MoveFailure:
		return p.migrations.HandleMoveFailure(now, report.Cell, kind.MoveFailure)
	case *ledgerpb.Report_MoveProgress:
		return p.migrations.RenewMove(now, report.Cell, kind.MoveProgress)
	case *ledgerpb.Report_Copy:
		return p.replicas.RecordCopy(now, report.Cell, kind.Copy)
	case *ledgerpb.Report_Inventory:
		return p.reconcileInventory(now, report.Cell, kind.Inventory)
	case *ledgerpb.Report_Sensor:
		return p.liveness.RecordSensorLoss(now, report.Cell, kind.Sensor.GetLost())
	case *ledgerpb.Report_Spool:
		return p.liveness.RecordSpool(now, report.Cell, kind.Spool)
	case *ledgerpb.Report_Overhead:
		return p.recordOverhead(now, report.Cell, kind.Overhead)
	case *ledgerpb.Report_Draw:
		return p.recordDraw(now, report.Cell, kind.Draw)
	case *ledgerpb.Report_StateSize:
		return p.replicas.RecordStateSize(now, report.Cell, kind.StateSize)
	case *ledgerpb.Report_Unpacking:
		return p.reserveUnpackedBytes(now, report.Cell, kind.Unpacking)
	case *ledgerpb.Report_Preparation:
		return p.recordPreparation(now, report.Cell, kind.Preparation)
	case *ledgerpb.Report_RestoreWait:
		return p.replicas.RecordRestoreWait(now, report.Cell, kind.RestoreWait)
	case *ledgerpb.Report_Disk:
		return p.liveness.RecordDiskStatus(now, report.Cell, kind.Disk.GetFault())
	case *ledgerpb.Report_ReplicaFailure:
		return p.recordReplicaFailure(now, report.Cell, kind.ReplicaFailure)
	}
	return commit.Refuse(ledgerpb.Refusal_REFUSAL_UNKNOWN_COMMAND, "the shard's leader does not know this command")
}

// Tick does a bounded amount of the work that is due by now. If more remains,
// NextWakeTime is at most now afterwards.
func (p *Planner) Tick(now int64) {
	p.lastTickTime = now
	now = max(now, p.state.Time())
	p.costRate.updateRate(now, p.committer.GetCost())
	tickLimit := p.committer.GetCost() + p.getTickCost(now)
	p.committer.SetCostLimit(p.committer.GetCost() + commit.TickCost)
	p.serveDeadlineTimers(now)
	for _, runPhase := range [...]func(int64){p.maintainDataPlane, p.cancellations.Tick, p.dependencies.Tick, p.pipelines.Tick, p.promoteWaiters, p.visitCells, p.retryWaiters} {
		p.committer.SetCostLimit(max(tickLimit, p.committer.GetCost()+minPhaseCost))
		runPhase(now)
	}
	if now >= p.getHistoryCheckTime() {
		p.committer.CommitResult(p.committer.NewTransaction(now), commit.EmptyResult)
	}
	p.backlog.recordTickEnd(now)
}

// getHistoryCheckTime returns when an idle shard commits an empty transaction, or Never.
// A full tenant's history expires by the time of the last transaction, and its refused submissions commit none.
func (p *Planner) getHistoryCheckTime() int64 {
	const historyCheckInterval = 1_000
	if len(p.fullTenants) == 0 {
		return Never
	}
	return p.state.Time() + historyCheckInterval
}

// maintainDataPlane checks the liveness of cells, and continues moves and repairs.
func (p *Planner) maintainDataPlane(now int64) {
	if p.liveness.ScanIfDue(now) {
		p.migrations.QueueChecks()
	}
	p.liveness.CheckCells(now)
	p.advanceMaintenance(now)
	p.replicas.ScheduleCellRepairs(now)
	p.migrations.Tick(now)
	p.replicas.RepairDueObjects(now)
}

// NextWakeTime returns when Tick next has work, which may be in the past, or
// Never. Any other call may change it.
func (p *Planner) NextWakeTime() int64 {
	if len(p.tenants.underShare) > 0 || p.dependencies.HasWork() {
		return 0
	}
	return min(p.backlog.getNextWakeTime(), p.fleet.getNextVisitTime(), p.liveness.NextWakeTime(), p.replicas.NextWakeTime(),
		p.migrations.NextWakeTime(), p.cancellations.NextWakeTime(), p.pipelines.NextWakeTime(), p.maintenance.getNextWakeTime(p.getTime()), p.getHistoryCheckTime())
}

// RecordHeartbeat notes that the cell's agent was alive at now.
func (p *Planner) RecordHeartbeat(now int64, cell string) {
	p.liveness.RecordHeartbeat(max(now, p.state.Time()), cell)
}

// TakeChanges returns, in order, the changes that the planner has applied since
// the last call. The slice is valid until the next Execute or Tick.
func (p *Planner) TakeChanges() []*ledger.Change { return p.committer.TakeChanges() }

// TakeErrors returns why the ledger has refused transactions of the planner
// since the last call. Each error is a planner bug that changed nothing.
func (p *Planner) TakeErrors() []error { return p.committer.TakeErrors() }

// getTime returns a recent time, also on a shard that has had no transaction for a while.
func (p *Planner) getTime() int64 { return max(p.state.Time(), p.lastTickTime) }

// submissionBlock and exitBlock hold what every task allocates when it is decided and when it exits.
type (
	submissionBlock struct {
		task   ledgerpb.Task
		result ledgerpb.Result
	}
	exitBlock struct {
		task     ledgerpb.Task
		exitCode int32
	}
)

// GetCallLog returns the recorded calls.
func (p *Planner) GetCallLog() *calls.Log { return p.calls }
