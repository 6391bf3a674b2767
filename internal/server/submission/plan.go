package submission

import (
	"context"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// PlanSubmission returns the uncommitted result of submit, routed as a submission would be. It commits no pointer.
// A plan has no request ID, and so takes an eligible shard for the home.
func (r *Router) PlanSubmission(ctx context.Context, submit *ledgerpb.SubmitCommand) (*ledgerpb.Result, error) {
	entries, command := []*Entry{{Command: submit}}, &ledgerpb.Command{Kind: &ledgerpb.Command_Plan{Plan: submit}}
	r.refreshUnknownPlatforms(ctx, entries)
	if group := submit.Spec.Pipeline.GetGroup(); group != "" {
		key := MakeGroupKey(submit.Tenant, group)
		result, _, err := r.queryHome(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
		if err != nil {
			return nil, err
		}
		if hasPointer(result) {
			return r.Shards.Execute(ctx, result.Tasks[0].OwnerShard, command)
		}
		owner, err := r.recoverOrChooseOwner(ctx, groupName{submit.Tenant, group}, entries)
		if err != nil {
			return nil, err
		}
		return r.Shards.Execute(ctx, owner, command)
	}
	if err := r.refreshCapabilities(ctx, entries); err != nil {
		return nil, err
	}
	var home uint32
	current, route := r.LoadView(), copyWithoutRoute(submit)
	if eligible := r.narrowToTimelyShards(r.ListEligibleShards(current, submit.Spec), submit.Spec); len(eligible) > 0 {
		home, _ = r.SelectShard(eligible, submit.Spec.MinPower)
	}
	r.routeSubmission(current, route, home)
	result, err := r.Shards.Execute(ctx, home, command)
	if err != nil || route.OverflowTo == nil || !planner.IsOverflowing(route, result.Task.Decision, false) {
		return result, err
	}
	return r.Shards.Execute(ctx, *route.OverflowTo, command)
}
