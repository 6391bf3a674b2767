package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// An advance reservation whose memory or storage is still occupied at its start is tried
// again every vacancyPollInterval milliseconds, and is revoked after maxVacancyDelay.
const (
	vacancyPollInterval = 50
	maxVacancyDelay     = 2_000
)

// computeFootprint returns the memory, storage and slot that the task would add to cell.
func (p *Planner) computeFootprint(task *ledgerpb.Task, cell *cellEntry) timeline.Load {
	if ledger.IsStarted(task) && task.Cell == cell.name {
		return timeline.Load{}
	}
	footprint := ledger.GetInstanceFootprint(task.Spec)
	if !ledger.NeedsObject(task.Spec) {
		return footprint
	}
	if !ledger.CanShareStorage(task) {
		footprint.Set(timeline.Storage, ledger.GetUnpackedStorage(task, cell.name))
	}
	object := p.state.Object(task.Id)
	if ledger.FindReplica(object, cell.name) != nil {
		return footprint
	}
	footprint.Add(timeline.Storage, max(ledger.ComputeReservedBytes(task.Spec), object.GetReservedBytes()))
	if replication.IsStorageOvercommitted(cell.Cell) {
		footprint.Set(timeline.Storage, max(1, footprint.Get(timeline.Storage)))
	}
	return footprint
}

// checkOccupancy returns why the task cannot have occupation on cell, although that fits
// the cell's timeline: a job has outlasted its reservation, or other cells cannot store the copies.
func (p *Planner) checkOccupancy(now int64, task *ledgerpb.Task, cell *cellEntry, occupation timeline.Grant) (lifecycle.Cause, bool) {
	if shortfall := lifecycle.GetImmediateFootprint(now, task, cell.Cell, occupation).FindShortfall(cell.GetAdmissibleFootprint()); shortfall.IsFound() {
		return lifecycle.ToCause(shortfall)
	}
	if occupation.Load.Get(timeline.Devices) > 0 {
		if shortfall := lifecycle.FindDeviceShortfall(now, task, cell.Cell, occupation, nil); shortfall.IsFound() {
			return lifecycle.ToCause(shortfall)
		}
	}
	if shortfall := findStorageWait(now, &cell.Timeline, task, occupation); shortfall.IsFound() {
		return lifecycle.ToCause(shortfall)
	}
	return p.replicas.CheckCopyStorage(now, task, cell.Cell, occupation)
}

// findStorageWait returns the storage that budget lacks before occupation, if that is a window in the future.
func findStorageWait(now int64, budget *timeline.Timeline, task *ledgerpb.Task, occupation timeline.Grant) timeline.Shortfall {
	if occupation.Load.Get(timeline.Storage) == 0 || lifecycle.IsImmediate(now, occupation.Start) {
		return timeline.Shortfall{Resource: timeline.NoResource}
	}
	requirement := replication.GetStorageRequirement(now, task, occupation)
	requirement.Load.Set(timeline.Storage, occupation.Load.Get(timeline.Storage))
	shortfall, _ := budget.FindShortfall(requirement)
	return shortfall
}

// relocateStorageReservations moves the storage that advance reservations of other cells hold on a cell that leaves service.
func (p *Planner) relocateStorageReservations(now int64, cell *cellEntry) {
	if ledger.IsDurable(cell.Record) {
		return
	}
	for old := range p.state.RereadTasks(cell.StorageReservations()) {
		if lifecycle.KeepsWindow(cell.Record, old) {
			continue
		}
		task := lifecycle.CopyTask(old)
		task.StorageCells = nil
		keptCells := slices.DeleteFunc(slices.Clone(old.StorageCells), func(name string) bool {
			return name == cell.name || name == task.Cell || p.state.Cell(name) == nil
		})
		p.replicas.ReserveStorage(now, task, keptCells)
		_ = p.committer.CommitTasks(now, task)
	}
}

// checkVacancy returns what is still occupied of the footprint of a task whose advance reservation is due.
func (p *Planner) checkVacancy(now int64, task *ledgerpb.Task) (lifecycle.Cause, bool) {
	return p.checkVacancyOf(now, task, p.fleet.cells.Get(task.Cell))
}

// checkVacancyOf is checkVacancy for a window on cell.
func (p *Planner) checkVacancyOf(now int64, task *ledgerpb.Task, cell *cellEntry) (lifecycle.Cause, bool) {
	if isAwaitingSlot(cell.Cell) {
		return lifecycle.ToCause(timeline.Shortfall{Resource: timeline.Slots, Requested: 1})
	}
	// The interval is empty, because the timelines contain the task's own reservation.
	return p.checkOccupancy(now, task, cell, timeline.Grant{Start: now, Load: p.computeFootprint(task, cell)})
}

// isAwaitingSlot reports whether no advance reservation can start on the cell before an instance has left it.
func isAwaitingSlot(cell *ledger.Cell) bool { return cell.HasMoreInstances(ledger.MaxTasksPerCell - 1) }

// shouldAwaitVacancy reports whether the start of an advance reservation waits for the exit of its predecessor.
// It does so instead of evicting a lease that was planned to stay, and so has not saved.
func (p *Planner) shouldAwaitVacancy(now int64, task *ledgerpb.Task) bool {
	_, isOccupied := p.checkVacancy(now, task)
	if cell := p.state.Cell(task.Cell); cell.HasLeases() && !isOccupied {
		isOccupied = ledger.GetExclusiveFootprint(ledger.GetInstanceFootprint(task.Spec)).FindShortfall(cell.GetVacancy()).IsFound()
	}
	end := min(task.Reservation[0].Start+maxVacancyDelay, lifecycle.GetReservationEnd(task), lifecycle.ComputeLatestStart(task)+lifecycle.ProfilePadding)
	if !ledger.IsAccepting(task.Decision.Outcome) {
		end = min(end, task.Spec.Deadline-lifecycle.RejectionMargin)
	}
	return isOccupied && now+vacancyPollInterval < end
}
