package submission

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A failure, a refusal or an expiry may leave a pointer without a task. If the next spec
// for that request ID needs another shard, the owner transfers the ID.
//
//  1. Unless it has a task, the owner commits a pointer to its successor, with the next ledgerpb.Ownership.
//     That pointer is a fence: a delayed submission has an earlier ownership, and creates no task there.
//  2. The home gets a copy of that pointer. Any submission that meets the pointer completes this step.
//  3. Only then is the request sent to the successor, so a read needs to follow only the home's pointer.

func newTaskQuery(submit *ledgerpb.SubmitCommand) *shardpb.Query {
	return &shardpb.Query{Kind: &shardpb.Query_Task{Task: &ledgerpb.TaskKey{Tenant: submit.Tenant, RequestId: submit.RequestId}}}
}

// resolveConflict returns the pointer to follow although shard refused submit
// for its spec, or else an error. Reads say that a task that was never decided does not exist. So only the
// owner may say that the request ID is taken, and it accepts the first spec to
// reach it. A read never completes the old submission: it cannot tell one that
// was interrupted from one that finished and has expired.
func (r *Router) resolveConflict(ctx context.Context, shard uint32, submit *ledgerpb.SubmitCommand, conflict error) (*ledgerpb.Task, error) {
	current := r.LoadView()
	if current.ShardCount == 1 {
		return nil, conflict
	}
	query := newTaskQuery(submit)
	stored, err := r.Shards.Query(ctx, shard, query)
	if hasPointer(stored) && stored.Reconciling {
		// The backup may precede a transfer.
		if err = r.searchShards(ctx, current, &shardpb.TaskKeys{Keys: []*ledgerpb.TaskKey{query.GetTask()}}); err == nil {
			stored, err = r.Shards.Query(ctx, shard, query)
		}
	}
	if err != nil || !hasPointer(stored) {
		return nil, cmp.Or(err, conflict)
	}
	pointer := stored.Tasks[0]
	eligible := r.ListEligibleShards(current, submit.Spec)
	if submit.GroupOwner != nil {
		eligible = []uint32{*submit.GroupOwner}
	} else if len(eligible) == 0 {
		// Any shard can reject the task.
		eligible = []uint32{pointer.OwnerShard}
	}
	for !slices.Contains(eligible, pointer.OwnerShard) || !ledger.CoversDeadline(pointer, submit.Spec.Deadline) {
		successor, _ := r.SelectShard(eligible, submit.Spec.MinPower)
		next, err := r.transferRequest(ctx, submit, pointer, successor)
		if next == nil {
			return pointer, err
		}
		pointer = next
	}
	return pointer, nil
}

// transferRequest asks the owner that pointer names to transfer the request ID to successor. It returns the
// owner's pointer, which is that of a concurrent transfer if one came first, or nil if the owner has a task.
func (r *Router) transferRequest(ctx context.Context, submit *ledgerpb.SubmitCommand, pointer *ledgerpb.Task, successor uint32) (*ledgerpb.Task, error) {
	current, ownership := r.LoadView(), ledger.GetOwnership(pointer)
	_, err := r.Shards.Execute(ctx, pointer.OwnerShard, &ledgerpb.Command{Kind: &ledgerpb.Command_Submit{Submit: &ledgerpb.SubmitCommand{
		Tenant: submit.Tenant, RequestId: submit.RequestId, Spec: submit.Spec, SlotTableVersion: current.SlotTableVersion,
		HasOwner: true, IsTransfer: true, ForwardTo: &successor,
		Ownership: &ledgerpb.Ownership{ClaimedAt: ownership.ClaimedAt, TransferCount: ownership.TransferCount + 1},
	}}})
	if err != nil && status.Code(err) != codes.AlreadyExists {
		return nil, err
	}
	switch atOwner, err := r.Shards.Query(ctx, pointer.OwnerShard, newTaskQuery(submit)); {
	case err != nil || len(atOwner.Tasks) > 0 && !hasPointer(atOwner):
		return nil, err
	case hasPointer(atOwner) && isTransferred(atOwner.Tasks[0]) && ledger.CompareOwnership(atOwner.Tasks[0].Ownership, ownership) > 0:
		return atOwner.Tasks[0], nil
	}
	return nil, status.Errorf(codes.Unavailable, "the task with request_id=%q has just expired, and the request is safe to retry", submit.RequestId)
}

func isTransferred(pointer *ledgerpb.Task) bool { return pointer.Ownership.GetTransferCount() > 0 }

// completeTransfer copies pointer, the result of a transfer, to its home. It returns the pointer to follow.
func (r *Router) completeTransfer(ctx context.Context, submit *ledgerpb.SubmitCommand, pointer *ledgerpb.Task) (*ledgerpb.Task, error) {
	query := newTaskQuery(submit)
	for {
		atHome, home, err := r.queryHome(ctx, query.GetTask(), query)
		switch {
		case err != nil:
			return nil, err
		case len(atHome.Tasks) == 0:
		case !hasPointer(atHome):
			return &ledgerpb.Task{Status: ledgerpb.Status_STATUS_FORWARDED, OwnerShard: home, Ownership: ledger.GetOwnership(atHome.Tasks[0])}, nil
		case ledger.CompareOwnership(ledger.GetOwnership(atHome.Tasks[0]), pointer.Ownership) == 0:
			return atHome.Tasks[0], nil
		case ledger.CompareOwnership(ledger.GetOwnership(atHome.Tasks[0]), pointer.Ownership) > 0:
			return nil, status.Errorf(codes.Unavailable, "another submission has transferred request_id=%q meanwhile, and the request is safe to retry", submit.RequestId)
		}
		if err := r.importTasks(ctx, r.LoadView(), home, []*ledgerpb.Task{pointer}); err != nil {
			return nil, err
		}
	}
}
