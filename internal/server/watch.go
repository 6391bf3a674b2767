package server

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// unwatchedSequence stands in a cursor for a shard that the filter cannot match.
const unwatchedSequence = math.MaxUint64

// watcher interleaves the change feeds of the shards. A task has one owner, so
// its versions stay in order. The cursor holds one sequence a shard; a shard
// that it lacks was added later, and is read from its start. Within a large
// commit, the sequences are followed by one task offset a shard and by one byte.
// Any watchPositions come last.
type watcher struct {
	*taskService
	request *umbrav1.WatchTasksRequest
	filter  *storepb.TaskFilter
	stream  grpc.ServerStreamingServer[umbrav1.WatchTasksResponse]

	// mutex orders the responses, and guards the fields below.
	mutex     sync.Mutex
	sequences []uint64
	// taskOffsets holds the WatchRequest.TaskOffset of each shard.
	taskOffsets []uint64
	positions   watchPositions
}

func (s *taskService) WatchTasks(request *umbrav1.WatchTasksRequest, stream grpc.ServerStreamingServer[umbrav1.WatchTasksResponse]) (err error) {
	ctx := stream.Context()
	w := &watcher{taskService: s, request: request, stream: stream, sequences: make([]uint64, s.loadView().ShardCount)}
	w.taskOffsets = make([]uint64, len(w.sequences))
	w.filter, err = s.resolveFilter(ctx, request.Filter)
	if err != nil {
		return err
	}
	if request.IncludeCells && getCaller(ctx).role != roleOperator {
		return status.Error(codes.PermissionDenied, "include_cells requires the role operator")
	}
	if request.Cursor != "" {
		if err := w.parseCursor(); err != nil {
			return err
		}
	}
	shards, err := w.selectShards(ctx)
	if err != nil {
		return err
	}
	if request.Cursor == "" {
		err = w.startAtPresent(ctx, shards)
	} else if slices.ContainsFunc(shards, w.isUnwatched) {
		err = status.Error(codes.OutOfRange, "cursor is from a watch of another task, or of one that is no longer retained")
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		group.Go(func() error { return w.followShard(ctx, shard, shards) })
	}
	return group.Wait()
}

// selectShards returns every shard, or the owner if the watch is of one task. Only the cursor has the owner of an expired task.
func (w *watcher) selectShards(ctx context.Context) (shards []uint32, err error) {
	for shard := range w.sequences {
		shards = append(shards, uint32(shard))
	}
	if len(w.sequences) > 1 && w.filter.Tenant != "" && len(w.filter.RequestIds) == 1 && !w.request.IncludeCells {
		key := &ledgerpb.TaskKey{Tenant: w.filter.Tenant, RequestId: w.filter.RequestIds[0]}
		_, owner, err := w.submissions.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
		if err == nil && int(owner) >= len(w.sequences) {
			err = errResumeWatch
		}
		if status.Code(err) != codes.NotFound {
			return []uint32{owner}, err
		}
		if watched := slices.DeleteFunc(slices.Clone(shards), w.isUnwatched); len(watched) > 0 {
			return watched, nil
		}
	}
	return shards, nil
}

func (w *watcher) isUnwatched(shard uint32) bool { return w.sequences[shard] == unwatchedSequence }

var errResumeWatch = status.Error(codes.Unavailable, "the server is stopping or a shard was added; resume from the cursor")

func (w *watcher) startAtPresent(ctx context.Context, shards []uint32) error {
	if err := shardclient.ForEachShard(uint32(len(w.sequences)), func(shard uint32) error {
		w.sequences[shard] = unwatchedSequence
		if !slices.Contains(shards, shard) {
			return nil
		}
		result, err := w.shards.Query(ctx, shard, &shardpb.Query{})
		w.sequences[shard] = result.GetSequence()
		return err
	}); err != nil {
		return err
	}
	return w.stream.Send(w.newResponse(nil))
}

func (w *watcher) parseCursor() error {
	encoded, positions, isValid := splitCursor(w.request.Cursor)
	w.positions = positions
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	var offsets []byte
	if len(data)%16 == 1 {
		data, offsets = data[:len(data)/2], data[len(data)/2:]
	}
	if !isValid || err != nil || len(data)%8 != 0 || len(data) == 0 || len(data)/8 > directory.MaxShards {
		return status.Error(codes.InvalidArgument, "cursor is not the cursor of an earlier response")
	}
	if len(data)/8 > len(w.sequences) {
		return status.Errorf(codes.Unavailable, "cursor covers %d shards, and server %s knows of %d", len(data)/8, w.name, len(w.sequences))
	}
	for shard := range len(data) / 8 {
		w.sequences[shard] = binary.BigEndian.Uint64(data[8*shard:])
	}
	for shard := range len(offsets) / 8 {
		w.taskOffsets[shard] = binary.BigEndian.Uint64(offsets[8*shard:])
	}
	return nil
}

// followShard outlasts an outage of its shard while another of shards is
// available. Otherwise this server may be the one cut off, and the client should leave it.
func (w *watcher) followShard(ctx context.Context, shard uint32, shards []uint32) error {
	for {
		var sendErr error
		err := w.router.Watch(ctx, shard, w.newShardRequest(shard), func(result *shardpb.WatchResult) error {
			sendErr = w.sendResult(shard, result)
			return sendErr
		})
		isOtherAvailable := slices.ContainsFunc(shards, func(other uint32) bool { return other != shard && w.submissions.IsAvailable(other) })
		if sendErr != nil || status.Code(err) != codes.Unavailable || !isOtherAvailable || !wait.Sleep(ctx, probeInterval) {
			return err
		}
	}
}

func (w *watcher) newShardRequest(shard uint32) *shardpb.WatchRequest {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return &shardpb.WatchRequest{After: w.sequences[shard], Tasks: w.filter, Cells: w.request.IncludeCells, TaskOffset: new(uint32(w.taskOffsets[shard]))}
}

func (w *watcher) sendResult(shard uint32, result *shardpb.WatchResult) error {
	commits, err := w.convertCommits(shard, result.Transactions)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isDraining.Load() || int(w.loadView().ShardCount) > len(w.sequences) {
		return errResumeWatch
	}
	w.sequences[shard], w.taskOffsets[shard] = result.Sequence, uint64(result.TaskOffset)
	response := w.newResponse(w.positions.omitProcessed(shard, commits, result.Sequence))
	for other, sequence := range w.sequences {
		if uint32(other) != shard && sequence != unwatchedSequence && !w.submissions.IsAvailable(uint32(other)) {
			response.UnavailableShards = append(response.UnavailableShards, uint32(other))
		}
	}
	return w.stream.Send(response)
}

func (w *watcher) newResponse(commits []*umbrav1.Commit) *umbrav1.WatchTasksResponse {
	var cursor []byte
	for _, sequence := range w.sequences {
		cursor = binary.BigEndian.AppendUint64(cursor, sequence)
	}
	if slices.Max(w.taskOffsets) > 0 {
		for _, offset := range w.taskOffsets {
			cursor = binary.BigEndian.AppendUint64(cursor, offset)
		}
		cursor = append(cursor, 0)
	}
	return &umbrav1.WatchTasksResponse{Commits: commits, Cursor: base64.RawURLEncoding.EncodeToString(cursor) + w.positions.formatSuffix(), Sequences: slices.Clone(w.sequences)}
}

// convertCommits depends only on the transactions and the caller, so every server sends the same commits.
func (w *watcher) convertCommits(shard uint32, transactions []*ledgerpb.Transaction) ([]*umbrav1.Commit, error) {
	origin := getCaller(w.stream.Context())
	var commits []*umbrav1.Commit
	for _, transaction := range transactions {
		commit := &umbrav1.Commit{Shard: shard, Sequence: transaction.Sequence, Time: convert.ToTimestamp(transaction.Time)}
		for _, task := range transaction.Tasks {
			converted, err := w.convertTask(origin, task, transaction.Time)
			if err != nil {
				return nil, err
			}
			if convert.MatchesStates(w.request.Filter, converted) && (!w.request.Filter.GetSlowed() || ledger.IsSlowed(task, transaction.Time)) {
				commit.Tasks = append(commit.Tasks, converted)
			}
		}
		for _, cell := range transaction.Cells {
			converted := convert.ToAPICell(cell, shard, transaction.Time)
			converted.Timeline = convert.ToAPILimits(cell)
			commit.Cells = append(commit.Cells, converted)
		}
		if len(commit.Tasks)+len(commit.Cells) > 0 {
			commits = append(commits, commit)
		}
	}
	return commits, nil
}
