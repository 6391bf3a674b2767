package schedule

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAgentGetsEachPublicationThatChangesItsLimits(t *testing.T) {
	old := &ledgerpb.Cell{Limits: []*ledgerpb.LimitStep{{Start: 1, Power: 9}, {Start: 10, Power: 5}}}
	for name, test := range map[string]struct {
		limits    []*ledgerpb.LimitStep
		isVisible bool
	}{
		"repetition":              {[]*ledgerpb.LimitStep{{Start: 2, Power: 9}, {Start: 10, Power: 5}}, false},
		"repetition after a step": {[]*ledgerpb.LimitStep{{Start: 11, Power: 5}}, false},
		"early cut":               {[]*ledgerpb.LimitStep{{Start: 2, Power: 5}}, true},
		"deeper forecast cut":     {[]*ledgerpb.LimitStep{{Start: 2, Power: 9}, {Start: 10, Power: 4}}, true},
	} {
		if isVisible := isVisibleToAgent(old, &ledgerpb.Cell{Limits: test.limits}); isVisible != test.isVisible {
			t.Errorf("%s: isVisibleToAgent = %t", name, isVisible)
		}
	}
}

func TestAgentGetsEachChangeOfItsMaintenanceWindowsAndQuarantine(t *testing.T) {
	newCell := func(windows ...*ledgerpb.MaintenanceWindow) *ledgerpb.Cell {
		return &ledgerpb.Cell{MaintenanceWindows: windows}
	}
	window := &ledgerpb.MaintenanceWindow{Start: 10, End: 20}
	for name, test := range map[string]struct {
		old, cell *ledgerpb.Cell
		isVisible bool
	}{
		"new window":       {newCell(), newCell(window), true},
		"cancelled window": {newCell(window), newCell(), true},
		"longer window":    {newCell(window), newCell(&ledgerpb.MaintenanceWindow{Start: 10, End: 30}), true},
		"equal window":     {newCell(window), newCell(&ledgerpb.MaintenanceWindow{Start: 10, End: 20}), false},
		"quarantine":       {newCell(), &ledgerpb.Cell{Quarantine: &ledgerpb.Quarantine{ExpiresAt: 10}}, true},
	} {
		if isVisible := isVisibleToAgent(test.old, test.cell); isVisible != test.isVisible {
			t.Errorf("%s: isVisibleToAgent = %t", name, isVisible)
		}
	}
}
