package server

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// An agent without a saved history names no shard. But a cell deletes the data of other
// shards when it joins one, so versions of another shard's tasks also show a move that a restore has lost.

// maxSampledVersions bounds the versions of one inventory that are looked up. The first have the oldest tasks, so a backup that lacks those lacks all.
const maxSampledVersions = 16

// restorePlatformFromInventory assigns the platform of cell, which sends inventory to owner, to the reconciling shard that has the tasks of its versions.
func (s *directoryCache) restorePlatformFromInventory(ctx context.Context, owner uint32, cell string, inventory *ledgerpb.InventoryReport) error {
	current := s.loadView()
	if current.ShardCount == 1 || !current.MayLackChangesAt(time.Time{}) || !getCaller(ctx).node.HasCell(cell) {
		return nil
	}
	versions := slices.DeleteFunc(slices.Clone(inventory.Versions), func(version *ledgerpb.StoredVersion) bool { return version.RequestId == "" })
	versions = versions[:min(len(versions), maxSampledVersions)]
	if len(versions) == 0 {
		return nil
	}
	for offset := range current.CountReadyShards() {
		shardID := (owner + offset) % current.CountReadyShards()
		switch hasTask, err := s.hasTaskOfAnyVersion(ctx, shardID, versions); {
		case err != nil || hasTask && shardID == owner:
			return err
		case hasTask:
			return s.movePlatformOfCell(ctx, cell, owner, shardID)
		}
	}
	return nil
}

func (s *directoryCache) hasTaskOfAnyVersion(ctx context.Context, shardID uint32, versions []*ledgerpb.StoredVersion) (bool, error) {
	keys := &shardpb.TaskKeys{}
	for _, version := range versions {
		keys.Keys = append(keys.Keys, &ledgerpb.TaskKey{Tenant: version.Tenant, RequestId: version.RequestId})
	}
	result, err := s.shards.Query(ctx, shardID, &shardpb.Query{Kind: &shardpb.Query_Requests{Requests: keys}})
	return slices.ContainsFunc(result.GetTasks(), func(task *ledgerpb.Task) bool {
		return task.Status != ledgerpb.Status_STATUS_FORWARDED &&
			slices.ContainsFunc(versions, func(version *ledgerpb.StoredVersion) bool { return replication.IsVersionOf(version, task) })
	}), err
}

// movePlatformOfCell moves the cell's platform from owner to target, unless the cell may have missed a move in the other direction.
// Any lost registration overrides that, and so does an operator's move.
func (s *directoryCache) movePlatformOfCell(ctx context.Context, cell string, owner, target uint32) error {
	report, err := s.readRestoreSummary(ctx, target)
	if report == nil || report.FinishTime != nil {
		return err
	}
	found, err := s.shards.Query(ctx, owner, &shardpb.Query{Kind: &shardpb.Query_CellRecord{CellRecord: cell}})
	if len(found.GetCells()) == 0 {
		return err
	}
	platform, backupTime := found.Cells[0].Record.Platform, report.BackupTime.AsTime().UnixMilli()
	servedCells, err := s.listCellsWithAgentInBackup(ctx, owner, platform)
	if err != nil || len(servedCells) > 0 && !slices.Contains(servedCells, cell) {
		return err
	}
	_, err = s.updateDirectory(ctx, nil, func(edited directory.Directory) error {
		// If the platform has moved to owner, and no cell had joined that, the versions may predate the move.
		if assignedAt := edited.GetAssignmentTime(platform); assignedAt < backupTime && (assignedAt == 0 || len(servedCells) > 0) {
			edited.Platforms[platform] = target
			edited.SetAssignmentTime(platform, backupTime)
		}
		return nil
	})
	return err
}

// listCellsWithAgentInBackup returns the cells of platform that had joined shardID, which is reconciling, before its backup.
func (s *directoryCache) listCellsWithAgentInBackup(ctx context.Context, shardID uint32, platform string) (names []string, err error) {
	err = s.shards.QueryEveryPage(ctx, shardID, &shardpb.Query{Kind: &shardpb.Query_Cells{Cells: platform}}, func(page *shardpb.QueryResult) {
		for _, cell := range page.Cells {
			if cell.Record.Agent != nil {
				names = append(names, cell.Record.Name)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	newDisks, err := s.shards.Query(ctx, shardID, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: ledger.NewDiskPrefix}})
	return slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(newDisks.GetSettings(), func(setting *ledgerpb.Setting) bool {
			return setting.Key == ledger.NewDiskPrefix+name && string(setting.Value) == "false"
		})
	}), err
}
