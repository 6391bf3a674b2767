package simulation

import (
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestRestoreKeepsAFinalFailureThatHasLostACopy(t *testing.T) {
	t.Parallel()
	if violation := Run(WorkloadRestores, 609, nil).Err; violation != nil {
		t.Fatal(violation)
	}
}

func TestUpdateAfterAClockStepDefersNoOverdueTask(t *testing.T) {
	t.Parallel()
	if violation := Run(WorkloadEviction, 3054, nil).Err; violation != nil {
		t.Fatal(violation)
	}
}

func TestRestoredTaskTakesNoPointOfALaterInstance(t *testing.T) {
	t.Parallel()
	const expectedMessage = "recorded a recovery point of epoch 4"
	violation := Run(WorkloadRestores, 1038, nil).Err
	if violation != nil && !strings.Contains(violation.Error(), expectedMessage) {
		t.Fatalf("violation = %v, expected %q", violation, expectedMessage)
	}
	require.ExpectedFailure(t, "restore-records-later-point", violation)
}
