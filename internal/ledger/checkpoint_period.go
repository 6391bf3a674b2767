package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// MinCheckpointPeriod bounds the transactions that one task causes without a further request, in milliseconds.
const MinCheckpointPeriod = 1_000

// GetCheckpointPeriod returns the time between two periodic checkpoints of the task, or 0 if it has no interval.
func GetCheckpointPeriod(task *ledgerpb.Task) int64 {
	if task.CheckpointInterval == 0 {
		return 0
	}
	return max(task.CheckpointInterval, MinCheckpointPeriod)
}
