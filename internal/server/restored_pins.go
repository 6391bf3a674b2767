package server

import (
	"context"
	"time"

	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const restoredPinInterval = 500 * time.Millisecond

// pinRestorer pins the inputs of the unfinished tasks as soon as a restored shard has a leader, and again after its
// last inventory. Another shard may have released an input of a task whose end the restore has undone.
type pinRestorer struct {
	*localReplicas
	data *dataRelay
	// phases has, by shard, the last phase for which the inputs were pinned, or that needs no pins.
	phases map[uint32]restorePhase
}

type restorePhase struct {
	term                           uint64
	isReconciling, awaitsInventory bool
}

func (r *pinRestorer) restorePins(ctx context.Context) {
	for shardID, group := range r.listLedGroups() {
		term := group.Status().Term
		if last := r.phases[shardID]; last.term == term && !last.awaitsInventory {
			continue
		}
		result, err := r.shards.Query(ctx, shardID, &shardpb.Query{Kind: &shardpb.Query_Policy{Policy: true}})
		phase := restorePhase{term, result.GetReconciling(), result.GetPendingRestoreTime() != 0}
		if err == nil && phase.isReconciling && phase != r.phases[shardID] {
			err = r.data.pinUsedArtifacts(ctx)
		}
		// After an error the next round is the retry, and the finish of the restore reports one that lasts.
		if err == nil {
			r.phases[shardID] = phase
		}
	}
}
