package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRequeuedTaskCountsOnceAsHistory(t *testing.T) {
	f := openFixture(t, Config{FS: vfs.NewMem()})
	f.commit(&ledgerpb.Transaction{Policy: &ledgerpb.Policy{HistoryLimit: 5_000}})
	task := f.putTask("tenant", "task", pending)
	var requeued *ledgerpb.Task
	for range 20 {
		for _, status := range []ledgerpb.Status{pending, ledgerpb.Status_STATUS_FAILED} {
			task = ledger.CopyMessage(task)
			task.Status, task.Decision, task.FinishedAt = status, &ledgerpb.Decision{Version: task.Decision.Version + 1}, f.now
			f.commit(&ledgerpb.Transaction{Tasks: []*ledgerpb.Task{task}, RequeuedTask: requeued})
			requeued = nil
		}
		requeued = ledger.ReplaceSpec(task, nil)
	}
	f.expectFullTenants("after 20 ends of one task")
}
