package agent

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestHistoryOutlastsARestart(t *testing.T) {
	dataDirectory := t.TempDir()
	newProcess := func() *agent {
		c := &cell{name: "p0-c0", core: core.NewCell(core.Config{}, nil)}
		return &agent{Config: Config{DataDirectory: dataDirectory}, cells: []*cell{c}, cellsByName: map[string]*cell{c.name: c}}
	}
	expected := &ledgerpb.InventoryReport{
		Notices: []*ledgerpb.TaskNotice{{TaskId: 1}}, PreviousRecord: &ledgerpb.Cell{Name: "p0-c0"}, PreviousCellCount: 3,
		DiscardedInstances: []*ledgerpb.DiscardedInstance{{TaskId: 2, Epoch: 1}},
	}
	first, second := newProcess(), newProcess()
	first.cells[0].core.ImportHistory(expected)

	require.NoError(t, first.saveHistory(new([32]byte)))
	require.NoError(t, second.loadHistory())

	if actual := second.cells[0].core.ExportHistory(); !proto.Equal(actual, expected) {
		t.Errorf("history = %v, expected %v", actual, expected)
	}
}
