package ledger

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// CountOutputsAhead returns how many of its outputs a finished task would produce again if it resumed from its checkpoint.
func CountOutputsAhead(finished *ledgerpb.Task) uint64 {
	checkpoint := finished.Checkpoint
	if len(checkpoint.GetContent().GetStateTree()) == 0 {
		return checkpoint.GetOutputCount()
	}
	// An earlier release kept no count, but set state_epoch if a state tree equals its predecessor's. A running
	// job's unchanged state covers its outputs. Only the result of a failure commits at or after finished_at.
	if checkpoint.StateEpoch != 0 && finished.Status == ledgerpb.Status_STATUS_FAILED && checkpoint.CommittedAt >= finished.FinishedAt {
		return uint64(len(checkpoint.NewOutputs))
	}
	return checkpoint.OutputsAheadCount
}

// checkResult requires that no job can resume behind its outputs, and that a job which has ended can deliver its result.
func checkResult(old, task *ledgerpb.Task) error {
	// CountOutputsAhead would refuse requeues that a release has committed.
	if count := GetResumePoint(task).GetOutputsAheadCount(); count > 0 && !IsFinished(task) {
		return fmt.Errorf("the resume point of an unfinished task has outputs_ahead_count=%d: %w", count, ErrMalformed)
	}
	if HasJobExited(task) && (!IsStarted(task) || task.Epoch != old.GetEpoch() && !IsCollecting(task) && !IsAdoption(old, task)) {
		return fmt.Errorf("PHASE_EXITED is set without the instance of epoch=%d: %w", old.GetEpoch(), ErrEpochMismatch)
	}
	hasEnded := HasJobExited(task) || HasJobExited(old) && task.Epoch == old.Epoch
	if hasEnded && (task.Move != nil || !IsAccepting(task.Decision.Outcome)) {
		return fmt.Errorf("a task whose job has ended has a move or outcome=%s: %w", task.Decision.Outcome, ErrMalformed)
	}
	return nil
}
