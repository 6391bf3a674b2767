package server

import (
	"context"
	"path"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// An archive lags by a fraction of a second, and no cell can return a revocation, the move of a platform or most other
// changes of that time. So a call that is rare, or that its caller cannot repeat, returns only once the archive has it.
const (
	// archiveConnectedKey is a setting of each shard that an archiver follows, so that a new leader knows of it too.
	archiveConnectedKey = "archive/connected"
	// After archiveTimeout a call returns regardless, and no later one waits until the archiver is back.
	archiveTimeout      = 2 * time.Second
	archivePollInterval = 10 * time.Millisecond
)

// awaitsArchive reports whether the writes of method, for a caller with role, must be archived before it returns.
func awaitsArchive(ctx context.Context, method string, role roleSet) bool {
	switch method {
	case umbrav1.TaskService_CancelTask_FullMethodName, umbrav1.TaskService_CancelTasks_FullMethodName, umbrav1.TaskService_UpdateTask_FullMethodName:
		return role == roleOperator
	case umbrav1.ArtifactService_DeleteArtifact_FullMethodName:
		return true
	}
	switch path.Dir(method) {
	case "/umbra.v1.TaskService":
		return method == umbrav1.TaskService_RequeueTask_FullMethodName || method == umbrav1.TaskService_ApproveTask_FullMethodName
	case "/umbra.v1.ArtifactService":
		// An agent removes the staged file of an ingest after its last call.
		_, isIngest := pki.GetCallerIdentity(ctx)
		return isIngest
	case "/umbra.v1.ClusterService", "/umbra.v1.FleetService", "/umbra.v1.PolicyService", "/umbra.v1.ScheduleService",
		"/umbra.v1.TenantService", "/umbra.v1.TokenService", "/umbra.v1.WebhookService":
		return true
	}
	return false
}

// handleAndAwaitArchive calls handler, and then waits for the archive of each shard that it has written to.
func (s *directoryCache) handleAndAwaitArchive(ctx context.Context, request any, handler grpc.UnaryHandler) (any, error) {
	trackingCtx, written := shardclient.TrackWrittenShards(ctx)
	response, err := handler(trackingCtx, request)
	// The other servers refuse one that the call has removed.
	if err != nil || s.loadView().FindServer(s.name) == nil {
		return response, err
	}
	shards := written.List()
	if err := shardclient.ForEachShard(uint32(len(shards)), func(index uint32) error { return s.awaitArchive(ctx, shards[index]) }); err != nil {
		return nil, err
	}
	return response, nil
}

// awaitArchive returns once the archive has the present commits of a shard, or no archiver follows that.
func (s *directoryCache) awaitArchive(ctx context.Context, shardID uint32) error {
	query := &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: archiveConnectedKey}, AwaitsArchive: true}
	result, err := s.shards.Query(ctx, shardID, query)
	sequence, deadline := result.GetSequence(), time.Now().Add(archiveTimeout)
	for ; err == nil && len(result.Settings) > 0 && result.ArchivedSequence < sequence; result, err = s.shards.Query(ctx, shardID, query) {
		if time.Now().After(deadline) {
			s.logger.Warn("the archive lags, so calls no longer wait for it", "shard", shardID, "sequence", sequence, "archived_sequence", result.ArchivedSequence)
			_, err := s.shards.PutSettings(ctx, shardID, nil, &ledgerpb.Setting{Key: archiveConnectedKey, Revision: result.Settings[0].Revision})
			if status.Code(err) == codes.Aborted {
				return nil
			}
			return err
		}
		wait.Sleep(ctx, archivePollInterval)
	}
	return err
}

// markArchiveConnected makes later calls of awaitArchive wait for the shard's archive.
func (s *directoryCache) markArchiveConnected(ctx context.Context, shardID uint32) error {
	return s.shards.UpdateSetting(ctx, shardID, nil, archiveConnectedKey, func([]byte) ([]byte, error) { return []byte{1}, nil })
}
