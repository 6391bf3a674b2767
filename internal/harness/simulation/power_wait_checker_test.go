package simulation

import (
	"testing"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestCheckerFindsAMoveThatDiscardsWorkWithoutAWaitForPower(t *testing.T) {
	// The job has run for 5 s of its 10 s, and the ledger's time is 1 s.
	for name, test := range map[string]struct {
		waitTime    time.Duration
		edit        func(contentionFixture)
		isViolation bool
	}{
		"wait as long as the work":  {5 * time.Second, func(contentionFixture) {}, false},
		"shorter wait":              {4 * time.Second, func(contentionFixture) {}, true},
		"power has returned":        {5 * time.Second, func(f contentionFixture) { f.job.share = 1 }, true},
		"cut":                       {0, func(f contentionFixture) { f.recordDisturbance("p0-c0", time.Second) }, true},
		"fault":                     {0, func(f contentionFixture) { f.recordFault(time.Second) }, false},
		"work is saved":             {0, func(f contentionFixture) { f.job.resumePoint = f.job.jobState }, false},
		"suspension is forbidden":   {0, func(f contentionFixture) { f.job.task.Spec.ForbidSuspension = true }, false},
		"handoff has not committed": {0, func(f contentionFixture) { f.job.task.Checkpoint = nil }, false},
		"ignored signal":            {0, func(f contentionFixture) { f.job.isSignalled, f.job.poweredGraceTime = true, 2*time.Second }, false},
		"shortened grace period":    {0, func(f contentionFixture) { f.job.isSignalled, f.job.poweredGraceTime = true, time.Second }, true},
		"half of the slack":         {2 * time.Second, func(f contentionFixture) { f.job.task.Spec.Deadline = 18_000 }, false},
		"less than half":            {time.Second, func(f contentionFixture) { f.job.task.Spec.Deadline = 18_000 }, true},
		"maintenance is near": {2 * time.Second, func(f contentionFixture) {
			f.shard.cells["p0-c0"].MaintenanceWindows = []*ledgerpb.MaintenanceWindow{{Start: 8_000}}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newContentionFixture()
			task := f.job.task
			task.Spec.Exec, task.Spec.CheckpointMode = &umbrav1.ExecJob{}, umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
			task.Spec.StopSignal, task.Spec.StopGracePeriod = "SIGTERM", 2_000
			f.job.handoff, f.job.suspendedAt = &ledgerpb.Content{Epoch: 1, Sequence: 1}, -test.waitTime
			task.Checkpoint = &ledgerpb.Checkpoint{Content: f.job.handoff}
			test.edit(f)

			f.checkPowerWait(f.job)

			expectViolation(t, f.shard, test.isViolation)
		})
	}
}
