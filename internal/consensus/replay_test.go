package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
	"github.com/kobalt-orbital/umbra/internal/consensus/wal"
)

// TestLogWithoutCommittedEntriesIsSetAside writes what remains when a first segment
// that held the last entries is lost: a base, and a commit index beyond it.
func TestLogWithoutCommittedEntriesIsSetAside(t *testing.T) {
	for lastIndex, expectedLastIndex := range map[uint64]uint64{1: 0, 2: 2} {
		g := &manualGroup{t: t, fs: vfs.NewMem(), nodes: map[string]*Node{}}
		require.NoError(t, Bootstrap(g.fs, "a", []string{"a", "b", "c"}))
		g.startNode("a")
		records := []wal.Record{{Type: recordState, Payload: &consensuspb.State{Term: 2, Commit: 2}}}
		if lastIndex == 2 {
			records = append(records, wal.Record{Type: recordEntry, Payload: &raftpb.Entry{Index: new(lastIndex), Term: new(uint64(2))}})
		}
		_, err := g.nodes["a"].storage.log.Append(records)
		require.NoError(t, err)

		g.startNode("a")

		if actual := g.nodes["a"].Status().LastIndex; actual != expectedLastIndex {
			t.Errorf("log that ends at %d: LastIndex = %d, expected %d", lastIndex, actual, expectedLastIndex)
		}
	}
}
