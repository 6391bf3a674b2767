package planner

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestLateMeasurementOfInputsKeepsTheLogsOfAnEarlierInstance(t *testing.T) {
	s := newTestShard(t, 1, 1)
	task := s.submit("job", 10, minute, hour, asProgramWithState(cellStorage/16))
	agent := ledger.CopyMessage(s.state.Cell(task.Cell).Record.Agent)
	agent.BootId++
	s.register(task.Cell, agent)
	s.advance(5 * second)
	expectLogsOfFirstInstance := func() {
		t.Helper()
		if logs := s.state.Object(task.Id).GetUnsavedLogs(); len(logs) != 1 || logs[0].Epoch != task.Epoch {
			t.Fatalf("unsaved logs = %v, expected only those of epoch %d", logs, task.Epoch)
		}
	}
	expectLogsOfFirstInstance()
	s.execute(newUnpackingCommand(s.submit("other", 10, minute, hour, asProgramWithState(cellStorage/16)), cellStorage*5/8))
	reservedBytes := s.state.Cell(task.Cell).ReservedStorage

	s.execute(newUnpackingCommand(s.tasks["job"], cellStorage*5/8))
	s.advance(5 * second)

	s.expectStatus("job", pb.Status_STATUS_PENDING)
	expectLogsOfFirstInstance()
	expectEqual(t, "storage while the task waits", s.state.Cell(task.Cell).ReservedStorage, reservedBytes-cellStorage/8)

	s.cancel("other")
	s.advance(second)

	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectLogsOfFirstInstance()
	expectEqual(t, "storage of the next instance", s.state.Cell(task.Cell).ReservedStorage, cellStorage*6/8)
	s.checkTimelines()
}

func TestTaskThatReleasedItsReplicasWaitsForTheStorageOfItsCopies(t *testing.T) {
	s := newTestShard(t, 3, 1)
	task := s.submit("job", 10, minute, hour, asProgramWithState(cellStorage/8))
	for _, requestID := range []string{"first", "second"} {
		s.submit(requestID, 10, 10*minute, hour, asProgramWithState(cellStorage/8))
	}
	s.execute(newUnpackingCommand(task, cellStorage/2))
	s.expectStatus("job", pb.Status_STATUS_PENDING)
	for cell := range s.state.Cells("") {
		if cell.Name != task.Cell {
			s.register(cell.Name, &pb.Agent{DiskId: 1, BootId: 1, StorageBytes: cellStorage * 3 / 8})
		}
	}

	s.cancel("first")
	s.advance(5 * second)
	s.expectStatus("job", pb.Status_STATUS_PENDING)

	s.cancel("second")
	s.advance(5 * second)
	s.expectStatus("job", pb.Status_STATUS_STARTED)
	expectEqual(t, "replicas", len(s.state.Object(task.Id).Replicas), 3)
}

// A server takes the absence of the object for the expiry of the logs.
func TestTaskThatIsRejectedAfterItsMeasurementKeepsItsObjectUntilItExpires(t *testing.T) {
	s := newTestShard(t, 3, 1)
	task := s.submit("job", 10, minute, hour, asProgramWithState(1000))

	s.execute(newUnpackingCommand(task, cellStorage))

	s.expectStatus("job", pb.Status_STATUS_REJECTED)
	if object := s.state.Object(task.Id); object.GetExpiresAt() == 0 || object.ReservedBytes != 0 || len(object.UnsavedLogs) != 0 {
		t.Errorf("object = %v, expected one that expires, without storage and logs", object)
	}
}
