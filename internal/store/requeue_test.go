package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func TestRequeuedTaskExpiresOnlyAfterItsLastEnd(t *testing.T) {
	const retention = 100_000
	// The task is requeued before or after it has its row.
	for _, delay := range []int64{0, 2 * maxUnflushedTaskAge} {
		config := Config{FS: vfs.NewMem()}
		f := openFixture(t, config)
		advanceTime := func(duration int64) {
			f.now += duration
			for range 2 {
				f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{TaskRetention: retention, ObjectRetention: retention}})
				f.waitUntilWritten()
			}
		}
		commitRevision := func(old *ledgerpb.Task, status ledgerpb.Status, requeued *ledgerpb.Task) *ledgerpb.Task {
			task := ledger.CopyMessage(old)
			task.Status, task.RequeueCount = status, 1
			task.Decision = &ledgerpb.Decision{Version: old.Decision.Version + 1}
			f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}, RequeuedTask: requeued})
			return task
		}
		expectTask := func(status ledgerpb.Status, decisionCount int) {
			t.Helper()
			task := f.findTask("a", "task")
			listed, _, err := f.ListTasks(&storepb.TaskFilter{}, Page{Size: 10})
			if err != nil || task.GetStatus() != status || len(listed) != 1 || len(require.Value(f.ListDecisions(task))) != decisionCount {
				t.Fatalf("delay %d: task = %v and list = %v (%v), expected %v with %d decisions", delay, task, listed, err, status, decisionCount)
			}
		}
		failed := f.putTask("a", "task", ledgerpb.Status_STATUS_FAILED)
		advanceTime(delay)
		live := commitRevision(failed, pending, ledger.ReplaceSpec(failed, nil))
		expectTask(pending, 2)
		require.NoError(t, f.Flush())
		f.close()
		now := f.now
		f = openFixture(t, config)
		f.now = now
		advanceTime(retention / 2)
		commitRevision(live, succeeded, nil)
		advanceTime(retention * 3 / 4)
		expectTask(succeeded, 3)
		replaced, _, err := f.ListReplacedTasks(failed.Id, Page{Size: 10})
		if err != nil || len(replaced) != 1 || !proto.Equal(replaced[0], ledger.ReplaceSpec(failed, nil)) {
			t.Errorf("delay %d: replaced records = %v (%v), expected the failed one", delay, replaced, err)
		}
		usage, _, err := f.ListUsage("a", Page{Size: 1})
		if err != nil || usage[0].FailedTasks != 0 || usage[0].SucceededTasks != 1 || usage[0].EnergyJoules != 2 {
			t.Errorf("usage = %v (%v), expected that of one task", usage, err)
		}
		advanceTime(retention)
		for _, table := range append([]byte{tableRequests, tableDecisions, tableRequeues, tableReplacedTasks}, taskTables...) {
			if count := f.countRows(table); count != 0 {
				t.Errorf("delay %d: table %c has %d rows after the retention", delay, table, count)
			}
		}
	}
}
