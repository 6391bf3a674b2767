package ledger

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// Cell is a cell's record with the totals that other records imply for it.
// Only this package changes it.
type Cell struct {
	Record *ledgerpb.Cell
	// Name and isLost repeat the record, which is rarely in the processor's cache.
	Name   string
	isLost bool
	// Timeline holds the customers' share: its limits exclude the safety share,
	// which therefore no reservation can touch.
	Timeline timeline.Timeline
	// JobCount is the number of instances on the cell.
	JobCount int
	// MoveCount is the number of tasks that are moving from or to the cell.
	MoveCount int
	// ReservedMemory sums the memory of the instances on the cell and moving to it.
	ReservedMemory int64
	// ReservedDevices likewise sums their thousandths of devices.
	ReservedDevices int64
	// ReservedStorage sums the storage of the objects of which the cell is a replica, and of those instances' unpacked inputs.
	ReservedStorage int64
	// UnpackedStorage is the part of those inputs.
	UnpackedStorage int64

	// changeCount is the result of GetChangeCount.
	changeCount uint64

	state    *State
	capacity timeline.Load
	// limits caches the result of GetCustomerLimits, or is nil.
	limits []timeline.Limit
	leases leaseLayer
	// jobSamples has one element for each instance of minSampledDuration or more, in order of id.
	jobSamples []jobSample
	// evictedCount and endedCount are the parts of JobCount for which IsEvicted and HasJobExited hold.
	evictedCount, endedCount int
	// collectingCount counts the tasks for which IsCollecting holds.
	collectingCount int
	// deviceTaskIDs holds the tasks that request devices.
	deviceTaskIDs IDSet
	// storageTaskIDs holds the tasks that list the cell in StorageCells.
	storageTaskIDs IDSet
	objectIDs      IDSet
	taskIDs        IDSet
	// neededCopyCount counts the replicas that hold, held or are to hold an object's data, and
	// verifiedCopyCounts the verified ones among them, by incarnation.
	neededCopyCount    int
	verifiedCopyCounts map[uint64]int
}

// Tasks yields, in order of id, the unfinished tasks whose cell or move target is this cell.
func (c *Cell) Tasks() iter.Seq[*ledgerpb.Task] {
	return readRecords(c.taskIDs, c.state.Task)
}

// GetChangeCount returns a number that rises whenever the cell's record or one of its tasks is replaced. It differs among replicas.
func (c *Cell) GetChangeCount() uint64 { return c.changeCount }

// TaskCount returns the number of tasks that Tasks yields.
func (c *Cell) TaskCount() int { return len(c.taskIDs) }

// HasCollectingTasks reports whether IsCollecting holds for one of Tasks.
func (c *Cell) HasCollectingTasks() bool { return c.collectingCount > 0 }

// Objects yields, in order of id, the objects of which this cell is a replica.
func (c *Cell) Objects() iter.Seq[*ledgerpb.Object] { return readRecords(c.objectIDs, c.state.Object) }

// ObjectCount returns the number of objects that Objects yields.
func (c *Cell) ObjectCount() int { return len(c.objectIDs) }

// NeededCopyCount returns the number of copies that the cell should hold until repair replaces them.
func (c *Cell) NeededCopyCount() int { return c.neededCopyCount }

// MissingCopyCount returns how many of those are not known to be on its disk. That is all of them while the cell is silent.
func (c *Cell) MissingCopyCount() int {
	if c.Record.Liveness != ledgerpb.Liveness_LIVENESS_CONNECTED {
		return c.neededCopyCount
	}
	return c.neededCopyCount - c.verifiedCopyCounts[c.Record.Incarnation]
}

// countReplica adds the cell's replica of object to the totals, multiplied by sign, which is 1 or -1.
func (c *Cell) countReplica(object *ledgerpb.Object, replica *ledgerpb.Replica, sign int) {
	c.ReservedStorage += int64(sign) * object.ReservedBytes
	if replica.Retiring && !replica.Verified && !replica.HadCopy || !HasData(object.Content) {
		return
	}
	c.neededCopyCount += sign
	if !replica.Verified {
		return
	}
	if c.verifiedCopyCounts == nil {
		c.verifiedCopyCounts = map[uint64]int{}
	}
	c.verifiedCopyCounts[replica.Incarnation] += sign
}

// IsEvacuating reports whether jobs and copies must leave the cell.
func IsEvacuating(cell *ledgerpb.Cell) bool {
	return cell.GetDraining() || cell.GetTelemetry().GetDegraded()
}

// MustMoveJobs reports whether jobs must leave the cell. Without a sensor, or in quarantine, it keeps its copies.
func MustMoveJobs(cell *ledgerpb.Cell) bool {
	return IsEvacuating(cell) || cell.GetAgent().GetSensorLost() || IsQuarantined(cell)
}

// IsDurable reports whether a copy on the cell counts toward the required copies.
func IsDurable(cell *ledgerpb.Cell) bool {
	return cell.GetLiveness() != ledgerpb.Liveness_LIVENESS_LOST && !cell.GetAreCopiesExpired() && !IsEvacuating(cell)
}

// IsSchedulable reports whether the cell may get new jobs and copies.
func IsSchedulable(cell *ledgerpb.Cell) bool {
	return cell.GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED && !MustMoveJobs(cell)
}

// IsSchedulableAtContact reports whether the cell is schedulable, or silent in a planned gap and otherwise schedulable.
func IsSchedulableAtContact(cell *ledgerpb.Cell) bool {
	return IsSchedulable(cell) || cell.GetNextContactAt() != 0 && !MustMoveJobs(cell)
}

// GetPlatformLoad returns what the cell reserves before any job: its safety share and its agent's overhead.
func GetPlatformLoad(cell *ledgerpb.Cell) timeline.Load {
	return timeline.Load{
		Power: cell.Telemetry.GetSafetyPower() + cell.Agent.GetOverheadPower(),
		Heat:  cell.Telemetry.GetSafetyHeat() + cell.Agent.GetOverheadHeat(),
	}
}

// ComputeCustomerLimits returns the cell's capacity, and its bookable limits less
// GetPlatformLoad. A limit below that load leaves customers zero, and so does any limit of a ground cell.
func ComputeCustomerLimits(cell *ledgerpb.Cell) []timeline.Limit {
	capacity := GetCapacity(cell)
	if IsGround(cell) {
		return []timeline.Limit{{Load: capacity}}
	}
	limits, platformLoad := listBookableLimits(cell), GetPlatformLoad(cell)
	for index, limit := range limits {
		limits[index].Load = capacity.Plus(timeline.Load{
			Power: max(0, limit.Load.Power-platformLoad.Power),
			Heat:  max(0, limit.Load.Heat-platformLoad.Heat),
		})
	}
	return excludeMaintenance(limits, cell.MaintenanceWindows)
}

// GetCustomerLimits is ComputeCustomerLimits of the cell's record, which it caches. The slice is read-only.
func (c *Cell) GetCustomerLimits() []timeline.Limit {
	if c.limits == nil {
		c.limits = ComputeCustomerLimits(c.Record)
	}
	return c.limits
}

// AddReservations adds everything but the storage of replicas that task reserves on the named
// cell to budget, multiplied by sign, which is 1 or -1.
func AddReservations(budget *timeline.Timeline, task *ledgerpb.Task, cellName string, sign int64) {
	segments := task.Reservation
	if task.Cell != cellName {
		move := task.Move
		if move.GetTarget() != cellName {
			return
		}
		segments = move.Reservation
		budget.Add(move.StartedAt, move.ExpiresAt, timeline.Load{Heat: sign * move.TransferHeat})
	}
	// The footprint is added with each segment and in the gaps, which visits each step once.
	occupation := GetOccupation(task, cellName)
	footprint, time := occupation.Load.Times(sign), occupation.Start
	for _, segment := range segments {
		load := footprint
		load.Power, load.Heat = sign*segment.Power, sign*segment.Heat
		if time < segment.Start {
			budget.Add(time, segment.Start, footprint)
		}
		budget.Add(segment.Start, segment.End, load)
		time = segment.End
	}
	if time < occupation.End {
		budget.Add(time, occupation.End, footprint)
	}
}

// ReplaceReservations is AddReservations of old with a sign of -1, and of task with 1. Either may be nil.
func ReplaceReservations(budget *timeline.Timeline, old, task *ledgerpb.Task, cellName string) {
	if old.GetCell() == cellName && task.GetCell() == cellName && haveEqualSegments(old.Reservation, task.Reservation) &&
		GetOccupation(old, cellName) == GetOccupation(task, cellName) {
		return
	}
	if old != nil {
		AddReservations(budget, old, cellName, -1)
	}
	if task != nil {
		AddReservations(budget, task, cellName, 1)
	}
}

func haveEqualSegments(a, b []*ledgerpb.Segment) bool {
	return slices.EqualFunc(a, b, func(a, b *ledgerpb.Segment) bool {
		return a == b || a.Start == b.Start && a.End == b.End && a.Power == b.Power && a.Heat == b.Heat
	})
}

// replaceTask replaces old by task in the cell's timeline, samples and totals. Each counts only if it is on the cell, and may be nil.
// With isPrepared, the timeline and the samples already have task.
func (c *Cell) replaceTask(old, task *ledgerpb.Task, isPrepared bool) {
	if !isOnCell(old, c.Name) {
		old = nil
		c.taskIDs.Add(task.Id)
	} else if !isOnCell(task, c.Name) {
		task = nil
		c.taskIDs.Remove(old.Id)
	}
	if !isPrepared {
		ReplaceReservations(&c.Timeline, old, task, c.Name)
	}
	countTask := func(record *ledgerpb.Task, sign int64) {
		if record == nil {
			return
		}
		if !isPrepared {
			c.sampleJob(record, sign)
		}
		c.countTotals(record, sign)
	}
	countTask(old, -1)
	countTask(task, 1)
	c.leases.replaceLoad(old, task, c.Name)
}

// countTotals adds task to the cell's totals, multiplied by sign, which is 1 or -1.
func (c *Cell) countTotals(task *ledgerpb.Task, sign int64) {
	c.changeCount++
	if task.Spec.Resources != nil && sign > 0 {
		c.deviceTaskIDs.Add(task.Id)
	} else if task.Spec.Resources != nil {
		c.deviceTaskIDs.Remove(task.Id)
	}
	if task.Status != ledgerpb.Status_STATUS_STARTED {
		return
	}
	if task.Move != nil {
		c.MoveCount += int(sign)
	}
	c.leases.countTask(task, c.Name, sign)
	if task.Cell == c.Name {
		c.JobCount += int(sign)
	}
	if IsCollecting(task) {
		c.collectingCount += int(sign)
	}
	if HasJobExited(task) {
		c.endedCount += int(sign)
	}
	if IsEvicted(task) {
		c.evictedCount += int(sign)
		return
	}
	footprint := getHeldFootprint(task)
	c.ReservedMemory += sign * footprint.Get(timeline.Memory)
	c.ReservedDevices += sign * footprint.Get(timeline.Devices)
	unpackedStorage := sign * GetUnpackedStorage(task, c.Name)
	c.ReservedStorage += unpackedStorage
	c.UnpackedStorage += unpackedStorage
}

// trimTimelines discards the steps that end at or before now.
func (c *Cell) trimTimelines(now int64) {
	c.Timeline.Trim(now)
	if c.leases.budget != nil {
		c.leases.budget.Trim(now)
	}
}

// restoreTimeline recomputes each timeline from the records, if Trim has discarded the step that contains time.
func (c *Cell) restoreTimeline(time int64) {
	if c.leases.budget != nil && time < c.leases.budget.Start() {
		*c.leases.budget = timeline.New()
		for task := range c.Tasks() {
			ReplaceLeasedLoad(c.leases.budget, nil, task, c.Name)
		}
	}
	if time >= c.Timeline.Start() {
		return
	}
	c.Timeline = timeline.New()
	c.changeCount++
	c.Timeline.SetLimits(ComputeCustomerLimits(c.Record))
	for task := range c.Tasks() {
		AddReservations(&c.Timeline, task, c.Name, 1)
	}
	c.restoreStorage()
}

func readRecords[R any](ids IDSet, read func(id uint64) R) iter.Seq[R] {
	return func(yield func(R) bool) {
		for _, id := range ids {
			if !yield(read(id)) {
				return
			}
		}
	}
}

// GuessPlatform returns "p3" for "p3-c7", and "" for a name without a hyphen. Cells need not follow that convention.
func GuessPlatform(cellName string) string {
	return cellName[:max(0, strings.LastIndexByte(cellName, '-'))]
}

// IsQuarantined reports whether the cell is faulty although it sends heartbeats. No invariant
// depends on a quarantine, so a replica that does not know the field applies the same transactions.
func IsQuarantined(cell *ledgerpb.Cell) bool { return cell.GetQuarantine() != nil }

// HasDiskFault reports whether the cell is quarantined until its agent finds that its disk works.
func HasDiskFault(cell *ledgerpb.Cell) bool {
	return IsQuarantined(cell) && cell.Quarantine.ExpiresAt == 0
}

// GetRetiredCellKey returns the key of the setting that keeps telemetry from creating a retired cell again.
func GetRetiredCellKey(cellName string) string { return "retired/" + cellName }

// excludeMaintenance returns limits without power and heat during each of windows. It may modify limits.
func excludeMaintenance(limits []timeline.Limit, windows []*ledgerpb.MaintenanceWindow) []timeline.Limit {
	if len(limits) == 0 {
		return limits
	}
	// splitAt returns the index of a step that starts at time, or of the first step if that starts later.
	splitAt := func(time int64) int {
		index, isFound := slices.BinarySearchFunc(limits, time, func(limit timeline.Limit, time int64) int { return cmp.Compare(limit.Start, time) })
		if !isFound && index > 0 {
			limits = slices.Insert(limits, index, timeline.Limit{Start: time, Load: limits[index-1].Load})
		}
		return index
	}
	for _, window := range windows {
		first := splitAt(window.Start)
		for index, end := first, splitAt(window.End); index < end; index++ {
			limits[index].Load.Power, limits[index].Load.Heat = 0, 0
		}
	}
	return limits
}
