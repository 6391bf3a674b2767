package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	// maxWatcherCount is a majority of five replicas.
	maxWatcherCount = 3
	// maxUnrecordedResponses exceeds the responses that a cut of the whole fleet takes.
	maxUnrecordedResponses = 64
	// watchSilenceTimeout is several intervals of a server's empty responses.
	watchSilenceTimeout = 5 * time.Second
	reconnectDelay      = 100 * time.Millisecond
)

// watch records the ledger's commits from several servers at once. Each watcher
// stays with its server through every fault, so a minority that served something
// else would show. The first watcher to get a commit writes it; all write its digest.
type watch struct {
	run *run

	mutex sync.Mutex
	// written holds each shard's last commit in the history.
	written []uint64
	// latest is the position of the watcher that last wrote a commit.
	latest watchPosition
}

type watchPosition struct {
	cursor string
	// previous holds each shard's last commit before cursor.
	previous []uint64
}

// openWatch fixes the position from which the watchers will start.
func openWatch(ctx context.Context, r *run) (*watch, error) {
	present, err := r.ReadPosition(ctx)
	if err != nil {
		return nil, err
	}
	shardCount := len(r.shards)
	return &watch{
		run: r, written: make([]uint64, shardCount),
		latest: watchPosition{present.Cursor, make([]uint64, shardCount)},
	}, nil
}

func (w *watch) startWatchers(ctx context.Context, group *sync.WaitGroup) {
	for serverIndex := range min(maxWatcherCount, len(w.run.servers)) {
		position := w.copyLatestPosition()
		group.Go(func() {
			for ctx.Err() == nil {
				// A server that was rebuilt from a snapshot may rightly lack the commits after the cursor.
				if err := w.followServer(ctx, serverIndex, &position); status.Code(err) == codes.OutOfRange {
					position = w.copyLatestPosition()
				}
				w.run.sleepUntil(ctx, w.run.GetTime()+reconnectDelay)
			}
		})
	}
}

func (w *watch) copyLatestPosition() watchPosition {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return watchPosition{w.latest.cursor, slices.Clone(w.latest.previous)}
}

// followServer records one stream, and advances position with it.
func (w *watch) followServer(ctx context.Context, serverIndex int, position *watchPosition) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(watchSilenceTimeout, cancel)
	defer timer.Stop()
	stream, err := umbrav1.NewTaskServiceClient(w.run.observer.Connection(serverIndex)).WatchTasks(ctx,
		w.run.NewWatchRequest(position.cursor), client.NewTokenOption(w.run.cluster.Config.SelectToken("")))
	// Recording is slower than receiving, and must not delay the time at which later commits count as received.
	type arrival struct {
		response *umbrav1.WatchTasksResponse
		time     time.Duration
	}
	arrivals := make(chan arrival, maxUnrecordedResponses)
	go func() {
		defer close(arrivals)
		for err == nil {
			var response *umbrav1.WatchTasksResponse
			if response, err = stream.Recv(); err == nil {
				timer.Stop()
				arrivals <- arrival{response, w.run.GetTime()}
				timer.Reset(watchSilenceTimeout)
			}
		}
	}()
	for arrived := range arrivals {
		w.recordResponse(w.run.servers[serverIndex], arrived.response, arrived.time, position)
	}
	return err
}

func (w *watch) recordResponse(server string, response *umbrav1.WatchTasksResponse, received time.Duration, position *watchPosition) {
	if slices.ContainsFunc(response.Commits, func(commit *umbrav1.Commit) bool { return int(commit.Shard) >= len(w.written) }) {
		w.run.AddError(fmt.Errorf("%s sent a commit of a shard that was added during the run", server))
		return
	}
	witnesses := map[uint32]*history.Witness{}
	for _, commit := range response.Commits {
		witness := witnesses[commit.Shard]
		if witness == nil {
			witness = &history.Witness{Server: server, Shard: commit.Shard, Previous: position.previous[commit.Shard]}
			witnesses[commit.Shard] = witness
		}
		witness.Sequences, witness.Digests = append(witness.Sequences, commit.Sequence), append(witness.Digests, history.ComputeDigest(commit))
		position.previous[commit.Shard] = commit.Sequence
	}
	position.cursor = response.Cursor

	w.mutex.Lock()
	defer w.mutex.Unlock()
	isLatest := false
	for _, commit := range response.Commits {
		if commit.Sequence > w.written[commit.Shard] {
			w.written[commit.Shard], isLatest = commit.Sequence, true
			w.run.WriteRecord(history.Record{Commit: w.run.ConvertCommit(commit, received)})
		}
	}
	if isLatest {
		w.latest = watchPosition{position.cursor, slices.Clone(position.previous)}
	}
	w.run.CoverSequences(response.Sequences)
	for _, witness := range witnesses {
		w.run.WriteRecord(history.Record{Witness: witness})
	}
}
