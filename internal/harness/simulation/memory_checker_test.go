package simulation

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCheckerDistinguishesACutFromAFutileEviction(t *testing.T) {
	const power, reservationEnd, windowStart, windowEnd = 450_000, 5_000, 6_000, 9_000
	for name, test := range map[string]struct {
		reason   umbrav1.ReasonCode
		isFutile bool
	}{
		"cut":    {umbrav1.ReasonCode_REASON_CODE_LIMIT_REDUCED, false},
		"window": {umbrav1.ReasonCode_REASON_CODE_PREEMPTED, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(world.New(1, nil), Counters{}, 3)
			l := newLedgerChecker(&group{cluster: c}, nil)
			cause := &ledgerpb.Decision{Reason: umbrav1.ReasonCode_REASON_CODE_PREEMPTED, Resource: umbrav1.Resource_RESOURCE_MEMORY}
			old := &ledgerpb.Task{
				Id: 1, RequestId: "job", Status: ledgerpb.Status_STATUS_STARTED, Cell: "p0-c0", Spec: &ledgerpb.Spec{ForbidSuspension: true},
				Decision: cause, Eviction: &ledgerpb.Eviction{BeneficiaryId: 2, TakesFootprint: true}, Reservation: []*ledgerpb.Segment{{End: reservationEnd, Power: power}},
			}
			l.taskIDs[old.RequestId], l.revisions[old.Id], l.liveTasks[old.Id] = old.Id, []*ledgerpb.Task{old}, old
			l.liveTasks[2] = &ledgerpb.Task{Id: 2, Cell: old.Cell, Reservation: []*ledgerpb.Segment{{Start: windowStart, End: windowEnd, Power: power}}}
			l.cells[old.Cell] = &ledgerpb.Cell{Name: old.Cell, Limits: []*ledgerpb.LimitStep{{Start: -1, Power: safetyShare + power}}}

			l.checkPreemptions(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{{
				Id: old.Id, RequestId: old.RequestId, Status: old.Status, Cell: old.Cell, Spec: old.Spec,
				Decision: old.Decision, Phase: ledgerpb.Phase_PHASE_STOPPING, Eviction: &ledgerpb.Eviction{Reason: test.reason, Resource: cause.Resource, TakesFootprint: true},
			}}})
			l.checkPreemptions(&ledgerpb.Transaction{})

			if err := c.Err(); (err != nil) != test.isFutile {
				t.Errorf("violation = %v, expected a violation: %t", err, test.isFutile)
			}
		})
	}
}
