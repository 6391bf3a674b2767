package server

import (
	"context"
	"encoding/binary"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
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
// server may repeat it at any time. The owner of a request ID never changes: a new
// home that is the owner, but has no task yet, gets a pointer to itself.

func (s *clusterService) RebalanceSlots(ctx context.Context, _ *umbrav1.RebalanceSlotsRequest) (*umbrav1.RebalanceSlotsResponse, error) {
	response := &umbrav1.RebalanceSlotsResponse{}
	_, err := s.updateDirectory(ctx, newOperatorAudit(ctx, ""), func(edited directory.Directory) error {
		edited.RebalanceSlots()
		response.MovingSlotCount, response.DirectoryRevision = edited.CountMovingSlots(), edited.Revision
		return nil
	})
	return response, err
}

// refreshSlotTable returns nil once this server's slot table is newer than staleVersion.
func (s *Server) refreshSlotTable(ctx context.Context, staleVersion uint64) error {
	if s.loadView().SlotTableVersion <= staleVersion {
		s.refreshDirectory(ctx)
	}
	if s.loadView().SlotTableVersion <= staleVersion {
		return status.Errorf(codes.Unavailable, "server %s cannot fetch a slot table newer than version %d", s.name, staleVersion)
	}
	return nil
}

// importRequests gives the homes of keys a pointer for each one that previousHome has.
func (s *Server) importRequests(ctx context.Context, current *view, previousHome uint32, keys []*ledgerpb.TaskKey) error {
	_, err := s.importPage(ctx, current, previousHome, &shardpb.Query{Kind: &shardpb.Query_Requests{Requests: &shardpb.TaskKeys{Keys: keys}}})
	return err
}

// importPage imports the records that query selects on previousHome.
func (s *Server) importPage(ctx context.Context, current *view, previousHome uint32, query *shardpb.Query) (nextPageToken []byte, err error) {
	page, err := s.queryBehindFence(ctx, previousHome, current.SlotTableVersion, query)
	if err != nil {
		return nil, err
	}
	if err := s.importTasks(ctx, current, previousHome, page.Tasks); err != nil {
		return nil, err
	}
	return page.NextPageToken, nil
}

// importTasks gives the home of each of source's tasks and pointers a pointer to its owner.
func (s *Server) importTasks(ctx context.Context, current *view, source uint32, tasks []*ledgerpb.Task) error {
	commands := map[uint32][]*ledgerpb.Command{}
	for _, task := range tasks {
		owner := source
		if isPointer(task) {
			owner = task.OwnerShard
		}
		home := current.FindHomes(task.Tenant, task.RequestId).Current
		commands[home] = append(commands[home], &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{
			Tenant: task.Tenant, RequestId: task.RequestId, Spec: task.Spec, HasOwner: true, ForwardTo: &owner, SlotTableVersion: current.SlotTableVersion,
		}}})
	}
	var homes errgroup.Group
	for home, batch := range commands {
		homes.Go(func() error {
			results, err := s.executeBatch(ctx, home, batch)
			for _, result := range results {
				// A home that has the request ID with another spec has it all the same.
				if err := convertRefusal(result); err != nil && status.Code(err) != codes.AlreadyExists {
					return err
				}
			}
			return err
		})
	}
	return homes.Wait()
}

// queryBehindFence runs query on a state of shard whose slot fence is at least version.
func (s *Server) queryBehindFence(ctx context.Context, shard uint32, version uint64, query *shardpb.Query) (*shardpb.QueryResult, error) {
	result, err := s.query(ctx, shard, query)
	if err != nil || result.SlotFence >= version {
		return result, err
	}
	if err := s.updateShardSetting(ctx, shard, nil, ledger.SlotFenceKey, func(value []byte) ([]byte, error) {
		fence, _ := binary.Uvarint(value)
		return binary.AppendUvarint(nil, max(fence, version)), nil
	}); err != nil {
		return nil, err
	}
	return s.query(ctx, shard, query)
}
