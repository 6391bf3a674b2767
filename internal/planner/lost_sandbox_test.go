package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestJobLeavesACellThatRestartsWithoutWhatItNeeds(t *testing.T) {
	for name, execUnavailable := range map[string]string{"no engine": "", "no sandbox": "the test failed"} {
		t.Run(name, func(t *testing.T) {
			engine := newEngine(1, 1)
			s := newEngineShard(t, engine, engine, engine, engine)
			s.submit("job", 100, 600_000, 3_600_000, inProcessMode, onCell("p0-c0"), func(spec *pb.Spec) {
				if execUnavailable != "" {
					spec.CheckpointMode = explicitMode
				}
			})

			s.register("p0-c0", &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 32, MemoryBytes: 1 << 32, ExecUnavailable: execUnavailable})
			s.advance(1_000)

			if task := s.tasks["job"]; task.Status != pb.Status_STATUS_STARTED || task.Cell == "p0-c0" || task.FailedAttempts != 0 {
				t.Errorf("task = %v, expected it to run on another cell without a failed attempt", task)
			}
		})
	}
}
