package ledger

import (
	"bytes"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// ListSubmittedInputs returns the inputs of spec with those that it omits for failed dependencies. The result may be spec.Inputs itself.
func ListSubmittedInputs(spec *ledgerpb.Spec) []*ledgerpb.Input {
	omitted, remaining := spec.Pipeline.GetTolerance().GetOmittedInputs(), spec.Inputs
	if len(omitted) == 0 {
		return remaining
	}
	var inputs []*ledgerpb.Input
	for _, entry := range omitted {
		precedingCount := int(entry.Index) - len(inputs)
		inputs, remaining = append(append(inputs, remaining[:precedingCount]...), entry.Input), remaining[precedingCount:]
	}
	return append(inputs, remaining...)
}

// IsFailedDependency reports whether spec records that it runs without the task with requestID.
func IsFailedDependency(spec *ledgerpb.Spec, requestID string) bool {
	_, isFound := slices.BinarySearch(spec.Pipeline.GetTolerance().GetFailedRequestIds(), requestID)
	return isFound
}

// SetFailedDependencies changes spec, which no record has yet, and whose Pipeline is its own. spec.Inputs must have every submitted input.
// Those from requestIDs are omitted unless the task is blocked. It does nothing without a tolerance.
func SetFailedDependencies(spec *ledgerpb.Spec, requestIDs []string) {
	previous := spec.Pipeline.GetTolerance()
	if previous == nil {
		return
	}
	tolerance := &ledgerpb.FailureTolerance{
		MinSucceededMillionths: previous.MinSucceededMillionths, MaxFailedCount: previous.MaxFailedCount,
		FailedRequestIds: slices.Compact(slices.Sorted(slices.Values(requestIDs))),
	}
	if spec.Pipeline.Tolerance = tolerance; len(spec.Pipeline.BlockerIds) > 0 || len(requestIDs) == 0 {
		return
	}
	inputs := spec.Inputs
	spec.Inputs = nil
	for index, input := range inputs {
		if IsFailedDependency(spec, input.Task) {
			tolerance.OmittedInputs = append(tolerance.OmittedInputs, &ledgerpb.OmittedInput{Index: uint32(index), Input: input})
		} else {
			spec.Inputs = append(spec.Inputs, input)
		}
	}
}

// EncodeFailedDependencies returns a bit for each element of ListDependencies, which is set if spec runs without that task. It returns nil without a tolerance.
func EncodeFailedDependencies(spec *ledgerpb.Spec) (mask []byte) {
	if spec.GetPipeline().GetTolerance() == nil {
		return nil
	}
	for index, requestID := range slices.Collect(ListDependencies(spec)) {
		if index%8 == 0 {
			mask = append(mask, 0)
		}
		if IsFailedDependency(spec, requestID) {
			mask[index/8] |= 1 << (index % 8)
		}
	}
	return mask
}

// AdoptFailedDependencies makes task, a new record, run without the dependencies in mask, a result of EncodeFailedDependencies.
// It returns false if the task runs without another one, whose input it cannot regain. An empty mask changes nothing.
func AdoptFailedDependencies(task *ledgerpb.Task, mask []byte) bool {
	if present := EncodeFailedDependencies(task.Spec); len(mask) != len(present) || bytes.Equal(mask, present) {
		return true
	}
	var failedIDs []string
	for index, requestID := range slices.Collect(ListDependencies(task.Spec)) {
		if mask[index/8]&(1<<(index%8)) != 0 {
			failedIDs = append(failedIDs, requestID)
		} else if IsFailedDependency(task.Spec, requestID) {
			return false
		}
	}
	spec := ReviseSpec(task)
	spec.Inputs, spec.Pipeline = ListSubmittedInputs(spec), CopyMessage(spec.Pipeline)
	SetFailedDependencies(spec, failedIDs)
	return true
}
