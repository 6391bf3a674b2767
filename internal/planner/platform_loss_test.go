package planner_test

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The usual interval of checkpoints is at most 10 minutes.
func TestLargeJobIsCopiedToAnotherPlatformEveryHour(t *testing.T) {
	d := newPointPlane(t)

	task := d.state.Task(d.submit("p0-c0", withLargeState))

	if task.Status != pb.Status_STATUS_STARTED {
		t.Fatalf("task = %v, expected a started one", task)
	}
	interval := task.CheckpointInterval
	if task.Recovery.GetIsPartnerRemote() {
		interval = min(interval, task.Recovery.PartnerInterval)
	}
	var violation error
	if interval > hour {
		violation = fmt.Errorf("the state leaves its platform every %d minutes", interval/minute)
	}
	require.ExpectedFailure(t, "large-job-lacks-remote-copy", violation)
}
