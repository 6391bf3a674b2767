package schedule

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// FlagTracker derives each platform's schedule flags from the changes that it observes.
type FlagTracker struct {
	cellPlatforms map[string]string
	// movePlatforms holds the platforms that yield to each evacuating task, and moveCounts their number by platform.
	movePlatforms map[uint64][]string
	moveCounts    map[string]int
	// silentCells holds each platform's unreachable cells. Flags share its slices, so those never change.
	silentCells map[string][]*agentpb.CellAddress
	gaps        gapTracker
}

// NewFlagTracker returns the tracker of an empty ledger.
func NewFlagTracker() *FlagTracker {
	return &FlagTracker{cellPlatforms: map[string]string{}, movePlatforms: map[uint64][]string{}, moveCounts: map[string]int{}, silentCells: map[string][]*agentpb.CellAddress{}}
}

// MakeFlags returns the flags of the platform's cells.
func (t *FlagTracker) MakeFlags(platform string) *agentpb.ScheduleFlags {
	return &agentpb.ScheduleFlags{PlatformEvacuating: t.moveCounts[platform] > 0, SilentCells: t.silentCells[platform], NextGapAt: t.gaps.getNextStart(platform)}
}

// Observe calls notify for each platform whose flags change.
func (t *FlagTracker) Observe(change *ledger.Change, notify func(platform string)) {
	t.gaps.observeChange(change, notify)
	for _, cell := range change.Transaction.Cells {
		t.observeLiveness(cell, notify)
		t.cellPlatforms[cell.Name] = cell.Platform
		if cell.Deleted {
			delete(t.cellPlatforms, cell.Name)
		}
	}
	for _, task := range change.Tasks {
		if task.Old.GetMove().GetAttempt() == task.New.GetMove().GetAttempt() {
			continue
		}
		if isEvacuating(task.Old) {
			for _, platform := range t.movePlatforms[task.Old.Id] {
				t.countMove(platform, -1, notify)
			}
			delete(t.movePlatforms, task.Old.Id)
		}
		if isEvacuating(task.New) {
			t.addMove(task.New, notify)
		}
	}
}

func (t *FlagTracker) observeLiveness(cell *ledgerpb.Cell, notify func(platform string)) {
	silentCells, address := t.silentCells[cell.Platform], cell.Agent.GetAddress()
	isCell := func(silent *agentpb.CellAddress) bool { return silent.Cell == cell.Name }
	index := slices.IndexFunc(silentCells, isCell)
	isSilent := cell.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && !cell.Deleted
	if index < 0 && !isSilent || index >= 0 && isSilent && silentCells[index].Address == address {
		return
	}
	silentCells = slices.DeleteFunc(slices.Clone(silentCells), isCell)
	if isSilent {
		silentCells = append(silentCells, &agentpb.CellAddress{Cell: cell.Name, Address: address})
	}
	t.silentCells[cell.Platform] = silentCells
	notify(cell.Platform)
}

// addMove counts the move on its source's platform. The only copy of a failing cell's
// state also takes the receiver's, since a backplane knows no priorities.
func (t *FlagTracker) addMove(task *ledgerpb.Task, notify func(platform string)) {
	platforms := []string{t.cellPlatforms[task.Cell]}
	if receiver := ledger.GetOnlyReceiver(task); receiver != "" {
		platforms = append(platforms, t.cellPlatforms[receiver])
	}
	t.movePlatforms[task.Id] = platforms
	for _, platform := range platforms {
		t.countMove(platform, 1, notify)
	}
}

func (t *FlagTracker) countMove(platform string, delta int, notify func(platform string)) {
	wasEvacuating := t.moveCounts[platform] > 0
	t.moveCounts[platform] += delta
	if wasEvacuating != (t.moveCounts[platform] > 0) {
		notify(platform)
	}
}

// isEvacuating reports whether the task, which may be nil, is copying its state off a failing or drained cell.
func isEvacuating(task *ledgerpb.Task) bool {
	return len(task.GetMove().GetChain()) > 0 && task.Move.IsEvacuation
}
