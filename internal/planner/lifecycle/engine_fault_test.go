package lifecycle

import (
	"fmt"
	"slices"
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestEngineFaultNeverAbandonsTheAcknowledgedCheckpoint(t *testing.T) {
	newCheckpoint := func(workDone int64, isOptional bool) *pb.Checkpoint {
		return &pb.Checkpoint{WorkDone: workDone, Content: &pb.Content{Image: &pb.Image{EngineId: 1, IsOptional: isOptional}}}
	}
	restoreFailure, departure := &pb.EngineFault{IsRestoreFailure: true}, &pb.EngineFault{LeavesEngine: true}
	for name, test := range map[string]struct {
		isOptional bool
		fault      *pb.EngineFault
		// expected has the work that the job keeps after each fault, and whether it is still in process mode.
		expected []string
	}{
		"restores fail":                    {false, restoreFailure, []string{"3 true", "2 true", "2 true", "1 true", "1 true", "1 true"}},
		"restores fail after a call":       {true, restoreFailure, []string{"3 true", "2 true", "2 true", "1 true", "1 true", "1 true"}},
		"the engine crashes":               {false, &pb.EngineFault{}, []string{"3 true", "3 true", "3 true"}},
		"an old agent gives up the engine": {false, departure, []string{"3 true"}},
	} {
		task := &pb.Task{
			Spec:       &pb.Spec{Exec: &umbrav1.ExecJob{}, CheckpointMode: umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS},
			Checkpoint: newCheckpoint(1, test.isOptional), Recovery: &pb.Recovery{Points: []*pb.Checkpoint{newCheckpoint(2, false), newCheckpoint(3, false)}},
		}
		var actual []string
		for range test.expected {
			task = CopyTask(task)
			RecordEngineFault(task, test.fault)
			actual = append(actual, fmt.Sprint(ledger.GetResumePoint(task).WorkDone, ledger.GetPresentMode(task) == task.Spec.CheckpointMode))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: states = %q, expected %q", name, actual, test.expected)
		}
	}
}
