package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRestoreKeepsAReportedPointWithStagedOutputs(t *testing.T) {
	for name, test := range map[string]struct{ epoch, expectedSequence uint64 }{
		"of the backup's instance":          {epoch: 1, expectedSequence: 2},
		"of an instance of the lost period": {epoch: 3, expectedSequence: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			task := s.submit("job", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]))
			s.restore(minute)
			checkpoint := withAncestry(newStoredCheckpoint(task, 1, 1, 0), 1, nil)
			point := withAncestry(newStoredCheckpoint(task, test.epoch, 2, 1), 1, checkpoint).Checkpoint
			point.NewOutputs = []*umbrav1.Output{{Name: "staged", Digest: "digest"}}
			s.register(task.Cell, s.state.Cell(task.Cell).Record.Agent)
			s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Contact{Contact: &pb.ContactReport{Points: []*pb.CheckpointReport{{
				Instance: &pb.Instance{TaskId: task.Id, Epoch: test.epoch}, Checkpoint: point, IsRecoveryPoint: true,
				Receipts: []*pb.Receipt{{Cell: task.Cell, Grant: ledger.FindReplica(s.state.Object(task.Id), task.Cell).Grant}},
			}}}}}}})
			s.sendInventories(checkpoint)

			s.execute(newFinishCommand(false))

			expectEqual(t, "sequence of the resume point", ledger.GetResumePoint(s.tasks["job"]).GetContent().GetSequence(), test.expectedSequence)
			expectEqual(t, "committed outputs", s.tasks["job"].Checkpoint.GetOutputCount(), 0)
		})
	}
}
