package ledger_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRetryMatchesASpecWithoutAResolvedMode(t *testing.T) {
	const explicit, automatic = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, umbrav1.CheckpointMode_CHECKPOINT_MODE_AUTOMATIC
	declared := map[string]string{"UMBRA_CHECKPOINTS": "automatic"}
	for _, test := range []struct {
		environment       map[string]string
		stored, submitted umbrav1.CheckpointMode
		expected          bool
	}{
		{nil, 0, explicit, true},
		{nil, explicit, 0, true},
		{declared, 0, automatic, true},
		{nil, 0, automatic, false},
		{nil, automatic, explicit, false},
	} {
		exec := &umbrav1.ExecJob{Command: []string{"true"}, Env: test.environment}
		stored, submitted := &ledgerpb.Spec{Exec: exec, CheckpointMode: test.stored}, &ledgerpb.Spec{Exec: exec, CheckpointMode: test.submitted}
		if actual := ledger.IsSameSpec(stored, submitted); actual != test.expected {
			t.Errorf("%+v: IsSameSpec = %t", test, actual)
		}
	}
}

func TestRetryWithoutMaxDurationMatchesOnlyASpecThatMayHaveHadNone(t *testing.T) {
	const explicit = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	exec := &umbrav1.ExecJob{Command: []string{"true"}}
	submitted := &ledgerpb.Spec{Exec: exec, CheckpointMode: explicit, Duration: 5, MaxDuration: 5, MayOverrun: true}
	for stored, expected := range map[*ledgerpb.Spec]bool{
		{Exec: exec, Duration: 5, MaxDuration: 5}:                           true,
		{Exec: exec, Duration: 5, MaxDuration: 9}:                           false,
		{Exec: exec, Duration: 5, MaxDuration: 5, CheckpointMode: explicit}: false,
	} {
		if actual := ledger.IsSameSpec(stored, submitted); actual != expected {
			t.Errorf("IsSameSpec of %v = %t, expected %t", stored, actual, expected)
		}
	}
}

func TestRetryRepeatsASpecOfTheFirstReleaseAfterAnUpdateOfItsTimeLimit(t *testing.T) {
	exec := &umbrav1.ExecJob{Command: []string{"true"}}
	stored := &ledgerpb.Spec{Exec: exec, Duration: 5, MaxDuration: 9, Original: &ledgerpb.Amendment{MaxDuration: 5}}
	submitted := &ledgerpb.Spec{Exec: exec, CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT, Duration: 5, MaxDuration: 5, MayOverrun: true}
	if !ledger.IsSameSpec(stored, submitted) {
		t.Errorf("%v does not repeat %v", submitted, stored)
	}
}

func TestRetryMatchesByTheNameOfAnInputAndNotByItsContent(t *testing.T) {
	stored := &ledgerpb.Spec{Inputs: []*ledgerpb.Input{{Artifact: "data", SizeBytes: 2, Digest: "first"}}}
	for input, expected := range map[*ledgerpb.Input]bool{
		{Artifact: "data"}: true,
		{Artifact: "data", SizeBytes: 4, Digest: "second", Form: ledgerpb.InputForm_INPUT_FORM_DIRECTORY}: true,
		{Artifact: "data", SizeBytes: 2, Digest: "first", Form: ledgerpb.InputForm_INPUT_FORM_IMAGE}:      false,
		{Artifact: "other", SizeBytes: 2, Digest: "first"}:                                                false,
	} {
		if actual := ledger.IsSameSpec(stored, &ledgerpb.Spec{Inputs: []*ledgerpb.Input{input}, UnpackedBytes: input.SizeBytes}); actual != expected {
			t.Errorf("IsSameSpec with the input %v = %t, expected %t", input, actual, expected)
		}
	}
}
