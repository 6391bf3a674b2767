package submission

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/toposort"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// One shard decides a group. Its choice is itself a pointer, under a request ID that no client can use,
// so it survives slot moves as any other does. Each member is still deduplicated by the home of its own request ID.

// groupPrefix is as long as the longest request ID of a task.
var groupPrefix = strings.Repeat("/", 256)

const maxCachedGroups = 1 << 14

type groupName struct{ tenant, name string }

// groupCache holds the pointers of recent groups.
type groupCache struct {
	mutex    sync.Mutex
	pointers map[groupName]*ledgerpb.Task
}

func (c *groupCache) get(group groupName) *ledgerpb.Task {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pointers[group]
}

func (c *groupCache) put(group groupName, pointer *ledgerpb.Task) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pointers == nil || len(c.pointers) >= maxCachedGroups {
		c.pointers = map[groupName]*ledgerpb.Task{}
	}
	c.pointers[group] = pointer
}

// MakeGroupKey returns the key of the pointer to the shard that decides a tenant's group.
func MakeGroupKey(tenant, group string) *ledgerpb.TaskKey {
	return &ledgerpb.TaskKey{Tenant: tenant, RequestId: groupPrefix + group}
}

// SubmitGroups is SubmitToHomes for submissions that have a group. It decides each after those that
// it depends on, and refuses all of a group's submissions if they have a cycle. An entry may already have an error.
func (r *Router) SubmitGroups(ctx context.Context, submissions []*Entry, finish FinishFunc) {
	r.refreshUnknownPlatforms(ctx, submissions)
	var groups [][]*Entry
	indexes := map[groupName]int{}
	for _, entry := range submissions {
		group := groupName{entry.Command.Tenant, entry.Command.Spec.Pipeline.Group}
		if _, found := indexes[group]; !found {
			indexes[group] = len(groups)
			groups = append(groups, nil)
		}
		groups[indexes[group]] = append(groups[indexes[group]], entry)
	}
	_ = r.ForEach(uint32(len(groups)), func(index uint32) error {
		r.submitGroup(ctx, groups[index])
		finish(groups[index])
		return nil
	})
}

// submitGroup gives each of one group's members its task or its error.
func (r *Router) submitGroup(ctx context.Context, members []*Entry) {
	edges := listEdges(members)
	order, cycle := toposort.Sort(len(members), func(index int) []int { return edges[index] })
	owner, err := uint32(0), describeCycle(members, cycle)
	if err == nil {
		err = r.checkNewGroup(ctx, members, order)
	}
	// A refused member must not choose the group's shard.
	valid := slices.DeleteFunc(slices.Clone(members), func(entry *Entry) bool { return status.Code(entry.Err) == codes.InvalidArgument })
	if err == nil && len(valid) > 0 {
		owner, err = r.findGroupOwner(ctx, valid)
	}
	if err != nil {
		for _, entry := range members {
			entry.Err = err
		}
		return
	}
	var pending []*Entry
	for _, index := range order {
		if entry := members[index]; entry.Err == nil {
			entry.Command.GroupOwner = &owner
			pending = append(pending, entry)
		}
	}
	// Every home commits its pointers first, so that the owner gets the members in one batch, in order.
	r.SubmitToHomes(ctx, slices.Clone(pending), IgnoreFinished)
	for {
		pending = slices.DeleteFunc(pending, func(entry *Entry) bool { return entry.Err != nil || !IsPointer(entry.Task) })
		if len(pending) == 0 {
			break
		}
		// An owner that is being restored must not refuse a dependency and then decide its dependent.
		isSearched := !slices.ContainsFunc(pending, func(entry *Entry) bool { return !entry.isSearched })
		for _, entry := range pending {
			entry.isSearched = isSearched
			entry.followPointer()
		}
		r.executeSubmissions(ctx, r.LoadView(), slices.Clone(pending), IgnoreFinished)
	}
	// A dependency that was not decided is unknown only until its retry.
	for _, index := range order {
		for _, dependency := range edges[index] {
			code := status.Code(members[dependency].Err)
			if status.Code(members[index].Err) == codes.InvalidArgument && (code == codes.Unavailable || code == codes.ResourceExhausted) {
				members[index].Err = members[dependency].Err
			}
		}
	}
}

// checkNewGroup refuses each member of a group without a pointer whose dependency is neither a valid member nor a task of the group.
// The owner would do so only after pointers have tied the group and the member to it. In order, a member follows its dependencies.
// If a dependency is a task of the group, it commits the group's pointer to that task's shard.
func (r *Router) checkNewGroup(ctx context.Context, members []*Entry, order []int) error {
	group := groupName{members[0].Command.Tenant, members[0].Command.Spec.Pipeline.Group}
	if r.groups.get(group) != nil {
		return nil
	}
	isValid, isNew := map[string]bool{}, false
	for _, index := range order {
		entry := members[index]
		for requestID := range ledger.ListDependencies(entry.Command.Spec) {
			if entry.Err != nil || isValid[requestID] {
				continue
			}
			if key := MakeGroupKey(group.tenant, group.name); !isNew {
				if result, _, err := r.queryHome(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}}); err != nil || hasPointer(result) {
					return err
				}
				isNew = true
			}
			// A restore may have lost the pointer of a group that has tasks.
			key := &ledgerpb.TaskKey{Tenant: group.tenant, RequestId: requestID}
			result, owner, err := r.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
			if err != nil && status.Code(err) != codes.NotFound {
				return err
			}
			if err == nil && result.Tasks[0].Spec.Pipeline.GetGroup() == group.name {
				_, err := r.extendPointer(ctx, MakeGroupKey(group.tenant, group.name), max(result.Tasks[0].Spec.Deadline, entry.Command.Spec.Deadline), &owner)
				return err
			}
			entry.Err = shardclient.ConvertRefusal(ledger.RefuseUnknownDependency(requestID, group.name))
		}
		isValid[entry.Command.RequestId] = isValid[entry.Command.RequestId] || status.Code(entry.Err) != codes.InvalidArgument
	}
	return nil
}

// listEdges returns, for each of members, the indexes of those that it depends on.
func listEdges(members []*Entry) [][]int {
	indexes, edges := map[string]int{}, make([][]int, len(members))
	for index, entry := range slices.Backward(members) {
		indexes[entry.Command.RequestId] = index
	}
	for index, entry := range members {
		for requestID := range ledger.ListDependencies(entry.Command.Spec) {
			if dependency, found := indexes[requestID]; found {
				edges[index] = append(edges[index], dependency)
			}
		}
	}
	return edges
}

// describeCycle returns nil if cycle is empty.
func describeCycle(members []*Entry, cycle []int) error {
	if len(cycle) == 0 {
		return nil
	}
	return status.Error(codes.InvalidArgument, toposort.DescribeCycle(cycle, func(index int) string { return members[index].Command.RequestId }))
}

// findGroupOwner returns the shard that decides the group of members, which it chooses for a new group.
func (r *Router) findGroupOwner(ctx context.Context, members []*Entry) (uint32, error) {
	first := members[0].Command
	group := groupName{first.Tenant, first.Spec.Pipeline.Group}
	var deadline int64
	for _, entry := range members {
		deadline = max(deadline, entry.Command.Spec.Deadline)
	}
	if pointer := r.groups.get(group); pointer != nil && ledger.CoversDeadline(pointer, deadline) {
		return pointer.OwnerShard, nil
	}
	// An existing group needs no choice.
	var newOwner *uint32
	owner, choiceErr := r.recoverOrChooseOwner(ctx, group, members)
	if choiceErr == nil {
		newOwner = &owner
	}
	pointer, err := r.extendPointer(ctx, MakeGroupKey(group.tenant, group.name), deadline, newOwner)
	if err != nil || pointer == nil {
		return 0, cmp.Or(err, choiceErr)
	}
	r.groups.put(group, pointer)
	return pointer.OwnerShard, nil
}

// recoverOrChooseOwner returns the shard for members, whose group has no pointer.
func (r *Router) recoverOrChooseOwner(ctx context.Context, group groupName, members []*Entry) (uint32, error) {
	if owner, isFound, err := r.findLostGroupOwner(ctx, group); isFound || err != nil {
		return owner, err
	}
	return r.chooseGroupOwner(ctx, group, members)
}

// chooseGroupOwner returns the shard for a new group with members.
func (r *Router) chooseGroupOwner(ctx context.Context, group groupName, members []*Entry) (uint32, error) {
	if err := r.refreshCapabilities(ctx, members); err != nil {
		return 0, err
	}
	current, first := r.LoadView(), members[0].Command
	// A later member may have data. Pins count before preferences do.
	shards := []uint32{0}
	if len(current.PopulatedShards) > 0 {
		shards = current.PopulatedShards
	}
	for _, entry := range members {
		shards = narrowShards(shards, listOwners(current, entry.Command.Spec.Platforms))
		shards = narrowShards(shards, r.listCapableShards(current, entry.Command.Spec))
		shards = r.narrowToLargeShards(shards, entry.Command.Spec)
	}
	shards = narrowShards(narrowShards(shards, current.StorageShards), r.ListEligibleShards(current, first.Spec))
	err := r.probeUnlessAnyHasCells(ctx, shards)
	return r.chooseGroupShard(group, shards, members), err
}

// ExtendPointers makes the pointers that lead to task and to its group last for a later deadline.
func (r *Router) ExtendPointers(ctx context.Context, task *ledgerpb.Task, deadline int64) error {
	return r.extendTaskPointers(ctx, task, deadline, nil)
}

// extendTaskPointers is extendPointer for task and for its group.
func (r *Router) extendTaskPointers(ctx context.Context, task *ledgerpb.Task, deadline int64, owner *uint32) error {
	_, err := r.extendPointer(ctx, &ledgerpb.TaskKey{Tenant: task.Tenant, RequestId: task.RequestId}, deadline, owner)
	if group := task.Spec.Pipeline.GetGroup(); group != "" && err == nil {
		_, err = r.extendPointer(ctx, MakeGroupKey(task.Tenant, group), deadline, owner)
	}
	return err
}

// extendPointer returns the pointer of key once that covers deadline. If there is none, it creates one to owner, or returns nil if that is nil or the home has the task.
func (r *Router) extendPointer(ctx context.Context, key *ledgerpb.TaskKey, deadline int64, owner *uint32) (*ledgerpb.Task, error) {
	for {
		// The version may be older than the table that selects the home, but not newer.
		submit := &ledgerpb.SubmitCommand{
			Tenant: key.Tenant, RequestId: key.RequestId, Spec: &ledgerpb.Spec{Deadline: deadline}, ForwardTo: owner, SlotTableVersion: r.LoadView().SlotTableVersion,
		}
		result, home, err := r.queryHome(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
		switch {
		case err != nil || !hasPointer(result) && (owner == nil || len(result.Tasks) > 0):
			return nil, err
		case hasPointer(result) && ledger.CoversDeadline(result.Tasks[0], deadline):
			return result.Tasks[0], nil
		case hasPointer(result):
			submit.HasOwner, submit.ForwardTo, submit.Ownership = true, &result.Tasks[0].OwnerShard, ledger.GetOwnership(result.Tasks[0])
		}
		committed, err := r.Shards.Execute(ctx, home, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: submit}})
		if refusal := committed.GetRefusal(); refusal != ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS && refusal != ledgerpb.Refusal_REFUSAL_STALE_ROUTE {
			return committed.GetTask(), err
		}
	}
}
