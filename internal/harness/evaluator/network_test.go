package evaluator

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
)

func TestBackplaneGivesMoveNoPriorityOverFetch(t *testing.T) {
	backplane := &link{capacity: 90, free: 90}
	var flows []*flow
	for _, purpose := range []core.Purpose{core.PurposeHandoff, core.PurposePrecopy, core.PurposeFetch} {
		flows = append(flows, &flow{purpose: purpose, uses: []linkUse{{backplane, 1}}})
	}

	(&network{flows: flows}).reserveBackgroundShares()

	expectNear(t, "rate of the fetch", flows[2].rate, 30)
	expectNear(t, "rate left for the moves", backplane.free, 60)
}
