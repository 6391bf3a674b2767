package server

import (
	"context"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// changesDirectoryTimeout bounds the time by which an unavailable shard 0 delays the changes of another shard.
const changesDirectoryTimeout = 250 * time.Millisecond

// archiveMarkInterval, in milliseconds, is below archiveTimeout, so an archiver whose mark was removed sets it again when it returns.
const archiveMarkInterval = 1_000

func (s *backupService) ReadChanges(ctx context.Context, request *umbrav1.ReadChangesRequest) (*umbrav1.ReadChangesResponse, error) {
	if request.Shard >= s.loadView().ShardCount {
		if current, err := s.readView(ctx); err != nil {
			return nil, err
		} else if request.Shard >= current.ShardCount {
			return nil, status.Errorf(codes.OutOfRange, "shard is %d, expected less than %d", request.Shard, current.ShardCount)
		}
	}
	if request.ArchivedUntil != nil {
		if err := s.recordArchivedTime(ctx, request.Shard, request.ArchivedUntil.AsTime().UnixMilli()); err != nil {
			return nil, err
		}
	}
	query := &shardpb.Query{ConfirmsArchive: request.ArchivedUntil != nil}
	if request.After != nil {
		query.Kind = &shardpb.Query_FeedAfter{FeedAfter: *request.After}
	}
	result, err := s.shards.Query(ctx, request.Shard, query)
	if err != nil {
		return nil, err
	}
	if request.LedgerId != 0 && request.LedgerId != result.LedgerId {
		return nil, status.Errorf(codes.OutOfRange, "ledger_id is %d, and shard %d has %d", request.LedgerId, request.Shard, result.LedgerId)
	}
	response := &umbrav1.ReadChangesResponse{LedgerId: result.LedgerId, Batches: result.FeedBatches, Sequence: result.FeedSequence, Awaited: result.IsArchiveAwaited}
	if request.After == nil {
		response.Sequence = result.Sequence
	}
	if response.Sequence >= result.Sequence {
		response.CompleteUntil = timestamppb.New(time.UnixMilli(result.Time))
	}
	// The directory is read after the batches, so it has every key and slot table that they need.
	// It cannot change while shard 0 is unavailable, so the cached copy then serves.
	directoryCtx, cancel := context.WithTimeout(ctx, changesDirectoryTimeout)
	defer cancel()
	if current, _ := s.readView(directoryCtx); current.Revision > request.DirectoryRevision {
		response.Directory, err = proto.Marshal(current.Directory.Directory)
	}
	return response, err
}

// recordArchivedTime takes a ReadChangesRequest.ArchivedUntil. It advances only while the archiver keeps up with the shard.
func (s *backupService) recordArchivedTime(ctx context.Context, shardID uint32, archivedUntil int64) error {
	if elapsed := archivedUntil - s.markedAt[shardID].Load(); max(elapsed, -elapsed) >= archiveMarkInterval {
		if err := s.markArchiveConnected(ctx, shardID); err != nil {
			return err
		}
		s.markedAt[shardID].Store(archivedUntil)
	}
	s.archivedUntil[shardID].Store(archivedUntil)
	return nil
}

// Describe describes nothing, which makes the service an unchecked prometheus.Collector.
func (*backupService) Describe(chan<- *prometheus.Desc) {}

func (s *backupService) Collect(output chan<- prometheus.Metric) {
	for shard := range s.loadView().ShardCount {
		gaugeWriter{output: output}.withLabel("shard", strconv.Itoa(int(shard))).write("umbra_backup_archived_timestamp_seconds",
			"Time up to which an archive has the shard's commits, as last reported to this server.", float64(s.archivedUntil[shard].Load())/1000)
	}
}
