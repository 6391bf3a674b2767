package submission

import (
	"context"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// listCapableShards returns the shards whose last probe has shown a cell that meets the requirements of spec, or nil if it has none.
func (r *Router) listCapableShards(current *directory.View, spec *ledgerpb.Spec) (shards []uint32) {
	if !ledger.HasRequirements(spec) {
		return nil
	}
	isCapable := func(class *ledgerpb.CellClass) bool {
		return (len(spec.Platforms) == 0 || slices.Contains(spec.Platforms, class.Platform)) && ledger.MeetsRequirements(class, spec) &&
			spec.Resources.GetThousandths() <= ledger.WholeDevice*class.Devices.GetCount()
	}
	for _, shard := range current.PopulatedShards {
		if classes := r.shardHealth[shard].cellClasses.Load(); classes != nil && slices.ContainsFunc(*classes, isCapable) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// refreshCapabilities probes every shard if none is known to meet the requirements of one of submissions.
// Any other shard would reject that task for good, so it fails if a shard that has never answered may be the one.
func (r *Router) refreshCapabilities(ctx context.Context, submissions []*Entry) error {
	current := r.LoadView()
	lacksShard := func(entry *Entry) bool { return r.lacksCapableShard(current, entry) }
	if len(current.PopulatedShards) < 2 || !slices.ContainsFunc(submissions, lacksShard) {
		return nil
	}
	err := r.ForEach(uint32(len(current.PopulatedShards)), func(index uint32) error {
		shard := current.PopulatedShards[index]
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
	return entry.Command.GroupOwner == nil && spec != nil && ledger.HasRequirements(spec) && len(r.listCapableShards(current, spec)) == 0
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
