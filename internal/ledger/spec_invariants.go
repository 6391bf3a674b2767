package ledger

import (
	"fmt"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// MaxExtensionDelay is the milliseconds after the end of its profile within which a job that forbids suspension may
// still get an extension. The job asks for one only when it has done its work, so this covers a round trip to its cell.
const MaxExtensionDelay = 2_000

// IsInterrupted reports whether the job of old, which may be nil, has run and then lost its power although it forbids
// suspension. That instance never gets power again. task is old or its next revision, and tells whether the job has run.
func IsInterrupted(now int64, old, task *ledgerpb.Task) bool {
	if !IsStarted(old) || !old.Spec.ForbidSuspension || HasJobExited(old) || old.Epoch != task.Epoch {
		return false
	}
	segments := GetProfile(old)
	hasLostPower := len(segments) == 0 || segments[len(segments)-1].End+MaxExtensionDelay < now
	return hasLostPower && EstimateWorkDone(task, now) > GetResumePoint(task).GetWorkDone()
}

// checkSpec refuses to replace old by task if that would run the job where, when or how its spec forbids. Either may be nil.
// The change is installed. Earlier releases committed such records, so only new transactions are checked.
func (s *State) checkSpec(now int64, old, task *ledgerpb.Task) error {
	if task == nil || s.isApplyingCommitted {
		return nil
	}
	return findFirstError(s.checkHosts(old, task), s.checkDependencies(old, task), checkContinuity(now, old, task))
}

// checkHosts checks each cell that task newly names for its job.
func (s *State) checkHosts(old, task *ledgerpb.Task) error {
	if len(task.Spec.Platforms) == 0 && !HasRequirements(task.Spec) || IsCollecting(task) {
		return nil
	}
	var names []string
	if IsStarted(task) && !IsStarted(old) || HasAdvanceReservation(task) && task.Cell != old.GetCell() {
		names = append(names, task.Cell)
	}
	if target := task.Move.GetTarget(); target != "" && target != old.GetMove().GetTarget() {
		names = append(names, target)
	}
	if partner := GetPartner(task); partner != "" && partner != GetPartner(old) {
		names = append(names, partner)
	}
	for _, name := range names {
		if cell := s.cells.Get(name); cell == nil || !IsOnAllowedPlatform(cell.Record, task.Spec) || !MeetsRequirements(cell.Record.Agent, task.Spec) {
			return fmt.Errorf("cell %q is not on the task's platforms, or does not meet its requirements: %w", name, ErrMalformed)
		}
	}
	return nil
}

// checkDependencies requires that a task stops waiting only once all of its dependencies have ended. A restore
// can make a dependency run again after the task has begun, which its resume point or its result then shows.
func (s *State) checkDependencies(old, task *ledgerpb.Task) error {
	if !IsBlocked(old) || IsBlocked(task) || GetResumePoint(task) != nil {
		return nil
	}
	// A restore raises each epoch to at least its time.
	if fenced := GetFencedInstance(old); !IsStarted(old) && IsCollecting(task) && fenced.GetHasExited() && int64(fenced.Epoch) < s.getLastRestoreTime() {
		return nil
	}
	if index := slices.IndexFunc(old.Spec.Pipeline.BlockerIds, s.HasTask); index >= 0 {
		return fmt.Errorf("the task stops waiting for the unfinished task %d: %w", old.Spec.Pipeline.BlockerIds[index], ErrMalformed)
	}
	return nil
}

// checkContinuity requires that the profile of a job that forbids suspension has no pause, and follows none.
func checkContinuity(now int64, old, task *ledgerpb.Task) error {
	if !task.Spec.ForbidSuspension {
		return nil
	}
	segments := GetProfile(task)
	for index, segment := range segments {
		if segment.End <= now {
			continue
		}
		if IsInterrupted(now, old, task) || index > 0 && segment.Start != segments[index-1].End {
			return fmt.Errorf("segment %d resumes the job of epoch=%d, which forbids suspension: %w", index, task.Epoch, ErrMalformed)
		}
	}
	return nil
}
