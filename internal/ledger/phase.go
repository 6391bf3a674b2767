package ledger

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The phases of a task.
const (
	PhaseWaiting  = ledgerpb.Phase_PHASE_WAITING
	PhaseReserved = ledgerpb.Phase_PHASE_RESERVED
	PhaseActive   = ledgerpb.Phase_PHASE_ACTIVE
	PhaseSaving   = ledgerpb.Phase_PHASE_SAVING
	PhaseStopping = ledgerpb.Phase_PHASE_STOPPING
	PhaseExited   = ledgerpb.Phase_PHASE_EXITED
	PhaseFinished = ledgerpb.Phase_PHASE_FINISHED
)

// phaseSuccessors lists the phases that may follow each phase under the same epoch, and under a new one. Any task may finish.
var phaseSuccessors = [PhaseFinished + 1]struct{ inSameEpoch, inNewEpoch []ledgerpb.Phase }{
	PhaseWaiting: {
		inSameEpoch: []ledgerpb.Phase{PhaseWaiting, PhaseReserved},
		inNewEpoch:  []ledgerpb.Phase{PhaseActive, PhaseExited},
	},
	PhaseReserved: {
		inSameEpoch: []ledgerpb.Phase{PhaseWaiting, PhaseReserved},
		inNewEpoch:  []ledgerpb.Phase{PhaseActive, PhaseExited},
	},
	PhaseActive: {
		inSameEpoch: []ledgerpb.Phase{PhaseActive, PhaseSaving, PhaseStopping, PhaseExited},
		inNewEpoch:  []ledgerpb.Phase{PhaseWaiting, PhaseReserved, PhaseActive, PhaseExited},
	},
	PhaseSaving: {
		inSameEpoch: []ledgerpb.Phase{PhaseActive, PhaseSaving, PhaseStopping, PhaseExited},
		inNewEpoch:  []ledgerpb.Phase{PhaseWaiting, PhaseReserved, PhaseActive, PhaseExited},
	},
	PhaseStopping: {
		inSameEpoch: []ledgerpb.Phase{PhaseActive, PhaseStopping, PhaseExited},
		inNewEpoch:  []ledgerpb.Phase{PhaseWaiting, PhaseReserved, PhaseActive, PhaseExited},
	},
	PhaseExited: {
		inSameEpoch: []ledgerpb.Phase{PhaseExited},
		inNewEpoch:  []ledgerpb.Phase{PhaseWaiting, PhaseReserved, PhaseActive, PhaseExited},
	},
}

// HasJobExited reports whether the job of task, which may be nil, has exited, and its result is still being stored.
func HasJobExited(task *ledgerpb.Task) bool { return task.GetPhase() == PhaseExited }

// IsStopping reports whether the next decision of task, which may be nil, awaits a StopReport.
func IsStopping(task *ledgerpb.Task) bool { return task.GetPhase() == PhaseStopping }

// ComputePhase returns the only phase that agrees with the rest of the task's record.
func ComputePhase(task *ledgerpb.Task) ledgerpb.Phase {
	switch {
	case IsFinished(task):
		return PhaseFinished
	case HasAdvanceReservation(task):
		return PhaseReserved
	case !IsStarted(task):
		return PhaseWaiting
	case task.Move != nil:
		return PhaseSaving
	case HasJobExited(task), IsStopping(task) && task.Eviction != nil && len(GetProfile(task)) == 0:
		return task.Phase
	}
	return PhaseActive
}

// checkPhase checks the transition from old, which is nil for a new task and finished for a requeued one, to task.
func checkPhase(old, task *ledgerpb.Task) error {
	previous, phase := PhaseWaiting, ComputePhase(task)
	if task.Phase != phase && task.Phase != ledgerpb.Phase_PHASE_UNSPECIFIED {
		return fmt.Errorf("phase=%s, but the status, profile, move and eviction require %s: %w", task.Phase, phase, ErrMalformed)
	}
	if phase == PhaseFinished {
		return nil
	}
	if old != nil && !IsFinished(old) {
		previous = ComputePhase(old)
	}
	successors := phaseSuccessors[previous].inSameEpoch
	if task.Epoch != old.GetEpoch() {
		successors = phaseSuccessors[previous].inNewEpoch
	}
	if !slices.Contains(successors, phase) {
		return fmt.Errorf("%s of epoch=%d cannot follow %s of epoch=%d: %w", phase, task.Epoch, previous, old.GetEpoch(), ErrMalformed)
	}
	if task.Lease != nil && (!IsStarted(task) || phase == PhaseExited || len(task.Reservation) > 0) {
		return fmt.Errorf("a lease in %s, or beside a reservation: %w", phase, ErrMalformed)
	}
	return checkEviction(task)
}

// checkEviction requires that an eviction has a cause.
func checkEviction(task *ledgerpb.Task) error {
	if eviction := task.Eviction; eviction != nil && (eviction.Cause == ledgerpb.EvictionCause_EVICTION_CAUSE_UNSPECIFIED || HasJobExited(task)) {
		return fmt.Errorf("an eviction with cause=%s in %s: %w", eviction.Cause, task.Phase, ErrMalformed)
	}
	return nil
}

// HasScheduledEviction reports whether the task's instance keeps its footprint only until Eviction.ReleaseAt, when a reserved window takes it.
func HasScheduledEviction(task *ledgerpb.Task) bool {
	return task.GetEviction().GetTakesFootprint() && IsStarted(task) && !IsStopping(task)
}

// IsEvicted reports whether task, which may be nil, is stopping to leave its cell. The agent then ends the instance
// by itself, unless the job has exited. Such a job regains its storage and its slot, which may overcommit both.
func IsEvicted(task *ledgerpb.Task) bool {
	return IsStopping(task) && task.Eviction.GetTakesFootprint()
}
