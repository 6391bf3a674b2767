package schedule

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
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
}

// NewFlagTracker returns the tracker of an empty ledger.
func NewFlagTracker() *FlagTracker {
	return &FlagTracker{cellPlatforms: map[string]string{}, movePlatforms: map[uint64][]string{}, moveCounts: map[string]int{}}
}

// MakeFlags returns the flags of the platform's cells.
func (t *FlagTracker) MakeFlags(platform string) *agentpb.ScheduleFlags {
	return &agentpb.ScheduleFlags{PlatformEvacuating: t.moveCounts[platform] > 0}
}

// Observe calls notify for each platform whose flags change.
func (t *FlagTracker) Observe(change *ledger.Change, notify func(platform string)) {
	for _, cell := range change.Transaction.Cells {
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
	return len(task.GetMove().GetChain()) > 0 && task.Move.Reason == umbrav1.ReasonCode_REASON_CODE_CELL_EVACUATED
}
