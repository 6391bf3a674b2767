package planner

import (
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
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
	expectEqual(t, "instances with unsaved logs", len(s.state.Object(task.Id).UnsavedLogs), 1)
	s.execute(newUnpackingCommand(s.submit("other", 10, minute, hour, asProgramWithState(cellStorage/16)), cellStorage*5/8))

	s.execute(newUnpackingCommand(s.tasks["job"], cellStorage*5/8))

	s.expectStatus("job", pb.Status_STATUS_PENDING)
	var violation error
	if len(s.state.Object(task.Id).GetUnsavedLogs()) == 0 {
		violation = errors.New("the ledger no longer names the logs of epoch 1")
	}
	require.ExpectedFailure(t, "late-measurement-drops-logs", violation)
}
