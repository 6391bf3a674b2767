package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/migration"
)

func TestGracePeriodAdvancesTheMaintenanceMoveOfNoOtherJob(t *testing.T) {
	s := newTestShard(t, 3, 2)
	s.setDraining("p0-c1", true)
	s.submit("other/signalled", 100, hour, 24*hour, asProgram, withGracePeriod(10*minute), onPlatform("p0"))
	s.submit("short", 100, 45*second, hour, asProgram, onPlatform("p0"))
	s.submit("long", 100, hour, 24*hour, asCrashSafeProgram, onPlatform("p0"))
	s.setDraining("p0-c1", false)
	s.advance(5 * second)
	s.scheduleMaintenance("p0-c0", 100*second, 10*minute)
	expectEqual(t, "other/signalled is moving", s.tasks["other/signalled"].Move != nil, true)
	expectEqual(t, "short is moving", s.tasks["short"].Move != nil, false)
	expectEqual(t, "long is moving", s.tasks["long"].Move != nil, false)
	s.advance(92 * second)
	s.expectSuccessInPlace("short")
	expectEqual(t, "long is moving 8 s before the window", s.tasks["long"].Move != nil, true)
}

func TestGracePeriodsBeforeAMaintenanceRunConcurrentlyAndBlockNoOtherMove(t *testing.T) {
	const jobCount = migration.MaxConcurrentMoves + 6
	s := newTestShard(t, 4, 1)
	s.submitMany("signalled", jobCount, 10, hour, 24*hour, asProgram, withSmallState, withGracePeriod(minute), onCell("p0-c0"))
	s.submit("automatic", 10, hour, 24*hour, asCrashSafeProgram, asBatch, withSmallState, onCell("p0-c0"))
	s.scheduleMaintenance("p0-c0", 15*second, 10*minute)
	s.advance(7 * second)
	for _, requestID := range append(listRequestIDs("signalled", jobCount), "automatic") {
		expectEqual(t, requestID+" is moving", s.tasks[requestID].Move != nil, true)
	}
}

func TestDrainForAMaintenanceInAGapPrecedesTheGap(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, hour, 24*hour, asCrashSafeProgram, withSmallState, onCell("p0-c0"))
	s.planGap(20*second, 70*second)
	s.scheduleMaintenance("p0-c0", 45*second, 15*second)

	s.advance(20*second - 1)

	s.expectStatus("job", pb.Status_STATUS_STARTED)
	task := s.tasks["job"]
	require.NoError(t, checkEqual("job has begun to leave at the start of the gap", task.Move != nil || task.Cell != "p0-c0", true))
}

func TestGracePeriodForAMaintenanceCountsOnlyContact(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.submit("job", 100, hour, 24*hour, asProgram, withSmallState, withGracePeriod(20*second), onCell("p0-c0"))
	s.planGap(40*second, 140*second)
	s.scheduleMaintenance("p0-c0", 155*second, minute)

	s.advance(20 * second)
	expectEqual(t, "job is moving 35 s of contact before the window", s.tasks["job"].Move != nil, false)
	s.advance(7 * second)
	expectEqual(t, "job is moving 28 s of contact before the window", s.tasks["job"].Move != nil, true)
}

func TestMaintenanceBeyondTheLinkPlanDrainsNoCellAtItsEnd(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.setLinkPlanSetting(&pb.LinkPlan{Platform: "p0", GroundLink: []*pb.LinkStep{{Start: s.now + 20*second}}})
	s.scheduleMaintenance("p0-c0", 24*hour, hour)

	s.advance(19 * second)

	expectEqual(t, "is draining", s.state.Cell("p0-c0").Record.Draining, false)
}

func TestNewLinkPlanEndsADrainThatIsNoLongerDue(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.planGap(20*second, 2*hour)
	s.scheduleMaintenance("p0-c0", hour, minute)
	s.advance(15 * second)
	expectEqual(t, "is draining before the gap", s.state.Cell("p0-c0").Record.Draining, true)

	setting := ledger.NewLinkPlanSetting(&pb.LinkPlan{Platform: "p0"})
	setting.Revision = s.state.Setting(setting.Key).Revision
	s.execute(&pb.Command{Kind: &pb.Command_PutSettings{PutSettings: &pb.SettingsCommand{Settings: []*pb.Setting{setting}}}})
	s.advance(2 * second)

	expectEqual(t, "is draining without that gap", s.state.Cell("p0-c0").Record.Draining, false)
	expectEqual(t, "number of windows", len(s.state.Cell("p0-c0").Record.MaintenanceWindows), 1)
}

func TestJobGetsNoStopSignalBeforeAGapThatWouldCostItsDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		gapStart, timeout int64
		isMoving          bool
	}{
		"the gap may follow the signal": {gapStart: 5 * second, timeout: 110 * second},
		"the move ends before the gap":  {gapStart: 25 * second, timeout: 110 * second, isMoving: true},
		"the job has time after it":     {gapStart: 5 * second, timeout: hour, isMoving: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			s.planGap(test.gapStart, 100*second)
			s.submit("job", 100, minute, test.timeout, asProgram, withSmallState, withGracePeriod(10*second), onCell("p0-c0"))

			s.setDraining("p0-c0", true)
			s.advance(second)

			expectEqual(t, "is moving", s.tasks["job"].Move != nil, test.isMoving)
		})
	}
}
