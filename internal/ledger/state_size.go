package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// EstimateStateBytes returns the size of the state that a save or move of the task must store and send. That is its
// declared size until an agent has measured it. Storage is reserved for the declared size regardless.
func EstimateStateBytes(task *ledgerpb.Task) int64 {
	declaredBytes := GetCheckpointBytes(task.Spec)
	if task.MeasuredStateBytes == 0 {
		return declaredBytes
	}
	// A job may write its state only when it saves.
	return min(declaredBytes, max(task.MeasuredStateBytes, GetResumePoint(task).GetContent().GetStateBytes()))
}
