package ledger

import (
	"cmp"
	"fmt"
	"iter"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A job's memory, storage, devices and slot are its footprint. A cell's timeline has each
// footprint over the interval in which the job is expected to occupy it:
//
//   - An advance reservation occupies its window, and the storage of Task.StorageCells.
//   - An instance occupies its cell, and its object the replicas, until the end of its
//     reservation, or indefinitely if that does not cover its work.
//   - An instance on a lease occupies only the lease layer.
//   - An evicted instance occupies nothing while its cell has yet to confirm the stop.
//   - Any other object occupies its replicas indefinitely.
//
// A job may outlast that interval, and a limit cannot take a footprint back. So
// unlike power, a footprint is checked when it is admitted and not afterwards: a
// window against the timeline, and an instance against the present occupancy.

// unboundedMemory is the capacity of a cell whose agent declares none.
const unboundedMemory = 1 << 60

// GetCapacity returns the footprint that fits on the cell.
func GetCapacity(cell *ledgerpb.Cell) timeline.Load {
	return timeline.NewFootprintLoad(cmp.Or(cell.Agent.GetMemoryBytes(), unboundedMemory), cell.Agent.GetStorageBytes(), MaxTasksPerCell, WholeDevice*cell.Agent.GetDevices().GetCount())
}

// GetVacancy returns the capacity that is not occupied at present. An advance reservation occupies only its slot.
func (c *Cell) GetVacancy() timeline.Load {
	return c.capacity.Minus(timeline.NewFootprintLoad(c.ReservedMemory, c.ReservedStorage, int64(c.TaskCount()-c.evictedCount), c.ReservedDevices))
}

// countActiveTasks returns TaskCount without the instances that will not run again.
func (c *Cell) countActiveTasks() int { return c.TaskCount() - c.evictedCount - c.endedCount }

// HasMoreInstances reports whether the cell's active tasks exceed MaxTasksPerCell, and more than count of them have started.
func (c *Cell) HasMoreInstances(count int) bool {
	if c.countActiveTasks() <= MaxTasksPerCell {
		return false
	}
	for range c.StartedTasks {
		count--
	}
	return count+c.evictedCount+c.endedCount < 0
}

// ComputeReservedBytes returns the storage that each replica of a job reserves:
// the acknowledged version, its successor in transit, and the inputs.
func ComputeReservedBytes(spec *ledgerpb.Spec) int64 {
	return 2*GetCheckpointBytes(spec) + SumInputBytes(spec)
}

// ComputeReservedBytesWithPoints is ComputeReservedBytes for a job that has a recovery point besides its acknowledged version.
func ComputeReservedBytesWithPoints(spec *ledgerpb.Spec) int64 {
	return ComputeReservedBytes(spec) + GetCheckpointBytes(spec)
}

// GetInstanceFootprint returns what an instance of the job occupies, apart from the storage of its object.
func GetInstanceFootprint(spec *ledgerpb.Spec) timeline.Load {
	return timeline.NewFootprintLoad(spec.MemoryBytes, getInstanceStorage(spec), 1, spec.Resources.GetThousandths())
}

// GetExclusiveFootprint returns the memory and the devices of footprint, which a job holds exactly while its processes exist.
func GetExclusiveFootprint(footprint timeline.Load) timeline.Load {
	return timeline.NewFootprintLoad(footprint.Get(timeline.Memory), 0, 0, footprint.Get(timeline.Devices))
}

// HasExclusiveFootprint reports whether the job needs memory or devices.
func HasExclusiveFootprint(spec *ledgerpb.Spec) bool {
	return spec.MemoryBytes > 0 || spec.Resources != nil
}

// getHeldFootprint is GetInstanceFootprint, without the memory and the devices if the job has ended and only its result is still replicated.
func getHeldFootprint(task *ledgerpb.Task) timeline.Load {
	if IsEvicted(task) {
		return timeline.Load{}
	}
	footprint := GetInstanceFootprint(task.Spec)
	if HasJobExited(task) {
		footprint.Set(timeline.Memory, 0)
		footprint.Set(timeline.Devices, 0)
	}
	return footprint
}

// GetPresentFootprint returns what a started task occupies now on the named cell, which is its cell or move target.
func GetPresentFootprint(task *ledgerpb.Task, cellName string) timeline.Load {
	footprint := getHeldFootprint(task)
	if task.Cell != cellName {
		footprint.Set(timeline.Storage, GetUnpackedStorage(task, cellName))
	}
	return footprint
}

// HasAdvanceReservation reports whether the task, which may be nil, has a reservation and no instance yet.
func HasAdvanceReservation(task *ledgerpb.Task) bool {
	return !IsStarted(task) && len(task.GetReservation()) > 0
}

// GetOccupation returns the instance's footprint on the named cell, which is the task's cell or move target, and its interval.
func GetOccupation(task *ledgerpb.Task, cellName string) timeline.Grant {
	occupation, segments := timeline.Grant{End: timeline.Forever, Load: getHeldFootprint(task)}, task.Reservation
	switch {
	case task.Cell != cellName:
		segments = task.Move.Reservation
		occupation.Load.Set(timeline.Storage, GetUnpackedStorage(task, cellName))
	case HasAdvanceReservation(task):
		occupation.Start = segments[0].Start
	case !IsStarted(task), task.Lease != nil:
		return timeline.Grant{}
	case EstimateWorkDone(task, timeline.Forever) < ComputeTotalWork(task):
		return occupation
	}
	if len(segments) > 0 {
		occupation.End = segments[len(segments)-1].End
	}
	return occupation
}

// GetStorageEnd returns until when the object of the task, which may be nil, occupies its replicas.
func GetStorageEnd(task *ledgerpb.Task) int64 {
	switch {
	case task.GetMove().GetTarget() != "":
		return GetOccupation(task, task.Move.Target).End
	case len(task.GetReservation()) > 0:
		return GetOccupation(task, task.Cell).End
	}
	return timeline.Forever
}

// GetStorageReservation returns what the task's advance reservation holds on each of its StorageCells.
func GetStorageReservation(task *ledgerpb.Task) timeline.Grant {
	reservation := GetOccupation(task, task.Cell)
	reservation.Load = timeline.NewLoad(timeline.Storage, ComputeReservedBytes(task.Spec))
	return reservation
}

// StorageReservations yields, in order of id, the tasks whose advance reservation holds storage on this cell.
func (c *Cell) StorageReservations() iter.Seq[*ledgerpb.Task] {
	return readRecords(c.storageTaskIDs, c.state.Task)
}

// StorageReservationCount returns the number of tasks that StorageReservations yields.
func (c *Cell) StorageReservationCount() int { return len(c.storageTaskIDs) }

// storageChange adds byteCount, which may be negative, to the storage on the timeline of cell over [start, end).
type storageChange struct {
	cell                  *Cell
	start, end, byteCount int64
}

// replaceTaskStorage updates the storage that depends on the record of a task. old or task may be nil.
func (s *State) replaceTaskStorage(old, task *ledgerpb.Task) {
	if !hasStorage(old, task) {
		return
	}
	for _, change := range s.appendStorageChanges(make([]storageChange, 0, 3*RequiredCopies), old, task) {
		change.cell.Timeline.Add(change.start, change.end, timeline.NewLoad(timeline.Storage, change.byteCount))
	}
	s.indexStorageReservations(old, task)
}

func hasStorage(old, task *ledgerpb.Task) bool {
	spec := cmp.Or(task, old).GetSpec()
	return spec != nil && NeedsObject(spec)
}

// appendStorageChanges appends what replaceTaskStorage changes in timelines, for records with hasStorage. It only reads the state.
func (s *State) appendStorageChanges(changes []storageChange, old, task *ledgerpb.Task) []storageChange {
	appendReservation := func(cell *Cell, record *ledgerpb.Task, sign int64) {
		grant := GetStorageReservation(record)
		changes = append(changes, storageChange{cell, grant.Start, grant.End, sign * grant.Load.Get(timeline.Storage)})
	}
	for cell := range s.listStorageCells(old) {
		if cell.storageTaskIDs.Contains(old.Id) {
			appendReservation(cell, old, -1)
		}
	}
	for cell := range s.listStorageCells(task) {
		appendReservation(cell, task, 1)
	}
	start, end, sign := GetStorageEnd(old), GetStorageEnd(task), int64(1)
	if end == start {
		return changes
	}
	if end < start {
		start, end, sign = end, start, -1
	}
	object := s.objects[cmp.Or(task, old).Id]
	for _, replica := range object.GetReplicas() {
		changes = append(changes, storageChange{s.cells.Get(replica.Cell), start, end, sign * object.ReservedBytes})
	}
	return changes
}

// indexStorageReservations updates the storageTaskIDs of cells, for records with hasStorage.
func (s *State) indexStorageReservations(old, task *ledgerpb.Task) {
	for cell := range s.listStorageCells(old) {
		cell.storageTaskIDs.Remove(old.Id)
	}
	for cell := range s.listStorageCells(task) {
		cell.storageTaskIDs.Add(task.Id)
	}
}

// listStorageCells yields the cells on which the task, which may be nil, reserves
// storage. It skips one that a leader of release 0.1.0 has deleted meanwhile.
func (s *State) listStorageCells(task *ledgerpb.Task) iter.Seq[*Cell] {
	return func(yield func(*Cell) bool) {
		if !HasAdvanceReservation(task) {
			return
		}
		for _, name := range task.StorageCells {
			if cell := s.cells.Get(name); cell != nil && !yield(cell) {
				return
			}
		}
	}
}

// replaceObjectStorage updates the timelines of the replicas whose storage differs between old and object. Either may be nil.
func (s *State) replaceObjectStorage(old, object *ledgerpb.Object) {
	var end int64
	addStorage := func(cellName string, byteCount int64) {
		if byteCount == 0 {
			return
		}
		if end == 0 {
			end = GetStorageEnd(s.tasks.peek(cmp.Or(object, old).Id))
		}
		s.cells.Get(cellName).Timeline.Add(0, end, timeline.NewLoad(timeline.Storage, byteCount))
	}
	for _, replica := range old.GetReplicas() {
		if FindReplica(object, replica.Cell) == nil {
			addStorage(replica.Cell, -old.ReservedBytes)
		}
	}
	for _, replica := range object.GetReplicas() {
		byteCount := object.ReservedBytes
		if FindReplica(old, replica.Cell) != nil {
			byteCount -= old.ReservedBytes
		}
		addStorage(replica.Cell, byteCount)
	}
}

// restoreStorage adds the cell's objects and storage reservations to its new timeline.
func (c *Cell) restoreStorage() {
	for object := range c.Objects() {
		c.Timeline.Add(0, GetStorageEnd(c.state.tasks.peek(object.Id)), timeline.NewLoad(timeline.Storage, object.ReservedBytes))
	}
	for task := range c.StorageReservations() {
		c.Timeline.AddGrant(GetStorageReservation(task))
	}
}

// checkOccupancy checks the footprints that the change admits, after it is installed.
func (s *State) checkOccupancy(change *Change) error {
	if !change.Transaction.ChecksOccupancy || s.IsReconciling() {
		return nil
	}
	for _, replacement := range change.Tasks {
		if err := findFirstError(s.checkAdmission(change, replacement.Old, replacement.New), s.checkSpec(change.Transaction.Time, replacement.Old, replacement.New),
			s.checkDiscard(replacement.Old, replacement.New), s.checkDevices(replacement.New)); err != nil {
			return fmt.Errorf("task %d: %w", replacement.New.Id, err)
		}
	}
	return nil
}

func (s *State) checkAdmission(change *Change, old, task *ledgerpb.Task) error {
	cellName := task.GetCell()
	if IsEvicted(old) && IsStarted(task) && !IsEvicted(task) && !HasJobExited(task) {
		return fmt.Errorf("the evicted instance of epoch=%d regains its footprint on cell %q: %w", old.Epoch, cellName, ErrOvercommitted)
	}
	if IsStarted(old) {
		if IsStarted(task) && getInstanceStorage(task.Spec) > getInstanceStorage(old.Spec) && s.cells.Get(cellName).GetVacancy().Get(timeline.Storage) < 0 {
			return fmt.Errorf("cell %q lacks the storage for unpacked_bytes=%d: %w", cellName, task.Spec.UnpackedBytes, ErrOvercommitted)
		}
		cellName = task.GetMove().GetTarget()
		if cellName == old.Move.GetTarget() {
			return nil
		}
	}
	if cellName == "" || IsCollecting(task) || !HasExclusiveFootprint(task.Spec) && len(task.StorageCells) == 0 {
		return nil
	}
	cell, now := s.cells.Get(cellName), change.Transaction.Time
	occupation := GetOccupation(task, cellName)
	exclusive := GetExclusiveFootprint(occupation.Load)
	if shortfall := exclusive.FindShortfall(cell.GetVacancy().Plus(exclusive)); IsStarted(task) && shortfall.IsFound() {
		return describeShortfall(cell, now, shortfall)
	}
	// The window is checked once. Instances that the same transaction delays may extend into it.
	if old.GetCell() == cellName && GetOccupation(old, cellName).End == occupation.End || revisesOtherInstance(change, task) {
		return nil
	}
	if task.Cell == cellName && len(task.Reservation) > 0 {
		occupation.Start = task.Reservation[0].Start
	}
	err := cell.checkWindow(now, occupation)
	for storageCell := range s.listStorageCells(task) {
		err = cmp.Or(err, storageCell.checkWindow(now, GetStorageReservation(task)))
	}
	return err
}

func revisesOtherInstance(change *Change, task *ledgerpb.Task) bool {
	for _, other := range change.Tasks {
		if other.New != task && IsStarted(other.Old) {
			return true
		}
	}
	return false
}

// checkWindow returns an error if a resource of grant, which the timeline contains, is overcommitted in its interval.
func (c *Cell) checkWindow(now int64, grant timeline.Grant) error {
	c.restoreTimeline(now)
	grant.Start = max(now, grant.Start)
	if shortfall, time := c.Timeline.FindConflict(grant); shortfall.IsFound() {
		return describeShortfall(c, time, shortfall)
	}
	return nil
}

func describeShortfall(cell *Cell, time int64, shortfall timeline.Shortfall) error {
	return fmt.Errorf("cell %q at time %d: %v requested=%d available=%d: %w",
		cell.Name, time, shortfall.Resource, shortfall.Requested, shortfall.Available, ErrOvercommitted)
}

// RequiresStaging reports whether task has a move that begins only once its target has staged the inputs.
func RequiresStaging(task *ledgerpb.Task) bool {
	return task.Move.GetTarget() != "" && !task.Move.SkipsStaging && len(task.Spec.Inputs) > 0
}

// SumInputBytes returns the size of the job's inputs.
func SumInputBytes(spec *ledgerpb.Spec) int64 {
	var byteCount int64
	for _, input := range spec.Inputs {
		byteCount += input.SizeBytes
	}
	return byteCount
}
