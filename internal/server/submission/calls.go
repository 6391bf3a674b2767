package submission

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// The home of a request ID records a call that found no task, so that a delayed attempt of it cannot
// change a task that is submitted later. A slot move copies those records to the new home.

func newRefuseCommand(call *ledgerpb.TaskCall, refusal ledgerpb.Refusal) *ledgerpb.Command {
	return &ledgerpb.Command{TaskCall: call, Kind: &ledgerpb.Command_Refuse{Refuse: refusal}}
}

// ExecuteOnTask runs command on the shard that owns the task, at most once for call, which may be nil.
func (r *Router) ExecuteOnTask(ctx context.Context, key *ledgerpb.TaskKey, call *ledgerpb.TaskCall, command *ledgerpb.Command) (*ledgerpb.Result, error) {
	_, owner, err := r.QueryTaskForCall(ctx, key, call)
	if err != nil {
		return nil, err
	}
	homes := r.LoadView().FindHomes(key.Tenant, key.RequestId)
	for _, home := range slices.Compact([]uint32{homes.Previous, homes.Current}) {
		if call == nil || home == owner {
			continue
		}
		if _, err := r.Shards.Execute(ctx, home, newRefuseCommand(call, ledgerpb.Refusal_REFUSAL_NONE)); err != nil {
			return nil, err
		}
	}
	command.TaskCall = call
	return r.Shards.Execute(ctx, owner, command)
}

// QueryTaskForCall is QueryTask. If there is no such task, it records that as the outcome of call, which may be nil.
func (r *Router) QueryTaskForCall(ctx context.Context, key *ledgerpb.TaskKey, call *ledgerpb.TaskCall) (*shardpb.QueryResult, uint32, error) {
	result, owner, absence := r.QueryTask(ctx, key, &shardpb.Query{Kind: &shardpb.Query_Task{Task: key}})
	if call == nil || status.Code(absence) != codes.NotFound {
		return result, owner, absence
	}
	for {
		home := r.LoadView().FindHomes(key.Tenant, key.RequestId).Current
		if _, err := r.Shards.Execute(ctx, home, newRefuseCommand(call, ledgerpb.Refusal_REFUSAL_NOT_FOUND)); err != nil && status.Code(err) != codes.NotFound {
			return nil, 0, err
		}
		// A move that has fenced the home meanwhile may have missed the record.
		if _, currentHome, err := r.queryHome(ctx, key, &shardpb.Query{}); err != nil {
			return nil, 0, err
		} else if currentHome == home {
			return nil, 0, absence
		}
	}
}

// copyRefusedCalls gives one page of the refusals of source to each shard that takes over one of its slots. A record does not name its slot.
func (r *Router) copyRefusedCalls(ctx context.Context, current *directory.View, source uint32, pageToken []byte) (nextPageToken []byte, err error) {
	query := &shardpb.Query{Kind: &shardpb.Query_RefusedCalls{RefusedCalls: true}, PageSize: ImportPageSize, PageToken: pageToken}
	page, err := r.queryBehindFence(ctx, source, current.SlotTableVersion, query)
	if err != nil || len(page.RefusedCalls) == 0 {
		return page.GetNextPageToken(), err
	}
	var newHomes []uint32
	for index := range current.Slots {
		if homes := current.GetSlotHomes(index); homes.IsMoving() && homes.Previous == source && !slices.Contains(newHomes, homes.Current) {
			newHomes = append(newHomes, homes.Current)
		}
	}
	return page.NextPageToken, r.ForEach(uint32(len(newHomes)), func(index uint32) error {
		var commands []*ledgerpb.Command
		for _, call := range page.RefusedCalls {
			commands = append(commands, newRefuseCommand(call, ledgerpb.Refusal_REFUSAL_NOT_FOUND))
		}
		results, err := r.Shards.ExecuteBatch(ctx, newHomes[index], commands)
		for _, result := range results {
			if err := shardclient.ConvertRefusal(result); err != nil && status.Code(err) != codes.NotFound {
				return err
			}
		}
		return err
	})
}
