package shard

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// addPresentGaps completes the summaries in result of the cells that are silent in a planned gap.
func addPresentGaps(state *ledger.State, result *shardpb.QueryResult) {
	for _, summary := range result.Cells {
		if cell := summary.Record; cell.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && !state.IsInPlannedContact(cell.Platform, result.Time) {
			summary.GapStart, summary.GapEnd, _ = state.GetNextGap(cell.Platform, result.Time)
		}
	}
}
