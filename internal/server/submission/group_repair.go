package submission

import (
	"context"
	"maps"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

// RepairGroupPointers restores the pointers of groups in the slots that homes have, or are handing over.
// No shard has an index of groups, so it reads every task.
func (r *Router) RepairGroupPointers(ctx context.Context, homes []uint32) error {
	current := r.LoadView()
	// In the log of a single shard, a group's pointer precedes its tasks.
	if len(homes) == 0 || current.ShardCount == 1 {
		return nil
	}
	everySlot := &shardpb.Query_SlotRequests{SlotRequests: &shardpb.SlotSet{IsMember: slices.Repeat([]bool{true}, len(current.Slots))}}
	return r.ForEach(current.ShardCount, func(source uint32) error {
		var pageToken []byte
		for hasMore := true; hasMore; hasMore = len(pageToken) > 0 {
			page, err := r.Shards.Query(ctx, source, &shardpb.Query{Kind: everySlot, PageSize: ImportPageSize, PageToken: pageToken})
			if err == nil {
				err = r.importGroups(ctx, current, source, listGroupRecords(current, homes, page.Tasks))
			}
			if err != nil {
				return err
			}
			pageToken = page.NextPageToken
		}
		return nil
	})
}

// listGroupRecords returns a record with the key and the latest deadline of each group of tasks whose pointer belongs to one of homes.
func listGroupRecords(current *directory.View, homes []uint32, tasks []*ledgerpb.Task) []*ledgerpb.Task {
	records := map[groupName]*ledgerpb.Task{}
	for _, task := range tasks {
		group := groupName{task.Tenant, task.Spec.GetPipeline().GetGroup()}
		if group.name == "" || IsPointer(task) {
			continue
		}
		key := MakeGroupKey(group.tenant, group.name)
		if home := current.FindHomes(key.Tenant, key.RequestId); slices.Contains(homes, home.Current) || slices.Contains(homes, home.Previous) {
			spec := &ledgerpb.Spec{Deadline: max(task.Spec.Deadline, records[group].GetSpec().GetDeadline())}
			records[group] = &ledgerpb.Task{Tenant: key.Tenant, RequestId: key.RequestId, SubmittedAt: task.SubmittedAt, Spec: spec}
		}
	}
	return slices.Collect(maps.Values(records))
}

// importGroups gives each of records a pointer to source. An existing pointer keeps its shard, which servers may have cached.
func (r *Router) importGroups(ctx context.Context, current *directory.View, source uint32, records []*ledgerpb.Task) error {
	return r.ForEach(uint32(len(records)), func(index uint32) error {
		record := records[index]
		pointer, err := r.extendPointer(ctx, &ledgerpb.TaskKey{Tenant: record.Tenant, RequestId: record.RequestId}, record.Spec.Deadline, nil)
		if err != nil || pointer != nil {
			return err
		}
		return r.importTasks(ctx, current, source, []*ledgerpb.Task{record})
	})
}

// findLostGroupOwner returns a shard that has a task of group, if a restore may have lost the group's pointer.
func (r *Router) findLostGroupOwner(ctx context.Context, group groupName) (owner uint32, isFound bool, _ error) {
	if mayBeLost, err := r.mayHaveLostPointer(ctx, MakeGroupKey(group.tenant, group.name)); !mayBeLost || err != nil {
		return 0, false, err
	}
	members := &shardpb.Query_Tasks{Tasks: &storepb.TaskFilter{Tenant: group.tenant, Group: group.name}}
	hasMember := make([]bool, r.LoadView().ShardCount)
	err := r.ForEach(uint32(len(hasMember)), func(shard uint32) error {
		var pageToken []byte
		for hasMore := true; hasMore; hasMore = len(pageToken) > 0 && !hasMember[shard] {
			page, err := r.Shards.Query(ctx, shard, &shardpb.Query{Kind: members, PageSize: 1, PageToken: pageToken})
			if err != nil {
				return err
			}
			hasMember[shard], pageToken = len(page.Tasks) > 0, page.NextPageToken
		}
		return nil
	})
	if index := slices.Index(hasMember, true); index >= 0 {
		return uint32(index), true, nil
	}
	return 0, false, err
}

// mayHaveLostPointer reports whether the group with key has no pointer, and RepairGroupPointers may yet give it one.
func (r *Router) mayHaveLostPointer(ctx context.Context, key *ledgerpb.TaskKey) (bool, error) {
	if r.LoadView().ShardCount == 1 {
		return false, nil
	}
	query := &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}}
	result, _, err := r.queryHome(ctx, key, query)
	if err != nil || hasPointer(result) {
		return false, err
	}
	if homes := r.LoadView().FindHomes(key.Tenant, key.RequestId); homes.IsMoving() && !result.Reconciling {
		result, err = r.Shards.Query(ctx, homes.Previous, query)
	}
	return result.GetReconciling(), err
}
