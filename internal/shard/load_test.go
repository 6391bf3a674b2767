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
		if actual, expected := loaded.planner.ReportQuota(0, tenant), f.planner.ReportQuota(0, tenant); !proto.Equal(actual, expected) {
			t.Errorf("%s has the quota report %v, expected %v", tenant, actual, expected)
		}
	}
}

// The planner creates the waiter of such a task only shortly before its start.
func TestLoadedTasksWithDistantReservationsStartOnTime(t *testing.T) {
	const taskCount, firstStart, stepTime = 3000, startTime + 70_000, 200
	f, _ := newLeader(t, 40)
	commands := make([]*ledgerpb.Command, taskCount)
	for index := range commands {
		commands[index] = makeSubmit("tenant", fmt.Sprint(index))
		commands[index].GetSubmit().Spec.EarliestStart = firstStart + 10*int64(index)
	}
	f.enqueue(nil, commands...)
	f.settle()
	f.restart()
	if !f.planner.CanIndexLazily(f.state.FindTask("tenant", "7")) {
		t.Fatal("task 7 is not lazily indexed after the load")
	}
	agent := f.leadCells(40)
	f.submit(makeCancel("tenant", "7"))
	for f.log.now < firstStart+10*taskCount {
		f.log.now += stepTime
		f.recordHeartbeat(agent.session)
		f.settle()
	}
	tasks := f.state.Tasks()
	for _, task := range tasks {
		if !ledger.IsStarted(task) || task.StartedAt > task.Spec.EarliestStart+stepTime {
			t.Fatalf("task %s has status %v and started_at=%d, expected a start by %d", task.RequestId, task.Status, task.StartedAt, task.Spec.EarliestStart+stepTime)
		}
	}
	if len(tasks) != taskCount-1 {
		t.Errorf("%d tasks are live, expected %d", len(tasks), taskCount-1)
	}
}

// The backlog exceeds what the load itself queues. It waits for a limit that rises after the restart.
func TestLoadedBacklogStartsOncePowerReturns(t *testing.T) {
	const taskCount, cellCount = 40_000, 200
	publishLimit := func(f *fixture, sequence uint64, limit int64) {
		publish := &ledgerpb.PublishCommand{}
		for index := range cellCount {
			publish.Publications = append(publish.Publications, makePublication(index, sequence, limit))
		}
		f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: publish}})
		f.settle()
	}
	f, _ := newLeader(t, cellCount)
	publishLimit(f, 2, 0)
	for index := 0; index < taskCount; f.settle() {
		commands := make([]*ledgerpb.Command, 1000)
		for offset := range commands {
			commands[offset] = makeSubmit(fmt.Sprint("tenant-", index%7), fmt.Sprint(index))
			index++
		}
		f.enqueue(nil, commands...)
	}
	f.restart()
	agent := f.leadCells(cellCount)
	publishLimit(f, 3, 2_000_000)
	countStarted := func() (count int) {
		for cell := range f.state.Cells("") {
			count += cell.JobCount
		}
		return count
	}
	if f.state.TaskCount() != taskCount {
		t.Fatalf("%d tasks are live, expected %d", f.state.TaskCount(), taskCount)
	}
	for ; countStarted() < taskCount; f.settle() {
		if f.log.now += 200; f.log.now > startTime+50_000 {
			t.Fatalf("%d tasks have started, expected %d", countStarted(), taskCount)
		}
		f.recordHeartbeat(agent.session)
	}
}

// restart replaces the core with one that has loaded the store.
func (f *fixture) restart() {
	require.NoError(f.t, f.records.Close())
	f.records = require.Value(store.Open(f.storeConfig))
	f.Core = require.Value(NewCore(f.records, slog.New(slog.DiscardHandler)))
	f.SetLog(f.log)
}
