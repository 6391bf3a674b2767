package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Bounds that limit the size of a transaction, including one that sheds a whole cell.
const (
	// MaxTasksPerCell bounds the tasks that run on, are reserved on or move to one cell. See countActiveTasks.
	MaxTasksPerCell = 512
	// MaxSlotWaiters more may be reserved on it while they wait for the slots of evicted jobs. That needs version 3 of the directory.
	MaxSlotWaiters = 64
	// MaxSegments bounds the segments of one reservation.
	MaxSegments = 256
	// MaxListedOutputs bounds the outputs that a checkpoint lists. Its result tree holds them all.
	MaxListedOutputs = 64
)

// The invariants that a refused transaction can break.
var (
	ErrOutOfOrder         = errors.New("transaction does not follow its predecessor")
	ErrMalformed          = errors.New("record is malformed")
	ErrVersionMismatch    = errors.New("revision or version is not the next one")
	ErrEpochMismatch      = errors.New("epoch is not the current one")
	ErrUnverifiedTransfer = errors.New("job changes cells without a verified final checkpoint")
	ErrInsufficientCopies = errors.New("version has too few verified copies")
	ErrOvercommitted      = errors.New("reservations exceed a budget")
	ErrStalePublication   = errors.New("publication precedes the cell's last one")
)

// checkRecords checks each record against its predecessor, before the change is installed.
func (s *State) checkRecords(change *Change) error {
	transaction := change.Transaction
	if transaction.Sequence != s.sequence+1 || transaction.Time < s.time && !s.mayRewindTime(transaction) {
		return fmt.Errorf("sequence=%d time=%d after sequence=%d time=%d: %w",
			transaction.Sequence, transaction.Time, s.sequence, s.time, ErrOutOfOrder)
	}
	if len(transaction.Tasks) > 1 && hasDuplicate(transaction.Tasks, (*ledgerpb.Task).GetId) ||
		len(transaction.Objects) > 1 && hasDuplicate(transaction.Objects, (*ledgerpb.Object).GetId) ||
		len(transaction.Cells) > 1 && hasDuplicate(transaction.Cells, (*ledgerpb.Cell).GetName) ||
		len(transaction.Quotas) > 1 && hasDuplicate(transaction.Quotas, (*ledgerpb.Quota).GetTenant) ||
		len(transaction.Settings) > 1 && hasDuplicate(transaction.Settings, (*ledgerpb.Setting).GetKey) {
		return fmt.Errorf("transaction %d lists a record twice: %w", transaction.Sequence, ErrMalformed)
	}
	for index, cell := range transaction.Cells {
		if err := s.checkCell(transaction, change.Cells[index].Old, cell); err != nil {
			return fmt.Errorf("cell %q: %w", cell.Name, err)
		}
	}
	for index, task := range transaction.Tasks {
		if err := s.checkTask(transaction, change.Tasks[index].Old, task); err != nil {
			return fmt.Errorf("task %d: %w", task.Id, err)
		}
	}
	for index, object := range transaction.Objects {
		if err := s.checkObject(transaction, change.Objects[index].Old, object); err != nil {
			return fmt.Errorf("object %d: %w", object.Id, err)
		}
	}
	return nil
}

func (s *State) checkCell(transaction *ledgerpb.Transaction, old, cell *ledgerpb.Cell) error {
	if cell.Name == "" || (old != nil && (cell.Platform != old.Platform || cell.Incarnation < old.Incarnation)) {
		return fmt.Errorf("empty name, changed platform or lower incarnation: %w", ErrMalformed)
	}
	if cell.Deleted {
		if live := s.cells.Get(cell.Name); live == nil || live.TaskCount() > 0 || live.ObjectCount() > 0 ||
			transaction.ChecksOccupancy && live.StorageReservationCount() > 0 {
			return fmt.Errorf("deleted while absent or in use: %w", ErrMalformed)
		}
		return nil
	}
	var present *ledgerpb.LimitStep
	for index, step := range cell.Limits {
		if index > 0 && step.Start <= cell.Limits[index-1].Start {
			return fmt.Errorf("limits[%d] is not in ascending order: %w", index, ErrMalformed)
		}
		if index == 0 || step.Start <= transaction.Time {
			present = step
		}
	}
	telemetry := cell.Telemetry
	switch order := ComparePublications(telemetry, old.GetTelemetry()); {
	case order < 0:
		return fmt.Errorf("incarnation=%d sequence=%d: %w",
			telemetry.GetPublisherIncarnation(), telemetry.GetSequence(), ErrStalePublication)
	case order > 0 && (present.GetPower() > telemetry.PowerLimit || present.GetHeat() > telemetry.HeatLimit):
		return fmt.Errorf("present limit power=%d heat=%d exceeds the observed power=%d heat=%d: %w",
			present.Power, present.Heat, telemetry.PowerLimit, telemetry.HeatLimit, ErrOvercommitted)
	}
	return nil
}

// ComparePublications orders telemetry by (handover count, publisher incarnation, sequence). Either may be nil.
func ComparePublications(a, b *ledgerpb.Telemetry) int {
	return slices.Compare(
		[]uint64{a.GetHandoverCount(), a.GetPublisherIncarnation(), a.GetSequence()},
		[]uint64{b.GetHandoverCount(), b.GetPublisherIncarnation(), b.GetSequence()})
}

// checkTotals checks the invariants that span records, after the change is installed.
func (s *State) checkTotals(change *Change) error {
	var err error
	s.visitBudgetedCells(change, func(cell *Cell) {
		if err == nil {
			err = checkCellBudget(cell, change.Transaction.Time)
		}
	})
	if err != nil {
		return err
	}
	if err := s.checkOccupancy(change); err != nil {
		return err
	}
	for _, object := range change.Objects {
		if err := s.checkCopies(change, object); err != nil {
			return err
		}
	}
	return s.checkQuotas(change)
}

func checkCellBudget(cell *Cell, now int64) error {
	name := cell.Name
	cell.restoreTimeline(now)
	cell.trimTimelines(now)
	if step, found := cell.Timeline.FindOvercommit(now); found {
		return fmt.Errorf("cell %q at time %d: reserved=%+v limit=%+v: %w",
			name, max(now, step.Start), step.Reserved, step.Limit, ErrOvercommitted)
	}
	if cell.countActiveTasks() > MaxTasksPerCell+MaxSlotWaiters || cell.HasMoreInstances(MaxTasksPerCell) {
		return fmt.Errorf("cell %q has %d tasks, limit %d: %w", name, cell.TaskCount(), MaxTasksPerCell, ErrOvercommitted)
	}
	if cell.JobCount > 0 && cell.isLost && !cell.hasOnlyCollectingInstances() {
		return fmt.Errorf("cell %q is lost with %d unfenced jobs: %w", name, cell.JobCount, ErrEpochMismatch)
	}
	return cell.checkLeases(now)
}

// findFirstError is cmp.Or without a call for each comparison.
func findFirstError(errs ...error) error {
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// hasCell reports whether the named cell exists after the transaction.
func (s *State) hasCell(transaction *ledgerpb.Transaction, name string) bool {
	for _, cell := range transaction.Cells {
		if cell.Name == name {
			return !cell.Deleted
		}
	}
	return s.cells.Get(name) != nil
}

func hasDuplicate[R any, K cmp.Ordered](records []R, getKey func(R) K) bool {
	// A cut lists its tasks in ascending order.
	ascendingCount := 1
	for ascendingCount < len(records) && getKey(records[ascendingCount-1]) < getKey(records[ascendingCount]) {
		ascendingCount++
	}
	if ascendingCount >= len(records) {
		return false
	}
	seen := make(map[K]struct{}, len(records))
	for _, record := range records {
		seen[getKey(record)] = struct{}{}
	}
	return len(seen) < len(records)
}

// mayRewindTime reports whether the transaction may set the time back. No task may
// hold a reservation, because its part before the present time is no longer checked.
func (s *State) mayRewindTime(transaction *ledgerpb.Transaction) bool {
	if !transaction.RewindsTime {
		return false
	}
	for cell := range s.Cells("") {
		for task := range s.PeekCellTasks(cell) {
			if len(GetProfile(task)) > 0 || task.Move != nil {
				return false
			}
		}
	}
	return true
}
