package router

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

type discardingSession struct{ shard.SessionStream }

func (discardingSession) Send(*agentpb.SessionResponse) error { return nil }

func TestOldAgentFindsTheCheckpointModeInTheEnvironment(t *testing.T) {
	for mode, expected := range map[umbrav1.CheckpointMode]string{
		umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED: "",
		umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT:    "explicit",
		umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC:   "automatic",
	} {
		stored := &ledgerpb.Task{Spec: &ledgerpb.Spec{Exec: &umbrav1.ExecJob{}, CheckpointMode: mode}}
		update := &agentpb.ScheduleUpdate{Tasks: []*ledgerpb.Task{stored}}

		err := scheduleStream{SessionStream: discardingSession{}}.Send(&agentpb.SessionResponse{Updates: []*agentpb.ScheduleUpdate{update}})

		if actual := update.Tasks[0].Spec.Exec.Env[ledger.CheckpointModeVariable]; err != nil || actual != expected || stored.Spec.Exec.Env != nil {
			t.Errorf("%s: variable = %q, stored env = %v, error = %v, expected %q in a copy", mode, actual, stored.Spec.Exec.Env, err, expected)
		}
	}
}
