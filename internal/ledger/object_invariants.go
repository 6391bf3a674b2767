package ledger

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// checkObject checks the replacement of old, which is nil for a new object, by object.
func (s *State) checkObject(transaction *ledgerpb.Transaction, old, object *ledgerpb.Object) error {
	if object.Deleted {
		if old == nil {
			return fmt.Errorf("deleted while absent: %w", ErrMalformed)
		}
		return nil
	}
	if old == nil && object.Name != "" && (object.Id != transaction.Sequence || s.FindArtifact(object.Tenant, object.Name) != nil) {
		return fmt.Errorf("new artifact has a used id or name=%q: %w", object.Name, ErrMalformed)
	}
	if old != nil && (object.Tenant != old.Tenant || object.Name != old.Name) {
		return fmt.Errorf("tenant or name changed: %w", ErrMalformed)
	}
	if CompareVersions(object.Content, old.GetContent()) < 0 {
		return fmt.Errorf("content precedes the acknowledged version: %w", ErrVersionMismatch)
	}
	if hasDuplicate(object.Replicas, (*ledgerpb.Replica).GetCell) {
		return fmt.Errorf("a cell has two replicas: %w", ErrMalformed)
	}
	for _, replica := range object.Replicas {
		if !s.hasCell(transaction, replica.Cell) {
			return fmt.Errorf("replica cell %q is unknown: %w", replica.Cell, ErrMalformed)
		}
	}
	return nil
}

// checkCopies requires enough verified copies when a version is acknowledged
// and when a copy is released. It runs after the change is installed.
func (s *State) checkCopies(change *Change, replacement Replacement[ledgerpb.Object]) error {
	old, object := replacement.Old, replacement.New
	if object == nil {
		if HasData(s.tasks.peek(old.Id).GetCheckpoint().GetContent()) {
			return fmt.Errorf("object %d is deleted while its task is unfinished: %w", old.Id, ErrInsufficientCopies)
		}
		return nil
	}
	isNewVersion := CompareVersions(object.Content, old.GetContent()) > 0
	if isNewVersion && !s.IsReconciling() && !s.HasRequiredCopies(object, object.Replicas, findSourceCell(change, object.Id)) {
		return fmt.Errorf("object %d: acknowledge sequence=%d: %w", object.Id, object.Content.Sequence, ErrInsufficientCopies)
	}
	for _, replica := range old.GetReplicas() {
		isReleased := s.HasCopy(replica) && FindReplica(object, replica.Cell).GetGrant() != replica.Grant
		if isReleased && !isNewVersion && !s.HasRequiredCopies(object, object.Replicas, "") {
			return fmt.Errorf("object %d: release the copy on %q: %w", object.Id, replica.Cell, ErrInsufficientCopies)
		}
	}
	for _, replica := range object.Replicas {
		if FindReplica(old, replica.Cell) != nil || replica.Verified {
			continue
		}
		cell := s.cells.Get(replica.Cell)
		// Even an empty replica is refused on a cell whose storage is overcommitted.
		if vacancy := cell.GetVacancy().Get(timeline.Storage); vacancy < 0 {
			shortfall := timeline.Shortfall{Resource: timeline.Storage, Requested: object.ReservedBytes, Available: vacancy + object.ReservedBytes}
			return describeShortfall(cell, change.Transaction.Time, shortfall)
		}
	}
	return nil
}

// findSourceCell returns the cell on which the task ran before the change, if the change replaces it.
func findSourceCell(change *Change, taskID uint64) string {
	for _, task := range change.Tasks {
		if task.Old.GetId() == taskID {
			return task.Old.Cell
		}
	}
	return ""
}
