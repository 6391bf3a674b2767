package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRecentCommitsKeepFewLargeSpecs(t *testing.T) {
	const taskCount = 48
	f := openFixture(t, Config{FS: vfs.NewMem()})
	spec := &ledgerpb.Spec{Platforms: []string{strings.Repeat("p", 1<<20)}}
	for index := range uint64(taskCount) {
		f.commitOmittingSpec(&ledgerpb.Task{Id: index + 1, Tenant: "a", RequestId: fmt.Sprint(index), Status: pending, Decision: &ledgerpb.Decision{Version: 1}, Spec: spec}, false)
	}
	for index := range uint64(taskCount) {
		task := ledger.CopyMessage(f.state.Task(index + 1))
		task.Status = succeeded
		f.commitOmittingSpec(task, false)
	}
	require.NoError(t, f.Flush())

	f.mutex.Lock()
	commitCount := len(f.recent.commits)
	f.mutex.Unlock()
	if commitCount > 16 {
		t.Errorf("%d commits with a spec of 1 MiB stay in memory, expected at most 16", commitCount)
	}
	for after := range uint64(2 * taskCount) {
		if sequence := require.Value(f.ReadFeed(t.Context(), after))[0].Sequence; sequence != after+1 {
			t.Fatalf("the feed after %d begins with %d", after, sequence)
		}
	}
}
