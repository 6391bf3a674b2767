package shard

import (
	"slices"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// makeFullUpdate returns the whole schedule of a cell.
func makeFullUpdate(cell *ledger.Cell, sequence uint64) *agentpb.ScheduleUpdate {
	update := &agentpb.ScheduleUpdate{
		Cell: cell.Record.Name, Sequence: sequence, Full: true, Record: cell.Record, Objects: cell.ListScheduledObjects(),
	}
	for task := range cell.Tasks() {
		if ledger.IsStarted(task) {
			update.Tasks = append(update.Tasks, task)
		}
	}
	return update
}

// addChangeToSchedules merges a change into the update of each cell whose
// schedule it affects. getUpdate returns nil for a cell that needs none. An
// update keeps only the last version of a record, so its size is bounded by the
// schedule's however long the agent lags.
func addChangeToSchedules(change *ledger.Change, getUpdate func(cellName string) *agentpb.ScheduleUpdate) {
	for index, cell := range change.Transaction.Cells {
		if isVisibleToAgent(change.Cells[index].Old, cell) {
			if update := getUpdate(cell.Name); update != nil {
				update.Record = cell
			}
		}
	}
	for _, task := range change.Tasks {
		addTaskToSchedules(task, getUpdate)
	}
	for _, object := range change.Objects {
		addObjectToSchedules(object, getUpdate)
	}
}

// isVisibleToAgent reports whether more than a cell's limits and telemetry has changed.
func isVisibleToAgent(old, cell *ledgerpb.Cell) bool {
	return old == nil || cell.Deleted || old.Liveness != cell.Liveness || old.Incarnation != cell.Incarnation ||
		old.Reconciliation != cell.Reconciliation || ledger.IsEvacuating(old) != ledger.IsEvacuating(cell) ||
		ledger.HasDiskFault(old) != ledger.HasDiskFault(cell) || old.Agent != cell.Agent && !proto.Equal(old.Agent, cell.Agent)
}

// getScheduledCells returns the cell and the move target of a started task. Either may be empty.
func getScheduledCells(task *ledgerpb.Task) [2]string {
	if !ledger.IsStarted(task) {
		return [2]string{}
	}
	return [2]string{task.Cell, task.Move.GetTarget()}
}

func addTaskToSchedules(task ledger.Replacement[ledgerpb.Task], getUpdate func(string) *agentpb.ScheduleUpdate) {
	newCells := getScheduledCells(task.New)
	for _, name := range getScheduledCells(task.Old) {
		if name == "" || slices.Contains(newCells[:], name) {
			continue
		}
		if update := getUpdate(name); update != nil {
			removeRecord(&update.Tasks, &update.RemovedTaskIds, task.Old.Id)
		}
	}
	for _, name := range newCells {
		if name == "" {
			continue
		}
		if update := getUpdate(name); update != nil {
			putRecord(&update.Tasks, &update.RemovedTaskIds, task.New)
		}
	}
}

func addObjectToSchedules(object ledger.Replacement[ledgerpb.Object], getUpdate func(string) *agentpb.ScheduleUpdate) {
	visitScheduledCells(object.Old, func(name string) {
		if ledger.IsScheduledOn(object.New, name) {
			return
		}
		if update := getUpdate(name); update != nil && !slices.Contains(update.RemovedObjectIds, object.Old.Id) {
			removeRecord(&update.Objects, &update.RemovedObjectIds, object.Old.Id)
		}
	})
	visitScheduledCells(object.New, func(name string) {
		if update := getUpdate(name); update != nil {
			putRecord(&update.Objects, &update.RemovedObjectIds, object.New)
		}
	})
}

// visitScheduledCells calls visit, perhaps more than once, for each cell on which object is scheduled. object may be nil.
func visitScheduledCells(object *ledgerpb.Object, visit func(cellName string)) {
	for _, replica := range object.GetReplicas() {
		visit(replica.Cell)
	}
	for _, logs := range object.GetUnsavedLogs() {
		visit(logs.Cell)
	}
}

type identifiedRecord interface{ GetId() uint64 }

func putRecord[R identifiedRecord](records *[]R, removedIDs *[]uint64, record R) {
	id := record.GetId()
	*removedIDs = slices.DeleteFunc(*removedIDs, func(removedID uint64) bool { return removedID == id })
	*records = append(slices.DeleteFunc(*records, func(other R) bool { return other.GetId() == id }), record)
}

func removeRecord[R identifiedRecord](records *[]R, removedIDs *[]uint64, id uint64) {
	*records = slices.DeleteFunc(*records, func(other R) bool { return other.GetId() == id })
	*removedIDs = append(*removedIDs, id)
}

// isBeingRescued reports whether the task, which may be nil, is copying its state off a failing or drained cell.
func isBeingRescued(task *ledgerpb.Task) bool {
	return len(task.GetMove().GetChain()) > 0 && task.Move.Reason == umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED
}

// publishChanges adds committed changes to the pending responses.
func (p *publisher) publishChanges(changes []*ledger.Change) {
	for chunk := range slices.Chunk(changes, ledger.PrefetchCount) {
		if p.cells.Count() > 0 {
			p.prefetchChanges(chunk)
		}
		for _, change := range chunk {
			p.publishChange(change)
		}
	}
}

func (p *publisher) publishChange(change *ledger.Change) {
	sequence := change.Transaction.Sequence
	if p.cells.Count() > 0 {
		addChangeToSchedules(change, func(cellName string) *agentpb.ScheduleUpdate {
			return p.getUpdate(p.cells.Get(cellName), sequence)
		})
	}
	for _, cell := range change.Transaction.Cells {
		if p.cellPlatforms[cell.Name] = cell.Platform; cell.Deleted {
			delete(p.cellPlatforms, cell.Name)
		}
	}
	for _, task := range change.Tasks {
		if isBeingRescued(task.Old) && !isBeingRescued(task.New) {
			p.countMove(p.movePlatforms[task.Old.Id], -1, sequence)
			delete(p.movePlatforms, task.Old.Id)
		} else if !isBeingRescued(task.Old) && isBeingRescued(task.New) {
			p.movePlatforms[task.New.Id] = p.cellPlatforms[task.New.Cell]
			p.countMove(p.movePlatforms[task.New.Id], 1, sequence)
		}
	}
}

// updateBlock is an update with room for the exits that most have.
type updateBlock struct {
	update         agentpb.ScheduleUpdate
	removedTaskIDs [2]uint64
}

// getUpdate returns the cell's pending update, advanced to sequence, or nil if cell is nil.
func (p *publisher) getUpdate(cell *attachedCell, sequence uint64) *agentpb.ScheduleUpdate {
	if cell == nil {
		return nil
	}
	if cell.update == nil {
		block := p.updates.New()
		block.update.Cell, block.update.RemovedTaskIds = cell.name, block.removedTaskIDs[:0]
		p.addUpdate(cell, &block.update)
	}
	cell.update.Sequence = sequence
	return cell.update
}

// countMove counts a move from platform, and tells its cells when the first begins or the last ends.
func (p *publisher) countMove(platform string, delta int, sequence uint64) {
	wasEvacuating := p.moveCounts[platform] > 0
	p.moveCounts[platform] += delta
	if flags := p.makeFlags(platform); flags.PlatformEvacuating != wasEvacuating {
		for _, cell := range p.byPlatform[platform] {
			p.getUpdate(cell, sequence).Flags = flags
		}
	}
}

func (p *publisher) makeFlags(platform string) *agentpb.ScheduleFlags {
	return &agentpb.ScheduleFlags{PlatformEvacuating: p.moveCounts[platform] > 0}
}
