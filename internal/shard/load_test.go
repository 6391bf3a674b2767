package shard

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// The tasks fill several chunks of the store and of the planner's decoding. Half of them start later, in descending order of id.
func TestLoadedReplicaEqualsTheOneThatAppliedTheLog(t *testing.T) {
	const taskCount, tenantCount = 5000, 7
	f, _ := newLeader(t, 40)
	commands := make([]*ledgerpb.Command, taskCount)
	for index := range commands {
		commands[index] = makeSubmit(fmt.Sprint("tenant-", index%tenantCount), fmt.Sprint(index))
		if index%2 == 0 {
			commands[index].GetSubmit().Spec.EarliestStart = startTime + 5e6 - 100*int64(index)
		}
	}
	f.enqueue(nil, commands...)
	f.settle()
	require.NoError(t, f.records.Close())
	f.records = require.Value(store.Open(f.storeConfig))
	loaded := require.Value(NewCore(f.records, slog.New(slog.DiscardHandler)))

	isEqual := func(a, b *ledgerpb.Task) bool { return proto.Equal(a, b) }
	if loaded.state.TaskCount() != taskCount || !slices.EqualFunc(loaded.state.Tasks(), f.state.Tasks(), isEqual) {
		t.Fatalf("loaded %d tasks, expected the same %d", loaded.state.TaskCount(), taskCount)
	}
	if task := loaded.state.FindTask("tenant-3", "4000"); task == nil {
		t.Error("the request index lacks a task")
	}
	for expected := range f.state.Cells("") {
		actual := loaded.state.Cell(expected.Name)
		started := slices.DeleteFunc(slices.Collect(expected.Tasks()), func(task *ledgerpb.Task) bool { return !ledger.IsStarted(task) })
		if actual.TaskCount() != expected.TaskCount() || !slices.EqualFunc(slices.Collect(actual.StartedTasks), started, isEqual) ||
			!slices.Equal(actual.Timeline.Steps(f.state.Time())[1:], expected.Timeline.Steps(f.state.Time())[1:]) {
			t.Errorf("cell %s has other tasks or another timeline after the load", expected.Name)
		}
	}
	for index := range tenantCount {
		tenant := fmt.Sprint("tenant-", index)
		held, waiting := loaded.planner.MeasureTenant(tenant)
		if expectedHeld, expectedWaiting := f.planner.MeasureTenant(tenant); !proto.Equal(held, expectedHeld) || !proto.Equal(waiting, expectedWaiting) {
			t.Errorf("%s holds %v and waits for %v, expected %v and %v", tenant, held, waiting, expectedHeld, expectedWaiting)
		}
	}
}
