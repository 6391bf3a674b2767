package schedule

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestPlatformsYieldToMoveOfOnlyCopy(t *testing.T) {
	tracker, cells := NewFlagTracker(), []*ledgerpb.Cell{{Name: "a", Platform: "p0"}, {Name: "b", Platform: "p1"}, {Name: "c", Platform: "p2"}}
	var old *ledgerpb.Task
	for attempt, step := range []struct{ chain, expected []string }{
		{[]string{"b"}, []string{"p0", "p1"}},
		{[]string{"c"}, []string{"p0", "p2"}},
		{[]string{"b", "c"}, []string{"p0"}},
		{nil, nil},
	} {
		task := &ledgerpb.Task{Id: 1, Cell: "a", Move: &ledgerpb.Move{
			Attempt: uint64(attempt + 1), Chain: step.chain, IsEvacuation: true,
		}}

		tracker.Observe(&ledger.Change{
			Transaction: &ledgerpb.Transaction{Cells: cells}, Tasks: []ledger.Replacement[ledgerpb.Task]{{Old: old, New: task}},
		}, func(string) {})

		actual := slices.DeleteFunc([]string{"p0", "p1", "p2"}, func(platform string) bool { return !tracker.MakeFlags(platform).PlatformEvacuating })
		if !slices.Equal(actual, step.expected) {
			t.Errorf("yielding platforms = %v with chain %v, expected %v", actual, step.chain, step.expected)
		}
		old = task
	}
}
