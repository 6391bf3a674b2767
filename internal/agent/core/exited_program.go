package core

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// ExitedProgram is an instance whose program has exited, and whose result is only in its directories.
// It lets another process capture that result. Its JSON form is stored.
type ExitedProgram struct {
	// Task has only the identity of the task and the instance, an empty Spec.Exec, and the fields of Spec that a capture reads.
	Task *ledgerpb.Task       `json:"task"`
	Exit *ledgerpb.ExitReport `json:"exit"`
	// LastSequence is that of the last capture that has begun.
	LastSequence           uint64            `json:"last_sequence"`
	Outputs                []*umbrav1.Output `json:"outputs"`
	OutputCount            uint64            `json:"output_count"`
	UnannouncedOutputCount int               `json:"unannounced_output_count"`
	// Ancestry is nil in the record of an earlier release.
	Ancestry *ledgerpb.Ancestry `json:"ancestry,omitempty"`
}

// FindExitedProgram returns the task's instance if its program has exited and its result is not captured, or nil.
func (c *Cell) FindExitedProgram(taskID uint64) *ExitedProgram {
	j := c.findJob(taskID)
	if j == nil || j.commit == nil || j.commit.isCaptured || j.commit.original != nil {
		return nil
	}
	return j.describeExitedProgram()
}

// describeExitedProgram returns nil unless the job is a program that has exited by itself.
func (j *job) describeExitedProgram() *ExitedProgram {
	if j.phase != phaseExited || !j.hasEnded || j.origin.Spec.Exec == nil {
		return nil
	}
	original := j.origin.Spec
	spec := &ledgerpb.Spec{
		Exec: &umbrav1.ExecJob{}, CheckpointMode: original.CheckpointMode, StateBytes: original.StateBytes, MemoryBytes: original.MemoryBytes,
		Inputs: original.Inputs, OutputPaths: original.OutputPaths, FailurePaths: original.FailurePaths,
	}
	return &ExitedProgram{
		Task: &ledgerpb.Task{Id: j.id, Tenant: j.origin.Tenant, RequestId: j.origin.RequestId, Epoch: j.epoch, FailedAttempts: j.origin.FailedAttempts, Restart: j.origin.Restart, Spec: spec},
		Exit: ledger.CopyMessage(j.exit), LastSequence: j.lastSequence, Ancestry: j.ancestry,
		Outputs: slices.Clip(j.outputs), OutputCount: j.outputCount, UnannouncedOutputCount: j.unannouncedOutputCount,
	}
}

// restoreExitedProgram recreates the instance that program describes.
func (j *job) restoreExitedProgram(program *ExitedProgram) {
	j.directoryOwner = program.Task
	j.instance = instance{
		phase: phaseExited, epoch: program.Task.Epoch, origin: program.Task, exit: program.Exit, hasEnded: true, lastSequence: program.LastSequence,
		outputs: program.Outputs, outputCount: program.OutputCount, unannouncedOutputCount: program.UnannouncedOutputCount,
		ancestry: program.Ancestry, commit: &commit{purpose: PurposeResult},
	}
}
