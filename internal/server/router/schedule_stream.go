package router

import (
	"math"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// scheduleStream turns the ledger's tasks into those that an agent receives.
type scheduleStream struct {
	shard.SessionStream
	// openTask is Config.OpenScheduledTask.
	openTask func(*ledgerpb.Task) (*ledgerpb.Task, error)
	// specs is nil if the agent runs 0.1.0, and needs every spec in every update.
	specs *agentpb.SpecCache
}

func (s scheduleStream) Send(response *agentpb.SessionResponse) (err error) {
	for _, update := range response.Updates {
		for index := 0; s.openTask != nil && index < len(update.Tasks); index++ {
			if update.Tasks[index], err = s.openTask(update.Tasks[index]); err != nil {
				return err
			}
		}
		if s.specs != nil {
			s.specs.Omit(update)
			continue
		}
		for index, task := range update.Tasks {
			update.Tasks[index] = declareOverrunLimit(declareCheckpointMode(task))
		}
	}
	return s.SessionStream.Send(response)
}

// declareCheckpointMode returns task with its mode in its env. An agent of 0.1.0 looks
// nowhere else, and would resume a program in explicit mode from arbitrary files.
func declareCheckpointMode(task *ledgerpb.Task) *ledgerpb.Task {
	for value, mode := range ledger.CheckpointModes {
		if mode == task.Spec.GetCheckpointMode() {
			spec := proto.CloneOf(task.Spec)
			proto.Merge(spec.Exec, &umbrav1.ExecJob{Env: map[string]string{ledger.CheckpointModeVariable: value}})
			return ledger.ReplaceSpec(task, spec)
		}
	}
	return task
}

// declareOverrunLimit returns task with a max_duration that only its deadline can precede, if it may overrun.
// An agent of 0.1.0 ignores Spec.MayOverrun, and multiplies Spec.MaxDuration by Spec.Power.
func declareOverrunLimit(task *ledgerpb.Task) *ledgerpb.Task {
	if !task.Spec.GetMayOverrun() {
		return task
	}
	spec := proto.CloneOf(task.Spec)
	spec.MaxDuration = max(spec.MaxDuration, min(spec.Deadline-task.SubmittedAt, math.MaxInt64/max(spec.Power, 1)))
	return ledger.ReplaceSpec(task, spec)
}
