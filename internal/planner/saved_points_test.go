package planner_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestNextInstanceResumesFromThePointThatItsCellReports(t *testing.T) {
	reportExit := func(exit *pb.ExitReport) func(*dataPlane, *pb.CheckpointReport) {
		return func(d *dataPlane, point *pb.CheckpointReport) {
			exit.Instance, exit.LastPoint = point.Instance, point
			d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Exit{Exit: exit}}, pb.Refusal_REFUSAL_NONE)
		}
	}
	for name, reportPoint := range map[string]func(*dataPlane, *pb.CheckpointReport){
		"with a failure":       reportExit(&pb.ExitReport{ExitCode: 1}),
		"with an interruption": reportExit(&pb.ExitReport{ExitCode: -1, Interrupted: true}),
		"in a registration": func(d *dataPlane, point *pb.CheckpointReport) {
			d.execute(&pb.Command{Kind: &pb.Command_Register{Register: &pb.Registration{
				Cell: "p0-c0", Platform: "p0", Agent: &pb.Agent{DiskId: 1, BootId: 2, StorageBytes: 1 << 40}, Points: []*pb.CheckpointReport{point},
			}}}, pb.Refusal_REFUSAL_NONE)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newPointPlane(t)
			id := d.submit("p0-c0", withLargeState, func(spec *pb.Spec) { spec.MaxAttempts = 2 })
			d.advance(minute)
			outputs, acknowledged := []*umbrav1.Output{{Name: "first"}, {Name: "second"}}, d.newCheckpointReport(id)
			acknowledged.GetCheckpoint().Checkpoint.OutputCount, acknowledged.GetCheckpoint().Checkpoint.NewOutputs = 1, outputs[:1]
			d.report(acknowledged, pb.Refusal_REFUSAL_NONE)
			d.advance(minute)
			// The cell has missed that acknowledgement, so the point lists its output again.
			point := d.newPointReport(id).GetCheckpoint()
			point.Checkpoint.OutputCount, point.Checkpoint.NewOutputs = 2, outputs

			reportPoint(d, point)
			d.advance(6 * second)

			d.expectResumedFrom(id, point.Checkpoint.WorkDone)
		})
	}
}
