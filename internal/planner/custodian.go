package planner

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// scanInterval is the period, in milliseconds, of the checks of liveness, moves and evacuations.
const scanInterval = 250

// custodian plans the data plane: which cells are alive, where copies are kept,
// when a checkpoint is acknowledged, and how jobs move.
//
// It is level-triggered. observe only notes which records may need attention;
// tick compares those records with what they should be and commits the
// difference. A new leader therefore continues from the ledger alone.
//
// Its files are custodian*.go. It shares the package with admission because each
// needs the other within one transaction: a placement needs storage and
// bandwidth, and a move or a fence needs a placement and a decision.
type custodian struct {
	planner *Planner
	state   *ledger.State

	platforms       platformIndex
	evacuatingCells btree.Set[string]
	moves           btree.Map[uint64, activeMove]
	repairs         repairQueue
	// These hold the cells that a tick must check for their liveness, evacuate, and schedule the repairs of.
	livenessQueue, evacuationQueue, holderQueue cellQueue
	// nextMoveID is where the pass over moves continues, or 0. isMovePassDue asks for another after it.
	nextMoveID    uint64
	isMovePassDue bool
	// bandwidthCharges holds, by object id, the periodic traffic that the platforms count.
	bandwidthCharges map[uint64]bandwidthCharge
	totalTraffic     periodicTraffic
	// requiredCopies and requiredPlatforms are what the objects were last planned for.
	requiredCopies, requiredPlatforms int
	// artifactUsage sums each tenant's artifacts.
	artifactUsage map[string]artifactUsage
	health        cellHealth
	duplicates    duplicateAgents

	// The remaining fields are local to one term of leadership.
	heartbeats   map[string]int64
	leaderSince  int64
	lastScan     int64
	reconnection massReconnection
	// isMassSilence tells whether most platforms were silent at the last scan.
	isMassSilence bool
	// recoveries holds the pending recoveries of the cells of silent platforms, in order of time.
	recoveries map[string][]recovery
	// penalizedUntil holds the cells that recently failed a transfer.
	penalizedUntil map[string]int64
	// moveRetryTimes holds the tasks whose move recently failed or found no target.
	moveRetryTimes map[uint64]int64
}

func newCustodian(p *Planner) *custodian {
	return &custodian{
		planner:          p,
		state:            p.state,
		repairs:          repairQueue{dueTimes: map[uint64]int64{}},
		bandwidthCharges: map[uint64]bandwidthCharge{},
		artifactUsage:    map[string]artifactUsage{},
		heartbeats:       map[string]int64{},
		penalizedUntil:   map[string]int64{},
		health:           cellHealth{series: map[seriesKey]failureSeries{}},
		duplicates:       duplicateAgents{refusals: map[string]refusalSpan{}},
		moveRetryTimes:   map[uint64]int64{},
		recoveries:       map[string][]recovery{},
	}
}

func (c *custodian) observe(change *ledger.Change) {
	for _, cell := range change.Cells {
		c.observeCell(cell.Old, cell.New)
	}
	for _, task := range change.Tasks {
		c.observeTask(task.Old, task.New)
	}
	for _, object := range change.Objects {
		c.observeObject(object.Old, object.New)
	}
	if copyCount, platformCount := c.state.CountRequiredCopies(); copyCount != c.requiredCopies || platformCount != c.requiredPlatforms {
		c.requiredCopies, c.requiredPlatforms = copyCount, platformCount
		for cell := range c.state.Cells("") {
			c.queueHolder(cell)
		}
	}
}

func (c *custodian) observeCell(old, cell *ledgerpb.Cell) {
	name := cmp.Or(cell, old).Name
	c.health.observeCell(name, cell)
	c.duplicates.observeCell(name, cell)
	if cell == nil {
		c.platforms.removeCell(old)
		c.evacuatingCells.Delete(old.Name)
		return
	}
	if old == nil {
		c.platforms.addCell(c.state.Cell(cell.Name))
	}
	mustMoveJobs := ledger.MustMoveJobs(cell)
	if mustMoveJobs == ledger.MustMoveJobs(old) && ledger.IsEvacuating(cell) == ledger.IsEvacuating(old) &&
		ledger.IsQuarantined(cell) == ledger.IsQuarantined(old) && cell.Liveness == old.GetLiveness() && cell.Incarnation == old.GetIncarnation() {
		return
	}
	if mustMoveJobs {
		c.evacuatingCells.Insert(cell.Name)
		c.evacuationQueue.push(cell.Name)
	} else {
		c.evacuatingCells.Delete(cell.Name)
	}
	delete(c.recoveries, cell.Name)
	c.isMovePassDue = true
	c.queueHolder(c.state.Cell(cell.Name))
}

func (c *custodian) queueHolder(cell *ledger.Cell) {
	if cell.ObjectCount() > 0 {
		c.holderQueue.push(cell.Name)
	}
}

func (c *custodian) observeTask(old, task *ledgerpb.Task) {
	c.health.observeCheckpoint(old, task)
	if task.GetMove() != nil || old.GetMove() != nil {
		c.observeMove(old, task)
	}
	if task == nil && old != nil {
		delete(c.moveRetryTimes, old.Id)
	}
	if old != nil && task != nil && ledger.NeedsObject(task.Spec) &&
		(old.Status != task.Status || old.CheckpointInterval != task.CheckpointInterval) {
		c.updateBandwidthCharge(task.Id)
		c.repairs.schedule(task.Id, 0)
	}
}

func (c *custodian) observeObject(old, object *ledgerpb.Object) {
	c.health.observeCopies(old, object)
	c.countObject(old, -1)
	c.countObject(object, 1)
	if object == nil {
		c.repairs.remove(old.Id)
		c.updateBandwidthCharge(old.Id)
		return
	}
	c.updateBandwidthCharge(object.Id)
	switch {
	case !c.isSettled(object):
		c.repairs.schedule(object.Id, 0)
	case object.ExpiresAt != 0:
		c.repairs.schedule(object.Id, getExpiry(object))
	default:
		c.repairs.remove(object.Id)
	}
}

// countObject adds object, which may be nil, to the totals, multiplied by sign.
func (c *custodian) countObject(object *ledgerpb.Object, sign int) {
	for _, replica := range object.GetReplicas() {
		if platform := c.findPlatformOf(replica.Cell); platform != nil && replica.Fetching {
			platform.fetchCount += sign
			c.repairs.hasFreeSlot = c.repairs.hasFreeSlot || sign < 0
		}
	}
	if object.GetName() != "" {
		c.countArtifact(object, sign)
	}
}

// becomeLeader restarts the liveness timers, so that an election fences no cell.
func (c *custodian) becomeLeader(now int64) {
	clear(c.heartbeats)
	clear(c.penalizedUntil)
	clear(c.health.series)
	clear(c.duplicates.refusals)
	clear(c.recoveries)
	clear(c.moveRetryTimes)
	c.leaderSince, c.lastScan = now, now
	c.reconnection, c.isMassSilence = massReconnection{}, false
}

func (c *custodian) tick(now int64) {
	if now >= c.lastScan+scanInterval {
		c.scanLiveness(now)
		for _, name := range slices.Concat(c.health.quarantinedCells.Keys(), c.duplicates.alarmedCells.Keys()) {
			c.livenessQueue.push(name)
		}
		for _, name := range c.evacuatingCells.Keys() {
			c.evacuationQueue.push(name)
		}
		c.lastScan, c.isMovePassDue = now, true
	}
	c.serveCells(now, &c.livenessQueue, c.checkCell)
	c.serveCells(now, &c.holderQueue, c.scheduleRepairs)
	c.abortStalledMoves(now)
	c.serveCells(now, &c.evacuationQueue, c.evacuate)
	c.repairDueObjects(now)
}

// checkCell commits what the passage of time implies for a cell that is silent, quarantined or duplicated.
func (c *custodian) checkCell(now int64, cell *ledger.Cell) {
	c.checkLiveness(now, cell)
	c.checkQuarantine(now, cell)
	c.checkDuplicate(now, cell)
}

// serveCells calls serve for the first cell of queue, and for further ones while effort is left.
func (c *custodian) serveCells(now int64, queue *cellQueue, serve func(int64, *ledger.Cell)) {
	for !queue.isEmpty() {
		if cell := c.state.Cell(queue.pop()); cell != nil {
			serve(now, cell)
		}
		if c.planner.effort++; !c.planner.hasEffortLeft() {
			return
		}
	}
}

func (c *custodian) scheduleRepairs(_ int64, cell *ledger.Cell) {
	c.planner.effort += int64(cell.ObjectCount())
	for object := range cell.Objects() {
		c.repairs.schedule(object.Id, 0)
	}
}

func (c *custodian) nextWakeTime() int64 {
	if !c.livenessQueue.isEmpty() || !c.evacuationQueue.isEmpty() || !c.holderQueue.isEmpty() ||
		c.isMovePassDue || c.nextMoveID != 0 || c.repairs.hasFreeSlot {
		return 0
	}
	return min(c.lastScan+scanInterval, c.repairs.getFirstDueTime())
}

func (c *custodian) execute(now int64, command *ledgerpb.Command) *ledgerpb.Result {
	switch kind := command.Kind.(type) {
	case *ledgerpb.Command_Register:
		return c.registerAgent(now, kind.Register)
	case *ledgerpb.Command_Drain:
		return c.drainCell(now, kind.Drain)
	case *ledgerpb.Command_RetireCell:
		return c.retireCell(now, kind.RetireCell)
	case *ledgerpb.Command_FinishRestore:
		return c.finishRestore(now, kind.FinishRestore)
	case *ledgerpb.Command_Artifact:
		return c.changeArtifact(now, kind.Artifact)
	}
	cellName := command.GetReport().GetCell()
	switch kind := command.GetReport().GetKind().(type) {
	case *ledgerpb.Report_Checkpoint:
		return c.acknowledgeCheckpoint(now, cellName, kind.Checkpoint)
	case *ledgerpb.Report_MoveFailure:
		return c.handleMoveFailure(now, cellName, kind.MoveFailure)
	case *ledgerpb.Report_Copy:
		return c.recordCopy(now, cellName, kind.Copy)
	case *ledgerpb.Report_Inventory:
		return c.reconcileInventory(now, cellName, kind.Inventory)
	case *ledgerpb.Report_Sensor:
		return c.recordSensorLoss(now, cellName, kind.Sensor.GetLost())
	case *ledgerpb.Report_Disk:
		return c.recordDiskStatus(now, cellName, kind.Disk.GetFault())
	case *ledgerpb.Report_ReplicaFailure:
		return c.replaceFailedReplica(now, cellName, kind.ReplicaFailure)
	}
	return refuse(ledgerpb.Refusal_REFUSAL_UNKNOWN_COMMAND, "the shard's leader does not know this command; upgrade every server")
}
