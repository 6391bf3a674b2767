package server

import (
	"context"
	"fmt"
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
	"github.com/kobalt-orbital/umbra/internal/shard"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A directory that was restored from the backup, or from the copy of a server that was down, lacks the platforms that have joined since, and the moves of the others.
// Only their agents know the shards to which their copies belong, and another shard would delete those.

// restoreCheckTimeout is for how long a shard without a quorum delays the first publication of a platform.
const restoreCheckTimeout = time.Second

// restorePlatform assigns platform to previous if a restore has lost that assignment. Among the agents of a platform, the latest registration wins.
func (s *platformAssigner) restorePlatform(ctx context.Context, platform string, previous router.PreviousShard) error {
	current := s.loadView()
	owner, isKnown := current.Platforms[platform]
	if isKnown && owner == previous.ID || !current.WasRestored() || previous.ID >= current.CountReadyShards() {
		return nil
	}
	isReconciling, isRegistrationLost, err := s.classifyRegistration(ctx, current, previous)
	if err != nil || !isRegistrationLost && (isKnown || !isReconciling) {
		return err
	}
	if isKnown && !isReconciling {
		// After the restore, the present shard may have stored copies on any cell that has had an agent.
		_, cells, err := s.listPlatformCells(ctx, platform)
		if err != nil || slices.ContainsFunc(cells, func(cell *shardpb.CellSummary) bool { return cell.Record.Agent != nil }) {
			return err
		}
	}
	_, err = s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		isLatest := isRegistrationLost && previous.RegisteredAt > edited.GetAssignmentTime(platform)
		if _, hasOwner := edited.Platforms[platform]; isLatest || !hasOwner {
			edited.Platforms[platform] = previous.ID
		}
		if isLatest {
			edited.SetAssignmentTime(platform, previous.RegisteredAt)
		}
		return nil
	})
	return err
}

// classifyRegistration reports whether the shard of previous is reconciling, and whether previous lies between its backup and a restore that may have lost a move.
// An agent that has registered since the restore, or not since the backup, knows no move that current lacks.
func (s *platformAssigner) classifyRegistration(ctx context.Context, current *directory.View, previous router.PreviousShard) (isReconciling, isLost bool, err error) {
	report, err := s.readRestoreSummary(ctx, previous.ID)
	if report == nil {
		return false, false, err
	}
	registeredAt := time.UnixMilli(previous.RegisteredAt)
	return report.FinishTime == nil, registeredAt.After(report.BackupTime.AsTime()) && registeredAt.Before(report.RestoreTime.AsTime()) && current.MayLackChangesAt(registeredAt), nil
}

// readRestoreSummary returns the report of the shard's last restore without its lists, or nil if it has had none.
func (s *directoryCache) readRestoreSummary(ctx context.Context, shardID uint32) (*umbrav1.RestoreReport, error) {
	setting, err := s.shards.ReadSetting(ctx, shardID, ledger.RestoreReportKey)
	if len(setting.GetValue()) == 0 {
		return nil, err
	}
	report := &umbrav1.RestoreReport{}
	if err := proto.Unmarshal(setting.Value, report); err != nil {
		return nil, status.Errorf(codes.Internal, "decode the restore report of shard %d: %v", shardID, err)
	}
	return report, nil
}

// checkPlatformHasNotMoved returns shard.ErrPlatformMoved if the agent of a session with previous should join the platform's present shard.
// An agent that may know better stays, since it would lose its history, and a server with a newer directory may yet start.
func (s *platformAssigner) checkPlatformHasNotMoved(ctx context.Context, platform string, previous router.PreviousShard) error {
	if !s.loadView().IsOwnedElsewhere(platform, previous.ID) {
		return nil
	}
	current, err := s.readView(ctx)
	if err == nil && current.IsOwnedElsewhere(platform, previous.ID) && current.SupersedesRegistration(platform, previous.RegisteredAt) {
		return fmt.Errorf("%w: platform=%q belongs to shard %d, not %d", shard.ErrPlatformMoved, platform, current.Platforms[platform], previous.ID)
	}
	return err
}

// checkPlatformWasReleased returns an error if the data of a cell of platform belongs to joined, the ledger of another shard, and the
// directory knows of no retirement or move since the cell joined that. The platform's present shard would delete the data. joined may be nil.
func (s *platformAssigner) checkPlatformWasReleased(ctx context.Context, platform string, joined *ledgerpb.LedgerIdentity) error {
	isForeign := func(current *directory.View) bool {
		return joined != nil && current.IsOwnedElsewhere(platform, joined.Shard) && joined.JoinedAt > current.GetAssignmentTime(platform)
	}
	if !isForeign(s.loadView()) {
		return nil
	}
	current, err := s.readView(ctx)
	if err == nil && isForeign(current) {
		return status.Errorf(codes.FailedPrecondition, "the cell's data belongs to shard %d, and the cluster has lost that assignment of platform=%q, which is on shard %d; "+
			"retire the platform and add it to shard %[1]d, or restart the agent with an empty data directory", joined.Shard, platform, current.Platforms[platform])
	}
	return err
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
