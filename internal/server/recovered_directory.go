package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// forcedRecoveryKey is a setting whose revision identifies the shard's last forced recovery.
const forcedRecoveryKey = "forced-recovery"

// readPendingRecovery returns the ID of a forced recovery of shard 0 whose lost history may have a higher revision than current, or 0.
func (s *directoryCache) readPendingRecovery(ctx context.Context, current directory.Directory) (recoveryID uint64, err error) {
	setting, err := s.shards.ReadSetting(ctx, 0, forcedRecoveryKey)
	if err != nil || current.SupersedesRecovery(setting.Revision) {
		return 0, err
	}
	return setting.Revision, nil
}

// supersedeLostCopies ends the time after a forced recovery of shard 0 in which a copy from the lost history can
// replace the directory. It continues from the newest copy of the running servers, and does nothing at any other time.
func (s *directoryCache) supersedeLostCopies(ctx context.Context) error {
	for {
		settingRevision, err := s.readDirectory(ctx)
		if err != nil {
			return err
		}
		base := s.loadView()
		recoveryID, err := s.readPendingRecovery(ctx, base.Directory)
		if recoveryID == 0 {
			return err
		}
		// A shard that has lost nothing depends on the newest copy, which its servers have.
		err = s.checkShardsAnswer(ctx, base.ShardCount)
		s.pullDirectory(ctx)
		if s.loadView() != base {
			continue
		}
		if err == nil {
			err = s.storeDirectory(ctx, nil, base.EditForRecovery(recoveryID), settingRevision)
		}
		if err == nil {
			s.pushDirectory(ctx)
		}
		if status.Code(err) != codes.Aborted {
			return err
		}
	}
}

func (s *directoryCache) checkShardsAnswer(ctx context.Context, shardCount uint32) error {
	return shardclient.ForEachShard(shardCount, func(shardID uint32) error {
		if _, err := s.shards.Query(ctx, shardID, &shardpb.Query{}); err != nil {
			return status.Errorf(codes.Unavailable, "the first change after a recovery of shard 0 needs every shard; start or recover shard %d: %v", shardID, err)
		}
		return nil
	})
}

// pullDirectory adopts the newest copy of the servers that answer in time.
func (s *directoryCache) pullDirectory(ctx context.Context) {
	offer := &serverpb.DirectoryOffer{Revision: s.loadView().Revision}
	for _, answer := range callEveryServer(ctx, s, func(ctx context.Context, control serverpb.ControlServiceClient) (*serverpb.DirectoryOffer, error) {
		return control.ExchangeDirectory(ctx, offer)
	}) {
		s.adoptDirectory(answer.response.GetDirectory())
	}
}

// commitMerge gives the cluster what this server's copy has kept from a lost history.
func (s *directoryCache) commitMerge(ctx context.Context) {
	if s.loadView().HasUncommittedMerge() {
		_, _ = s.updateDirectory(ctx, nil, func(directory.Directory) error { return nil }) // The next refresh is the retry.
	}
}
