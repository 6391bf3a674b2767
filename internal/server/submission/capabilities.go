package submission

import (
	"context"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// listCapableShards returns the shards whose last probe has shown a cell that meets the requirements of spec, or nil if it has none.
func (r *Router) listCapableShards(current *directory.View, spec *ledgerpb.Spec) (shards []uint32) {
	if !ledger.HasRequirements(spec) {
		return nil
	}
	isCapable := func(class *ledgerpb.CellClass) bool {
		return isSelected(class, spec) && spec.Resources.GetThousandths() <= ledger.WholeDevice*class.Devices.GetCount()
	}
	for _, shard := range current.PopulatedShards {
		if classes := r.shardHealth[shard].cellClasses.Load(); classes != nil && slices.ContainsFunc(*classes, isCapable) {
			shards = append(shards, shard)
		}
	}
	return shards
}

func isSelected(class *ledgerpb.CellClass, spec *ledgerpb.Spec) bool {
	return (len(spec.Platforms) == 0 || slices.Contains(spec.Platforms, class.Platform)) && ledger.MeetsRequirements(class, spec)
}

// hasClass reports whether the last probe of shard has shown a class that spec selects, and that matches.
func (r *Router) hasClass(shard uint32, spec *ledgerpb.Spec, matches func(*ledgerpb.CellClass) bool) bool {
	classes := r.shardHealth[shard].cellClasses.Load()
	return classes != nil && slices.ContainsFunc(*classes, func(class *ledgerpb.CellClass) bool { return isSelected(class, spec) && matches(class) })
}

// isInServiceBy reports whether shard has a cell that could run spec, and that is in service now or is expected to be by the time latest.
// That is assumed before the shard's first probe, and during a restore, whose cells are about to return.
func (r *Router) isInServiceBy(shard uint32, spec *ledgerpb.Spec, latest int64) bool {
	health := &r.shardHealth[shard]
	return health.cellClasses.Load() == nil || health.isReconciling.Load() || r.hasClass(shard, spec, func(class *ledgerpb.CellClass) bool {
		return planner.GetServiceTime(spec, class) <= max(0, latest) && planner.IsWithinClassRating(spec, spec.MinPower, class)
	})
}

// hasVacancy reports whether the last probe of shard has shown a cell that could start spec.
func (r *Router) hasVacancy(shard uint32, spec *ledgerpb.Spec) bool {
	return r.hasClass(shard, spec, func(class *ledgerpb.CellClass) bool { return planner.HasClassVacancy(spec, class) })
}

// isIdleWithoutVacancy reports whether shard has idle power, but no cell that could start spec.
func (r *Router) isIdleWithoutVacancy(shard uint32, spec *ledgerpb.Spec) bool {
	return r.shardHealth[shard].pressure.Load() <= idlePressure && !r.hasVacancy(shard, spec)
}

// compareCellSize reports whether the last probe of shard has shown a cell that spec may use and that is large enough at power, or only smaller ones.
// Both are false for a shard without such a cell, and before its first probe.
func (r *Router) compareCellSize(shard uint32, spec *ledgerpb.Spec, power int64) (isLargeEnough, isTooSmall bool) {
	if classes := r.shardHealth[shard].cellClasses.Load(); classes != nil {
		for _, class := range *classes {
			if !isSelected(class, spec) {
				continue
			}
			if planner.IsWithinClassRating(spec, power, class) {
				return true, false
			}
			isTooSmall = true
		}
	}
	return false, isTooSmall
}

// narrowToLargeShards returns those of shards that are large enough for spec at its lowest power, and then at the power that its deadline needs.
func (r *Router) narrowToLargeShards(shards []uint32, spec *ledgerpb.Spec) []uint32 {
	if shards = r.narrowBySize(shards, spec, spec.MinPower); len(shards) < 2 || spec.MinPower == spec.Power {
		return shards
	}
	availableTime := spec.Deadline - max(spec.EarliestStart, r.shardHealth[shards[0]].ledgerTime.Load())
	if availableTime < spec.Duration {
		return shards
	}
	return r.narrowBySize(shards, spec, max(spec.MinPower, timeline.MulDiv(spec.Power, spec.Duration, max(1, availableTime))))
}

// narrowBySize returns those of shards that are large enough for spec at power, if there are some and another is too small.
// The result must not be modified.
func (r *Router) narrowBySize(shards []uint32, spec *ledgerpb.Spec, power int64) []uint32 {
	if len(shards) < 2 || !slices.ContainsFunc(shards, func(shard uint32) bool { _, isTooSmall := r.compareCellSize(shard, spec, power); return isTooSmall }) {
		return shards
	}
	return narrowShards(shards, slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool {
		isLargeEnough, _ := r.compareCellSize(shard, spec, power)
		return !isLargeEnough
	}))
}

// lacksLargeShard reports whether the shards that spec may use are several, and have shown only cells that are too small for it.
func (r *Router) lacksLargeShard(current *directory.View, spec *ledgerpb.Spec) (hasSmallShard bool) {
	for _, shard := range current.PopulatedShards {
		isLargeEnough, isTooSmall := r.compareCellSize(shard, spec, spec.MinPower)
		if isLargeEnough {
			return false
		}
		hasSmallShard = hasSmallShard || isTooSmall
	}
	return hasSmallShard && (len(spec.Platforms) == 0 || len(slices.Compact(listOwners(current, spec.Platforms))) > 1)
}

// refreshCapabilities probes every shard if none is known to meet the requirements and the size of one of submissions.
// Any other shard would reject that task for good, so it fails if a shard that has never answered may be the one.
func (r *Router) refreshCapabilities(ctx context.Context, submissions []*Entry) error {
	current := r.LoadView()
	lacksShard := func(entry *Entry) bool { return r.lacksCapableShard(current, entry) }
	if len(current.PopulatedShards) < 2 || !slices.ContainsFunc(submissions, lacksShard) {
		return nil
	}
	err := r.ForEach(uint32(len(current.PopulatedShards)), func(index uint32) error {
		shard := current.PopulatedShards[index]
		if !r.IsAvailable(shard) && r.shardHealth[shard].cellClasses.Load() != nil {
			return nil // The submissions would wait for its leader, and then go by its last probe.
		}
		result, err := r.Shards.Query(ctx, shard, &shardpb.Query{})
		if err == nil {
			r.RecordProbe(shard, result)
		} else if r.shardHealth[shard].cellClasses.Load() == nil {
			return err
		}
		return nil
	})
	if !slices.ContainsFunc(submissions, lacksShard) {
		return nil
	}
	return err
}

func (r *Router) lacksCapableShard(current *directory.View, entry *Entry) bool {
	spec := entry.Command.Spec
	return entry.Command.GroupOwner == nil && spec != nil && (ledger.HasRequirements(spec) && len(r.listCapableShards(current, spec)) == 0 || r.lacksLargeShard(current, spec) || r.lacksEngine(current, spec))
}

// lacksEngine reports whether spec needs process mode, which the last probes have shown on no cell.
func (r *Router) lacksEngine(current *directory.View, spec *ledgerpb.Spec) bool {
	hasEngine := func(class *ledgerpb.CellClass) bool { return class.ProcessModeServiceAt != timeline.Forever }
	return ledger.HasProcessLayout(spec) && !slices.ContainsFunc(current.PopulatedShards, func(shard uint32) bool { return r.hasClass(shard, spec, hasEngine) })
}

// refuseUnroutable finishes those of submissions for which refreshCapabilities fails, and returns the others.
func (r *Router) refuseUnroutable(ctx context.Context, submissions []*Entry, finish FinishFunc) []*Entry {
	err := r.refreshCapabilities(ctx, submissions)
	if err == nil {
		return submissions
	}
	var routable, refused []*Entry
	for _, entry := range submissions {
		if r.lacksCapableShard(r.LoadView(), entry) {
			entry.Err, refused = err, append(refused, entry)
		} else {
			routable = append(routable, entry)
		}
	}
	finish(refused)
	return routable
}
