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
