package agent

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// pendingEffects completes no operation.
type pendingEffects struct{ core.Effects }

func (pendingEffects) StartOperation(*core.Operation) {}

func (pendingEffects) SetDraw(core.Draw) {}

func TestTargetDelaysNoReceiptOfAFailingSourceForItsInputs(t *testing.T) {
	for _, test := range []struct{ skipsStaging, isStaging, expected bool }{{false, true, true}, {true, false, true}, {true, true, false}} {
		c := &cell{core: core.NewCell(core.Config{Name: "target"}, pendingEffects{}), workspaces: map[uint64]*workspace{1: {isStagingArrival: test.isStaging}}}
		c.core.ApplyUpdate(&agentpb.ScheduleUpdate{
			Full: true,
			Tasks: []*ledgerpb.Task{{
				Id: 1, Status: ledgerpb.Status_STATUS_STARTED, Cell: "source", Epoch: 1, Spec: &ledgerpb.Spec{},
				Move: &ledgerpb.Move{Target: "target", SkipsStaging: test.skipsStaging},
			}},
			Objects: []*ledgerpb.Object{{Id: 1, Replicas: []*ledgerpb.Replica{{Cell: "target", Grant: 1}}}},
		})
		c.core.RecordReceived(1, &ledgerpb.Content{Epoch: 1, Sequence: 1})
		c.core.Advance(0)

		if actual := c.shouldDelayReceipt(1); actual != test.expected {
			t.Errorf("%+v: shouldDelayReceipt = %t", test, actual)
		}
	}
}
