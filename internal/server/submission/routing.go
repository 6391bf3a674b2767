package submission

import (
	"context"
	"math"
	"slices"
	"sync/atomic"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/slot"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// Differences of planner.Pressure.Permille. journal/sharding.md has the figures.
const (
	// overflowMargin is the least difference between two shards that is worth a second commit.
	overflowMargin = 50
	// A shard at or below idlePressure has power that nothing waits for, and is worth a try whatever the home's pressure.
	idlePressure = -100
)

// shardHealth is what the last probe of a shard has shown.
type shardHealth struct {
	isAvailable atomic.Bool
	// hasCells is false before the first probe. It is true during a restore, whose cells are about to return.
	hasCells atomic.Bool
	// maxCellPower is 0 for a new shard until its agents connect.
	pressure, maxCellPower atomic.Int64
	ledgerTime             atomic.Int64
	isReconciling          atomic.Bool
	// cellClasses is nil before the first probe.
	cellClasses atomic.Pointer[[]*ledgerpb.CellClass]
}

// rank orders the shards for a task that needs minPower, best first.
func (h *shardHealth) rank(minPower int64) int64 {
	if h.maxCellPower.Load() < minPower {
		return math.MaxInt64
	}
	return h.pressure.Load()
}

// RecordProbe takes the result of an empty query of shard, which is nil if the query failed.
func (r *Router) RecordProbe(shard uint32, result *shardpb.QueryResult) {
	health := &r.shardHealth[shard]
	health.isAvailable.Store(result != nil)
	if result != nil {
		health.ledgerTime.Store(result.Time)
		health.cellClasses.Store(&result.CellClasses)
		health.pressure.Store(result.PressurePermille)
		health.maxCellPower.Store(result.MaxCellPower)
		health.isReconciling.Store(result.Reconciling)
		health.hasCells.Store(result.MaxCellPower > 0 || result.Reconciling)
	}
}

// probeUnlessAnyHasCells probes shards if none is known to have a cell in service, as after a restart. It fails if one that does not answer may be the only such shard.
func (r *Router) probeUnlessAnyHasCells(ctx context.Context, shards []uint32) error {
	hasCells := func(shard uint32) bool { return r.shardHealth[shard].hasCells.Load() }
	if len(shards) == 1 || slices.ContainsFunc(shards, hasCells) {
		return nil
	}
	err := r.ForEach(uint32(len(shards)), func(index uint32) error {
		result, err := r.Shards.Query(ctx, shards[index], &shardpb.Query{})
		if err == nil {
			r.RecordProbe(shards[index], result)
		}
		return err
	})
	if slices.ContainsFunc(shards, hasCells) {
		return nil
	}
	return err
}

// narrowToTimelyShards returns shards without those on which no cell that spec may use is in service in time, unless no available one remains.
// The result must not be modified.
func (r *Router) narrowToTimelyShards(shards []uint32, spec *ledgerpb.Spec) []uint32 {
	isLate := func(shard uint32) bool { return !r.isInServiceBy(shard, spec, spec.Deadline-spec.Duration) }
	if len(shards) < 2 || !slices.ContainsFunc(shards, isLate) {
		return shards
	}
	if timely := slices.DeleteFunc(slices.Clone(shards), isLate); slices.ContainsFunc(timely, r.IsAvailable) {
		return timely
	}
	return shards
}

// chooseGroupShard returns the one of shards that decides a new group with members. While that shard has cells for them in time,
// the choice depends only on the name and the layout, so a pointer that a restore has lost is made again.
func (r *Router) chooseGroupShard(group groupName, shards []uint32, members []*Entry) uint32 {
	hash := slot.Compute(group.tenant, group.name)
	candidates := shards
	for _, entry := range members {
		candidates = r.narrowToTimelyShards(candidates, entry.Command.Spec)
	}
	candidates = narrowShards(candidates, slices.DeleteFunc(slices.Clone(candidates), func(shard uint32) bool { return !r.shardHealth[shard].hasCells.Load() }))
	if preferred := shards[hash%len(shards)]; slices.Contains(candidates, preferred) {
		return preferred
	}
	return candidates[hash%len(candidates)]
}

// GetLatestTime returns the latest ledger time that the last successful probe of any shard has shown.
func (r *Router) GetLatestTime() (latest int64) {
	for shard := range r.LoadView().ShardCount {
		latest = max(latest, r.shardHealth[shard].ledgerTime.Load())
	}
	return latest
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
	eligible := r.narrowToTimelyShards(r.ListEligibleShards(current, submit.Spec), submit.Spec)
	if len(eligible) == 0 {
		return
	}
	spec, isHomeEligible := submit.Spec, slices.Contains(eligible, home)
	// The pressure of a shard says little about the few cells that such a task may use.
	isRestricted := len(spec.Platforms) > 0 || ledger.HasRequirements(spec) || ledger.HasProcessLayout(spec)
	hasVacancy := func(shard uint32) bool { return shard != home && r.IsAvailable(shard) && r.hasVacancy(shard, spec) }
	isVacant := isRestricted && slices.ContainsFunc(eligible, hasVacancy)
	if isVacant {
		eligible = slices.DeleteFunc(slices.Clone(eligible), func(shard uint32) bool { return !hasVacancy(shard) })
	}
	other, isAvailable := r.SelectShard(eligible, spec.MinPower, home)
	if !isHomeEligible {
		submit.ForwardTo = new(other)
		return
	}
	isLessLoaded := r.shardHealth[other].rank(spec.MinPower) <= max(idlePressure, r.shardHealth[home].rank(spec.MinPower)-overflowMargin)
	if isAvailable && (isLessLoaded || isVacant) {
		// Every task of a burst sees the same vacancy, so that alone is no reason to give up a likely start.
		isBetter := isLessLoaded && (isVacant || !isRestricted && !r.isIdleWithoutVacancy(other, spec))
		submit.OverflowTo, submit.OverflowsOnlyIfUnlikely = new(other), !isBetter
	}
}

// SelectShard returns the better of two available shards drawn at random for a task that needs minPower,
// which keeps the servers from all choosing the same one. If none is available
// but those in excluded, it returns the first and false.
func (r *Router) SelectShard(shards []uint32, minPower int64, excluded ...uint32) (selected uint32, isAvailable bool) {
	selected = shards[0]
	for range 2 {
		start := r.DrawIndex(len(shards))
		for offset := range shards {
			shard := shards[(start+offset)%len(shards)]
			if health := &r.shardHealth[shard]; health.isAvailable.Load() && !slices.Contains(excluded, shard) {
				if !isAvailable || health.rank(minPower) < r.shardHealth[selected].rank(minPower) {
					selected, isAvailable = shard, true
				}
				break
			}
		}
	}
	return selected, isAvailable
}

// ListEligibleShards returns the shards that own a platform that spec allows.
// It narrows them to those that meet its requirements and its size, to storageShards if the job has data, and then to the owners
// of preferred cells, unless that leaves none. The result must not be modified.
func (r *Router) ListEligibleShards(v *directory.View, spec *ledgerpb.Spec) []uint32 {
	shards := v.PopulatedShards
	if len(spec.Platforms) > 0 {
		shards = listOwners(v, spec.Platforms)
	}
	if capable := r.listCapableShards(v, spec); capable != nil {
		shards = narrowShards(shards, capable)
	}
	shards = r.narrowToLargeShards(shards, spec)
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
