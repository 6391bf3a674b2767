package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// GetAmendment returns the present values of the fields of spec that its tenant may change.
func GetAmendment(spec *ledgerpb.Spec) *ledgerpb.Amendment {
	return &ledgerpb.Amendment{Deadline: spec.Deadline, Priority: spec.Priority, MaxDuration: spec.MaxDuration, MayOverrun: spec.MayOverrun}
}

// ApplyAmendment sets every field of spec, which no record has yet, that amendment has.
func ApplyAmendment(spec *ledgerpb.Spec, amendment *ledgerpb.Amendment) {
	spec.Deadline, spec.Priority = amendment.Deadline, amendment.Priority
	spec.MaxDuration, spec.MayOverrun = amendment.MaxDuration, amendment.MayOverrun
}

// undoRevisions removes from stored, a copy, what the planner has added to it. An amended
// field gets its original value if submitted has that, so either value repeats the submission.
func undoRevisions(stored, submitted *ledgerpb.Spec) {
	if original := stored.Original; original != nil {
		if submitted.Deadline == original.Deadline {
			stored.Deadline = original.Deadline
		}
		if submitted.Priority == original.Priority {
			stored.Priority = original.Priority
		}
		if submitted.MaxDuration == original.MaxDuration && submitted.MayOverrun == original.MayOverrun {
			stored.MaxDuration, stored.MayOverrun = original.MaxDuration, original.MayOverrun
		}
	}
	stored.Original, stored.Revision = nil, 0
	if stored.Pipeline != nil {
		stored.Pipeline.BlockerIds = nil
	}
	for _, input := range stored.Inputs {
		if input.Task != "" {
			input.TaskId, input.SizeBytes = 0, 0
		}
	}
}
