package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/liveness"
)

func withSmallState(spec *pb.Spec) { spec.StateBytes = 1_000 }

// repeatExit reports the exit of each instance of the task, and returns the instances' records and start times.
func (s *testShard) repeatExit(requestID string, newExit func() *pb.ExitReport) (instances []*pb.Task, startTimes []int64) {
	s.hasManualExits = true
	for end := s.now + 10*minute; s.now < end && !ledger.IsFinished(s.tasks[requestID]); s.advance(50) {
		if task := s.tasks[requestID]; ledger.IsStarted(task) {
			instances, startTimes = append(instances, task), append(startTimes, s.now)
			s.execute(newExitCommand(task, newExit()))
		}
	}
	return instances, startTimes
}

func TestUnchargedRestartsAreBoundedBackOffAndChangeCells(t *testing.T) {
	for name, test := range map[string]struct {
		newExit       func() *pb.ExitReport
		expectedCount int
	}{
		"interrupted": {func() *pb.ExitReport { return &pb.ExitReport{ExitCode: 2, Interrupted: true} }, lifecycle.MaxInterruptedRestarts + 1},
		"suspected":   {func() *pb.ExitReport { return &pb.ExitReport{ExitCode: 2, SuspectedCellFault: "low on space"} }, lifecycle.MaxSuspectedRestarts + 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 2, 2)
			s.submit("job", 100, second, hour, withSmallState, onCell("p0-c0"))
			instances, startTimes := s.repeatExit("job", test.newExit)
			s.expectStatus("job", pb.Status_STATUS_FAILED)
			expectEqual(t, "exit code", s.tasks["job"].GetExitCode(), 2)
			expectEqual(t, "instance count", len(instances), test.expectedCount)
			for index := 1; index < len(instances); index++ {
				delay, minDelay := startTimes[index]-startTimes[index-1], min(int64(firstRestartDelay)<<(index-1), maxRestartDelay)
				if delay < minDelay || instances[index].Cell == instances[index-1].Cell {
					t.Errorf("restart %d came after %d ms on %s, expected at least %d ms and another cell", index, delay, instances[index].Cell, minDelay)
				}
			}
			for cell := range s.state.Cells("") {
				expectEqual(t, "whether one tenant left "+cell.Name+" schedulable", ledger.IsSchedulable(cell.Record), true)
			}
		})
	}
}

func TestEachKindOfUnchargedRestartHasItsOwnLimit(t *testing.T) {
	for isInterruptedFirst, firstCount := range map[bool]int{true: lifecycle.MaxInterruptedRestarts, false: lifecycle.MaxSuspectedRestarts} {
		s, exitCount := newTestShard(t, 2, 2), 0
		s.submit("job", 100, second, hour, withSmallState)
		instances, _ := s.repeatExit("job", func() *pb.ExitReport {
			if exitCount++; exitCount <= firstCount == isInterruptedFirst {
				return &pb.ExitReport{ExitCode: 2, Interrupted: true}
			}
			return &pb.ExitReport{ExitCode: 2, SuspectedCellFault: "low on space"}
		})
		s.expectStatus("job", pb.Status_STATUS_FAILED)
		expectEqual(t, "instance count", len(instances), lifecycle.MaxInterruptedRestarts+lifecycle.MaxSuspectedRestarts+1)
	}
}

func TestOnlyCellTakesRestartAfterAvoidance(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 100, second, 20*second, withSmallState)
	instances, _ := s.repeatExit("job", func() *pb.ExitReport { return &pb.ExitReport{ExitCode: 2, SuspectedCellFault: "low on space"} })
	s.expectStatus("job", pb.Status_STATUS_FAILED)
	expectEqual(t, "instance count", len(instances), lifecycle.MaxSuspectedRestarts+1)
}

func TestSuspectedFailureWithoutTimeToRestartFails(t *testing.T) {
	s := newTestShard(t, 2, 2)
	s.hasManualExits = true
	s.submit("job", 100, 10*second, 15*second, withSmallState)
	s.advance(8 * second)
	s.execute(newExitCommand(s.tasks["job"], &pb.ExitReport{ExitCode: 2, SuspectedCellFault: "low on space"}))
	s.expectStatus("job", pb.Status_STATUS_FAILED)
}

func TestCopyFailuresNeedTwoWitnessesAndANeighbor(t *testing.T) {
	for witnesses, expected := range map[[2]string]bool{{"p1-c1", "p1-c1"}: false, {"p0-c0", "p0-c1"}: false, {"p0-c0", "p1-c1"}: true} {
		expectEqual(t, fmt.Sprint("quarantine with the witnesses ", witnesses), isQuarantinedByFailedCopies(t, witnesses, false), expected)
	}
}

func TestCopyFailuresOnCongestedLinkQuarantineNoCell(t *testing.T) {
	expectEqual(t, "quarantine", isQuarantinedByFailedCopies(t, [2]string{"p0-c0", "p1-c1"}, true), false)
}

func TestCellMayReportItsRecoveredDiskAfterAGap(t *testing.T) {
	for _, hasRecovered := range []bool{true, false} {
		s := newTestShard(t, 3, 1)
		s.submit("job", 100, hour, 2*hour, withSmallState, onPlatform("p0"))
		reportDisk := func(fault string) {
			s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Disk{Disk: &pb.DiskReport{Fault: fault}}}}})
		}
		s.advance(minute)
		reportDisk("a sync blocks")
		s.silentCells = map[string]bool{"p0-c0": true}
		s.advance(minute)
		s.silentCells = nil
		s.advance(2 * second)
		if hasRecovered {
			reportDisk("")
		}
		s.advance(3 * second)
		expectEqual(t, fmt.Sprint("whether the job runs with hasRecovered=", hasRecovered), ledger.IsStarted(s.tasks["job"]) && s.tasks["job"].Epoch == 1, hasRecovered)
	}
}

// isQuarantinedByFailedCopies has the witnesses report in turn that their copies to p1-c0 have failed.
func isQuarantinedByFailedCopies(t *testing.T, witnesses [2]string, isCongested bool) bool {
	s := newTestShard(t, 2, 3)
	for index := range 2 * liveness.MinSeriesLength {
		reporter := witnesses[index%2]
		// A pinned job has a replica on each platform, so the victim soon is one.
		for attempt := 0; ledger.IsSchedulable(s.state.Cell("p1-c0").Record) && attempt < 20; attempt++ {
			task := s.submit(fmt.Sprint("job", index, "-", attempt), 1, hour, 2*hour, onCell(reporter), onPlatform(getPlatformName(reporter)),
				func(spec *pb.Spec) { spec.StateBytes = 10e6 })
			failure := &pb.Report_ReplicaFailure{ReplicaFailure: &pb.ReplicaFailureReport{ObjectId: task.Id, FailedCell: "p1-c0", IsCongested: isCongested}}
			if s.tryCommand(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: reporter, Kind: failure}}}).Refusal == pb.Refusal_REFUSAL_NONE {
				break
			}
		}
		s.advance(second)
		s.planner.replicas.BecomeLeader()
	}
	return ledger.IsQuarantined(s.state.Cell("p1-c0").Record)
}

func TestOutageThatCellsShareQuarantinesNone(t *testing.T) {
	failCopies := func(s *testShard, targets []string) {
		for _, target := range targets {
			for _, reporter := range []string{"p0-c0", "p0-c1", "p0-c2"} {
				s.planner.liveness.RecordCopyFailure(s.now, reporter, target, 0)
			}
		}
		s.collectChanges()
	}
	expectNoQuarantine := func(s *testShard) {
		for cell := range s.state.Cells("") {
			expectEqual(s, "quarantine of "+cell.Name, cell.Record.Quarantine.GetReason(), "")
		}
	}
	t.Run("of the backplanes", func(t *testing.T) {
		s := newTestShard(t, 2, 3)
		for range 10 {
			failCopies(s, []string{"p0-c0", "p0-c1", "p1-c0", "p1-c1", "p1-c2"})
			s.advance(second)
		}
		expectNoQuarantine(s)
	})
	t.Run("of one backplane", func(t *testing.T) {
		s := newTestShard(t, 4, 3)
		for range 10 {
			failCopies(s, []string{"p0-c0", "p0-c1", "p0-c2"})
			s.advance(second)
		}
		expectNoQuarantine(s)
	})
	t.Run("of the sensors", func(t *testing.T) {
		s := newTestShard(t, 2, 3)
		failCopies(s, []string{"p1-c0"})
		for _, isLost := range []bool{true, false} {
			s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p1-c0", Kind: &pb.Report_Sensor{Sensor: &pb.SensorReport{Lost: isLost}}}}})
			s.advance(5 * second)
		}
		failCopies(s, []string{"p1-c0"})
		expectNoQuarantine(s)
	})
}

func TestFailedCopiesQuarantineOnlyACellThatSendsHeartbeats(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		s := newTestShard(t, 2, 3)
		s.advance(second)
		s.silentCells = map[string]bool{"p1-c0": isSilent}
		for range 16 {
			for _, reporter := range []string{"p0-c0", "p1-c1"} {
				s.planner.liveness.RecordCopyFailure(s.now, reporter, "p1-c0", 0)
			}
			s.collectChanges()
			s.advance(second / 4)
		}
		expectEqual(t, fmt.Sprintf("quarantine with isSilent=%v", isSilent), ledger.IsQuarantined(s.state.Cell("p1-c0").Record), !isSilent)
	}
}

func TestLedgerRefusesRewindOverReservation(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("job", 100, minute, hour)
	if _, err := s.state.Apply(&pb.Transaction{Sequence: s.state.Sequence() + 1, Time: s.now - hour, RewindsTime: true}); err == nil {
		t.Fatal("the ledger set its time back while a task held a reservation")
	}
	expectEqual(t, "result of RewindTime", s.planner.RewindTime(s.now-hour), true)
	s.collectChanges()
	expectEqual(t, "ledger time", s.state.Time(), s.now-hour)
	expectEqual(t, "epoch", s.tasks["job"].Epoch, 1)
}
