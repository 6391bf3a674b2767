package agent

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestHistoryOutlastsARestart(t *testing.T) {
	dataDirectory := t.TempDir()
	newProcess := func(shard uint32) *agent {
		c := &cell{name: "p0-c0", platform: "p0", session: &session{shard: shard}, core: core.NewCell(core.Config{}, nil)}
		return &agent{Config: Config{DataDirectory: dataDirectory}, cells: []*cell{c}, cellsByName: map[string]*cell{c.name: c}}
	}
	expected := &ledgerpb.InventoryReport{
		Notices: []*ledgerpb.TaskNotice{{TaskId: 1}}, PreviousRecord: &ledgerpb.Cell{Name: "p0-c0"}, PreviousCellCount: 3,
		DiscardedInstances: []*ledgerpb.DiscardedInstance{{TaskId: 2}},
	}
	first, second, reassigned := newProcess(1), newProcess(1), newProcess(0)
	first.cells[0].core.ImportHistory(expected)
	first.cells[0].session.registeredAt.Store(7)

	require.NoError(t, first.saveHistory(new([32]byte)))
	require.NoError(t, second.loadHistory())
	require.NoError(t, reassigned.loadHistory())

	if shards, times := reassigned.readPreviousShards(); shards["p0"] != 1 || times["p0"] != 7 {
		t.Errorf("previous shards = %v at %v, expected 1 at 7 for p0", shards, times)
	}
	if actual := reassigned.cells[0].core.ExportHistory(); proto.Size(actual) > 0 {
		t.Errorf("history in another shard = %v, expected none", actual)
	}
	if actual := second.cells[0].core.ExportHistory(); !proto.Equal(actual, expected) {
		t.Errorf("history = %v, expected %v", actual, expected)
	}
}

func TestCorruptHistoryIsNotLoaded(t *testing.T) {
	c := &cell{name: "p0-c0", session: &session{}, core: core.NewCell(core.Config{}, nil)}
	a := &agent{Config: Config{DataDirectory: t.TempDir()}, cells: []*cell{c}, cellsByName: map[string]*cell{c.name: c}}
	c.core.ImportHistory(&ledgerpb.InventoryReport{Notices: []*ledgerpb.TaskNotice{{TaskId: 1, Amendment: &ledgerpb.Amendment{Deadline: 1}}}})
	require.NoError(t, a.saveHistory(new([32]byte)))
	c.core.ImportHistory(nil)
	path := filepath.Join(a.DataDirectory, historyFileName)
	content := require.Value(os.ReadFile(path))

	for index := range content {
		content[index] ^= 0x40
		require.NoError(t, os.WriteFile(path, content, 0o600))
		content[index] ^= 0x40

		if err := a.loadHistory(); err == nil || len(c.core.ExportHistory().Notices) > 0 {
			t.Fatalf("after a flip in byte %d: error = %v and history = %v, expected an error and no notice", index, err, c.core.ExportHistory())
		}
	}
}

func TestLedgerIdentityNamesTheShardWithoutAHistory(t *testing.T) {
	dataDirectory := t.TempDir()
	newProcess := func(shard uint32) (*agent, *session) {
		c := &cell{name: "p0-c0", platform: "p0", core: core.NewCell(core.Config{}, nil)}
		a := &agent{Config: Config{DataDirectory: dataDirectory}, cells: []*cell{c}, cellsByName: map[string]*cell{c.name: c}}
		c.session = &session{agent: a, shard: shard}
		require.NoError(t, a.loadLedgerIdentities())
		return a, c.session
	}
	_, first := newProcess(1)
	for index, update := range []*agentpb.ScheduleUpdate{
		{Full: true, LedgerId: 3, Record: &ledgerpb.Cell{Reconciliation: ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_DUE}}, {Record: &ledgerpb.Cell{}}, {Record: &ledgerpb.Cell{}},
	} {
		update.Cell = "p0-c0"
		first.recordLedgers(&agentpb.SessionResponse{LedgerTime: int64(10 + index), Updates: []*agentpb.ScheduleUpdate{update}})
	}
	// A process that shard 0 refuses saves a history of that shard.
	refused, _ := newProcess(0)
	require.NoError(t, refused.saveHistory(new([32]byte)))

	restarted, _ := newProcess(0)

	if actual, expected := restarted.ledgers.getIdentity("p0"), (&ledgerpb.LedgerIdentity{Shard: 1, LedgerId: 3, JoinedAt: 11}); !proto.Equal(actual, expected) {
		t.Errorf("identity = %v, expected %v", actual, expected)
	}
	if shards, times := restarted.readPreviousShards(); shards["p0"] != 1 || times["p0"] != 11 {
		t.Errorf("previous shards = %v at %v, expected 1 at 11 for p0", shards, times)
	}
}
