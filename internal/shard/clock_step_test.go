package shard

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const testStep = 2e7

// submitWaitingTasks submits a task with a later start, and one that waits for a pause of admission. It returns their request IDs.
func (f *fixture) submitWaitingTasks() []string {
	reserved := makeSubmit("a", "reserved")
	reserved.GetSubmit().Spec.EarliestStart = startTime + 1e6
	f.submit(reserved)
	f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: &ledgerpb.Policy{AdmissionPaused: true}}})
	f.settle()
	f.submit(makeSubmit("a", "paused"))
	f.settle()
	return []string{"reserved", "paused"}
}

func (f *fixture) runUntil(end, interval int64) {
	for f.settle(); f.log.now < end; f.settle() {
		f.log.now = min(end, f.log.now+interval)
	}
}

func (f *fixture) expectLive(stage string, requestIDs []string, expected bool) {
	f.t.Helper()
	for _, requestID := range requestIDs {
		if isLive := f.state.FindTask("a", requestID) != nil; isLive != expected {
			f.t.Fatalf("%s: task %s is live = %t, expected %t", stage, requestID, isLive, expected)
		}
	}
}

func TestFollowedClockErrorRejectsNoWaitingTask(t *testing.T) {
	f, _ := newLeader(t, 1)
	requestIDs := f.submitWaitingTasks()
	sequence := f.state.Sequence()

	f.log.stepClock(startTime + testStep)
	f.runUntil(startTime+testStep+600_000, 500)
	if count := f.state.Sequence() - sequence; count > 20 {
		t.Errorf("%d transactions in the wrong time, expected at most 20", count)
	}
	f.log.stepClock(startTime + 600_000)
	f.settle()

	f.expectLive("after the correction", requestIDs, true)
	f.runUntil(startTime+1e7, 10_000)
	f.expectLive("at the deadline", requestIDs, false)
}

func TestClockCorrectionDelaysARejectionByTheRemainingTime(t *testing.T) {
	f, _ := newLeader(t, 1)
	requestIDs := f.submitWaitingTasks()

	// A command is queued at the moment of the step, and a later leader must not count the step again.
	f.submit(makeSubmit("a", "queued"))
	f.log.stepClock(startTime + testStep)
	f.settle()
	f.changeLeader(false)
	f.changeLeader(true)

	f.runUntil(startTime+testStep+9e6, 10_000)
	f.expectLive("within the remaining time", requestIDs, true)
	f.runUntil(startTime+testStep+1e7, 10_000)
	f.expectLive("after the remaining time", requestIDs, false)
}

func TestCorrectionOfAnUnwitnessedTimeDelaysNoRejection(t *testing.T) {
	f, _ := newLeader(t, 1)
	requestIDs := f.submitWaitingTasks()

	f.log.stepClock(startTime + testStep)
	f.log.lastStep.WasOldTimeWitnessed = false
	f.runUntil(startTime+testStep+3000, 500)

	f.expectLive("after the step", requestIDs, false)
}

func TestFollowedClockErrorDropsNoMaintenanceWindow(t *testing.T) {
	f, _ := newLeader(t, 1)
	window := &ledgerpb.MaintenanceWindow{Start: startTime + 1e6, End: startTime + 2e6}
	f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Maintenance{Maintenance: &ledgerpb.MaintenanceCommand{Cell: "p0-c0", Window: window}}})
	f.settle()

	f.log.stepClock(startTime + testStep)
	f.runUntil(startTime+testStep+10_000, 500)
	if windows := f.state.Cell("p0-c0").Record.MaintenanceWindows; len(windows) > 0 {
		t.Fatalf("windows = %v, expected none in the wrong time", windows)
	}
	f.log.stepClock(startTime + 10_000)
	f.settle()

	if windows := f.state.Cell("p0-c0").Record.MaintenanceWindows; len(windows) != 1 || !proto.Equal(windows[0], window) {
		t.Errorf("windows = %v, expected %v", windows, window)
	}
}

func TestFollowedClockStepsShortenNoRetention(t *testing.T) {
	const day = 24 * 3_600_000
	f, _ := newLeader(t, 1)
	runFor := func(duration int64) {
		for end := f.log.now + duration; f.log.now < end; f.log.now += 600_000 {
			f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_SetQuota{SetQuota: &ledgerpb.Quota{Tenant: "a"}}})
			f.settle()
		}
	}
	hasExpired := func() bool { return f.state.ComputeRetention(f.log.now).ComputeCutoffs().Task > startTime }

	for range 2 {
		f.log.stepClock(f.log.now + 365*day)
		runFor(2 * day)
	}
	if runFor(ledger.DefaultTaskRetention - 5*day); hasExpired() {
		t.Error("a task from before the steps has expired within its retention")
	}
	if runFor(2 * day); !hasExpired() {
		t.Error("a task from before the steps outlasts its retention")
	}
	runFor(2 * day)
	if lag := f.log.now - f.state.ComputeRetention(f.log.now).GetExpiryTime(); lag != 0 {
		t.Errorf("expiry lags by %d ms one retention after the last step, expected 0", lag)
	}
}

func TestNewDeadlineEndsTheRejectionHold(t *testing.T) {
	f, _ := newLeader(t, 1)
	f.submitWaitingTasks()
	f.log.stepClock(startTime + testStep)
	f.settle()
	deadline := f.log.now + 200_000

	update := &ledgerpb.AmendCommand{Key: &ledgerpb.TaskKey{Tenant: "a", RequestId: "paused"}, Changes: &ledgerpb.Amendment{Deadline: deadline}}
	f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Update{Update: update}})

	f.runUntil(deadline-100_000, 10_000)
	f.expectLive("before the latest start", []string{"paused"}, true)
	f.runUntil(deadline, 10_000)
	f.expectLive("at the new deadline", []string{"paused"}, false)
}
