package ledger_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOutputsBesideARepeatedStateOfAnEarlierReleaseAreAhead(t *testing.T) {
	const failed, rejected, finishedAt = ledgerpb.Status_STATUS_FAILED, ledgerpb.Status_STATUS_REJECTED, 5_000
	for name, test := range map[string]struct {
		status        ledgerpb.Status
		stateEpoch    uint64
		committedAt   int64
		expectedCount uint64
	}{
		"result with a new state":                      {failed, 0, finishedAt, 0},
		"result with a repeated state":                 {failed, 1, finishedAt, 1},
		"result that committed after the exit":         {failed, 1, finishedAt + 10, 1},
		"checkpoint before a failure without a result": {failed, 1, finishedAt - 1, 0},
		"checkpoint of a rejected task":                {rejected, 1, finishedAt, 0},
	} {
		task := &ledgerpb.Task{Status: test.status, FinishedAt: finishedAt, Checkpoint: &ledgerpb.Checkpoint{
			Content: &ledgerpb.Content{StateTree: []byte("state")}, OutputCount: 3, NewOutputs: []*umbrav1.Output{{}},
			StateEpoch: test.stateEpoch, CommittedAt: test.committedAt,
		}}
		if actual := ledger.CountOutputsAhead(task); actual != test.expectedCount {
			t.Errorf("%s: %d outputs are ahead, expected %d", name, actual, test.expectedCount)
		}
	}
}
