package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A cancellation commits on each shard separately. Before that, shard 0 stores its intent, or each other shard does if shard 0
// is down. The leader of a shard delivers its intents if their calls do not. So a cancellation that has reached one shard reaches all.
const (
	cancellationIntentPrefix   = "intents/"
	cancellationIntentInterval = 500 * time.Millisecond
	maxConcurrentIntents       = 16
)

func makeIntentKey(command *ledgerpb.Command) string {
	return cancellationIntentPrefix + ledger.MakeCancellationKey(command.GetCancelTasks().Cancellation.Tenant, command.GetCancelTasks().CallId)
}

// omitAudit returns command for a shard on which its intent has the audit record.
func omitAudit(command *ledgerpb.Command) *ledgerpb.Command {
	return &ledgerpb.Command{TaskCall: command.TaskCall, Kind: command.Kind}
}

// putCancellationIntent keeps the time of a call's first attempt.
func (s *directoryCache) putCancellationIntent(ctx context.Context, shard uint32, command *ledgerpb.Command) error {
	clock, err := s.shards.Query(ctx, shard, &shardpb.Query{})
	if err != nil {
		return err
	}
	intent := proto.CloneOf(omitAudit(command))
	intent.GetCancelTasks().Cancellation.RequestedAt = clock.Time
	value, err := proto.Marshal(intent)
	if err == nil {
		_, err = s.shards.PutSettings(ctx, shard, command.Audit, &ledgerpb.Setting{Key: makeIntentKey(command), Value: value})
	}
	if status.Code(err) == codes.Aborted {
		return nil
	}
	return err
}

func (s *directoryCache) deleteCancellationIntent(ctx context.Context, shard uint32, command *ledgerpb.Command) error {
	return s.shards.UpdateSetting(ctx, shard, nil, makeIntentKey(command), func([]byte) ([]byte, error) { return nil, nil })
}

// hasExecutedCall reports whether shard has a record of the call of command.
func (s *directoryCache) hasExecutedCall(ctx context.Context, shard uint32, command *ledgerpb.Command) (bool, error) {
	result, err := s.shards.Execute(ctx, shard, &ledgerpb.Command{TaskCall: command.TaskCall, Kind: &ledgerpb.Command_Refuse{}})
	return result.GetRepeated(), err
}

// readViewPromptly is readView within peerTimeout. It returns the cached view with an error.
func (s *directoryCache) readViewPromptly(ctx context.Context) (*directory.View, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return s.readView(ctx)
}

// cancelDuringOutage commits command on the other shards if shard 0 does not answer. The caller goes on to every shard, and so meets any error again.
func (s *directoryCache) cancelDuringOutage(ctx context.Context, command *ledgerpb.Command) {
	if s.loadView().ShardCount == 1 {
		return
	}
	current, err := s.readViewPromptly(ctx)
	if err == nil {
		return
	}
	isAvailable, hasExecuted := make([]bool, current.ShardCount), make([]bool, current.ShardCount)
	_ = shardclient.ForEachShard(current.ShardCount, func(shard uint32) (err error) {
		if shard > 0 {
			hasExecuted[shard], err = s.hasExecutedCall(ctx, shard, command)
			isAvailable[shard] = err == nil
		}
		return err
	})
	// An earlier attempt has left an intent, or has completed. In that case a shard without a record was added since.
	if slices.Contains(hasExecuted, true) {
		return
	}
	_ = shardclient.ForEachShard(current.ShardCount, func(shard uint32) (err error) {
		if !isAvailable[shard] {
			return nil
		}
		if err = s.putCancellationIntent(ctx, shard, command); err == nil {
			_, err = s.shards.Execute(ctx, shard, omitAudit(command))
		}
		return err
	})
}

// deliverCancellations commits the intents of each shard that this server leads on every shard, once their calls have had time to do so.
func (s *Server) deliverCancellations(ctx context.Context) {
	if s.loadView().ShardCount == 1 {
		return
	}
	var deliveries errgroup.Group
	deliveries.SetLimit(maxConcurrentIntents)
	for shard := range s.listLedGroups() {
		// On error, the intent stays stored and is retried.
		stored, _ := s.shards.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: cancellationIntentPrefix}})
		for _, setting := range stored.GetSettings() {
			deliveries.Go(func() error { return s.deliverCancellation(ctx, shard, stored.Time, setting) })
		}
	}
	if err := deliveries.Wait(); err != nil && ctx.Err() == nil {
		s.logger.Info("delivery of a cancellation postponed", "error", err)
	}
}

// deliverCancellation takes a setting of source, and the time of that shard.
func (s *Server) deliverCancellation(ctx context.Context, source uint32, now int64, setting *ledgerpb.Setting) error {
	intent := &ledgerpb.Command{}
	if err := proto.Unmarshal(setting.Value, intent); err != nil {
		return err
	}
	if age := now - intent.GetCancelTasks().GetCancellation().GetRequestedAt(); max(age, -age) < cancellationIntentInterval.Milliseconds() {
		return nil
	}
	current, readErr := s.readViewPromptly(ctx)
	if err := cmp.Or(readErr, shardclient.ForEachShard(current.ShardCount, func(shard uint32) error {
		hasExecuted, err := s.hasExecutedCall(ctx, shard, intent)
		if err == nil && !hasExecuted {
			_, err = s.shards.Execute(ctx, shard, intent)
		}
		return err
	})); err != nil {
		return err
	}
	return s.deleteCancellationIntent(ctx, source, intent)
}
