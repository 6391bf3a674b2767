package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func (s *testShard) setDraining(cell string, isDraining bool) {
	s.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: cell, Draining: isDraining}}})
}

// publishEdited publishes the full limits of p0-c0 as edit leaves them.
func (s *testShard) publishEdited(edit func(*pb.Telemetry)) {
	publication := s.newPublication("p0-c0", 2000)
	edit(publication.Telemetry)
	s.execute(newPublishCommand(publication))
}

// TestFreedCapacityStartsWaitingWork covers the causes that concern power. These are the others.
func TestWaitingWorkStartsWhenItsObstacleEnds(t *testing.T) {
	restoreTelemetry := func(s *testShard) { s.publish("p0-c0", 2000) }
	for name, blockingCause := range map[string]struct{ begin, end func(*testShard) }{
		"drain":           {func(s *testShard) { s.setDraining("p0-c0", true) }, func(s *testShard) { s.setDraining("p0-c0", false) }},
		"degradation":     {func(s *testShard) { s.publishEdited(func(m *pb.Telemetry) { m.Degraded = true }) }, restoreTelemetry},
		"heat limit":      {func(s *testShard) { s.publishEdited(func(m *pb.Telemetry) { m.HeatLimit = 300 * watt }) }, restoreTelemetry},
		"stale telemetry": {func(s *testShard) { s.publishEdited(func(m *pb.Telemetry) { m.ValidUntil = s.now + second }) }, restoreTelemetry},
		"quota": {
			func(s *testShard) {
				s.setQuota(&pb.Quota{Tenant: "default", RunningPower: 1550 * watt})
				s.submit("first", 100, hour, hour+second)
			},
			func(s *testShard) { s.setQuota(&pb.Quota{Tenant: "default"}) },
		},
		"job that fails": {
			func(s *testShard) { s.submit("first", 1800, hour, hour+second) },
			func(s *testShard) { s.execute(newExitCommand(s.tasks["first"], &pb.ExitReport{ExitCode: 1})) },
		},
		"job that moves to a new cell": {
			func(s *testShard) { s.submit("first", 1800, hour, 2*hour) },
			func(s *testShard) {
				s.setDraining("p0-c0", true)
				s.publish("p1-c0", 2000)
				s.register("p1-c0", &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: 1 << 40, MemoryBytes: 1 << 30})
				s.advance(second)
				s.setDraining("p0-c0", false)
				s.execute(s.newHandoffCommand(s.tasks["first"]))
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 1)
			blockingCause.begin(s)
			s.advance(10 * second)
			s.submit("waiting", 1500, minute, 10*minute)
			s.advance(minute)
			s.expectStatus("waiting", pb.Status_STATUS_PENDING)

			blockingCause.end(s)
			s.advance(100)
			if task := s.tasks["waiting"]; !ledger.IsStarted(task) {
				t.Errorf("task = %v, expected it to have started", task)
			}
		})
	}
}
