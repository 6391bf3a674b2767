package router

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOldAgentGetsAMaxDurationThatReachesTheDeadline(t *testing.T) {
	for expected, spec := range map[int64]*ledgerpb.Spec{
		3:         {Power: 1, MaxDuration: 3, Deadline: 100},
		90:        {Power: 1, MaxDuration: 3, Deadline: 100, MayOverrun: true},
		1<<33 - 1: {Power: 1 << 30, MaxDuration: 3, Deadline: 1 << 40, MayOverrun: true},
	} {
		update := &agentpb.ScheduleUpdate{Tasks: []*ledgerpb.Task{{SubmittedAt: 10, Spec: spec}}}

		err := scheduleStream{SessionStream: discardingSession{}}.Send(&agentpb.SessionResponse{Updates: []*agentpb.ScheduleUpdate{update}})

		if actual := update.Tasks[0].Spec.MaxDuration; err != nil || actual != expected || spec.MaxDuration != 3 {
			t.Errorf("max_duration = %d, stored = %d, error = %v, expected %d in a copy", actual, spec.MaxDuration, err, expected)
		}
	}
}
