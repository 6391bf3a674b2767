package ledger

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// CountOutputsAhead returns how many of its outputs a job would produce again if it resumed from checkpoint, which may be nil.
func CountOutputsAhead(checkpoint *ledgerpb.Checkpoint) uint64 {
	if len(checkpoint.GetContent().GetStateTree()) == 0 {
		return checkpoint.GetOutputCount()
	}
	if checkpoint.StateEpoch != 0 { // An earlier release kept no count, but marked a state tree that repeats its predecessor's.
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
	if task.HasJobEnded && (!IsStarted(task) || task.Epoch != old.GetEpoch()) {
		return fmt.Errorf("has_job_ended is set without the instance of epoch=%d: %w", old.GetEpoch(), ErrEpochMismatch)
	}
	if task.PendingStop != nil && (!IsStarted(task) || task.Epoch != old.GetEpoch() || task.HasJobEnded || task.Move != nil || len(task.Reservation) > 0) {
		return fmt.Errorf("pending_stop is set, but the instance of epoch=%d has ended, or has a move or a reservation: %w", old.GetEpoch(), ErrMalformed)
	}
	hasEnded := task.HasJobEnded || old.GetHasJobEnded() && task.Epoch == old.Epoch
	if hasEnded && (task.Move != nil || !IsAccepting(task.Decision.Outcome)) {
		return fmt.Errorf("a task whose job has ended has a move or outcome=%s: %w", task.Decision.Outcome, ErrMalformed)
	}
	return nil
}
