package ledger_test

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func TestLinkPlanAnswersUntilItIsReverted(t *testing.T) {
	t.Parallel()
	state := ledger.NewState()
	setting := ledger.NewLinkPlanSetting(&ledgerpb.LinkPlan{Platform: "p0", GroundLink: []*ledgerpb.LinkStep{
		{Start: 10}, {Start: 15}, {Start: 20, BitsPerSecond: 8}, {Start: 25, BitsPerSecond: 16}, {Start: 30},
	}})
	setting.Revision = 1
	change, err := state.Apply(&ledgerpb.Transaction{Sequence: 1, Settings: []*ledgerpb.Setting{setting}})
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []struct{ now, start, end, contact int64 }{
		{9, 10, 20, 9}, {10, 10, 20, 20}, {19, 10, 20, 20}, {20, 30, timeline.Forever, 20}, {99, 30, timeline.Forever, timeline.Forever},
	} {
		start, end, ok := state.GetNextGap("p0", expected.now)
		contact, isInContact := state.GetNextContact("p0", expected.now), state.IsInPlannedContact("p0", expected.now)
		if !ok || start != expected.start || end != expected.end || contact != expected.contact || isInContact != (contact == expected.now) {
			t.Errorf("gap = [%d, %d), next contact = %d, isInContact = %t, expected %+v", start, end, contact, isInContact, expected)
		}
	}
	state.Revert(change)
	if _, _, ok := state.GetNextGap("p0", 12); ok || !state.IsInPlannedContact("p0", 12) {
		t.Error("the reverted plan still has a gap at time 12")
	}
}

func TestSubtractContactTimeSkipsGaps(t *testing.T) {
	t.Parallel()
	steps := []*ledgerpb.LinkStep{{Start: 10}, {Start: 20, BitsPerSecond: 8}, {Start: 25, BitsPerSecond: 16}, {Start: 30}}
	for _, test := range []struct{ end, duration, expected int64 }{{8, 3, 5}, {15, 3, 7}, {28, 8, 20}, {28, 9, 9}, {40, 2, 38}, {40, 21, 9}} {
		if actual := ledger.SubtractContactTime(steps, test.end, test.duration); actual != test.expected {
			t.Errorf("start = %d for end=%d and duration=%d, expected %d", actual, test.end, test.duration, test.expected)
		}
	}
}
