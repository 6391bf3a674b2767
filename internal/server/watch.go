package server

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/convert"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// WatchTasks interleaves the change feeds of the shards. A task has one owner,
// so its versions stay in order. The cursor holds one sequence a shard; a shard
// that it lacks was added later, and is read from its start.
func (s *taskService) WatchTasks(request *umbrav1.WatchTasksRequest, stream grpc.ServerStreamingServer[umbrav1.WatchTasksResponse]) error {
	ctx := stream.Context()
	filter, err := resolveFilter(ctx, request.Filter)
	if err != nil {
		return err
	}
	if request.IncludeCells && getCaller(ctx).role != roleOperator {
		return status.Error(codes.PermissionDenied, "include_cells requires the role operator")
	}
	sequences, err := s.resolveCursor(ctx, request.Cursor)
	if err != nil {
		return err
	}
	if request.Cursor == "" {
		if err := stream.Send(newWatchResponse(nil, sequences)); err != nil {
			return err
		}
	}
	var sendMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for index, after := range slices.Clone(sequences) {
		shard := uint32(index)
		group.Go(func() error {
			return s.router.Watch(ctx, shard, &shardpb.WatchRequest{After: after, Tasks: filter, Cells: request.IncludeCells}, func(result *shardpb.WatchResult) error {
				commits := convertCommits(shard, result.Transactions, request.Filter)
				sendMutex.Lock()
				defer sendMutex.Unlock()
				if s.isDraining.Load() || int(s.loadView().shardCount) > len(sequences) {
					return status.Error(codes.Unavailable, "the server is stopping or a shard was added; resume from the cursor")
				}
				sequences[shard] = result.Sequence
				return stream.Send(newWatchResponse(commits, sequences))
			})
		})
	}
	return group.Wait()
}

// resolveCursor returns the sequence of each shard at cursor, or at the present if it is empty.
func (s *Server) resolveCursor(ctx context.Context, cursor string) ([]uint64, error) {
	sequences := make([]uint64, s.loadView().shardCount)
	if cursor == "" {
		return sequences, forEachShard(uint32(len(sequences)), func(shard uint32) error {
			result, err := s.query(ctx, shard, &shardpb.Query{})
			sequences[shard] = result.GetSequence()
			return err
		})
	}
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(data)%8 != 0 || len(data) == 0 || len(data)/8 > len(s.shardHealth) {
		return nil, status.Error(codes.InvalidArgument, "cursor is not the cursor of an earlier response")
	}
	if len(data)/8 > len(sequences) {
		return nil, status.Errorf(codes.Unavailable, "cursor covers %d shards, and server %s knows of %d", len(data)/8, s.name, len(sequences))
	}
	for shard := range len(data) / 8 {
		sequences[shard] = binary.BigEndian.Uint64(data[8*shard:])
	}
	return sequences, nil
}

func newWatchResponse(commits []*umbrav1.Commit, sequences []uint64) *umbrav1.WatchTasksResponse {
	var cursor []byte
	for _, sequence := range sequences {
		cursor = binary.BigEndian.AppendUint64(cursor, sequence)
	}
	return &umbrav1.WatchTasksResponse{Commits: commits, Cursor: base64.RawURLEncoding.EncodeToString(cursor), Sequences: slices.Clone(sequences)}
}

// convertCommits depends only on the transactions, so every server sends the same commits.
func convertCommits(shard uint32, transactions []*ledgerpb.Transaction, filter *umbrav1.TaskFilter) []*umbrav1.Commit {
	var commits []*umbrav1.Commit
	for _, transaction := range transactions {
		commit := &umbrav1.Commit{Shard: shard, Sequence: transaction.Sequence, Time: convert.ToTimestamp(transaction.Time)}
		for _, task := range transaction.Tasks {
			if converted := convert.ToAPITask(task, transaction.Time); convert.MatchesStates(filter, converted) {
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
	return commits
}
