package server

import (
	"context"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A shard that was restored, or forced to recover, may have lost the retirement of a platform that another shard
// now owns. Its records of that platform's cells are foreign: the API omits them, and the shard's leader retires them.

const foreignCellSweepInterval = 2 * time.Second

// listOwnedCells returns the cells of page, which is from shard, that are not foreign.
func listOwnedCells(current *directory.View, shard uint32, page *shardpb.QueryResult) []*shardpb.CellSummary {
	return slices.DeleteFunc(slices.Clone(page.GetCells()), func(cell *shardpb.CellSummary) bool { return current.IsOwnedElsewhere(cell.Record.Platform, shard) })
}

type foreignCellSweeper struct {
	*localReplicas
	// cleanRevisions has, by shard, the revision of the directory at which this leader has found no foreign cell.
	cleanRevisions map[uint32]uint64
}

func (s *foreignCellSweeper) sweepShards(ctx context.Context) {
	revision, cleanRevisions := s.loadView().Revision, map[uint32]uint64{}
	for shard := range s.listLedGroups() {
		if s.cleanRevisions[shard] == revision || s.sweepShard(ctx, shard) {
			cleanRevisions[shard] = revision
		}
	}
	s.cleanRevisions = cleanRevisions
}

// sweepShard fences the foreign cells of shard, and retires each once its jobs and copies have been replaced. It reports whether there are none.
func (s *foreignCellSweeper) sweepShard(ctx context.Context, shard uint32) (isClean bool) {
	if report, err := s.shards.ReadSetting(ctx, shard, ledger.RestoreReportKey); len(report.GetValue()) == 0 {
		return err == nil
	}
	var cells []*shardpb.CellSummary
	if s.shards.QueryEveryPage(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Cells{}}, func(page *shardpb.QueryResult) { cells = append(cells, page.Cells...) }) != nil {
		return false
	}
	// The directory is at least as new as the cells, so a platform that has just joined the shard is not foreign.
	current, err := s.readView(ctx)
	if err != nil {
		return false
	}
	reconciling, err := s.shards.ReadSetting(ctx, shard, ledger.ReconcilingKey)
	if err != nil {
		return false
	}
	cells = slices.DeleteFunc(cells, func(cell *shardpb.CellSummary) bool { return !current.IsOwnedElsewhere(cell.Record.Platform, shard) })
	var commands []*ledgerpb.Command
	for _, cell := range cells {
		if cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_LOST {
			commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_FenceCell{FenceCell: cell.Record.Name}})
		} else if len(reconciling.GetValue()) == 0 && cell.ObjectCount == 0 { // During the reconciliation, an agent may yet show a move back.
			commands = append(commands, &ledgerpb.Command{Kind: &ledgerpb.Command_RetireCell{RetireCell: cell.Record.Name}})
		}
	}
	_ = s.shards.ExecuteAll(ctx, shard, commands) // The next sweep repeats what has failed.
	return len(cells) == 0
}
