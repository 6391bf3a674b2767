package ledger_test

import (
	"testing"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestOutputsBesideARepeatedStateOfAnEarlierReleaseAreAhead(t *testing.T) {
	for stateEpoch, expected := range []uint64{0, 1} {
		result := &ledgerpb.Checkpoint{Content: &ledgerpb.Content{StateTree: []byte("state")}, OutputCount: 3, NewOutputs: []*umbrav1.Output{{}}, StateEpoch: uint64(stateEpoch)}
		if actual := ledger.CountOutputsAhead(result); actual != expected {
			t.Errorf("%d outputs are ahead with state_epoch=%d, expected %d", actual, stateEpoch, expected)
		}
	}
}
