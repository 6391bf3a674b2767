package planner

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func newUnpackingCommand(task *pb.Task, unpackedBytes int64) *pb.Command {
	report := &pb.UnpackingReport{Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, UnpackedBytes: unpackedBytes}
	return &pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Unpacking{Unpacking: report}}}}
}

func TestUnpackedInputsAreReservedOnlyOnTheCellOfTheirInstance(t *testing.T) {
	s := newTestShard(t, 3, 1)
	spec := s.newSpec(10, minute, hour, asProgramWithState(1000))
	task := s.execute(newSubmitCommand("job", spec)).Task

	s.execute(newUnpackingCommand(task, cellStorage/2))

	for cell := range s.state.Cells("") {
		expected := int64(2000)
		if cell.Name == task.Cell {
			expected += cellStorage / 2
		}
		expectEqual(t, "storage of "+cell.Name, cell.ReservedStorage, expected)
	}
	expectEqual(t, "epoch in the answer to a retry", s.execute(newSubmitCommand("job", spec)).Task.Epoch, 1)
	s.checkTimelines()
	s.cancel("job")
	expectEqual(t, "storage after the task", s.state.Cell(task.Cell).ReservedStorage, 0)
}

func TestTasksThatFillTheStorageUnpackTheirInputsInTurns(t *testing.T) {
	const taskCount = 20
	s := newTestShard(t, 3, 1)
	getRequestID := func(index int) string { return fmt.Sprintf("tenant%d/job", index%taskCount) }
	for index := range taskCount {
		s.submit(getRequestID(index), 10, 2*second, hour, asProgramWithState(cellStorage/16))
	}
	for index := range 100 * taskCount {
		if task := s.tasks[getRequestID(index)]; ledger.IsStarted(task) {
			s.execute(newUnpackingCommand(task, cellStorage/2))
			if vacancy := s.state.Cell(task.Cell).GetVacancy(); vacancy.Get(timeline.Storage) < 0 {
				t.Fatalf("vacancy of %s = %v", task.Cell, vacancy)
			}
		}
		s.advance(second / taskCount)
	}
	for index := range taskCount {
		s.expectStatus(getRequestID(index), pb.Status_STATUS_SUCCEEDED)
	}
}

func TestUnpackedInputUsesTheReservationOfItsArchiveExceptDuringAMove(t *testing.T) {
	s := newTestShard(t, 3, 1)
	task := s.submit("job", 10, minute, hour, asProgramWithState(1000), func(spec *pb.Spec) {
		spec.Inputs = []*pb.Input{{Artifact: "tree", SizeBytes: 600, Form: pb.InputForm_INPUT_FORM_DIRECTORY}}
	})

	s.execute(newUnpackingCommand(task, 700))

	expectEqual(t, "storage of the job's cell", s.state.Cell(task.Cell).ReservedStorage, 2700)
	expectEqual(t, "storage on a target, beside the object", ledger.GetUnpackedStorage(s.tasks["job"], "target"), 700)
}

func TestNoWindowWaitsForTheStorageOfUnpackedInputs(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for _, requestID := range []string{"first", "second"} {
		s.execute(newUnpackingCommand(s.submit(requestID, 10, minute, hour, asProgramWithState(cellStorage/16)), cellStorage*5/8))
	}
	s.advance(5 * second)
	s.expectReservedWindow("second", false)

	s.cancel("first")
	s.advance(second)

	s.expectStatus("second", pb.Status_STATUS_STARTED)
}

func TestTaskWhoseInputsNoCellCanUnpackIsRejected(t *testing.T) {
	s := newTestShard(t, 3, 1)
	s.execute(newUnpackingCommand(s.submit("job", 10, minute, hour, asProgramWithState(1000)), cellStorage))
	s.expectDecision("job", rejected, "EXCEEDS_CELL_CAPACITY")
}

func TestDrainMovesAJobOnlyToACellThatCanUnpackItsInputs(t *testing.T) {
	s := newTestShard(t, 4, 1)
	task := s.submit("job", 10, 10*minute, hour, asProgramWithState(1000))
	s.execute(newUnpackingCommand(task, cellStorage/2))
	resizeOtherCells := func(storageBytes int64) {
		for index := range 4 {
			if name := fmt.Sprintf("p%d-c0", index); name != task.Cell {
				s.register(name, &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: storageBytes})
			}
		}
	}
	resizeOtherCells(cellStorage / 4)

	s.setDraining(task.Cell, true)
	s.advance(5 * second)
	expectEqual(t, "revision without a target", s.tasks["job"].Revision, task.Revision+1)

	resizeOtherCells(cellStorage)
	s.advance(5 * second)
	if moved := s.tasks["job"]; moved.Move == nil && moved.MoveCount == 0 {
		t.Errorf("task = %v, expected a move", moved)
	}
}

func TestSizeFromAnUploadUsesTheReservationOfItsArchive(t *testing.T) {
	s := newTestShard(t, 3, 1)
	task := s.submit("job", 10, minute, hour, asProgramWithState(1000), func(spec *pb.Spec) {
		spec.Inputs, spec.UnpackedBytes = []*pb.Input{{Artifact: "tree", SizeBytes: 600, Form: pb.InputForm_INPUT_FORM_DIRECTORY}}, 700
	})
	expectEqual(t, "storage of the job's cell", s.state.Cell(task.Cell).ReservedStorage, 2700)
}

func TestDrainMovesAJobToACellWithTheSameStorage(t *testing.T) {
	const unitBytes = 1000
	for name, test := range map[string]struct {
		storageUnits                   int64
		expectsMove, expectsSharedMove bool
	}{
		"storage of a start":            {17, true, true},
		"storage to unpack and receive": {20, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 3, 1)
			for index := range 3 {
				s.register(fmt.Sprintf("p%d-c0", index), &pb.Agent{
					DiskId: 1, BootId: 1, StorageBytes: test.storageUnits * unitBytes,
				})
			}
			task := s.submit("job", 10, 10*minute, hour, asProgramWithState(5*unitBytes), func(spec *pb.Spec) {
				spec.Inputs = []*pb.Input{{Artifact: "tree", SizeBytes: 4 * unitBytes, Form: pb.InputForm_INPUT_FORM_DIRECTORY}}
			})
			s.execute(newUnpackingCommand(task, 6*unitBytes))
			s.expectFirstInstanceRunning("job")

			s.drain(task.Cell)

			move := s.tasks["job"].Move
			expectEqual(t, "whether the job moves", move.GetTarget() != "", test.expectsMove)
			expectEqual(t, "shares_storage", move.GetSharesStorage(), test.expectsSharedMove)
			for cell := range s.state.Cells("") {
				if vacancy := cell.GetVacancy().Get(timeline.Storage); vacancy < 0 {
					t.Errorf("cell %s has %d vacant bytes", cell.Name, vacancy)
				}
			}
		})
	}
}
