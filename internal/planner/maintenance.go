package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A maintenance window has no power for customers, so every profile avoids it. The cell
// also drains ahead of it, since a job that is only suspended would not survive a switch-off.
const (
	maxMaintenanceWindows = 16
	// The drain begins minDrainLead milliseconds, plus drainLeadFactor times the wire time of the cell's data,
	// plus the longest grace period of the jobs that must move, before the window. A move needs the servers, so only planned contact counts.
	minDrainLead    = 10_000
	drainLeadFactor = 3
	// maxGracePeriod is the limit of Spec.StopGracePeriod.
	maxGracePeriod = 10 * 60_000
	// maintenanceInterval is the milliseconds between two checks of the cells that have windows.
	maintenanceInterval = 1_000
)

// maintenanceIndex has the cells with a maintenance window.
type maintenanceIndex struct {
	cells       btree.Set[string]
	nextCheckAt int64
	dueCells    commit.CellQueue
	// replannedCells holds those whose platform has had a new link plan since their last check.
	replannedCells btree.Set[string]
}

func (m *maintenanceIndex) observeCell(old, cell *ledgerpb.Cell) {
	if len(cell.GetMaintenanceWindows()) > 0 {
		m.cells.Insert(cell.Name)
	} else if len(old.GetMaintenanceWindows()) > 0 {
		m.cells.Delete(old.Name)
		m.replannedCells.Delete(old.Name)
	}
}

func (m *maintenanceIndex) getNextWakeTime(now int64) int64 {
	switch {
	case !m.dueCells.IsEmpty():
		return 0
	case m.cells.Len() == 0:
		return Never
	}
	return min(m.nextCheckAt, now+maintenanceInterval) // Ledger time may have been set back.
}

// cordonCell commits the cordon together with the abort of every move to the cell.
func (p *Planner) cordonCell(now int64, name string) *ledgerpb.Result {
	cell := p.state.Cell(name)
	if cell == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q does not exist", name)
	}
	record := lifecycle.CopyCell(cell.Record)
	record.Cordoned = true
	transaction := p.committer.NewTransaction(now)
	transaction.Cells = []*ledgerpb.Cell{record}
	for task := range p.state.PeekCellTasks(cell) {
		if task.Move.GetTarget() == name {
			transaction.Tasks = append(transaction.Tasks, lifecycle.WithoutMove(task))
		}
	}
	return p.committer.CommitResult(transaction, &ledgerpb.Result{})
}

// changeMaintenance commits a cell's new windows together with the shedding that they force.
func (p *Planner) changeMaintenance(now int64, command *ledgerpb.MaintenanceCommand) *ledgerpb.Result {
	cell := p.fleet.cells.Get(command.Cell)
	if cell == nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_NOT_FOUND, "cell %q does not exist", command.Cell)
	}
	record := lifecycle.CopyCell(cell.Record)
	if command.Window == nil {
		endMaintenance(record, len(record.MaintenanceWindows))
		record.WindowsBeforeStep = nil
	} else {
		record.MaintenanceWindows = addWindow(record.MaintenanceWindows, command.Window)
	}
	if len(record.MaintenanceWindows) > maxMaintenanceWindows {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE, "cell %q has %d maintenance windows, which is the limit", record.Name, maxMaintenanceWindows)
	}
	if p.isDrainDue(now, cell.Cell, record) {
		record.Draining, record.DrainsForMaintenance = true, true
	}
	if err := p.commitLimits(now, cell, record); err != nil {
		return commit.Refuse(ledgerpb.Refusal_REFUSAL_INTERNAL, "%v", err)
	}
	return &ledgerpb.Result{}
}

// addWindow returns a copy of windows with added, which absorbs those that it overlaps or touches.
func addWindow(windows []*ledgerpb.MaintenanceWindow, added *ledgerpb.MaintenanceWindow) []*ledgerpb.MaintenanceWindow {
	merged := &ledgerpb.MaintenanceWindow{Start: added.Start, End: added.End}
	result := []*ledgerpb.MaintenanceWindow{merged}
	for _, window := range windows {
		if window.End < added.Start || window.Start > added.End {
			result = append(result, window)
		} else {
			merged.Start, merged.End = min(merged.Start, window.Start), max(merged.End, window.End)
		}
	}
	slices.SortFunc(result, func(a, b *ledgerpb.MaintenanceWindow) int { return cmp.Compare(a.Start, b.Start) })
	return result
}

// endMaintenance removes the first windowCount windows of record, a new record, and ends the drain that they began.
func endMaintenance(record *ledgerpb.Cell, windowCount int) {
	record.MaintenanceWindows = record.MaintenanceWindows[windowCount:]
	if record.DrainsForMaintenance {
		record.Draining, record.DrainsForMaintenance = false, false
	}
}

func (p *Planner) isDrainDue(now int64, cell *ledger.Cell, record *ledgerpb.Cell) bool {
	if record.Draining || len(record.MaintenanceWindows) == 0 {
		return false
	}
	return p.isInDrainLead(now, cell, record.MaintenanceWindows[0])
}

// isInDrainLead reports whether the drain for window has begun by time, given the cell's present jobs and data.
func (p *Planner) isInDrainLead(time int64, cell *ledger.Cell, window *ledgerpb.MaintenanceWindow) bool {
	transferStart := p.estimateTransferStart(cell, window)
	if time >= transferStart || time < subtractContactTime(cell, transferStart, maxGracePeriod) {
		return time >= transferStart
	}
	p.committer.AddCost(int64(cell.TaskCount() / 4))
	for task := range cell.StartedTasks {
		if isStopSignalDue(time, transferStart, cell, task) {
			return true
		}
	}
	return false
}

// estimateTransferStart returns when the cell's data must begin to leave it before window. The cells
// of a platform share its backplane, so the drains for the same or later windows must fit after that too.
func (p *Planner) estimateTransferStart(cell *ledger.Cell, window *ledgerpb.MaintenanceWindow) int64 {
	bytesByStart := map[int64]int64{window.Start: cell.ReservedStorage}
	platformCells := p.replicas.FindPlatformOf(cell.Name).Cells
	p.committer.AddCost(int64(len(platformCells) / 16))
	for _, other := range platformCells {
		index := slices.IndexFunc(other.Record.MaintenanceWindows, func(next *ledgerpb.MaintenanceWindow) bool { return next.Start >= window.Start })
		if other != cell && index >= 0 {
			bytesByStart[other.Record.MaintenanceWindows[index].Start] += other.ReservedStorage
		}
	}
	transferStart := int64(Never)
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(bytesByStart))) {
		transferStart = subtractContactTime(cell, min(transferStart, start), drainLeadFactor*p.replicas.EstimateTransferTime(cell.Name, bytesByStart[start]))
	}
	return subtractContactTime(cell, transferStart, minDrainLead)
}

func subtractContactTime(cell *ledger.Cell, end, duration int64) int64 {
	return ledger.SubtractContactTime(cell.GetLinkPlan().GetGroundLink(), end, duration)
}

// isStopSignalDue reports whether the task occupies cell beyond transferStart, and has at most its grace period from time until then.
func isStopSignalDue(time, transferStart int64, cell *ledger.Cell, task *ledgerpb.Task) bool {
	return time >= subtractContactTime(cell, transferStart, task.Spec.StopGracePeriod) && ledger.GetOccupation(task, cell.Name).End > transferStart
}

// IsEvacuationDue reports whether a started task must leave its evacuating cell now.
// If a maintenance is the only cause, the grace periods of other jobs do not advance its move.
func (p *Planner) IsEvacuationDue(now int64, cell *ledger.Cell, task *ledgerpb.Task) bool {
	if !cell.Record.DrainsForMaintenance || len(cell.Record.MaintenanceWindows) == 0 {
		return true
	}
	undrained := lifecycle.CopyCell(cell.Record)
	undrained.Draining = false
	transferStart := p.estimateTransferStart(cell, cell.Record.MaintenanceWindows[0])
	return ledger.MustMoveJobs(undrained) || now >= transferStart || isStopSignalDue(now, transferStart, cell, task)
}

// findDrainEnd returns when the cell starts jobs again if a maintenance drains it at start, and otherwise start.
func (p *Planner) findDrainEnd(cell *ledger.Cell, start int64) int64 {
	for _, window := range cell.Record.MaintenanceWindows {
		if end := window.End + maintenanceInterval + 2*lifecycle.StartLead; start < end && p.isInDrainLead(start, cell, window) {
			start = end
		}
	}
	return start
}

// fitAroundDrains is budget.Fit for a profile on cell. A new instance does not start during a maintenance drain, which would revoke its window.
func (p *Planner) fitAroundDrains(cell *cellEntry, budget *timeline.Timeline, demand *timeline.Demand, buffer []timeline.Grant) ([]timeline.Grant, bool) {
	profile, found := budget.Fit(demand, buffer)
	for found && demand.Footprint.Get(timeline.Slots) > 0 && p.maintenance.cells.Len() > 0 {
		delayed := *demand
		if delayed.Start = p.findDrainEnd(cell.Cell, profile[0].Start); delayed.Start == profile[0].Start {
			break
		}
		if delayed.Start > delayed.LatestStart {
			return profile, false
		}
		profile, found = budget.Fit(&delayed, profile)
	}
	return profile, found
}

// advanceMaintenance drains the cells whose window is near, and restores those whose window has ended.
func (p *Planner) advanceMaintenance(now int64) {
	index := &p.maintenance
	if now >= index.nextCheckAt || now < index.nextCheckAt-maintenanceInterval {
		index.nextCheckAt = now + maintenanceInterval
		for _, name := range index.cells.Keys() {
			index.dueCells.Push(name)
		}
	}
	p.committer.ServeCells(now, &index.dueCells, func(now int64, cell *ledger.Cell) {
		record := lifecycle.CopyCell(cell.Record)
		hasEnded := len(record.MaintenanceWindows) > 0 && now >= record.MaintenanceWindows[0].End
		if hasEnded {
			endMaintenance(record, 1)
		}
		// Only a new plan ends a drain early. The data that has left shortens its lead too.
		isPremature := index.replannedCells.Contains(cell.Name) && record.DrainsForMaintenance && !p.isInDrainLead(now, cell, record.MaintenanceWindows[0])
		if index.replannedCells.Delete(cell.Name); isPremature {
			endMaintenance(record, 0)
		}
		isDue := p.isDrainDue(now, cell, record)
		if isDue {
			record.Draining, record.DrainsForMaintenance = true, true
		}
		if hasEnded || isPremature || isDue {
			p.committer.CommitCell(now, record)
		}
	})
}
