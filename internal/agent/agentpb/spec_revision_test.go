package agentpb

import (
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestRevisedLargeSpecIsSentOnce(t *testing.T) {
	var sender, receiver SpecCache
	task := &ledgerpb.Task{Id: 1, Spec: &ledgerpb.Spec{Cells: []string{strings.Repeat("x", ledger.MaxInlineSpecBytes)}}}
	for index, isRevised := range []bool{true, false, true, false} {
		if isRevised {
			ledger.ReviseSpec(task).Deadline++
		}
		update := &ScheduleUpdate{Cell: "cell", Tasks: []*ledgerpb.Task{ledger.CopyMessage(task)}}
		sender.Omit(update)
		isSent := update.Tasks[0].Spec != nil
		require.NoError(t, receiver.Restore(update))
		if deadline := update.Tasks[0].Spec.Deadline; isSent != isRevised || deadline != task.Spec.Deadline {
			t.Errorf("update %d: sent = %t and deadline = %d, expected %t and %d", index, isSent, deadline, isRevised, task.Spec.Deadline)
		}
	}
}
