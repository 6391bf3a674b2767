package shard

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

var largeLabels = map[string]string{"large": strings.Repeat("label", 1000)}

func makeLargeSubmit(requestID string) *ledgerpb.Command {
	command := makeSubmit("a", requestID)
	spec := command.GetSubmit().Spec
	spec.Labels, spec.Power, spec.Heat = largeLabels, 500_000, 500_000
	return command
}

func makeCut(sequence uint64, limit int64) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{makePublication(0, sequence, limit)}}}}
}

// requireLargeTasks fails unless every read of f's store gives the tasks their spec.
func (f *fixture) requireLargeTasks(requestIDs ...string) {
	f.t.Helper()
	if err := f.records.Flush(); err != nil {
		f.t.Fatal(err)
	}
	for _, filter := range []*storepb.TaskFilter{{Labels: largeLabels}, {Tenant: "a", Labels: largeLabels}, {Tenant: "a", RequestIds: requestIDs}} {
		tasks, _, err := f.records.ListTasks(filter, store.Page{Size: 10})
		if err != nil || len(tasks) != len(requestIDs) {
			f.t.Fatalf("ListTasks = %d tasks, %v, expected %d", len(tasks), err, len(requestIDs))
		}
		for _, task := range tasks {
			if !proto.Equal(task.Spec, makeLargeSubmit("").GetSubmit().Spec) {
				f.t.Errorf("task %s has the spec %.100v", task.RequestId, task.Spec)
			}
		}
	}
}

func TestLargeSpecEntersTheLogOnce(t *testing.T) {
	leader, follower := newFollower(t), newFollower(t)
	var entries [][]byte
	leader.log.onPropose = func(entry []byte) { entries = append(entries, entry) }
	// execute replicates commands, and describes their log entries.
	execute := func(commands ...*ledgerpb.Command) (specCount int, mayOmitSpecs bool) {
		for _, command := range commands {
			leader.submit(command)
			leader.settle()
		}
		for _, entry := range entries {
			follower.deliverEvent(follower.makeEntry(leader.log.term, entry))
			specCount, mayOmitSpecs = specCount+bytes.Count(entry, []byte(largeLabels["large"])), mayOmitSpecs || store.MayOmitSpecs(entry)
		}
		entries = nil
		return specCount, mayOmitSpecs
	}
	leader.leadCells(1)
	if specCount, mayOmitSpecs := execute(makeLargeSubmit("before"), makeCut(2, 400_000)); specCount != 1 || !mayOmitSpecs {
		t.Fatalf("the log has %d specs, and mayOmitSpecs = %t, expected 1 and true", specCount, mayOmitSpecs)
	}
	if specCount, _ := execute(makeLargeSubmit("after"), makeLargeSubmit("live"), makeCut(3, 100_000), makeCancel("a", "before"), makeCancel("a", "after")); specCount != 2 {
		t.Fatalf("the log has %d specs, expected those of the 2 new tasks", specCount)
	}
	repeated := leader.submit(makeLargeSubmit("after"))
	if leader.settle(); repeated.results[0].Task.GetStatus() != ledgerpb.Status_STATUS_CANCELLED {
		t.Errorf("the repeated submission got %.200v, expected the cancelled task", repeated.results[0])
	}
	if expected := leader.state.FindTask("a", "live"); !proto.Equal(follower.state.FindTask("a", "live"), expected) {
		t.Errorf("the follower's task differs from the leader's")
	}
	leader.requireLargeTasks("before", "after", "live")
	follower.requireLargeTasks("before", "after", "live")

	var stream bytes.Buffer
	snapshot := require.Value(follower.records.OpenSnapshot())
	require.Value(snapshot.WriteTo(&stream))
	if version := stream.Bytes()[0]; snapshot.Close() != nil || version != store.FormatVersion {
		t.Errorf("the snapshot has version %d, expected %d", version, store.FormatVersion)
	}
	restored := newFollower(t)
	if err := restored.records.StageSnapshot(snapshot.Position(), &stream); err != nil {
		t.Fatal(err)
	}
	restored.deliverEvent(consensus.Event{Kind: consensus.EventSnapshot, Position: snapshot.Position()})
	restored.requireLargeTasks("before", "after", "live")
	if !proto.Equal(restored.state.FindTask("a", "live"), leader.state.FindTask("a", "live")) {
		t.Errorf("the loaded task differs from the leader's")
	}
	feed := require.Value(restored.records.ReadFeed(t.Context(), 0))
	for _, transaction := range feed {
		for _, task := range transaction.Tasks {
			require.Value(restored.records.RestoreSpec(task))
			if len(task.Spec.GetLabels()) == 0 {
				t.Errorf("transaction %d of the feed lacks the spec of %s", transaction.Sequence, task.RequestId)
			}
		}
	}

	// The spec of an expired task stays for the feed.
	execute(&ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: &ledgerpb.Policy{TaskRetention: 1}}})
	for sequence := range uint64(3) {
		leader.log.now += 2_000
		execute(makeCut(4+sequence, 100_000))
		if err := follower.records.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	follower.requireLargeTasks("live")
	expired := &ledgerpb.Task{Id: repeated.results[0].Task.Id}
	if _, err := follower.records.RestoreSpec(expired); err != nil || len(expired.Spec.Labels) == 0 {
		t.Errorf("error = %v for the spec of an expired task, expected that spec", err)
	}
}
