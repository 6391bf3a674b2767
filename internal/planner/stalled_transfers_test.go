package planner_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestUploadReplacesHoldersOnSilentPlatform(t *testing.T) {
	d := newDataPlane(t, 4, 2)
	object := d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 5}}}, pb.Refusal_REFUSAL_NONE)
	d.silencePlatform(object.Replicas[0].Cell[:2])
	d.advance(4 * second)

	for _, expected := range []pb.Refusal{pb.Refusal_REFUSAL_INSUFFICIENT_COPIES, pb.Refusal_REFUSAL_NONE} {
		commit := &pb.CommitArtifact{Content: &pb.Content{Sequence: 1, ResultTree: []byte("tree"), ResultBytes: 5}}
		for _, replica := range d.state.Object(object.Id).Replicas {
			if !d.silent[replica.Cell] {
				commit.Receipts = append(commit.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
			}
		}
		d.changeArtifact(&pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Commit{Commit: commit}}, expected)
	}
}

func TestRepeatedUploadLeavesSilentHoldersOnlyForConnectedOnes(t *testing.T) {
	for name, hasConnectedCells := range map[string]bool{"other platforms in contact": true, "none in contact": false} {
		t.Run(name, func(t *testing.T) {
			d := newDataPlane(t, 5, 2)
			create := &pb.ArtifactCommand{Kind: &pb.ArtifactCommand_Create{Create: &pb.CreateArtifact{SizeBytes: 5}}}
			first := d.changeArtifact(create, pb.Refusal_REFUSAL_NONE)
			for cell := range d.state.Cells("") {
				if !hasConnectedCells || ledger.FindReplica(first, cell.Name) != nil {
					d.silencePlatform(cell.Record.Platform)
				}
			}
			d.advance(4 * second)

			replicas := d.changeArtifact(create, pb.Refusal_REFUSAL_NONE).Replicas

			isUnexpected := func(replica *pb.Replica) bool { return replica.Retiring || d.silent[replica.Cell] == hasConnectedCells }
			if len(replicas) != ledger.RequiredCopies || slices.ContainsFunc(replicas, isUnexpected) {
				t.Errorf("replicas = %v, expected three with connected = %t", replicas, hasConnectedCells)
			}
		})
	}
}

func TestMoveAvoidsTargetWhoseForwardHasFailed(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	id := d.submitWithResult("p0-c0")
	d.drainHolder("p0-c0")
	failed := d.state.Task(id).Move

	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_MoveFailure{MoveFailure: &pb.MoveFailureReport{
		Instance: &pb.Instance{TaskId: id, Epoch: 1}, MoveAttempt: failed.Attempt, FailedCell: failed.Chain[1],
	}}}, pb.Refusal_REFUSAL_NONE)
	d.advance(second)

	if move := d.state.Task(id).Move; move == nil || move.Target == failed.Target {
		t.Errorf("move = %v, expected another target than %s", move, failed.Target)
	}
}

func TestInstanceThatHasNotStartedLeavesCellThatCannotReceive(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	id := d.submit("p0-c0")
	d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Sensor{Sensor: &pb.SensorReport{Lost: true}}}, pb.Refusal_REFUSAL_NONE)

	d.reportRestoreWait(d.state.Cell("p0-c0"))

	if task := d.state.Task(id); !ledger.IsStarted(task) || task.Cell == "p0-c0" {
		t.Errorf("task = %v, expected an instance on another cell", task)
	}
}

func TestMoveOutlastsItsTimeoutOnlyWhileItsSourceReportsTransfer(t *testing.T) {
	d := newDataPlane(t, 3, 3)
	id := d.submit("p0-c0")
	d.drainHolder("p0-c0")
	attempt := d.state.Task(id).Move.Attempt

	for range 60 {
		d.advance(5 * second)
		d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_MoveProgress{MoveProgress: &pb.MoveProgressReport{
			Instance: &pb.Instance{TaskId: id, Epoch: 1}, MoveAttempt: attempt,
		}}}, pb.Refusal_REFUSAL_NONE)
	}

	if move := d.state.Task(id).Move; move.GetAttempt() != attempt {
		t.Fatalf("move = %v, expected attempt=%d to continue", move, attempt)
	}
	if d.advance(minute); d.state.Task(id).Move.GetAttempt() == attempt {
		t.Errorf("attempt=%d continues without reports", attempt)
	}
}

func TestJobThatWaitsForSilentPlatformIsNotRejected(t *testing.T) {
	d := newDataPlane(t, 2, 3)
	id := d.submit("p0-c0", asProgram(1), func(spec *pb.Spec) {
		spec.Duration, spec.MaxDuration, spec.Deadline = 10*second, 10*second, d.now+35*second
	})
	d.silencePlatform("p1")

	var violation error
	for elapsed := 0; elapsed < 50 && violation == nil; elapsed++ {
		// The job is stopped in its checkpoint call, so it does no work.
		d.report(&pb.Report{Cell: "p0-c0", Kind: &pb.Report_Progress{Progress: &pb.ProgressReport{Instance: &pb.Instance{TaskId: id, Epoch: 1}, Time: d.now}}}, pb.Refusal_REFUSAL_NONE)
		if d.advance(second); d.state.Task(id) == nil {
			violation = fmt.Errorf("the task ended after %d s of the outage", elapsed)
		}
	}

	require.ExpectedFailure(t, "silent-platform-costs-deadline", violation)
}
