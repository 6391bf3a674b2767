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
	// A smaller input costs too little to influence a placement.
	minLocatedBytes = 1 << 20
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
	fetchedBytes, copiedBytes, unpackedBytes int64
	// readyAt is when the cell has those that it has cached, or is staging for another task.
	readyAt int64
}

func (m *Manager) measureInputs(task *ledgerpb.Task, cellName string) (cost inputCost) {
	for _, input := range task.Spec.Inputs {
		isLocated := getStagedBytes(input) >= minLocatedBytes
		var locations []inputLocation
		if isLocated && input.Artifact != "" {
			locations = m.inputLocations.findLocations(task.Tenant, input)
		}
		switch index := findLocation(locations, cellName); {
		case index >= 0:
			cost.readyAt = max(cost.readyAt, locations[index].readyAt)
		case isLocated && m.state.HasCopy(ledger.FindReplica(m.state.Object(input.TaskId), cellName)):
			cost.copiedBytes += input.SizeBytes
		default:
			cost.fetchedBytes += input.SizeBytes
			cost.unpackedBytes += input.UnpackedBytes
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
	cost, resumePoint := m.measureInputs(task, name), ledger.GetResumePoint(task)
	if content := resumePoint.GetContent(); ledger.HasData(content) && ledger.FindHeldCheckpoint(task, m.state.Object(task.Id), name) != resumePoint {
		cost.fetchedBytes += lifecycle.GetContentBytes(content)
	}
	copyTime := min(cost.copiedBytes/copiedBytesPerMillisecond, m.EstimateTransferTime(name, cost.copiedBytes))
	return max(0, cost.readyAt-m.state.Time()) + m.EstimateTransferTime(name, cost.fetchedBytes) + copyTime, cost.unpackedBytes / unpackedBytesPerMillisecond
}

// ListCellsWithInputs returns some cells that hold the task's largest input, or have probably cached it.
func (m *Manager) ListCellsWithInputs(task *ledgerpb.Task) (names []string) {
	var largest *ledgerpb.Input
	for _, input := range task.Spec.Inputs {
		if getStagedBytes(input) >= max(minLocatedBytes, getStagedBytes(largest)) {
			largest = input
		}
	}
	if largest == nil {
		return nil
	}
	for _, replica := range m.state.Object(largest.TaskId).GetReplicas() {
		if m.state.HasCopy(replica) {
			names = append(names, replica.Cell)
		}
	}
	locations := m.inputLocations.findLocations(task.Tenant, largest)
	for _, location := range slices.Backward(locations[max(0, len(locations)-maxPreferredCells):]) {
		names = append(names, location.cell)
	}
	return names
}
