package ledger

import (
	"cmp"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The periodic copies of a job are planned from its declaration until its own versions and copies have been measured.

// EstimateFullCopyBytes returns the bytes on the link of a periodic copy to a cell that holds no version of the task.
func EstimateFullCopyBytes(task *ledgerpb.Task) int64 {
	byteCount := GetResumePoint(task).GetContent().GetStateBytes()
	if byteCount == 0 {
		byteCount = GetCheckpointBytes(task.Spec)
	}
	return scaleByMillionths(byteCount, cmp.Or(task.Recovery.GetFullCopyMillionths(), 1e6))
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
