// Package schedule derives the agents' schedules from the ledger. It is deterministic.
package schedule

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// MakeFullUpdate returns the whole schedule of a cell, without the records that heldDigests lists. It only reads the ledger.
func MakeFullUpdate(cell *ledger.Cell, sequence uint64, heldDigests ...uint64) *agentpb.ScheduleUpdate {
	update := &agentpb.ScheduleUpdate{Cell: cell.Record.Name, Sequence: sequence, Full: true, Record: cell.Record}
	agentpb.SetRecords(update, cell.ListStartedTasks(), cell.ListScheduledObjects(), heldDigests)
	return update
}

// AddChange merges a change into the update of each cell whose
// schedule it affects. getUpdate returns nil for a cell that needs none. An
// update keeps only the last version of a record, so its size is bounded by the
// schedule's however long the agent lags.
func AddChange(change *ledger.Change, getUpdate func(cellName string) *agentpb.ScheduleUpdate) {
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

// isVisibleToAgent reports whether the agent acts on the change, or needs it for the inventory of a restore.
func isVisibleToAgent(old, cell *ledgerpb.Cell) bool {
	return old == nil || cell.Deleted || old.Liveness != cell.Liveness || old.Incarnation != cell.Incarnation ||
		old.Reconciliation != cell.Reconciliation || ledger.IsEvacuating(old) != ledger.IsEvacuating(cell) ||
		ledger.IsQuarantined(old) != ledger.IsQuarantined(cell) || !slices.EqualFunc(old.MaintenanceWindows, cell.MaintenanceWindows, isSameWindow) ||
		ledger.HasDiskFault(old) != ledger.HasDiskFault(cell) || old.Agent != cell.Agent && !proto.Equal(old.Agent, cell.Agent) ||
		old.Telemetry.GetDegraded() != cell.Telemetry.GetDegraded() || !isSameForecast(old.Limits, cell.Limits) ||
		old.Telemetry.GetSafetyPower() != cell.Telemetry.GetSafetyPower() || old.Telemetry.GetSafetyHeat() != cell.Telemetry.GetSafetyHeat()
}

func isSameWindow(a, b *ledgerpb.MaintenanceWindow) bool { return a.Start == b.Start && a.End == b.End }

// isSameForecast reports whether old equals limits from the start of limits on.
func isSameForecast(old, limits []*ledgerpb.LimitStep) bool {
	if len(limits) == 0 || len(old) < len(limits) {
		return len(old) == len(limits)
	}
	return slices.EqualFunc(old[len(old)-len(limits):], limits, func(oldStep, step *ledgerpb.LimitStep) bool {
		return max(oldStep.Start, limits[0].Start) == step.Start && oldStep.Power == step.Power && oldStep.Heat == step.Heat
	})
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
