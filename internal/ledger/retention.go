package ledger

import (
	"cmp"
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// ExpiryKey is the setting that holds a ledgerpb.Expiry.
	ExpiryKey = "expiry"
	// LateTasksKey is a setting that exists while a task may have finished too late for its pointer.
	// Its value is a lower bound on the ids of those tasks, in 8 bytes, which is also a page token of the list of all tasks.
	LateTasksKey = "late-tasks"
)

// Durations in milliseconds.
const (
	day = 24 * 3_600_000
	// DefaultTaskRetention and DefaultObjectRetention apply when the policy sets none.
	DefaultTaskRetention   = 30 * day
	DefaultObjectRetention = 7 * day
	// More than maxTimeGap between two transactions may be an error of the clocks. No deletion
	// can be undone, so expiry pauses for as long as the gap, or for maxExpiryPause.
	maxTimeGap     = 10 * 60_000
	maxExpiryPause = day
	// PointerMargin is how long after its creation and its deadline the retention of a pointer begins.
	PointerMargin = 7 * day
	// MaxLateness is how long after its submission and its deadline a task may finish without needing a later pointer.
	MaxLateness = PointerMargin - maxDeadlineExtension - maxExpiryPause
)

// Retention decides what has expired. It consists of replicated records only, so every replica
// decides alike at one sequence. What has expired stays so when a retention is raised.
type Retention struct {
	Policy *ledgerpb.Policy
	// Expiry may be nil.
	Expiry *ledgerpb.Expiry
	Time   int64
}

// Cutoffs are the times before which finished records have expired.
type Cutoffs struct {
	Task int64
	// Output applies to a record for which LeadsToOutputs is true. It follows the longer of the two retentions.
	Output int64
}

// GetTaskRetention returns the task retention of policy, or its default.
func GetTaskRetention(policy *ledgerpb.Policy) int64 {
	return cmp.Or(policy.TaskRetention, DefaultTaskRetention)
}

// DecodeExpiry returns the value of setting, which has ExpiryKey or is nil.
func DecodeExpiry(setting *ledgerpb.Setting) *ledgerpb.Expiry {
	if setting == nil {
		return nil
	}
	expiry := &ledgerpb.Expiry{}
	_ = proto.Unmarshal(setting.Value, expiry) // Only RecordRetention writes the setting.
	return expiry
}

// GetExpiryTime returns the time that expiry takes for the present.
func (r Retention) GetExpiryTime() int64 {
	now := r.Time - r.getSkippedDuration()
	if r.Time < r.Expiry.GetPausedUntil() {
		return min(now, r.Expiry.PausedAt)
	}
	return now
}

// getSkipEnd returns when every record from before the last step of the clocks has had its whole retention.
func (r Retention) getSkipEnd() int64 {
	return r.Expiry.GetSteppedAt() + max(cmp.Or(r.Policy.GetTaskRetention(), DefaultTaskRetention), cmp.Or(r.Policy.GetObjectRetention(), DefaultObjectRetention))
}

func (r Retention) getSkippedDuration() int64 {
	if r.Time >= r.getSkipEnd() {
		return 0
	}
	return r.Expiry.GetSkippedDuration()
}

// ComputeDueTime returns when GetExpiryTime reaches expiresAt, which has passed.
func (r Retention) ComputeDueTime(expiresAt int64) int64 {
	return max(expiresAt, r.Expiry.GetPausedUntil(), min(expiresAt+r.getSkippedDuration(), r.getSkipEnd()))
}

// ComputeCutoffs returns the cutoffs at r.Time.
func (r Retention) ComputeCutoffs() Cutoffs {
	now, taskRetention := r.GetExpiryTime(), GetTaskRetention(r.Policy)
	return Cutoffs{
		Task:   max(r.Expiry.GetTaskCutoff(), now-taskRetention),
		Output: max(r.Expiry.GetOutputCutoff(), now-max(taskRetention, cmp.Or(r.Policy.ObjectRetention, DefaultObjectRetention))),
	}
}

// LeadsToOutputs reports whether a reader of outputs or logs may need task, a finished record or a pointer.
func LeadsToOutputs(task *ledgerpb.Task) bool {
	return task.Status == ledgerpb.Status_STATUS_FORWARDED || task.RequeueCount > 0 ||
		len(task.Checkpoint.GetContent().GetResultTree()) > 0 || task.Epoch > 0 && task.Spec.GetExec() != nil
}

// HasExpired reports whether task has finished before its cutoff. A pointer is valid until the store deletes it.
func (c Cutoffs) HasExpired(task *ledgerpb.Task) bool {
	finishTime := task.FinishedAt + task.FinishDelay
	return task.FinishedAt != 0 && finishTime < c.Task && task.Status != ledgerpb.Status_STATUS_FORWARDED && (finishTime < c.Output || !LeadsToOutputs(task))
}

// HasTimeGap reports whether a transaction at now would pause expiry.
func (s *State) HasTimeGap(now int64) bool { return s.Sequence() > 0 && now-s.Time() > maxTimeGap }

// ComputeRetention returns the retention that holds once the next transaction has the time now.
func (s *State) ComputeRetention(now int64) Retention {
	retention := Retention{Policy: s.policy, Expiry: DecodeExpiry(s.Setting(ExpiryKey)), Time: now}
	if old := retention.Expiry; s.HasTimeGap(now) {
		retention.Expiry = &ledgerpb.Expiry{
			TaskCutoff: old.GetTaskCutoff(), OutputCutoff: old.GetOutputCutoff(), SkippedDuration: old.GetSkippedDuration(), SteppedAt: old.GetSteppedAt(),
			PausedAt:    min(retention.GetExpiryTime(), s.Time()),
			PausedUntil: max(old.GetPausedUntil(), now+min(now-s.Time(), maxExpiryPause)),
		}
	}
	return retention
}

// HasFinishedLate reports whether task may be retained for longer than its pointer, as it may after a long outage.
func HasFinishedLate(task *ledgerpb.Task) bool {
	return task.FinishedAt+task.FinishDelay-max(task.SubmittedAt, task.Spec.GetDeadline()) > MaxLateness
}

// recordFinishTimes sets the finish_delay of the transaction's finished tasks, and LateTasksKey if necessary.
func (s *State) recordFinishTimes(transaction *ledgerpb.Transaction) {
	var lateID uint64 = math.MaxUint64
	for _, task := range transaction.Tasks {
		if task.FinishedAt == 0 || task.Status == ledgerpb.Status_STATUS_FORWARDED {
			continue
		}
		task.FinishDelay = transaction.Time - task.FinishedAt
		if HasFinishedLate(task) {
			lateID = min(lateID, task.Id)
		}
	}
	if lateID == math.MaxUint64 {
		return
	}
	if old := s.Setting(LateTasksKey); old != nil {
		lateID = min(lateID, binary.BigEndian.Uint64(old.Value))
	}
	transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: LateTasksKey, Value: binary.BigEndian.AppendUint64(nil, lateID), Revision: transaction.Sequence})
}

// RecordRetention adds to the next transaction what expiry must remember of it.
func (s *State) RecordRetention(transaction *ledgerpb.Transaction) {
	now := transaction.Time
	s.recordFinishTimes(transaction)
	if transaction.Policy == nil && !transaction.RewindsTime && transaction.SkippedDuration == 0 && !s.HasTimeGap(now) {
		return
	}
	retention := s.ComputeRetention(max(now, s.Time()))
	if transaction.SkippedDuration > 0 {
		// An earlier step still counts if it did before this one, which may pass its end.
		before := Retention{Policy: s.policy, Expiry: retention.Expiry, Time: now - transaction.SkippedDuration}
		retention.Expiry = cmp.Or(retention.Expiry, &ledgerpb.Expiry{})
		retention.Expiry.SkippedDuration, retention.Expiry.SteppedAt = before.getSkippedDuration()+transaction.SkippedDuration, now
	}
	cutoffs := retention.ComputeCutoffs()
	expiry := &ledgerpb.Expiry{TaskCutoff: min(cutoffs.Task, now), OutputCutoff: min(cutoffs.Output, now)}
	if old := retention.Expiry; old != nil && old.PausedUntil > retention.Time && old.PausedAt < now {
		// A rewind shortens the pause to the gap that remains.
		expiry.PausedAt, expiry.PausedUntil = old.PausedAt, min(old.PausedUntil, now+min(now-old.PausedAt, maxExpiryPause))
	}
	if rewound := retention.Time - now; retention.getSkippedDuration() > rewound {
		expiry.SkippedDuration, expiry.SteppedAt = retention.getSkippedDuration()-rewound, retention.Expiry.SteppedAt-rewound
	}
	value, _ := proto.Marshal(expiry) // It has only numbers.
	transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: ExpiryKey, Value: value, Revision: transaction.Sequence})
}
