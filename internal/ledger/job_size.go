package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// GetJobSize returns nil for a synthetic job, whose size never changes.
func GetJobSize(spec *ledgerpb.Spec) *ledgerpb.JobSize {
	if spec.Exec == nil {
		return nil
	}
	return &ledgerpb.JobSize{Power: spec.Power, MinPower: spec.MinPower, Heat: spec.Heat, MemoryBytes: spec.MemoryBytes, StateBytes: spec.StateBytes}
}

// applyJobSize changes spec, which no record has yet, unless size is nil.
func applyJobSize(spec *ledgerpb.Spec, size *ledgerpb.JobSize) {
	if size != nil {
		spec.Power, spec.MinPower, spec.Heat = size.Power, size.MinPower, size.Heat
		spec.MemoryBytes, spec.StateBytes = size.MemoryBytes, size.StateBytes
		spec.CoveredUnpackedBytes = min(spec.CoveredUnpackedBytes, GetCheckpointBytes(spec))
	}
}

// undoResizing gives stored, a copy, its original size if submitted has that.
func undoResizing(stored, submitted *ledgerpb.Spec) {
	if original := stored.Original.GetSize(); original != nil && proto.Equal(original, GetJobSize(submitted)) {
		applyJobSize(stored, original)
	}
}
