package replication

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// A location is remembered for one to two periods, in milliseconds. An agent keeps an unused input for longer.
	inputLocationPeriod = 600_000
	maxInputLocations   = 64
	maxPreferredCells   = 4
	// A smaller artifact costs too little to influence a placement.
	minLocatedBytes = 1 << 20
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
		if input.Artifact == "" || input.SizeBytes < minLocatedBytes {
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

// measureMissingInputs returns the bytes of the task's inputs that cell lacks, and when it has the others.
func (l *inputLocations) measureMissingInputs(task *ledgerpb.Task, cell string) (byteCount, readyAt int64) {
	for _, input := range task.Spec.Inputs {
		var locations []inputLocation
		if input.Artifact != "" && input.SizeBytes >= minLocatedBytes {
			locations = l.findLocations(task.Tenant, input)
		}
		if index := findLocation(locations, cell); index >= 0 {
			readyAt = max(readyAt, locations[index].readyAt)
		} else {
			byteCount += input.SizeBytes
		}
	}
	return byteCount, readyAt
}

// ListCellsWithInputs returns some cells that have probably cached the task's largest artifact.
func (m *Manager) ListCellsWithInputs(task *ledgerpb.Task) (names []string) {
	var largest *ledgerpb.Input
	for _, input := range task.Spec.Inputs {
		if input.Artifact != "" && input.SizeBytes >= max(minLocatedBytes, largest.GetSizeBytes()) {
			largest = input
		}
	}
	if largest == nil {
		return nil
	}
	locations := m.inputLocations.findLocations(task.Tenant, largest)
	for _, location := range slices.Backward(locations[max(0, len(locations)-maxPreferredCells):]) {
		names = append(names, location.cell)
	}
	return names
}
