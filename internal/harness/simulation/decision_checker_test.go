package simulation

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCheckerFindsAnUntrueDecision(t *testing.T) {
	const accepted, deferred = umbrav1.Outcome_OUTCOME_ACCEPTED, umbrav1.Outcome_OUTCOME_DEFERRED
	newTask := func(version uint64, outcome umbrav1.Outcome, segment *ledgerpb.Segment) *ledgerpb.Task {
		return &ledgerpb.Task{
			Spec: &ledgerpb.Spec{Power: 10, Duration: 20_000}, Status: ledgerpb.Status_STATUS_STARTED, Phase: ledgerpb.Phase_PHASE_ACTIVE, Reservation: []*ledgerpb.Segment{segment},
			Decision: &ledgerpb.Decision{Version: version, Outcome: outcome, Reason: umbrav1.ReasonCode_REASON_CODE_WITHIN_BUDGET},
		}
	}
	whole := &ledgerpb.Segment{End: 20_000, Power: 10}
	for name, test := range map[string]struct {
		task        *ledgerpb.Task
		isViolation bool
	}{
		"unchanged":              {newTask(1, accepted, whole), false},
		"restated":               {newTask(2, accepted, whole), false},
		"deferred within budget": {newTask(2, deferred, whole), true},
		"silently postponed":     {newTask(1, accepted, &ledgerpb.Segment{Start: 9_000, End: 29_000, Power: 10}), true},
		"unlisted throttling":    {newTask(2, accepted, &ledgerpb.Segment{End: 40_000, Power: 5}), true},
		"unlisted short window":  {newTask(2, accepted, &ledgerpb.Segment{End: 5_000, Power: 10}), true},
	} {
		t.Run(name, func(t *testing.T) {
			checker := newContentionFixture().shard
			checker.time = 0

			checker.checkDecisionContent(newTask(1, accepted, whole), test.task)

			expectViolation(t, checker, test.isViolation)
		})
	}
}
