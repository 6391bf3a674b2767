package webhook

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
	"github.com/kobalt-orbital/umbra/internal/store/storepb"
)

const (
	// refreshInterval is the time within which the leader finds a new or deleted webhook.
	refreshInterval = 500 * time.Millisecond
	// idleSaveInterval is the time between two writes of a position that has passed no event.
	idleSaveInterval = 10 * time.Minute
)

// followerKey tells a webhook from a later one of the same name.
type followerKey struct {
	tenantstore.Key
	target string
	shard  uint32
}

// DeliverEvents follows every shard for every webhook while isLeader holds, until ctx ends.
func (w *Webhooks) DeliverEvents(ctx context.Context, isLeader func() bool) {
	var followers sync.WaitGroup
	defer followers.Wait()
	httpClient := w.newHTTPClient()
	defer httpClient.CloseIdleConnections()
	cancellations, retryTimes := map[followerKey]context.CancelFunc{}, map[followerKey]*atomic.Int64{}
	for wait.Sleep(ctx, refreshInterval) {
		var records []*webhookRecord
		var err error
		if isLeader() {
			if records, err = w.getRecords().ListRecords(ctx, ""); err != nil {
				continue
			}
		}
		isCurrent := map[followerKey]bool{}
		for _, record := range records {
			firstKey := followerKey{Key: record.Key, target: string(record.Value.Target.GetData())}
			if retryTimes[firstKey] == nil {
				retryTimes[firstKey] = &atomic.Int64{}
				retryTimes[firstKey].Store(min(record.Value.RetryAt, time.Now().Add(maxRetryAfter).UnixMilli()))
			}
			for shard := range w.LoadView().ShardCount {
				key := followerKey{firstKey.Key, firstKey.target, shard}
				if isCurrent[key] = true; cancellations[key] == nil {
					followerCtx, cancel := context.WithCancel(ctx)
					cancellations[key] = cancel
					added := &follower{Webhooks: w, httpClient: httpClient, record: record, shard: shard, retryAt: retryTimes[firstKey]}
					followers.Go(func() { added.followShard(followerCtx) })
				}
			}
		}
		for key, cancel := range cancellations {
			if !isCurrent[key] {
				cancel()
				delete(cancellations, key)
				delete(retryTimes, key)
			}
		}
	}
}

// followShard delivers the events of the follower's shard until ctx ends. A task has one shard, so its events stay in order.
func (f *follower) followShard(ctx context.Context) {
	f.position, f.savedAt = cmp.Or(f.record.Value.Positions[f.shard], &serverpb.FeedPosition{}), time.Now()
	for {
		err := f.followFeed(ctx)
		if status.Code(err) == codes.OutOfRange {
			err = f.deliverRetainedTasks(ctx)
		}
		if !wait.Sleep(ctx, refreshInterval) {
			return
		}
		if err != nil && status.Code(err) != codes.Unavailable {
			f.Logger.Warn("webhook interrupted", "tenant", f.record.Tenant, "webhook", f.record.Name, "error", err)
		}
	}
}

func (f *follower) newFilter() (*storepb.TaskFilter, error) {
	webhook := f.record.Value.Webhook
	return convert.ToStoreFilter(&umbrav1.TaskFilter{States: webhook.States, Labels: webhook.Labels}, f.record.Tenant)
}

func (f *follower) followFeed(ctx context.Context) error {
	filter, err := f.newFilter()
	if err != nil {
		return err
	}
	request := &shardpb.WatchRequest{After: f.position.Sequence, TaskOffset: new(f.position.TaskOffset), Tasks: filter}
	return f.WatchShard(ctx, f.shard, request, func(result *shardpb.WatchResult) error {
		var tasks []*ledgerpb.Task
		next := &serverpb.FeedPosition{Sequence: result.Sequence, TaskOffset: result.TaskOffset, Time: f.position.Time}
		for _, transaction := range result.Transactions {
			tasks, next.Time = append(tasks, transaction.Tasks...), transaction.Time
		}
		if err := f.deliverTasks(ctx, tasks); err != nil {
			return err
		}
		return f.advancePosition(ctx, next)
	})
}

// deliverRetainedTasks replaces the part of the feed that has expired by the stored final records of the tasks that have finished since.
func (f *follower) deliverRetainedTasks(ctx context.Context) error {
	filter, err := f.newFilter()
	if err != nil {
		return err
	}
	// A task in any status may have had a selected one before a requeue.
	statuses := filter.Statuses
	filter.Statuses = nil
	var next *serverpb.FeedPosition
	for pageToken := []byte(nil); next == nil || len(pageToken) > 0; {
		page, err := f.Shards.Query(ctx, f.shard, &shardpb.Query{Kind: &shardpb.Query_Tasks{Tasks: filter}, PageSize: shardclient.MaxPageSize, PageToken: pageToken})
		if err != nil {
			return err
		}
		next, pageToken = cmp.Or(next, &serverpb.FeedPosition{Sequence: page.Sequence, Time: page.Time}), page.NextPageToken
		var records []*ledgerpb.Task
		for _, task := range page.Tasks {
			replaced, err := f.listReplacedRecords(ctx, task)
			if err != nil {
				return err
			}
			records = append(append(records, replaced...), task)
		}
		records = slices.DeleteFunc(records, func(record *ledgerpb.Task) bool {
			return !slices.Contains(statuses, record.Status) || record.FinishedAt+record.FinishDelay < f.position.Time
		})
		if err := f.deliverTasks(ctx, records); err != nil {
			return err
		}
	}
	f.savedAt = time.Time{}
	return f.advancePosition(ctx, next)
}

// listReplacedRecords returns the final records that precede task, oldest first.
func (f *follower) listReplacedRecords(ctx context.Context, task *ledgerpb.Task) (records []*ledgerpb.Task, _ error) {
	if task.RequeueCount == 0 {
		return nil, nil
	}
	// Of the spec's fields that an event shows, a requeue changes only the failed dependencies.
	spec := ledger.CopyMessage(task.Spec)
	spec.Pipeline = &ledgerpb.Pipeline{Group: task.Spec.GetPipeline().GetGroup()}
	err := f.Shards.QueryEveryPage(ctx, f.shard, &shardpb.Query{Kind: &shardpb.Query_ReplacedTasks{ReplacedTasks: task.Id}}, func(page *shardpb.QueryResult) {
		for _, record := range page.Tasks {
			if record.RequeueCount < task.RequeueCount { // The feed has a requeue that followed the read of task.
				records = append(records, ledger.ReplaceSpec(record, spec))
			}
		}
	})
	return records, err
}

// advancePosition is called once every event before next has been delivered.
func (f *follower) advancePosition(ctx context.Context, next *serverpb.FeedPosition) error {
	f.position = next
	if f.unsavedCount == 0 && time.Since(f.savedAt) < idleSaveInterval {
		return nil
	}
	err := f.updateRecord(ctx, func(record *serverpb.WebhookRecord) {
		if !proto.Equal(record.Positions[f.shard], next) { // Or else an earlier attempt has committed.
			record.Positions[f.shard] = next
			record.Webhook.DeliveredCount += f.unsavedCount
		}
		if f.unsavedCount > 0 {
			record.Webhook.Error, record.Webhook.FailingSince = "", nil
		}
	})
	if err == nil {
		f.unsavedCount, f.savedAt = 0, time.Now()
	}
	return err
}

// updateRecord stores the result of edit, unless the webhook has been deleted.
func (f *follower) updateRecord(ctx context.Context, edit func(*serverpb.WebhookRecord)) error {
	for {
		record, err := f.getRecords().ReadRecord(ctx, f.record.Key)
		if err != nil || !bytes.Equal(record.Value.Target.GetData(), f.record.Value.Target.Data) {
			return err
		}
		previous := proto.CloneOf(record.Value)
		if edit(record.Value); proto.Equal(previous, record.Value) {
			return nil
		}
		if err := f.getRecords().WriteRecord(ctx, record); status.Code(err) != codes.Aborted {
			return err
		}
	}
}
