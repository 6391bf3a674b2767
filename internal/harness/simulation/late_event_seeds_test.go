package simulation

import "testing"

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
