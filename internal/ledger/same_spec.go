package ledger

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// AnswerResubmission returns the result of submitting spec under the request ID of existing, a task or a pointer.
func AnswerResubmission(existing *ledgerpb.Task, spec *ledgerpb.Spec) *ledgerpb.Result {
	if !IsSameSpec(existing.Spec, spec) {
		return &ledgerpb.Result{Refusal: ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS, Message: fmt.Sprintf("request_id=%q was submitted with another spec", existing.RequestId)}
	}
	return &ledgerpb.Result{Task: existing}
}

// RefuseUnknownDependency returns the result of a submission to group that depends on requestID, which group lacks.
func RefuseUnknownDependency(requestID, group string) *ledgerpb.Result {
	return &ledgerpb.Result{
		Refusal: ledgerpb.Refusal_REFUSAL_UNKNOWN_DEPENDENCY,
		Message: fmt.Sprintf("spec.depends_on or spec.inputs names %q, which is not a task of the group %q", requestID, group),
	}
}

// IsSameSpec reports whether a submission of submitted repeats the one that created stored.
// A server of 0.1.0 may have converted either of them.
func IsSameSpec(stored, submitted *ledgerpb.Spec) bool {
	if proto.Equal(stored, submitted) {
		return true
	}
	normalizedStored, normalizedSubmitted := normalizeSpec(stored), normalizeSpec(submitted)
	// 0.1.0 did not record whether max_duration was omitted or equal to duration.
	ignoresOverrun := stored.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED || submitted.CheckpointMode == umbrav1.CheckpointMode_CHECKPOINT_MODE_UNSPECIFIED
	undoRevisions(normalizedStored, submitted, ignoresOverrun)
	undoRevisions(normalizedSubmitted, submitted, ignoresOverrun)
	if ignoresOverrun {
		normalizedStored.MayOverrun = normalizedSubmitted.MayOverrun
	}
	return proto.Equal(normalizedStored, normalizedSubmitted)
}

// normalizeSpec returns a copy of spec as this release would have converted its request.
func normalizeSpec(spec *ledgerpb.Spec) *ledgerpb.Spec {
	normalized := proto.CloneOf(spec)
	if spec.GetPipeline().GetTolerance() != nil {
		normalized.Inputs = ListSubmittedInputs(normalized)
		SetFailedDependencies(normalized, nil)
	}
	for _, input := range normalized.GetInputs() {
		input.UnpackedBytes = 0
		// These describe the content that had the input's name, which may have been replaced since.
		input.Digest, input.SizeBytes, input.TaskId = "", 0, 0
		if input.Form == ledgerpb.InputForm_INPUT_FORM_DIRECTORY {
			input.Form = ledgerpb.InputForm_INPUT_FORM_AS_STORED
		}
	}
	if spec.GetExec() != nil {
		normalized.CheckpointMode = cmp.Or(GetCheckpointMode(spec), umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT)
	}
	if spec.GetIsModeDefault() { // The mode depends on the fleet at the time of the first submission.
		normalized.CheckpointMode, normalized.IsModeDefault = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, false
	}
	return normalized
}

// GetAmendment returns the present values of the fields of spec that its tenant may change.
func GetAmendment(spec *ledgerpb.Spec) *ledgerpb.Amendment {
	return &ledgerpb.Amendment{Deadline: spec.Deadline, Priority: spec.Priority, MaxDuration: spec.MaxDuration, MayOverrun: spec.MayOverrun, Size: GetJobSize(spec)}
}

// ApplyAmendment sets every field of spec, which no record has yet, that amendment has.
func ApplyAmendment(spec *ledgerpb.Spec, amendment *ledgerpb.Amendment) {
	spec.Deadline, spec.Priority = amendment.Deadline, amendment.Priority
	spec.MaxDuration, spec.MayOverrun = amendment.MaxDuration, amendment.MayOverrun
	applyJobSize(spec, amendment.Size)
}

// undoRevisions removes from stored, a copy, what the planner has added to it. An amended
// field gets its original value if submitted has that, so either value repeats the submission.
func undoRevisions(stored, submitted *ledgerpb.Spec, ignoresOverrun bool) {
	if original := stored.Original; original != nil {
		if submitted.Deadline == original.Deadline {
			stored.Deadline = original.Deadline
		}
		if submitted.Priority == original.Priority {
			stored.Priority = original.Priority
		}
		if submitted.MaxDuration == original.MaxDuration && (ignoresOverrun || submitted.MayOverrun == original.MayOverrun) {
			stored.MaxDuration, stored.MayOverrun = original.MaxDuration, original.MayOverrun
		}
	}
	undoResizing(stored, submitted)
	stored.Original, stored.Revision, stored.UnpackedBytes, stored.CoveredUnpackedBytes = nil, 0, 0, 0
	stored.ImageArchitecture = ""
	if stored.Pipeline != nil {
		stored.Pipeline.BlockerIds = nil
	}
}
