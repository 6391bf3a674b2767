package shard

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/schedule"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

func makePaddedSubmit(requestID string, byteCount int) *ledgerpb.Command {
	command := makeSubmit("a", requestID)
	command.GetSubmit().Spec.Labels = map[string]string{"padding": strings.Repeat("x", byteCount)}
	return command
}

// newLeaderWithLargeTasks returns a leader whose only cell runs taskCount tasks with a spec of 1 MiB.
func newLeaderWithLargeTasks(t *testing.T, taskCount int) *fixture {
	f, _ := newLeader(t, 1)
	for index := range taskCount {
		f.submit(makePaddedSubmit(fmt.Sprint(index), 1<<20))
		f.settle()
	}
	return f
}

// singleUpdateStream ends after its first complete update.
type singleUpdateStream struct{ joiningStream }

func (s *singleUpdateStream) Send(response *agentpb.SessionResponse) error {
	if err := s.joiningStream.Send(response); len(s.updates) == 0 {
		return err
	}
	return io.EOF
}

func TestTasksOfALargeScheduleAreSplit(t *testing.T) {
	const taskCount = 24
	f := newLeaderWithLargeTasks(t, taskCount)
	stream, sink := &singleUpdateStream{}, &streamSink{responses: make(chan *agentpb.SessionResponse, 1)}
	sink.Send(&agentpb.SessionResponse{Updates: []*agentpb.ScheduleUpdate{schedule.MakeFullUpdate(f.state.Cell("p0-c0"), 1)}})

	_ = (&Replica{}).sendResponses(t.Context(), stream, sink, &sessionLink{})

	if update := stream.updates[0]; !update.Full || len(update.Tasks) != taskCount || stream.maxMessageBytes >= 16<<20 {
		t.Errorf("full = %t with %d tasks, in messages of up to %d bytes", update.Full, len(update.Tasks), stream.maxMessageBytes)
	}
}

func TestQueryOfACellOmitsSpecs(t *testing.T) {
	f, result := newLeaderWithLargeTasks(t, 2), &shardpb.QueryResult{Time: startTime}
	f.queryState(&shardpb.Query{Kind: &shardpb.Query_Cell{Cell: "p0-c0"}}, store.Page{}, result)
	if len(result.Tasks) != 2 || result.SizeVT() > 4096 {
		t.Errorf("the result has %d tasks in %d bytes, expected 2 in at most 4096", len(result.Tasks), result.SizeVT())
	}
}

func TestExpiryOfALargeSpecEndsNoWatch(t *testing.T) {
	f, _ := newLeader(t, 1)
	f.submit(makePaddedSubmit("expired", 2000), makeCancel("a", "expired"), makeSubmit("a", "watched"))
	f.submit(&ledgerpb.Command{Kind: &ledgerpb.Command_SetPolicy{SetPolicy: &ledgerpb.Policy{TaskRetention: 1}}})
	for range 3 {
		f.log.now += 2_000
		f.trimFinishedTasks()
	}
	require.NoError(t, f.records.Flush())
	require.NoError(t, f.records.Close())
	f.records = require.Value(store.Open(f.storeConfig))

	request, result := &shardpb.WatchRequest{Tasks: &storepb.TaskFilter{RequestIds: []string{"watched"}}}, &shardpb.WatchResult{}
	if err := (&Replica{store: f.records, writtenFeedScans: semaphore.NewWeighted(1)}).scanFeed(t.Context(), request, result); err != nil || len(result.Transactions) == 0 {
		t.Errorf("the watch got %d transactions and the error %v, expected those of its task", len(result.Transactions), err)
	}
	unfiltered := &shardpb.WatchRequest{Tasks: &storepb.TaskFilter{}}
	require.NoError(t, (&Replica{store: f.records, writtenFeedScans: semaphore.NewWeighted(1)}).scanFeed(t.Context(), unfiltered, &shardpb.WatchResult{}))
}
