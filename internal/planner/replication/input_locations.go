package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

const (
	// A location is remembered for one to two periods, in milliseconds. An agent keeps an unused input for longer.
	inputLocationPeriod = 600_000
	maxInputLocations   = 64
	maxPreferredCells   = 4
	maxNeighborCells    = 8
	// A smaller input costs too little to influence a placement.
	minLocatedBytes = 1 << 20
	// A task with more than maxLocatedInputCount inputs is planned as if it fetched all such ones.
	maxLocatedInputCount = 16
	// A cell is expected to unpack unpackedBytesPerMillisecond. An entry counts as at least 4 KiB, so that is 10,000 files a second.
	unpackedBytesPerMillisecond = 40_000
	// copiedBytesPerMillisecond applies to an input of which the cell is a replica.
	copiedBytesPerMillisecond = 100_000
)

// inputLocations estimates which cells have cached an artifact, from where its tasks have recently
// started. A wrong estimate only makes a job late, which a longer reservation then covers.
type inputLocations struct {
	current, previous map[artifactKey][]inputLocation
	periodEnd         int64
}

type artifactKey struct {
	tenant, name string
	sizeBytes    int64
}

type inputLocation struct {
	cell string
	// readyAt is when the first task there was expected to have it.
	readyAt int64
}

// findLocations returns the locations of an input, the newest last.
func (l *inputLocations) findLocations(tenant string, input *ledgerpb.Input) []inputLocation {
	key := artifactKey{tenant, input.Artifact, input.SizeBytes}
	if locations, isCurrent := l.current[key]; isCurrent {
		return locations
	}
	return l.previous[key]
}

func (l *inputLocations) observeTask(now int64, old, task *ledgerpb.Task) {
	if !ledger.IsStarted(task) || len(task.Spec.Inputs) == 0 || task.Epoch == old.GetEpoch() {
		return
	}
	if now >= l.periodEnd {
		l.previous = l.current
		if now >= l.periodEnd+inputLocationPeriod {
			l.previous = nil
		}
		l.current, l.periodEnd = map[artifactKey][]inputLocation{}, now+inputLocationPeriod
	}
	for _, input := range task.Spec.Inputs {
		if input.Artifact == "" || getStagedBytes(input) < minLocatedBytes {
			continue
		}
		locations, location := l.findLocations(task.Tenant, input), inputLocation{task.Cell, task.WorkTime}
		if index := findLocation(locations, task.Cell); index >= 0 {
			location = locations[index]
			locations = slices.Delete(locations, index, index+1)
		}
		locations = append(locations, location)
		l.current[artifactKey{task.Tenant, input.Artifact, input.SizeBytes}] = locations[max(0, len(locations)-maxInputLocations):]
	}
}

func findLocation(locations []inputLocation, cell string) int {
	return slices.IndexFunc(locations, func(location inputLocation) bool { return location.cell == cell })
}

// getStagedBytes returns what a cell without the input must fetch and unpack.
func getStagedBytes(input *ledgerpb.Input) int64 {
	return input.GetSizeBytes() + input.GetUnpackedBytes()
}

// inputCost is what a cell must do before it has a task's inputs.
type inputCost struct {
	// fetches has one element for each source.
	fetches                    []fetch
	copiedBytes, unpackedBytes int64
	// readyAt is when the cell has those that it has cached, or is staging for another task.
	readyAt int64
}

// fetch is the bytes that a cell receives from the cells of one platform. source is nil if the shard does not know it.
type fetch struct {
	source    *Platform
	byteCount int64
}

func (c *inputCost) addFetch(source *Platform, byteCount int64) {
	if index := slices.IndexFunc(c.fetches, func(other fetch) bool { return other.source == source }); index >= 0 {
		c.fetches[index].byteCount += byteCount
	} else if byteCount > 0 {
		c.fetches = append(c.fetches, fetch{source, byteCount})
	}
}

// findInputObject returns the object that stores an input, or nil if another shard has it.
func (m *Manager) findInputObject(tenant string, input *ledgerpb.Input) *ledgerpb.Object {
	if input.Artifact != "" {
		return m.state.FindArtifact(tenant, input.Artifact)
	}
	return m.state.Object(input.TaskId)
}

// findSource returns the platform from which a cell of target fetches object, or nil. That is its own,
// or else one with two copies, which spares the producer's link. object may be nil.
func (m *Manager) findSource(object *ledgerpb.Object, target *Platform) (source *Platform) {
	var previous *Platform
	for _, replica := range object.GetReplicas() {
		if !m.state.HasCopy(replica) {
			continue
		}
		platform := m.FindPlatformOf(replica.Cell)
		if platform == target {
			return target
		}
		if source == nil || platform == previous {
			source = platform
		}
		previous = platform
	}
	return source
}

func (m *Manager) measureInputs(tenant string, inputs []*ledgerpb.Input, cellName string) (cost inputCost) {
	if len(inputs) == 0 {
		return cost
	}
	target := m.FindPlatformOf(cellName)
	for _, input := range inputs {
		if getStagedBytes(input) < minLocatedBytes && len(inputs) > maxLocatedInputCount {
			cost.addFetch(nil, input.SizeBytes)
			cost.unpackedBytes += input.UnpackedBytes
			continue
		}
		var locations []inputLocation
		if input.Artifact != "" {
			locations = m.inputLocations.findLocations(tenant, input)
		}
		if index := findLocation(locations, cellName); index >= 0 {
			cost.readyAt = max(cost.readyAt, locations[index].readyAt)
			continue
		}
		cost.unpackedBytes += input.UnpackedBytes
		switch object := m.findInputObject(tenant, input); {
		case m.state.HasCopy(ledger.FindReplica(object, cellName)):
			cost.copiedBytes += input.SizeBytes
		case slices.ContainsFunc(locations, func(location inputLocation) bool { return m.FindPlatformOf(location.cell) == target }):
			cost.addFetch(target, input.SizeBytes)
		default:
			cost.addFetch(m.findSource(object, target), input.SizeBytes)
		}
	}
	return cost
}

// EstimateStagingTime returns the milliseconds that cell needs to receive the task's
// checkpoint, and to receive and unpack its inputs, before a new instance can start there.
func (m *Manager) EstimateStagingTime(task *ledgerpb.Task, cell *ledger.Cell) int64 {
	transferTime, unpackingTime := m.EstimateStagingSteps(task, cell)
	return transferTime + unpackingTime
}

// EstimateStagingSteps returns the two parts of EstimateStagingTime.
func (m *Manager) EstimateStagingSteps(task *ledgerpb.Task, cell *ledger.Cell) (transferTime, unpackingTime int64) {
	name := cell.Name
	if ledger.IsStarted(task) && task.Cell == name {
		return 0, 0
	}
	cost, resumePoint := m.measureInputs(task.Tenant, task.Spec.Inputs, name), ledger.GetResumePoint(task)
	if content := resumePoint.GetContent(); ledger.HasData(content) && ledger.FindHeldCheckpoint(task, m.state.Object(task.Id), name) != resumePoint {
		transferTime = m.EstimateTransferTime(name, lifecycle.GetContentBytes(content))
	}
	for _, fetch := range cost.fetches {
		transferTime += findRoute(m.state.Time(), fetch.source, m.FindPlatformOf(name)).estimateTime(fetch.byteCount)
	}
	copyTime := min(cost.copiedBytes/copiedBytesPerMillisecond, m.EstimateTransferTime(name, cost.copiedBytes))
	return max(0, cost.readyAt-m.state.Time()) + min(transferTime, maxTransferTime) + copyTime, cost.unpackedBytes / unpackedBytesPerMillisecond
}

// findLargestInput returns nil if the task has no input with data.
func findLargestInput(task *ledgerpb.Task) (largest *ledgerpb.Input) {
	for _, input := range task.Spec.Inputs {
		if getStagedBytes(input) > getStagedBytes(largest) {
			largest = input
		}
	}
	return largest
}

// ListCellsWithInputs returns some cells that hold the task's largest input or have probably cached it, and then some that share a platform with a holder.
func (m *Manager) ListCellsWithInputs(task *ledgerpb.Task) (names []string) {
	largest := findLargestInput(task)
	if largest == nil || getStagedBytes(largest) < minLocatedBytes && largest.Task == "" {
		return nil
	}
	var platforms []*Platform
	// The producer's own platform is first among the replicas, and has the busiest link.
	for _, replica := range slices.Backward(m.findInputObject(task.Tenant, largest).GetReplicas()) {
		if m.state.HasCopy(replica) {
			names, platforms = append(names, replica.Cell), append(platforms, m.FindPlatformOf(replica.Cell))
		}
	}
	locations := m.inputLocations.findLocations(task.Tenant, largest)
	for _, location := range slices.Backward(locations[max(0, len(locations)-maxPreferredCells):]) {
		names = append(names, location.cell)
	}
	for _, platform := range slices.Compact(platforms) {
		for index := range uint64(min(len(platform.Cells), maxNeighborCells)) {
			if name := platform.Cells[(HashID(task.Id)+index)%uint64(len(platform.Cells))].Name; !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}
