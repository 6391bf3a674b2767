package runner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

// watchedCluster submits numbered tasks of one tenant. Each is rejected in its
// only commit, so a correct watch shows the numbers 0, 1, 2 and so on.
type watchedCluster struct {
	*clustertest.Cluster
	t *testing.T
	// observer has the smallest flow control window, so that a watcher which stops reading stalls its server.
	observer       *client.Client
	submittedCount int
}

func startWatchedCluster(t *testing.T, watchHistory string) *watchedCluster {
	t.Parallel()
	acquireSlot(t, getFaultRunSlots())
	cluster := clustertest.Start(t, devcluster.NewShape(1, 1), "--watch-history", watchHistory)
	observer, err := client.New(cluster.Config, client.Options{DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(dialAsObserver), grpc.WithInitialWindowSize(64 << 10),
	}})
	require.NoError(t, err)
	t.Cleanup(func() { observer.Close() })
	return &watchedCluster{Cluster: cluster, t: t, observer: observer}
}

func newSpec(powerWatts float64, duration, relativeDeadline time.Duration) *umbrav1.TaskSpec {
	return &umbrav1.TaskSpec{
		PowerWatts: powerWatts, Duration: durationpb.New(duration), Deadline: timestamppb.New(time.Now().Add(relativeDeadline)),
		Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{}},
	}
}

// newOversizedRequest returns a request that no cell can hold.
func newOversizedRequest(requestID string) *umbrav1.SubmitTaskRequest {
	return &umbrav1.SubmitTaskRequest{RequestId: requestID, Spec: newSpec(5000, time.Second, time.Hour)}
}

func (c *watchedCluster) submitTasks(count int) {
	// The client would split a larger batch into concurrent calls, which have no order.
	const batchSize = 250
	for end := c.submittedCount + count; c.submittedCount < end; {
		var requests []*umbrav1.SubmitTaskRequest
		for ; len(requests) < batchSize && c.submittedCount < end; c.submittedCount++ {
			requests = append(requests, newOversizedRequest(fmt.Sprint(c.submittedCount)))
		}
		results, err := c.Tenant.SubmitMany(c.t.Context(), requests)
		require.NoError(c.t, err)
		for _, result := range results {
			require.NoError(c.t, result.Err)
		}
	}
}

// findFollower returns the index of a server that does not lead.
func (c *watchedCluster) findFollower() (serverIndex int) {
	cluster, err := c.Operator.Cluster.GetCluster(c.t.Context(), &umbrav1.GetClusterRequest{})
	require.NoError(c.t, err)
	return slices.IndexFunc(c.Processes, func(process *devcluster.Process) bool { return process.Name != cluster.Shards[0].Leader })
}

// watcher follows one server, and fails the test at a gap, a repetition or a reordering.
type watcher struct {
	*watchedCluster
	serverIndex int
	stream      grpc.ServerStreamingClient[umbrav1.WatchTasksResponse]
	cursor      string
	seenCount   int
}

// startWatcher returns a watcher at the present, which reads nothing more until it is told to.
func (c *watchedCluster) startWatcher(serverIndex int) *watcher {
	w := &watcher{watchedCluster: c, serverIndex: serverIndex, seenCount: c.submittedCount}
	require.WaitUntil(c.t, "the watch has a cursor", func() bool { return w.readResponse() == nil })
	return w
}

// moveTo returns a watcher at the same cursor on another server.
func (w *watcher) moveTo(serverIndex int) *watcher {
	return &watcher{watchedCluster: w.watchedCluster, serverIndex: serverIndex, cursor: w.cursor, seenCount: w.seenCount}
}

// readResponse opens a stream at the cursor if there is none.
func (w *watcher) readResponse() (err error) {
	if w.stream == nil {
		w.stream, err = umbrav1.NewTaskServiceClient(w.observer.Connection(w.serverIndex)).WatchTasks(w.t.Context(),
			&umbrav1.WatchTasksRequest{Cursor: w.cursor}, client.NewTokenOption(w.Config.TenantTokens[clustertest.TenantName]))
		if err != nil {
			return err
		}
	}
	response, err := w.stream.Recv()
	if err != nil {
		w.stream = nil
		return err
	}
	for _, commit := range response.Commits {
		for _, task := range commit.Tasks {
			if task.RequestId != fmt.Sprint(w.seenCount) {
				w.t.Fatalf("server %d sent task %s, expected task %d", w.serverIndex, task.RequestId, w.seenCount)
			}
			w.seenCount++
		}
	}
	w.cursor = response.Cursor
	return nil
}

// catchUp reads until it has seen every task or its cursor has expired, and reports which.
func (w *watcher) catchUp() (isExpired bool) {
	require.WaitUntil(w.t, "the watcher has seen every task", func() bool {
		var err error
		for deadline := time.Now().Add(time.Second); err == nil && w.seenCount < w.submittedCount && time.Now().Before(deadline); {
			err = w.readResponse()
		}
		if isExpired = status.Code(err) == codes.OutOfRange; err != nil && !isExpired && !client.IsRetryable(err) {
			w.t.Fatalf("the watch ended with %v, expected a retryable error or an expired cursor", err)
		}
		return isExpired || w.seenCount == w.submittedCount
	})
	return isExpired
}

func (w *watcher) requireAllTasks() {
	w.t.Helper()
	if w.catchUp() {
		w.t.Fatalf("the cursor expired on server %d after %d of %d tasks, expected all", w.serverIndex, w.seenCount, w.submittedCount)
	}
}

// stallTaskCount exceeds the transactions that a replica keeps in memory, and what the buffers of a stream hold.
const stallTaskCount = 30_000

func TestStalledWatcherGetsEveryCommitThatIsRetained(t *testing.T) {
	cluster := startWatchedCluster(t, "512MiB")
	stalled := cluster.startWatcher(cluster.findFollower())
	disconnected := stalled.moveTo(stalled.serverIndex)
	cluster.submitTasks(stallTaskCount)
	stalled.requireAllTasks()

	// After a restart, the commits come from the disk alone.
	process := cluster.Processes[stalled.serverIndex]
	process.Kill()
	require.NoError(t, process.Start(t.Context()))
	disconnected.requireAllTasks()
}

func TestWatcherThatStallsAcrossCompactionIsToldThatItsCursorExpired(t *testing.T) {
	cluster := startWatchedCluster(t, "256KiB")
	stalled := cluster.startWatcher(cluster.findFollower())
	cluster.submitTasks(stallTaskCount / 2)
	reference := cluster.startWatcher(stalled.serverIndex)
	// The store discards history in steps, one for each of its writes.
	require.WaitUntil(t, "the server has discarded the first tasks' commits", func() bool {
		cluster.submitTasks(1000)
		return status.Code(reference.moveTo(stalled.serverIndex).readResponse()) == codes.OutOfRange
	})

	if !stalled.catchUp() {
		t.Errorf("the stalled watcher saw all %d tasks, expected its cursor to expire", stalled.seenCount)
	}
	resumed := cluster.startWatcher(stalled.serverIndex)
	cluster.submitTasks(10)
	resumed.requireAllTasks()
}

func TestWatcherResumesOnLaggingServerWithoutGapOrRepetition(t *testing.T) {
	cluster := startWatchedCluster(t, "512MiB")
	laggingIndex := cluster.findFollower()
	lagging, current := cluster.Processes[laggingIndex], cluster.startWatcher((laggingIndex+1)%3)
	setState := func(state fault.State) { require.NoError(t, lagging.GetController().SetState(t.Context(), state)) }
	causes := []struct {
		name       string
		begin, end func()
	}{
		{"isolation", func() { setState(fault.State{BlockInbound: true, BlockOutbound: true, ReachableHost: observerHost}) }, func() { setState(fault.State{}) }},
		{"stalled disk", func() { setState(fault.State{SyncDelay: time.Hour}) }, func() { setState(fault.State{}) }},
		{"empty disk", lagging.Kill, func() {
			require.NoError(t, filetree.Remove(lagging.DataDirectory))
			require.NoError(t, lagging.Start(t.Context()))
		}},
	}
	for _, cause := range causes {
		t.Log("the server lags because of:", cause.name)
		behind := current.moveTo(laggingIndex)
		cause.begin()
		cluster.submitTasks(500)
		current.requireAllTasks()
		ahead := current.moveTo(laggingIndex)
		cluster.submitTasks(500)

		// The server may refuse the cursor for now or answer through a peer, but it may neither rewind nor expire it.
		if err := ahead.readResponse(); err != nil && !client.IsRetryable(err) {
			t.Fatalf("the watch ended with %v, expected commits or a retryable error", err)
		}
		cause.end()
		ahead.requireAllTasks()
		behind.requireAllTasks()
		current.requireAllTasks()
	}
}
