package server

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const cancellationPollInterval = 20 * time.Millisecond

// CancelTasks commits a cancellation on every shard, and waits until each has finished it. A shard does so without this server.
func (s *taskService) CancelTasks(ctx context.Context, request *umbrav1.CancelTasksRequest) (_ *umbrav1.CancelTasksResponse, err error) {
	origin := getCaller(ctx)
	tenant, err := origin.resolveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	cancellation, err := convert.ToLedgerCancellation(request, tenant)
	if err != nil {
		return nil, err
	}
	callID := deriveCallID(ctx, tenant)
	command := &ledgerpb.Command{
		Audit:    origin.newAuditRecord(describeCancellation(cancellation)),
		TaskCall: &ledgerpb.TaskCall{Tenant: origin.claims.Tenant, Id: callID},
		Kind:     &ledgerpb.Command_CancelTasks{CancelTasks: &ledgerpb.CancelTasksCommand{CallId: callID, Cancellation: cancellation}},
	}
	defer func() {
		// resource_exhausted promises that nothing has changed, but an intent or another shard may have the cancellation.
		if status.Code(err) == codes.ResourceExhausted && s.loadView().ShardCount > 1 {
			err = status.Errorf(codes.Unavailable, "the cancellation is incomplete, and may take effect without a retry: %s", status.Convert(err).Message())
		}
	}()
	s.cancelDuringOutage(ctx, command)
	isComplete, err := s.exchangeCompletion(ctx, tenant, ledgerpb.Refusal_REFUSAL_NONE)
	if err != nil {
		return nil, err
	}
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	key := ledger.MakeCancellationKey(tenant, callID)
	needsIntent := !isComplete && current.ShardCount > 1
	if needsIntent {
		if err := s.putCancellationIntent(ctx, 0, command); err != nil {
			return nil, err
		}
	}
	results := make([]ledgerpb.Cancellation, current.ShardCount)
	err = shardclient.ForEachShard(uint32(len(results)), func(shard uint32) error {
		shardCommand := command
		if needsIntent && shard == 0 {
			shardCommand = omitAudit(command)
		}
		if !isComplete {
			if _, err := s.shards.Execute(ctx, shard, shardCommand); err != nil {
				return err
			}
		}
		return s.awaitCancellation(ctx, shard, key, &results[shard])
	})
	if err == nil && needsIntent {
		err = s.deleteCancellationIntent(ctx, 0, command)
	}
	if err == nil {
		_, err = s.exchangeCompletion(ctx, tenant, completedOutcome)
	}
	if err != nil {
		return nil, err
	}
	response, startedAt := &umbrav1.CancelTasksResponse{}, results[0].StartedAt
	for index := range results {
		response.CancelledCount += results[index].CancelledCount
		startedAt = min(startedAt, results[index].StartedAt)
	}
	response.StartedAt = convert.ToTimestamp(startedAt)
	return response, nil
}

// completedOutcome is the recorded outcome of a call that every shard has finished.
const completedOutcome = ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS

// exchangeCompletion records outcome on shard 0, unless it is REFUSAL_NONE, and reports whether the call of ctx
// is recorded as complete. A shard that was added after the call has no record that would stop a delayed attempt.
func (s *taskService) exchangeCompletion(ctx context.Context, tenant string, outcome ledgerpb.Refusal) (isComplete bool, err error) {
	// No task has an empty request ID.
	call := newTaskCall(ctx, &ledgerpb.TaskKey{Tenant: tenant})
	if call == nil {
		return false, nil
	}
	result, err := s.shards.Execute(ctx, 0, &ledgerpb.Command{TaskCall: call, Kind: &ledgerpb.Command_Refuse{Refuse: outcome}})
	if result.GetRefusal() == completedOutcome {
		return true, nil
	}
	return false, err
}

func describeCancellation(cancellation *ledgerpb.Cancellation) string {
	return fmt.Sprintf("%q group=%q labels=%q prefix=%q", cancellation.Tenant, cancellation.Group, cancellation.Labels, cancellation.RequestIdPrefix)
}

// awaitCancellation reads the setting with key into result until it has finished. It may have expired if the call is a late retry.
func (s *taskService) awaitCancellation(ctx context.Context, shard uint32, key string, result *ledgerpb.Cancellation) error {
	for ctx.Err() == nil {
		page, err := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: key}})
		if err != nil || len(page.Settings) == 0 {
			return err
		}
		result.Reset()
		if err := result.UnmarshalVT(page.Settings[0].Value); err != nil || result.FinishedAt != 0 {
			return err
		}
		wait.Sleep(ctx, cancellationPollInterval)
	}
	return status.FromContextError(ctx.Err()).Err()
}
