package ledger

import (
	"cmp"
	"fmt"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// CheckpointDestroyedFailure is the failure of a task that cannot resume because no copy is left.
const CheckpointDestroyedFailure = "every copy of the last checkpoint was destroyed"

// IsFinished reports whether the task's status is final.
func IsFinished(task *ledgerpb.Task) bool {
	return task.Status != ledgerpb.Status_STATUS_PENDING && task.Status != ledgerpb.Status_STATUS_STARTED
}

// IsStarted reports whether the task, which may be nil, has an instance.
func IsStarted(task *ledgerpb.Task) bool { return task.GetStatus() == ledgerpb.Status_STATUS_STARTED }

// IsAccepting reports whether the outcome allows a job to start.
func IsAccepting(outcome umbrav1.Outcome) bool {
	return outcome == umbrav1.Outcome_OUTCOME_ACCEPTED || outcome == umbrav1.Outcome_OUTCOME_ACCEPTED_WITH_CHANGES
}

// NeedsObject reports whether the job has data, and so needs replicas.
func NeedsObject(spec *ledgerpb.Spec) bool { return spec.StateBytes > 0 || spec.Exec != nil }

// HasData reports whether content, which may be nil, names a tree.
func HasData(content *ledgerpb.Content) bool {
	return len(content.GetStateTree()) > 0 || len(content.GetResultTree()) > 0
}

// CompareVersions orders contents by (epoch, sequence). A nil content precedes every version.
func CompareVersions(a, b *ledgerpb.Content) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetSequence(), b.GetSequence()))
}

// FindReplica returns the replica of object on the named cell, or nil. object may be nil.
func FindReplica(object *ledgerpb.Object, cellName string) *ledgerpb.Replica {
	for _, replica := range object.GetReplicas() {
		if replica.Cell == cellName {
			return replica
		}
	}
	return nil
}

// SumWork returns the work in microjoules that segments grant over [start, end).
func SumWork(segments []*ledgerpb.Segment, start, end int64) int64 {
	var work int64
	for _, segment := range segments {
		work += segment.Power * max(0, min(segment.End, end)-max(segment.Start, start))
	}
	return work
}

// FindSegment returns the segment that contains time, or nil.
func FindSegment(segments []*ledgerpb.Segment, time int64) *ledgerpb.Segment {
	for _, segment := range segments {
		if segment.Start <= time && time < segment.End {
			return segment
		}
	}
	return nil
}

// EstimateWorkDone returns the work that the task has done by now if its job follows its reservation.
func EstimateWorkDone(task *ledgerpb.Task, now int64) int64 {
	if !IsStarted(task) {
		return task.WorkDone
	}
	return task.WorkDone + SumWork(GetProfile(task), task.WorkTime, now)
}

// ComputeTotalWork returns the work that the task is granted in all.
func ComputeTotalWork(task *ledgerpb.Task) int64 {
	return task.Spec.Power*task.Spec.Duration + task.ExtraWork
}

// OverrunGrace is the milliseconds that are added to Spec.MaxDuration, for the start-up of a program that then needs all of it.
const OverrunGrace = 1_000

// GetPlannedDuration returns the run time for which the task is entitled to reservations.
func GetPlannedDuration(task *ledgerpb.Task) int64 {
	return max(task.Spec.Duration, task.EstimatedDuration)
}

// IsOverrunning reports whether the job has used up its planned duration, and continues only on a lease.
func IsOverrunning(task *ledgerpb.Task) bool {
	spec := task.Spec
	return spec.MayOverrun && task.WorkDone >= spec.Power*(GetPlannedDuration(task)+OverrunGrace)
}

// IsAtTimeLimit reports whether spec allows no more run time to a job that has done workDone at time.
func IsAtTimeLimit(spec *ledgerpb.Spec, workDone, time int64) bool {
	return !spec.MayOverrun && workDone >= spec.Power*spec.MaxDuration || time >= spec.Deadline
}

// IsTimeoutRevoked reports whether exit is a timeout at a limit that an update has raised to that of spec.
func IsTimeoutRevoked(spec *ledgerpb.Spec, exit *ledgerpb.ExitReport) bool {
	return exit.IsTimedOut && !IsAtTimeLimit(spec, exit.WorkDone, exit.ExitedAt)
}

// DescribeTimeout returns the failure of a job that is ended because it can get no more run time.
func DescribeTimeout(spec *ledgerpb.Spec) string {
	if spec.MayOverrun {
		return "job did not exit by its deadline"
	}
	return fmt.Sprintf("job did not exit within max_duration=%v or by its deadline, whichever came first", time.Duration(spec.MaxDuration)*time.Millisecond)
}
