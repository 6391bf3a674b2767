package ledger

import (
	"slices"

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

// MinCheckpointPeriod bounds the transactions that one task causes without a further request, in milliseconds.
const MinCheckpointPeriod = 1_000

// GetCheckpointPeriod returns the time between two periodic checkpoints of the task, or 0 if it has no interval.
func GetCheckpointPeriod(task *ledgerpb.Task) int64 {
	if task.CheckpointInterval == 0 {
		return 0
	}
	return max(task.CheckpointInterval, MinCheckpointPeriod)
}

const (
	// ProcessFilesDirectory is where the state tree of a job with [HasProcessLayout] has its working directory.
	ProcessFilesDirectory = "files"
	// ImageOverheadBytes is what an image may hold beyond the job's memory_bytes.
	ImageOverheadBytes = 32 << 20
)

// HasProcessLayout reports whether the task was admitted in process mode. Its state tree keeps that layout if it has left the mode.
func HasProcessLayout(spec *ledgerpb.Spec) bool {
	return spec.GetCheckpointMode() == umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
}

// GetPresentMode is GetCheckpointMode, except for a task that an earlier release has taken out of process mode.
func GetPresentMode(task *ledgerpb.Task) umbrav1.CheckpointMode {
	if task.EngineFault.GetLeavesEngine() {
		return umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	}
	return GetCheckpointMode(task.Spec)
}

// CanSaveAtAnyTime reports whether the job can resume from states that it has not chosen.
func CanSaveAtAnyTime(task *ledgerpb.Task) bool {
	mode := GetPresentMode(task)
	return mode == umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC || mode == umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
}

// SavesOnStopSignal reports whether a move keeps the job's work only if the job has handled its stop signal.
func SavesOnStopSignal(task *ledgerpb.Task) bool {
	return task.Spec.StopSignal != "" && !CanSaveAtAnyTime(task)
}

// HasStopReserve reports whether the job may run beyond its duration, may not be suspended, and needs power for a grace period.
func HasStopReserve(spec *ledgerpb.Spec) bool {
	return spec.ForbidSuspension && spec.StopGracePeriod > 0 && (spec.MayOverrun || spec.MaxDuration > spec.Duration)
}

// GetCheckpointBytes returns the most data that the state tree of one of the job's checkpoints restores.
func GetCheckpointBytes(spec *ledgerpb.Spec) int64 {
	if HasProcessLayout(spec) {
		return spec.StateBytes + spec.MemoryBytes + ImageOverheadBytes
	}
	return spec.StateBytes
}

// CanRestoreImages reports whether a cell with the engine target, which may be nil, can restore what one with origin has saved.
func CanRestoreImages(target, origin *ledgerpb.Engine) bool {
	return HasCompatibleEngine(target, origin) && target.GetSystemDigest() == origin.SystemDigest
}

// HasCompatibleEngine is CanRestoreImages without the comparison of the system directories.
func HasCompatibleEngine(target, origin *ledgerpb.Engine) bool {
	if target.GetId() == origin.Id {
		return true
	}
	lacksFeature := func(feature string) bool {
		_, isPresent := slices.BinarySearch(target.CpuFeatures, feature)
		return !isPresent
	}
	return target.GetVersion() == origin.Version &&
		len(origin.Executables) > 0 && slices.Contains(target.GetExecutables(), origin.Executables[0]) && !slices.ContainsFunc(origin.CpuFeatures, lacksFeature)
}
