package ledger

import (
	"errors"
	"fmt"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// ErrUnjustifiedEviction is the error of a transaction that ends an instance for a task which may not have its footprint.
var ErrUnjustifiedEviction = errors.New("eviction lacks a valid beneficiary")

// checkDiscard refuses to replace old by task if that stops a job to give its footprint to another task, unless
// that one is live, is placed on the job's cell, and outranks the job. Either may be nil. The change is installed.
// A job that forbids suspension is exempt, because it must also leave at the end of its profile.
func (s *State) checkDiscard(old, task *ledgerpb.Task) error {
	if s.isApplyingCommitted || !IsEvicted(task) || IsStopping(old) || task.Spec.ForbidSuspension || !claimsFootprint(task.Eviction) {
		return nil
	}
	id := task.Eviction.BeneficiaryId
	beneficiary := s.Task(id)
	switch {
	case beneficiary == nil:
		return fmt.Errorf("beneficiary_id=%d is not live: %w", id, ErrUnjustifiedEviction)
	case beneficiary.Cell != task.Cell && beneficiary.Move.GetTarget() != task.Cell && !slices.Contains(beneficiary.StorageCells, task.Cell):
		return fmt.Errorf("beneficiary_id=%d has no reservation on cell %q: %w", id, task.Cell, ErrUnjustifiedEviction)
	case old.Lease == nil && !task.Eviction.RevokesLoan && !Outranks(beneficiary, GetRank(beneficiary), task, GetRank(task)):
		return fmt.Errorf("beneficiary_id=%d has rank=%s, and the job has rank=%s: %w", id, GetRank(beneficiary), GetRank(task), ErrUnjustifiedEviction)
	}
	return nil
}

// claimsFootprint reports whether eviction is for another task's lack of anything but power and heat.
func claimsFootprint(eviction *ledgerpb.Eviction) bool {
	otherResources := []umbrav1.Resource{umbrav1.Resource_RESOURCE_UNSPECIFIED, umbrav1.Resource_RESOURCE_POWER, umbrav1.Resource_RESOURCE_HEAT}
	return eviction.Cause == ledgerpb.EvictionCause_EVICTION_CAUSE_PREEMPTION && !slices.Contains(otherResources, eviction.Resource)
}
