package submission

import (
	"slices"
	"sync/atomic"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	// maxDeferralRate is the deferral rate of a shard that starts no new task at once.
	maxDeferralRate = 1 << 16
	// deferralRateWindow is the number of decisions that a shard's deferral rate averages.
	deferralRateWindow = 32
	// overflowMargin is the least difference in deferral rate that is worth a second commit.
	overflowMargin = maxDeferralRate / 16
	// lowDeferralRate marks a shard that starts most tasks, or has had too few to
	// tell. It is worth a try whatever the home's deferral rate, which at a low request
	// rate says little.
	lowDeferralRate = maxDeferralRate / 4
)

// shardHealth is what this server has observed of a shard.
type shardHealth struct {
	// isAvailable is the result of the last probe.
	isAvailable atomic.Bool
	// hasSchedulableCell is false for a new shard until its agents connect. Such a shard gets no overflow.
	hasSchedulableCell atomic.Bool
	// deferralRate is a moving average of the first decisions that did not start
	// their task, scaled to maxDeferralRate. It needs no reports between shards.
	// Each probe lowers it a little, so that an avoided shard is tried again.
	deferralRate atomic.Int64
}

func (h *shardHealth) recordDecision(decision *ledgerpb.Decision) {
	if decision.GetVersion() != 1 || decision.Outcome == umbrav1.Outcome_OUTCOME_NEEDS_APPROVAL {
		return
	}
	if ledger.IsAccepting(decision.Outcome) {
		h.recordSample(0)
	} else {
		h.recordSample(maxDeferralRate)
	}
}

// recordSample may lose a concurrent update, which an estimate tolerates.
func (h *shardHealth) recordSample(sample int64) {
	deferralRate := h.deferralRate.Load()
	if step := (sample - deferralRate) / deferralRateWindow; step != 0 {
		h.deferralRate.Store(deferralRate + step)
	}
}

// RecordProbe takes the result of an empty query of shard, which is nil if the query failed.
func (r *Router) RecordProbe(shard uint32, result *shardpb.QueryResult) {
	health := &r.shardHealth[shard]
	health.isAvailable.Store(result != nil)
	if result != nil {
		health.hasSchedulableCell.Store(result.HasSchedulableCell)
		health.deferralRate.Add(-health.deferralRate.Load() / 64)
	}
}

// IsAvailable reports whether the last probe of shard succeeded.
func (r *Router) IsAvailable(shard uint32) bool { return r.shardHealth[shard].isAvailable.Load() }

// routeSubmission sets the shard to which home forwards submit or may overflow
// it. A stale view can only cost a worse placement: the home commits one
// pointer, and every retry follows that one.
func (r *Router) routeSubmission(current *directory.View, submit *ledgerpb.SubmitCommand, home uint32) {
	submit.SlotTableVersion = current.SlotTableVersion
	if current.ShardCount == 1 && submit.GetGroupOwner() == home {
		return
	}
	submit.MayHaveOtherOwner = true
	if submit.GroupOwner != nil {
		submit.ForwardTo = submit.GroupOwner
		return
	}
	eligible := ListEligibleShards(current, submit.Spec)
	if len(eligible) == 0 {
		return
	}
	other, isAvailable := r.SelectShard(eligible, home)
	if !slices.Contains(eligible, home) {
		submit.ForwardTo = new(other)
	} else if health := &r.shardHealth[other]; isAvailable && health.hasSchedulableCell.Load() &&
		health.deferralRate.Load() <= max(lowDeferralRate, r.shardHealth[home].deferralRate.Load()-overflowMargin) {
		submit.OverflowTo = new(other)
	}
}

// SelectShard returns the one with the lower deferral rate of two available shards drawn at random,
// which keeps the servers from all choosing the same one. If none is available
// but those in excluded, it returns the first and false.
func (r *Router) SelectShard(shards []uint32, excluded ...uint32) (selected uint32, isAvailable bool) {
	selected = shards[0]
	for range 2 {
		start := r.DrawIndex(len(shards))
		for offset := range shards {
			shard := shards[(start+offset)%len(shards)]
			if health := &r.shardHealth[shard]; health.isAvailable.Load() && !slices.Contains(excluded, shard) {
				if !isAvailable || health.deferralRate.Load() < r.shardHealth[selected].deferralRate.Load() {
					selected, isAvailable = shard, true
				}
				break
			}
		}
	}
	return selected, isAvailable
}

// ListEligibleShards returns the shards that own a platform that spec allows.
// It narrows them to storageShards if the job has data, and then to the owners
// of preferred cells, unless that leaves none. The result must not be modified.
func ListEligibleShards(v *directory.View, spec *ledgerpb.Spec) []uint32 {
	shards := v.PopulatedShards
	if len(spec.Platforms) > 0 {
		shards = listOwners(v, spec.Platforms)
	}
	if ledger.NeedsObject(spec) && len(v.StorageShards) < len(v.PopulatedShards) {
		shards = narrowShards(shards, v.StorageShards)
	}
	if len(spec.Cells) > 0 {
		platforms := make([]string, len(spec.Cells))
		for index, cell := range spec.Cells {
			platforms[index] = ledger.GuessPlatform(cell)
		}
		shards = narrowShards(shards, listOwners(v, platforms))
	}
	return shards
}

func listOwners(v *directory.View, platforms []string) (shards []uint32) {
	for _, platform := range platforms {
		if shard, isKnown := v.Platforms[platform]; isKnown {
			shards = append(shards, shard)
		}
	}
	return shards
}

// narrowShards returns those of shards that are in preferred, or all of them if none is.
func narrowShards(shards, preferred []uint32) []uint32 {
	if narrowed := slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return !slices.Contains(preferred, shard) }); len(narrowed) > 0 {
		return narrowed
	}
	return shards
}
