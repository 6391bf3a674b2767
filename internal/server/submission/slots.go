package submission

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A slot changes its home without a pause, and without moving a task. The new
// home gets a pointer for each request ID of the old one.
//
//  1. The directory gets the next version of the slot table, and keeps the previous one.
//  2. The first server to read the old home for the move commits a fence there.
//     The old home then creates nothing for a server with an older table, so its
//     request IDs in the slot are final. Such a server fetches the directory and starts again.
//  3. Before a server uses a request ID at the new home, it imports that ID, if
//     the old home has it. Meanwhile the leader of shard 0 imports all of them.
//  4. The directory drops the previous table, and the old home is no longer asked.
//
// An import is a submission that must be forwarded, so it is idempotent, and any
// server may repeat it at any time. It never changes the owner of a request ID: a new
// home that is the owner, but has no task yet, gets a pointer to itself.

// refreshSlotTable returns nil once this server's slot table is newer than staleVersion.
func (r *Router) refreshSlotTable(ctx context.Context, staleVersion uint64) error {
	if r.LoadView().SlotTableVersion <= staleVersion {
		r.RefreshDirectory(ctx)
	}
	if r.LoadView().SlotTableVersion <= staleVersion {
		return status.Errorf(codes.Unavailable, "the server cannot fetch a slot table newer than version %d", staleVersion)
	}
	return nil
}

// importRequests gives the homes of keys a pointer for each one that previousHome has.
func (r *Router) importRequests(ctx context.Context, current *directory.View, previousHome uint32, keys []*ledgerpb.TaskKey) error {
	_, err := r.importPage(ctx, current, previousHome, &shardpb.Query{Kind: &shardpb.Query_Requests{Requests: &shardpb.TaskKeys{Keys: keys}}})
	return err
}

// importPage imports the records that query selects on previousHome.
func (r *Router) importPage(ctx context.Context, current *directory.View, previousHome uint32, query *shardpb.Query) (nextPageToken []byte, err error) {
	page, err := r.queryBehindFence(ctx, previousHome, current.SlotTableVersion, query)
	if err != nil {
		return nil, err
	}
	if err := r.importTasks(ctx, current, previousHome, page.Tasks); err != nil {
		return nil, err
	}
	if page.Reconciling && len(query.PageToken) == 0 {
		// previousHome may have lost pointers, and the new home does not search for them.
		if err := r.importFromEveryShard(ctx, current, func(uint32) *shardpb.Query { return &shardpb.Query{Kind: query.Kind} }); err != nil {
			return nil, err
		}
		// Once the move has ended, nothing shows that the new home may lack the pointers of groups.
		if query.GetSlotRequests() != nil {
			err = r.RepairGroupPointers(ctx, []uint32{previousHome})
		}
	}
	return page.NextPageToken, err
}

// importTasks gives the home of each of source's tasks and pointers a pointer to its owner.
func (r *Router) importTasks(ctx context.Context, current *directory.View, source uint32, tasks []*ledgerpb.Task) error {
	commands := map[uint32][]*ledgerpb.Command{}
	for _, task := range tasks {
		owner := source
		if IsPointer(task) {
			owner = task.OwnerShard
		}
		home := current.FindHomes(task.Tenant, task.RequestId).Current
		commands[home] = append(commands[home], &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{
			Tenant: task.Tenant, RequestId: task.RequestId, Spec: task.Spec, HasOwner: true, ForwardTo: &owner, SlotTableVersion: current.SlotTableVersion,
			Ownership: ledger.GetOwnership(task),
		}}})
	}
	homes := slices.Sorted(maps.Keys(commands))
	return r.ForEach(uint32(len(homes)), func(index uint32) error {
		results, err := r.Shards.ExecuteBatch(ctx, homes[index], commands[homes[index]])
		for _, result := range results {
			// A home that has the request ID with another spec has it all the same.
			if err := shardclient.ConvertRefusal(result); err != nil && status.Code(err) != codes.AlreadyExists {
				return err
			}
		}
		return err
	})
}

// queryBehindFence runs query on a state of shard whose slot fence is at least version.
func (r *Router) queryBehindFence(ctx context.Context, shard uint32, version uint64, query *shardpb.Query) (*shardpb.QueryResult, error) {
	result, err := r.Shards.Query(ctx, shard, query)
	if err != nil || result.SlotFence >= version {
		return result, err
	}
	if err := r.Shards.UpdateSetting(ctx, shard, nil, ledger.SlotFenceKey, func(value []byte) ([]byte, error) {
		fence, _ := binary.Uvarint(value)
		return binary.AppendUvarint(nil, max(fence, version)), nil
	}); err != nil {
		return nil, err
	}
	return r.Shards.Query(ctx, shard, query)
}
