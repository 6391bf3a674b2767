package server

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A cancellation commits on each shard separately. Before that, shard 0 stores its intent, which the leader
// of shard 0 delivers if the call does not. So a cancellation that has reached one shard reaches all.
const (
	cancellationIntentPrefix   = "intents/"
	cancellationIntentInterval = 500 * time.Millisecond
	maxConcurrentIntents       = 16
)

// putCancellationIntent keeps the time of a call's first attempt.
func (s *directoryCache) putCancellationIntent(ctx context.Context, cancellationKey string, command *ledgerpb.Command) error {
	clock, err := s.shards.Query(ctx, 0, &shardpb.Query{})
	if err != nil {
		return err
	}
	intent := proto.CloneOf(command.GetCancelTasks())
	intent.Cancellation.RequestedAt = clock.Time
	return s.shards.UpdateSetting(ctx, 0, command.Audit, cancellationIntentPrefix+cancellationKey, func(stored []byte) ([]byte, error) {
		if len(stored) > 0 {
			return stored, nil
		}
		return proto.Marshal(intent)
	})
}

func (s *directoryCache) deleteCancellationIntent(ctx context.Context, settingKey string) error {
	return s.shards.UpdateSetting(ctx, 0, nil, settingKey, func([]byte) ([]byte, error) { return nil, nil })
}

// deliverCancellations commits each stored intent on every shard, once its call has had time to do so.
func (s *Server) deliverCancellations(ctx context.Context) {
	if s.loadView().ShardCount == 1 || !s.leadsFirstShard() {
		return
	}
	// An intent outlasts any error, and the next round repeats it.
	settings, _ := s.shards.ListSettings(ctx, cancellationIntentPrefix)
	var deliveries errgroup.Group
	deliveries.SetLimit(maxConcurrentIntents)
	for _, setting := range settings {
		deliveries.Go(func() error { return s.deliverCancellation(ctx, setting) })
	}
	if err := deliveries.Wait(); err != nil && ctx.Err() == nil {
		s.logger.Info("delivery of a cancellation postponed", "error", err)
	}
}

func (s *Server) deliverCancellation(ctx context.Context, setting *ledgerpb.Setting) error {
	intent := &ledgerpb.CancelTasksCommand{}
	if err := proto.Unmarshal(setting.Value, intent); err != nil {
		return err
	}
	if s.readLedgerTime().Sub(time.UnixMilli(intent.Cancellation.GetRequestedAt())).Abs() < cancellationIntentInterval {
		return nil
	}
	current, err := s.readView(ctx)
	if err != nil {
		return err
	}
	if err := shardclient.ForEachShard(current.ShardCount, func(shard uint32) error {
		_, err := s.shards.Execute(ctx, shard, &ledgerpb.Command{Kind: &ledgerpb.Command_CancelTasks{CancelTasks: intent}})
		return err
	}); err != nil {
		return err
	}
	return s.deleteCancellationIntent(ctx, setting.Key)
}
