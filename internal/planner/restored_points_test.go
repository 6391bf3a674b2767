package planner

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// withOutputs makes the label of version list outputs with the given names.
func withOutputs(version *pb.StoredVersion, names ...string) *pb.StoredVersion {
	for _, name := range names {
		version.Checkpoint.NewOutputs = append(version.Checkpoint.NewOutputs, &umbrav1.Output{Name: name})
	}
	return version
}

// reportPointAtContact reports version, in the contact report of the named cell, as the last point of a fenced instance.
func (s *testShard) reportPointAtContact(cell string, version *pb.StoredVersion) {
	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: cell, Kind: &pb.Report_Contact{Contact: &pb.ContactReport{Points: []*pb.CheckpointReport{{
		Instance: &pb.Instance{TaskId: version.ObjectId, Epoch: version.Checkpoint.Content.Epoch}, Checkpoint: version.Checkpoint, IsRecoveryPoint: true,
		Receipts: []*pb.Receipt{{Cell: cell, Grant: ledger.FindReplica(s.state.Object(version.ObjectId), cell).Grant}},
	}}}}}}})
}

func TestRestoreKeepsAnUncopiedPointWithStagedOutputs(t *testing.T) {
	for name, epoch := range map[string]uint64{"of the backup's instance": 1, "of an instance of the lost period": 3} {
		t.Run(name, func(t *testing.T) {
			s, task := newRestoredShard(t, 1)
			checkpoint := withAncestry(newStoredCheckpoint(task, 1, 1, 1), 1, nil)
			// The cell had missed the acknowledgement of the first output.
			s.sendInventories(checkpoint, withOutputs(withAncestry(newStoredCheckpoint(task, epoch, 2, 2), 1, checkpoint), "committed", "staged"))

			s.execute(newFinishCommand(true))

			point := ledger.GetResumePoint(s.tasks["job"])
			expectEqual(t, "sequence of the resume point", point.GetContent().GetSequence(), 2)
			expectEqual(t, "committed outputs", s.tasks["job"].Checkpoint.GetOutputCount(), 1)
			if len(point.NewOutputs) != 1 || point.NewOutputs[0].Name != "staged" {
				t.Errorf("new outputs = %v, expected only the staged one", point.NewOutputs)
			}
		})
	}
}

func TestRestoreTakesNoPointThatItsInventoriesLack(t *testing.T) {
	for name, test := range map[string]struct {
		epoch            uint64
		followsTheFinish bool
	}{
		"during the restore":            {1, false},
		"after it":                      {1, true},
		"after it, of a later instance": {3, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, len(restoredCells), 1)
			task := s.submit("job", 100, minute, 10*hour, asProgram, onCell(restoredCells[0]), func(spec *pb.Spec) { spec.Platforms = []string{"p0"} })
			s.restore(minute)
			checkpoint := withAncestry(newStoredCheckpoint(task, 1, 1, 0), 7, nil)
			s.sendInventories(checkpoint)
			s.publish(task.Cell, 10) // The task cannot start again, and so keeps its fence.
			if test.followsTheFinish {
				s.execute(newFinishCommand(false))
			}

			s.reportPointAtContact(task.Cell, withAncestry(newStoredCheckpoint(task, test.epoch, 2, 0), 7, checkpoint))
			s.execute(newFinishCommand(false))

			expectEqual(t, "cell of the fence", ledger.GetFencedInstance(s.tasks["job"]).GetCell(), task.Cell)
			expectEqual(t, "sequence of the resume point", ledger.GetResumePoint(s.tasks["job"]).GetContent().GetSequence(), 1)
		})
	}
}
