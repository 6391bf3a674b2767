package shard

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestUpdateDoesNotReplicateALargeSpecAgain(t *testing.T) {
	const updateCount, expectedSpecCount = 3, 1
	leader, follower, specCount := newFollower(t), newFollower(t), 0
	var entries [][]byte
	leader.log.onPropose = func(entry []byte) { entries = append(entries, entry) }
	leader.leadCells(1)
	commands := []*ledgerpb.Command{makeLargeSubmit("task")}
	deadline := commands[0].GetSubmit().Spec.Deadline
	for range updateCount {
		deadline++
		commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_Update{Update: &ledgerpb.AmendCommand{
			Key: &ledgerpb.TaskKey{Tenant: "a", RequestId: "task"}, Changes: &ledgerpb.Amendment{Deadline: deadline},
		}}})
	}

	for _, command := range commands {
		call := leader.submit(command)
		if leader.settle(); call.results[0].Refusal != ledgerpb.Refusal_REFUSAL_NONE {
			t.Fatalf("result = %.200v, expected no refusal", call.results[0])
		}
	}
	for _, entry := range entries {
		follower.deliverEvent(follower.makeEntry(leader.log.term, entry))
		specCount += bytes.Count(entry, []byte(largeLabels["large"]))
	}

	if specCount != expectedSpecCount {
		t.Errorf("the log has %d copies of the spec, expected %d", specCount, expectedSpecCount)
	}
	expected := leader.state.FindTask("a", "task")
	for name, replica := range map[string]*fixture{"follower": follower, "leader's store": leader.loadCopy(), "follower's store": follower.loadCopy()} {
		if actual := replica.state.FindTask("a", "task"); !proto.Equal(actual, expected) || actual.Spec.Deadline != deadline {
			t.Errorf("the %s has a task with deadline=%d that differs from the leader's, expected %d", name, actual.GetSpec().GetDeadline(), deadline)
		}
	}
}

// loadCopy returns a replica that has loaded a snapshot of f's store.
func (f *fixture) loadCopy() *fixture {
	require.NoError(f.t, f.records.Flush())
	var stream bytes.Buffer
	snapshot := require.Value(f.records.OpenSnapshot())
	require.Value(snapshot.WriteTo(&stream))
	require.NoError(f.t, snapshot.Close())
	loaded := newFollower(f.t)
	require.NoError(f.t, loaded.records.StageSnapshot(snapshot.Position(), &stream))
	loaded.deliverEvent(consensus.Event{Kind: consensus.EventSnapshot, Position: snapshot.Position()})
	return loaded
}
