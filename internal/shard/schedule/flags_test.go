package schedule

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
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

func TestFlagsNameTheNextGapAndBringTheAddressesOfThePlatform(t *testing.T) {
	tracker, book := NewFlagTracker(), NewAddressBook()
	plan := ledger.NewLinkPlanSetting(&ledgerpb.LinkPlan{Platform: "p0", GroundLink: []*ledgerpb.LinkStep{{Start: 10}, {Start: 20, BitsPerSecond: 8}, {Start: 30}}})
	for _, step := range []struct {
		time, expectedGapAt int64
		settings            []ledger.Replacement[ledgerpb.Setting]
	}{
		{1, 10, []ledger.Replacement[ledgerpb.Setting]{{New: plan}}}, {19, 10, nil}, {20, 30, nil}, {5, 10, nil}, {6, 0, []ledger.Replacement[ledgerpb.Setting]{{Old: plan}}},
	} {
		notifiedGapAt := tracker.MakeFlags("p0").NextGapAt
		tracker.Observe(&ledger.Change{Transaction: &ledgerpb.Transaction{Time: step.time}, Settings: step.settings}, func(platform string) {
			notifiedGapAt = tracker.MakeFlags(platform).NextGapAt
		})
		if notifiedGapAt != step.expectedGapAt {
			t.Errorf("next_gap_at = %d at time %d, expected %d", notifiedGapAt, step.time, step.expectedGapAt)
		}
	}

	var cells []*ledgerpb.Cell
	for _, name := range []string{"p0-c0", "p0-c1", "p1-c0"} {
		cells = append(cells, &ledgerpb.Cell{Name: name, Platform: name[:2], Agent: &ledgerpb.Agent{Address: name}})
	}
	book.Observe(&ledger.Change{Transaction: &ledgerpb.Transaction{Cells: cells}})
	response := &agentpb.SessionResponse{Updates: []*agentpb.ScheduleUpdate{{Cell: "p0-c0", Flags: &agentpb.ScheduleFlags{NextGapAt: 10}}}}
	book.AddAddresses(response, &SentAddresses{})
	if len(response.Addresses) != 2 || response.Addresses[1].Address != "p0-c1" {
		t.Errorf("addresses = %v, expected those of p0", response.Addresses)
	}
}
