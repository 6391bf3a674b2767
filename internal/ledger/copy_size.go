package ledger

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The periodic copies of a job are planned from its declaration until its own versions and copies have been measured.

// EstimateFullCopyBytes returns the bytes on the link of a periodic copy to a cell that holds no version of the task.
func EstimateFullCopyBytes(task *ledgerpb.Task) int64 {
	return scaleByMillionths(GetSavedStateBytes(task), cmp.Or(task.Recovery.GetFullCopyMillionths(), task.Recovery.GetExpectedCopyMillionths(), 1e6))
}

// GetSavedStateBytes returns the size of the task's last saved state, or the declared size before that has any data.
func GetSavedStateBytes(task *ledgerpb.Task) int64 {
	return cmp.Or(GetResumePoint(task).GetContent().GetStateBytes(), GetCheckpointBytes(task.Spec))
}

// EstimateDeltaBytes returns the bytes on the link of a periodic copy to the holder of the previous one.
func EstimateDeltaBytes(task *ledgerpb.Task) int64 {
	if measured := task.Recovery.GetDeltaBytes(); measured > 0 {
		return measured
	}
	return scaleByMillionths(EstimateFullCopyBytes(task), task.Spec.DirtyMillionths)
}

func scaleByMillionths(byteCount, millionths int64) int64 {
	return byteCount/1e6*millionths + byteCount%1e6*millionths/1e6
}
