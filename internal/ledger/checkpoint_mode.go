package ledger

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// CheckpointModeVariable, in a spec's environment, declares the states from which the job may resume.
const CheckpointModeVariable = "UMBRA_CHECKPOINTS"

// CheckpointModes maps each value of CheckpointModeVariable to its mode.
var CheckpointModes = map[string]umbrav1.CheckpointMode{
	"automatic": umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC,
	"explicit":  umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT,
	"process":   umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS,
}

// GetCheckpointMode returns the mode in effect for spec. It is unspecified only for a
// program that 0.1.0 accepted without a declaration, whose mode the exec driver infers.
func GetCheckpointMode(spec *ledgerpb.Spec) umbrav1.CheckpointMode {
	switch {
	case spec.GetExec() == nil:
		return umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
	case spec.CheckpointMode != umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED:
		return spec.CheckpointMode
	}
	return CheckpointModes[spec.Exec.Env[CheckpointModeVariable]]
}
