package preemption

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// VerifiesShortcuts makes each reconciliation panic unless its result is that of an exhaustive one. It changes no decision, and
// takes several times as long, so only tests set it, before their first planner runs; see journal/incremental-reconciliation.md.
var VerifiesShortcuts bool

// verifyShortcuts allots cell after transaction with and without shortcuts, and panics if the results differ.
func (c *Reconciler) verifyShortcuts(cell *ledger.Cell, transaction *ledgerpb.Transaction) {
	incremental, exhaustive := c.acquireBuffers(), c.acquireBuffers()
	defer c.releaseBuffers(incremental)
	defer c.releaseBuffers(exhaustive)
	c.state.RunReadOnly(func() {
		incremental.reset(c.state, cell, transaction)
		incremental.allotResources()
		exhaustive.reset(c.state, cell, transaction)
		exhaustive.isExhaustive, exhaustive.mayChangeFootprints = true, true
		exhaustive.allotResources()
	})
	for index, expected := range exhaustive.occupants {
		actual := occupant{rankedTask: expected.rankedTask, releaseAt: timeline.Forever, isUnchanged: true}
		if index < len(incremental.occupants) {
			actual = incremental.occupants[index]
		}
		if actual.isUnchanged {
			actual.profile = lifecycle.AppendGrants(nil, expected.task.Lease.GetSegments(), transaction.Time)
		}
		if actual.id != expected.id || actual.slack != expected.slack || actual.releaseAt != expected.releaseAt || actual.footprintClaim != expected.footprintClaim ||
			actual.powerClaim != expected.powerClaim || !slices.Equal(actual.profile, expected.profile) ||
			!incremental.mayChangeFootprints && !ledger.HasSuspendableLease(expected.task) {
			panic(fmt.Sprintf("reconciliation of cell %q at time=%d allots %+v to task %d, expected %+v", cell.Name, transaction.Time, actual, expected.task.Id, expected))
		}
	}
}
