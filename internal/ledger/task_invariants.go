package ledger

import (
	"bytes"
	"fmt"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// checkTask checks the replacement of old, which is nil for a new task, by task.
func (s *State) checkTask(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) error {
	old, err := s.findPredecessor(transaction, old, task)
	if err != nil {
		return err
	}
	if err := s.checkIdentity(transaction, old, task); err != nil {
		return err
	}
	if task.Status == ledgerpb.Status_STATUS_FORWARDED {
		if old != nil {
			return fmt.Errorf("a decided task cannot change shards: %w", ErrMalformed)
		}
		return nil
	}
	if err := checkDecision(old, task); err != nil {
		return err
	}
	if err := findFirstError(s.checkPlacement(transaction, task), checkDecisionContent(transaction, old, task)); err != nil {
		return err
	}
	if err := findFirstError(s.checkEpoch(transaction, old, task), checkResult(old, task), s.checkFence(old, task), checkDispatch(transaction.Time, task), checkGrants(old, task), s.checkStage(transaction, old, task), checkPhase(old, task), s.checkAncestry(old, task)); err != nil {
		return err
	}
	// A reconciliation adopts versions of fenced epochs, so only their ancestry places them in the chain.
	if s.IsReconciling() && !IsStarted(old) && CompareVersions(task.Checkpoint.GetContent(), old.GetCheckpoint().GetContent()) > 0 {
		return nil
	}
	if s.PredatesRestore(task.Id) && !IsStarted(old) && isNewPoint(old, task) {
		return checkCheckpoint(transaction, old, task)
	}
	return findFirstError(checkCheckpoint(transaction, old, task), checkPoints(old, task))
}

func (s *State) checkIdentity(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) error {
	if task.Revision != old.GetRevision()+1 {
		return fmt.Errorf("revision=%d, current revision=%d: %w", task.Revision, old.GetRevision(), ErrVersionMismatch)
	}
	if old == nil {
		if task.Id != transaction.Sequence || s.FindTask(task.Tenant, task.RequestId) != nil {
			return fmt.Errorf("new task has a used id or request_id=%q: %w", task.RequestId, ErrMalformed)
		}
	} else if task.Tenant != old.Tenant || task.RequestId != old.RequestId {
		return fmt.Errorf("tenant or request_id changed: %w", ErrMalformed)
	}
	return nil
}

func checkDecision(old, task *ledgerpb.Task) error {
	previous, decision := old.GetDecision(), task.Decision
	if task.Spec == nil || task.Status == ledgerpb.Status_STATUS_UNSPECIFIED ||
		decision.GetOutcome() == umbrav1.Outcome_OUTCOME_UNSPECIFIED ||
		decision.Reason == umbrav1.ReasonCode_REASON_CODE_UNSPECIFIED {
		return fmt.Errorf("spec, status, outcome or reason is missing: %w", ErrMalformed)
	}
	isUnchanged := previous != nil && decision.Version == previous.Version && decision.Outcome == previous.Outcome &&
		decision.Reason == previous.Reason && decision.DecidedAt == previous.DecidedAt
	if !isUnchanged && decision.Version != previous.GetVersion()+1 {
		return fmt.Errorf("decision version=%d, current version=%d: %w",
			decision.Version, previous.GetVersion(), ErrVersionMismatch)
	}
	isRejected := task.Status == ledgerpb.Status_STATUS_REJECTED
	if isRejected != (decision.Outcome == umbrav1.Outcome_OUTCOME_REJECTED) ||
		(IsStarted(task) && !IsStarted(old) && !IsAccepting(decision.Outcome)) {
		return fmt.Errorf("status=%s contradicts outcome=%s: %w", task.Status, decision.Outcome, ErrMalformed)
	}
	return nil
}

func (s *State) checkPlacement(transaction *ledgerpb.Transaction, task *ledgerpb.Task) error {
	if IsFinished(task) {
		if len(task.Reservation) > 0 || task.Move != nil {
			return fmt.Errorf("a finished task holds a reservation or a move: %w", ErrMalformed)
		}
		return nil
	}
	if IsStarted(task) && task.Cell == "" {
		return fmt.Errorf("a started task has no cell: %w", ErrMalformed)
	}
	if move := task.Move; move != nil {
		if !IsStarted(task) || move.Target == task.Cell || move.TransferHeat < 0 {
			return fmt.Errorf("move to %q from %q with status=%s: %w", move.Target, task.Cell, task.Status, ErrMalformed)
		}
		if err := s.checkReservation(transaction, move.Target, move.Reservation); err != nil {
			return err
		}
	}
	return s.checkReservation(transaction, task.Cell, GetProfile(task))
}

func (s *State) checkReservation(transaction *ledgerpb.Transaction, cellName string, segments []*ledgerpb.Segment) error {
	if cellName == "" && len(segments) == 0 {
		return nil
	}
	if !s.hasCell(transaction, cellName) || len(segments) > MaxSegments {
		return fmt.Errorf("cell %q is unknown, or %d segments exceed %d: %w", cellName, len(segments), MaxSegments, ErrMalformed)
	}
	var previousEnd int64
	for index, segment := range segments {
		if segment.Start < previousEnd || segment.End <= segment.Start || segment.Power < 0 || segment.Heat < 0 {
			return fmt.Errorf("segment %d is empty, negative or out of order: %w", index, ErrMalformed)
		}
		previousEnd = segment.End
	}
	return nil
}

// GetNextEpoch returns the epoch that follows that of task, which may be nil.
func (s *State) GetNextEpoch(task *ledgerpb.Task) uint64 {
	if task.GetEpoch() == 0 {
		return s.policy.EpochFloor + 1
	}
	return GetSuccessorEpoch(task)
}

// checkEpoch requires a new epoch whenever an instance is created or fenced. A
// task that an exit finishes carries the epoch of the instance that reported it.
func (s *State) checkEpoch(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) error {
	wasStarted, expectedEpoch := IsStarted(old), old.GetEpoch()
	switch {
	case task.Status == ledgerpb.Status_STATUS_SUCCEEDED:
		if !wasStarted && !s.hasEvidenceOfSuccess(transaction, old, task) {
			return fmt.Errorf("succeeded without an instance: %w", ErrEpochMismatch)
		}
	case IsFinished(task):
		// The transaction may fence the instance before it finds that the task cannot go on.
		if wasStarted && task.Epoch > old.Epoch {
			expectedEpoch = GetSuccessorEpoch(old)
		}
	case IsAdoption(old, task):
		return nil
	case wasStarted != IsStarted(task), IsCollecting(task) && task.Cell != old.Cell:
		expectedEpoch = s.GetNextEpoch(old)
	case wasStarted && task.Cell != old.Cell:
		expectedEpoch = GetSuccessorEpoch(old)
		if task.Cell != old.Move.GetTarget() || !IsNewCheckpoint(old, task) && !isHandedOffAsPoint(old, task) {
			return fmt.Errorf("from %q to %q: %w", old.Cell, task.Cell, ErrUnverifiedTransfer)
		}
	case wasStarted && task.Epoch > old.Epoch:
		// A restart on the same cell.
		expectedEpoch = GetSuccessorEpoch(old)
	}
	if task.Epoch != expectedEpoch {
		return fmt.Errorf("epoch=%d, expected %d: %w", task.Epoch, expectedEpoch, ErrEpochMismatch)
	}
	return nil
}

// IsNewCheckpoint reports whether task has another acknowledged version than old, which may be nil.
func IsNewCheckpoint(old, task *ledgerpb.Task) bool {
	return CompareVersions(task.Checkpoint.GetContent(), old.GetCheckpoint().GetContent()) != 0
}

// ListsNewOutputs reports whether checkpoint lists as many outputs as it adds to previous, up to MaxListedOutputs.
func ListsNewOutputs(checkpoint, previous *ledgerpb.Checkpoint) bool {
	count, previousCount := checkpoint.GetOutputCount(), previous.GetOutputCount()
	return count >= previousCount && uint64(len(checkpoint.GetNewOutputs())) == min(count-previousCount, MaxListedOutputs)
}

// TrimNewOutputs removes from the NewOutputs of version, a mutable record, those that checkpoint, which may be nil, has committed.
func TrimNewOutputs(version, checkpoint *ledgerpb.Checkpoint) {
	if addedCount := version.OutputCount - checkpoint.GetOutputCount(); addedCount < uint64(len(version.NewOutputs)) {
		version.NewOutputs = version.NewOutputs[uint64(len(version.NewOutputs))-addedCount:]
	}
}

// checkCheckpoint is the fence: only the instance that holds the current epoch
// adds a checkpoint, and with it outputs.
func checkCheckpoint(transaction *ledgerpb.Transaction, old, task *ledgerpb.Task) error {
	previous, checkpoint := old.GetCheckpoint(), task.Checkpoint
	if !IsNewCheckpoint(old, task) {
		if checkpoint.GetOutputCount() != previous.GetOutputCount() {
			return fmt.Errorf("outputs changed without a checkpoint: %w", ErrMalformed)
		}
		return nil
	}
	content := checkpoint.GetContent()
	if (!IsStarted(old) || content.GetEpoch() != old.Epoch) && !isPointAcknowledged(old, task) {
		return fmt.Errorf("checkpoint epoch=%d, current epoch=%d: %w", content.GetEpoch(), old.GetEpoch(), ErrEpochMismatch)
	}
	if CompareVersions(content, previous.GetContent()) < 0 || !ListsNewOutputs(checkpoint, previous) {
		return fmt.Errorf("checkpoint sequence=%d output_count=%d after sequence=%d output_count=%d: %w",
			content.Sequence, checkpoint.OutputCount, previous.GetContent().GetSequence(), previous.GetOutputCount(), ErrVersionMismatch)
	}
	if !HasData(content) && HasData(previous.GetContent()) && !IsFinished(task) {
		return fmt.Errorf("a checkpoint without data replaces one with data: %w", ErrMalformed)
	}
	// A finished task needs its result, but no longer its state.
	needsState := !IsFinished(task) && len(content.StateTree) > 0
	if !needsState && len(content.ResultTree) == 0 {
		return nil
	}
	// checkCopies counts the copies of the object that stores the content.
	for _, object := range transaction.Objects {
		if object.Id == task.Id && !object.Deleted && CompareVersions(object.Content, content) == 0 &&
			(!needsState || bytes.Equal(object.Content.StateTree, content.StateTree)) && bytes.Equal(object.Content.ResultTree, content.ResultTree) {
			return nil
		}
	}
	return fmt.Errorf("no object stores checkpoint sequence=%d: %w", content.Sequence, ErrInsufficientCopies)
}
