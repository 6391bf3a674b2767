package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/router"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A directory that was restored from the backup alone lacks the platforms that have joined since, and the moves of the others.
// Only their agents know the shards to which their copies belong, and another shard would delete those.

// restoreCheckTimeout is for how long a shard without a quorum delays the first publication of a platform.
const restoreCheckTimeout = time.Second

// restorePlatform assigns platform to previous if a restore has lost that assignment.
func (s *platformAssigner) restorePlatform(ctx context.Context, platform string, previous router.PreviousShard) error {
	current := s.loadView()
	owner, isKnown := current.Platforms[platform]
	if isKnown && owner == previous.ID || !current.WasRestored() || previous.ID >= current.CountReadyShards() {
		return nil
	}
	if isLost, err := s.isAssignmentLost(ctx, current, platform, previous); err != nil || !isLost {
		return err
	}
	_, err := s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		if latestOwner, hasOwner := edited.Platforms[platform]; hasOwner == isKnown && latestOwner == owner {
			edited.Platforms[platform] = previous.ID
		}
		return nil
	})
	return err
}

// isAssignmentLost reports whether previous is more recent than current, in which platform has another shard or none.
// An agent that has registered since the restore, or not since the backup, has missed a move that current has.
func (s *platformAssigner) isAssignmentLost(ctx context.Context, current *directory.View, platform string, previous router.PreviousShard) (bool, error) {
	setting, err := s.shards.ReadSetting(ctx, previous.ID, ledger.RestoreReportKey)
	if len(setting.GetValue()) == 0 {
		return false, err
	}
	report := &umbrav1.RestoreReport{}
	if err := proto.Unmarshal(setting.Value, report); err != nil {
		return false, status.Errorf(codes.Internal, "decode the restore report of shard %d: %v", previous.ID, err)
	}
	_, isKnown := current.Platforms[platform]
	isReconciling, registeredAt := report.FinishTime == nil, time.UnixMilli(previous.RegisteredAt)
	isRegistrationLost := registeredAt.After(report.BackupTime.AsTime()) && registeredAt.Before(report.RestoreTime.AsTime()) && current.MayLackChangesAt(registeredAt)
	if !isKnown {
		return isReconciling || isRegistrationLost, nil
	}
	if !isRegistrationLost {
		return false, nil
	}
	return s.canMovePlatform(ctx, platform, previous.ID, isReconciling)
}

// canMovePlatform reports whether a lost registration with shard outweighs the cells of platform in its present shard.
func (s *platformAssigner) canMovePlatform(ctx context.Context, platform string, shard uint32, isReconciling bool) (bool, error) {
	_, cells, err := s.listPlatformCells(ctx, platform)
	if err != nil {
		return false, err
	}
	if !isReconciling {
		// After the restore, the present shard may have stored copies on any cell that has had an agent.
		return !slices.ContainsFunc(cells, func(cell *shardpb.CellSummary) bool { return cell.Record.Agent != nil }), nil
	}
	if !slices.ContainsFunc(cells, func(cell *shardpb.CellSummary) bool {
		return cell.Record.Reconciliation == ledgerpb.Reconciliation_RECONCILIATION_INVENTORY_RECEIVED
	}) {
		return true, nil
	}
	// If the backup has the platform in shard, other agents have shown a move that this one has missed.
	former, err := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Cells{Cells: platform}, PageSize: 1})
	return len(former.GetCells()) == 0, err
}

// checkPlatformIsNew returns an error while a restore may have lost the shard of platform, which has none.
func (s *platformAssigner) checkPlatformIsNew(ctx context.Context, platform string) error {
	current := s.loadView()
	if current.ShardCount == 1 || !current.WasRestored() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, restoreCheckTimeout)
	defer cancel()
	return shardclient.ForEachShard(current.ShardCount, func(shard uint32) error {
		switch setting, err := s.shards.ReadSetting(ctx, shard, ledger.ReconcilingKey); {
		case len(setting.GetValue()) > 0:
			return status.Errorf(codes.Unavailable, "platform %s has no shard, and shard %d is being restored; start its other agents, add it to its previous shard, or finish the restore", platform, shard)
		case shard == 0: // The assignment needs no other shard.
			return err
		}
		return nil
	})
}
