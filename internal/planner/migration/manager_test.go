package migration

import (
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestEndOfEvacuationForgetsThatNoHolderCouldTakeItsJobs(t *testing.T) {
	const stateBytes = 1e9
	newTask := func(id uint64, cellName string) *ledgerpb.Task {
		return &ledgerpb.Task{
			Id: id, Cell: cellName, Spec: &ledgerpb.Spec{Power: 1, StateBytes: stateBytes, DirtyMillionths: 1e5}, CheckpointInterval: 1000,
			Checkpoint: &ledgerpb.Checkpoint{Content: &ledgerpb.Content{StateTree: []byte("state")}},
		}
	}
	restored, draining := newTask(1, "restored"), newTask(2, "draining")
	m := NewManager(ledger.NewState(), nil, nil, nil)
	deltaBytes := m.EstimateMoveBytes(restored)
	m.cellsLackingHolder[restored.Id], m.cellsLackingHolder[draining.Id] = restored.Cell, draining.Cell

	m.observeCell(&ledgerpb.Cell{Name: restored.Cell, Draining: true}, &ledgerpb.Cell{Name: restored.Cell})

	if actual := m.EstimateMoveBytes(restored); actual != deltaBytes || deltaBytes >= stateBytes {
		t.Errorf("bytes of a job on the restored cell = %d, expected the delta of %d", actual, deltaBytes)
	}
	if actual := m.EstimateMoveBytes(draining); actual != stateBytes {
		t.Errorf("bytes of a job on the draining cell = %d, expected its whole state", actual)
	}
}
