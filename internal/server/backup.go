package server

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/server/backup/backuppb"
	"github.com/kobalt-orbital/umbra/internal/server/router"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// backupMessageBytes is the size of one message of a backup or snapshot stream.
const backupMessageBytes = 256 << 10

// maxReportListBytes keeps the reports of a restore below the 64 MiB that a client receives in one message.
const maxReportListBytes = 60 << 20

// reportPartsPerPage keeps a page of the longest names below 4 MiB.
const reportPartsPerPage = 24

type backupService struct {
	umbrav1.UnimplementedBackupServiceServer
	*directoryCache
	*ledgerClock
	submissions *submission.Router
	// lifetime lets a restore outlast the call that began it.
	lifetime context.Context
	finishes singleflight.Group
	// archivedUntil has the last ReadChangesRequest.ArchivedUntil of each shard, in Unix milliseconds.
	archivedUntil [directory.MaxShards]atomic.Int64
	// markedAt has the archivedUntil of each shard's last markArchiveConnected.
	markedAt [directory.MaxShards]atomic.Int64
}

func (s *backupService) CreateBackup(_ *umbrav1.CreateBackupRequest, stream grpc.ServerStreamingServer[umbrav1.CreateBackupResponse]) error {
	ctx := stream.Context()
	current, releaseLease, err := s.acquireLease(ctx, getCaller(ctx).newAuditRecord(""))
	if err != nil {
		return err
	}
	defer releaseLease()
	output := bufio.NewWriterSize(messageWriter(func(data []byte) error {
		return stream.Send(&umbrav1.CreateBackupResponse{Data: data})
	}), backupMessageBytes)
	err = backup.Write(output, current.Directory, func(shardID uint32, destination io.Writer) error {
		return s.copySnapshot(ctx, shardID, destination)
	})
	if err == nil {
		_, err = s.readDirectory(ctx)
	}
	if err != nil {
		return err
	}
	if s.loadView().SlotTableVersion != current.SlotTableVersion {
		return status.Error(codes.Aborted, "the backup could not renew its lease on shard 0, and slots have moved; create it again")
	}
	// The snapshots are newer than the backup's directory, and their records must need nothing that it lacks.
	if latest := s.loadView(); len(latest.SealingKeys) != len(current.SealingKeys) || latest.FormatVersion != current.FormatVersion ||
		latest.ShardCount != current.ShardCount || latest.ShardCount > 1 && !slices.Equal(latest.ArtifactShards, current.ArtifactShards) {
		return status.Error(codes.Aborted, "the cluster's keys, format version, shards or artifact shards changed during the backup; create it again")
	}
	return output.Flush()
}

// copySnapshot writes a snapshot that holds every transaction committed before
// the call. It tries the shard's replicas last to first, since the first is the preferred leader.
func (s *backupService) copySnapshot(ctx context.Context, shardID uint32, destination io.Writer) error {
	present, err := s.shards.Query(ctx, shardID, &shardpb.Query{})
	if err != nil {
		return err
	}
	replicas := s.listReplicas(shardID)
	for index := len(replicas) - 1; index >= 0; index-- {
		var hasWritten bool
		request := &backuppb.ReadSnapshotRequest{Shard: shardID, Sequence: present.Sequence}
		hasWritten, err = s.copySnapshotFrom(ctx, replicas[index], request, destination)
		if err == nil || hasWritten {
			break
		}
	}
	return err
}

func (s *backupService) copySnapshotFrom(ctx context.Context, serverName string, request *backuppb.ReadSnapshotRequest, destination io.Writer) (hasWritten bool, err error) {
	connection, err := s.dialPeer(serverName)
	if err != nil {
		return false, err
	}
	stream, err := backuppb.NewSnapshotServiceClient(connection).ReadSnapshot(ctx, request)
	for err == nil {
		var response *backuppb.ReadSnapshotResponse
		response, err = stream.Recv()
		if err == nil {
			hasWritten = true
			_, err = destination.Write(response.Data)
		}
	}
	if errors.Is(err, io.EOF) {
		return hasWritten, nil
	}
	return hasWritten, err
}

func (s *backupService) GetRestore(ctx context.Context, _ *umbrav1.GetRestoreRequest) (*umbrav1.GetRestoreResponse, error) {
	reports, err := s.listRestoreReports(ctx)
	return &umbrav1.GetRestoreResponse{Reports: reports}, err
}

// FinishRestore outlasts its caller, because the repair of a long history may take longer than a client waits.
func (s *backupService) FinishRestore(ctx context.Context, request *umbrav1.FinishRestoreRequest) (*umbrav1.FinishRestoreResponse, error) {
	audit := newOperatorAudit(ctx, "")
	select {
	case result := <-s.finishes.DoChan(strconv.FormatBool(request.Force), func() (any, error) { return nil, s.finishRestore(s.lifetime, audit, request.Force) }):
		if result.Err != nil {
			return nil, result.Err
		}
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	reports, err := s.listRestoreReports(ctx)
	return &umbrav1.FinishRestoreResponse{Reports: reports}, err
}

func (s *backupService) finishRestore(ctx context.Context, audit *ledgerpb.AuditRecord, isForced bool) error {
	// The repair of the pointers is valid for one slot table only.
	if err := s.supersedeLostCopies(ctx); err != nil {
		return err
	}
	reports, err := s.listRestoreReports(ctx)
	if err != nil {
		return err
	}
	var incompleteShards, completeShards []uint32
	for _, report := range reports {
		switch {
		case report.FinishTime != nil:
		case report.CellsWithoutInventory > 0:
			incompleteShards = append(incompleteShards, report.Shard)
		default:
			completeShards = append(completeShards, report.Shard)
		}
	}
	shards := slices.Concat(incompleteShards, completeShards)
	if err := s.submissions.RepairEveryPointer(ctx, shards); err != nil {
		return err
	}
	if err := s.submissions.RepairGroupPointers(ctx, shards); err != nil {
		return err
	}
	if err := s.spreadEpochFloor(ctx, shards); err != nil {
		return err
	}
	// An inventory may repeat a requeue, whose inputs need their pins before the finish of their own shard resumes expiry.
	data := &dataRelay{s.directoryCache, s.submissions}
	err = data.pinUsedArtifacts(ctx)
	for _, batch := range [][]uint32{incompleteShards, completeShards} {
		if err != nil || len(batch) == 0 {
			continue
		}
		for _, shardID := range batch {
			command := &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_FinishRestore{FinishRestore: &ledgerpb.FinishRestoreCommand{Force: isForced}}}
			_, shardErr := s.shards.Execute(ctx, shardID, command)
			err = cmp.Or(err, shardErr)
		}
		err = cmp.Or(err, data.pinUsedArtifacts(ctx))
	}
	return err
}

// spreadEpochFloor gives every shard the highest epoch floor of restoredShards, since any may get a lost task when it is submitted again.
func (s *backupService) spreadEpochFloor(ctx context.Context, restoredShards []uint32) error {
	var floor uint64
	for _, shardID := range restoredShards {
		policy, err := s.shards.ReadPolicy(ctx, shardID)
		if err != nil {
			return err
		}
		floor = max(floor, policy.EpochFloor)
	}
	return shardclient.ForEachShard(s.loadView().ShardCount, func(shardID uint32) error {
		for {
			_, err := s.shards.UpdatePolicy(ctx, shardID, nil, func(stored *ledgerpb.Policy) (*ledgerpb.Policy, error) {
				policy := proto.CloneOf(stored)
				policy.EpochFloor = max(policy.EpochFloor, floor)
				return policy, nil
			})
			if status.Code(err) != codes.Aborted {
				return err
			}
		}
	})
}

// listRestoreReports shortens the lists only if a client could not receive them.
func (s *backupService) listRestoreReports(ctx context.Context) ([]*umbrav1.RestoreReport, error) {
	var reports []*umbrav1.RestoreReport
	remainingBytes := maxReportListBytes
	for shardID := range s.loadView().ShardCount {
		var settings []*ledgerpb.Setting
		for _, prefix := range []string{ledger.RestoreReportKey, ledger.RestoreListPrefix} {
			var pageToken []byte
			for hasMore := true; hasMore; hasMore = len(pageToken) > 0 {
				page, err := s.shards.Query(ctx, shardID, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: prefix}, PageSize: reportPartsPerPage, PageToken: pageToken})
				if err != nil {
					return nil, err
				}
				settings, pageToken = append(settings, page.Settings...), page.NextPageToken
			}
		}
		if len(settings) == 0 {
			continue
		}
		report, err := replication.MergeRestoreReport(settings)
		if err != nil {
			return nil, status.Errorf(codes.Internal, "decode the restore report of shard %d: %v", shardID, err)
		}
		for _, field := range replication.ListReportFields(report) {
			*field = slices.DeleteFunc(*field, func(name *umbrav1.TaskName) bool {
				remainingBytes -= protowire.SizeTag(1) + protowire.SizeBytes(proto.Size(name))
				return remainingBytes < 0
			})
		}
		report.Shard, report.Truncated = shardID, report.Truncated || remainingBytes < 0
		reports = append(reports, report)
	}
	return reports, nil
}

type snapshotService struct {
	backuppb.UnimplementedSnapshotServiceServer
	name   string
	router *router.Router
}

func (s *snapshotService) ReadSnapshot(request *backuppb.ReadSnapshotRequest, stream grpc.ServerStreamingServer[backuppb.ReadSnapshotResponse]) error {
	replica := s.router.Replica(request.Shard)
	ctx, cancel := context.WithTimeout(stream.Context(), shardclient.QuorumTimeout)
	defer cancel()
	if replica == nil || replica.Store().WaitUntilAppended(ctx, request.Sequence) != nil {
		return status.Errorf(codes.Unavailable, "server %s has no current replica of shard %d", s.name, request.Shard)
	}
	snapshot, err := replica.Store().OpenSnapshot()
	if err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	defer snapshot.Close()
	_, err = snapshot.WriteTo(messageWriter(func(data []byte) error { return stream.Send(&backuppb.ReadSnapshotResponse{Data: data}) }))
	return err
}

// messageWriter is an io.Writer that passes on copies of at most backupMessageBytes.
type messageWriter func(data []byte) error

func (send messageWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, backupMessageBytes) {
		if err := send(slices.Clone(part)); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
