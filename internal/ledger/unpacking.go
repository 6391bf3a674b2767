package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// SetUnpackedBytes revises the spec of task, a new record.
func SetUnpackedBytes(task *ledgerpb.Task, byteCount int64) {
	ReviseSpec(task).UnpackedBytes = byteCount
	CoverUnpackedBytes(task.Spec)
}

// CoverUnpackedBytes sets the CoveredUnpackedBytes of spec, which no record has yet. A task's object reserves the archives, which are needed only until
// the job starts, and a version in transit, which is needed only from then on. The unpacked inputs can use the smaller of the two.
func CoverUnpackedBytes(spec *ledgerpb.Spec) {
	var archiveBytes int64
	for _, input := range spec.Inputs {
		if input.Form != ledgerpb.InputForm_INPUT_FORM_AS_STORED {
			archiveBytes += input.SizeBytes
		}
	}
	spec.CoveredUnpackedBytes = min(spec.UnpackedBytes, archiveBytes, GetCheckpointBytes(spec))
}

// GetUnpackedStorage returns what the unpacked inputs of task, which may be nil, add to its object on the named
// cell. The target of a move without SharesStorage needs all of their size, because it may receive a version while it unpacks.
func GetUnpackedStorage(task *ledgerpb.Task, cellName string) int64 {
	if IsStarted(task) && task.Cell != cellName && !task.Move.GetSharesStorage() {
		return task.Spec.UnpackedBytes
	}
	return getInstanceStorage(task.GetSpec())
}

func getInstanceStorage(spec *ledgerpb.Spec) int64 {
	return spec.GetUnpackedBytes() - spec.GetCoveredUnpackedBytes()
}
