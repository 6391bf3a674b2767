// Package webhook stores tenants' webhooks, and delivers their events.
//
// A webhook is a position in each shard's change feed. It moves past an event only after its delivery,
// so a new leader repeats at most the last batch. See journal/schedules-and-webhooks.md.
package webhook

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"log/slog"
	"maps"
	"net"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

const (
	maxWebhooksPerTenant = 8
	secretBytes          = 32
)

var finalStates = []umbrav1.TaskState{
	umbrav1.TaskState_TASK_STATE_SUCCEEDED, umbrav1.TaskState_TASK_STATE_FAILED, umbrav1.TaskState_TASK_STATE_CANCELLED, umbrav1.TaskState_TASK_STATE_REJECTED,
}

type webhookRecord = tenantstore.Record[*serverpb.WebhookRecord]

// Webhooks has the webhooks of all tenants. It is safe for concurrent use.
type Webhooks struct {
	Shards   shardclient.Client
	LoadView func() *directory.View
	// WatchShard is router.Router.Watch.
	WatchShard func(ctx context.Context, shard uint32, request *shardpb.WatchRequest, deliver func(*shardpb.WatchResult) error) error
	Dial       func(ctx context.Context, network, address string) (net.Conn, error)
	Logger     *slog.Logger
}

func (w *Webhooks) getRecords() tenantstore.Store[*serverpb.WebhookRecord] {
	return tenantstore.Store[*serverpb.WebhookRecord]{Shards: w.Shards, Kind: "webhook"}
}

// checkOrigin fails unless the operator allows deliveries to origin now.
func (w *Webhooks) checkOrigin(ctx context.Context, origin string) error {
	policy, err := w.Shards.ReadPolicy(ctx, 0)
	if err == nil && !slices.Contains(policy.WebhookOrigins, origin) {
		return status.Errorf(codes.FailedPrecondition, "webhooks to %s are not allowed; an operator can add that to 'umbra cluster policy --webhook-origins'", origin)
	}
	return err
}

// CreateWebhook stores the definition in webhook under key. It returns the webhook with its secret.
func (w *Webhooks) CreateWebhook(ctx context.Context, call tenantstore.Call, key tenantstore.Key, webhook *umbrav1.Webhook) (*umbrav1.CreateWebhookResponse, error) {
	var checker convert.Checker
	definition := &umbrav1.Webhook{Name: key.Name, States: finalStates, Labels: checker.CheckLabels("webhook.labels", webhook.Labels)}
	definition.Url, _ = checker.ParseOrigin("webhook.url", webhook.Url)
	if len(webhook.States) > 0 {
		definition.States = slices.Compact(slices.Sorted(slices.Values(webhook.States)))
	}
	if index := slices.IndexFunc(definition.States, func(state umbrav1.TaskState) bool { return !slices.Contains(finalStates, state) }); index >= 0 {
		checker.Fail("webhook.states", "has %s, expected succeeded, failed, cancelled or rejected", definition.States[index])
	}
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	if err := w.getRecords().ExecuteCall(ctx, call, func() ([]*ledgerpb.Setting, error) {
		record, err := w.getRecords().ReadRecord(ctx, key)
		if err != nil || record.Revision != 0 {
			return nil, err
		}
		creation, err := w.getRecords().CheckRoom(ctx, key.Tenant, maxWebhooksPerTenant)
		if err == nil {
			err = w.initializeRecord(ctx, record, definition, webhook.Url)
		}
		return []*ledgerpb.Setting{creation, w.getRecords().NewWrite(record)}, err
	}); err != nil {
		return nil, err
	}
	record, err := w.getRecords().ReadRecord(ctx, key)
	if err != nil {
		return nil, err
	} else if record.Revision == 0 {
		return nil, w.getRecords().NewNotFoundError(key)
	}
	target, err := w.openTarget(record)
	if err != nil {
		return nil, err
	}
	stored := record.Value.Webhook
	if target.Url != webhook.Url || !slices.Equal(stored.States, definition.States) || !maps.Equal(stored.Labels, definition.Labels) {
		return nil, status.Errorf(codes.AlreadyExists, "webhook %q exists with another definition", key.Name)
	}
	stored.Url = target.Url
	return &umbrav1.CreateWebhookResponse{Webhook: stored, Secret: target.Secret}, nil
}

// initializeRecord gives record a new secret, and the present position of every shard.
func (w *Webhooks) initializeRecord(ctx context.Context, record *webhookRecord, definition *umbrav1.Webhook, url string) error {
	if err := w.checkOrigin(ctx, definition.Url); err != nil {
		return err
	}
	record.Value = &serverpb.WebhookRecord{Webhook: definition, Positions: map[uint32]*serverpb.FeedPosition{}}
	for shard := range w.LoadView().ShardCount {
		present, err := w.Shards.Query(ctx, shard, &shardpb.Query{})
		if err != nil {
			return err
		}
		record.Value.Positions[shard] = &serverpb.FeedPosition{Sequence: present.Sequence, Time: present.Time}
	}
	secret := make([]byte, secretBytes)
	rand.Read(secret)
	encoded, err := proto.Marshal(&serverpb.WebhookTarget{Url: url, Secret: "whsec_" + base64.StdEncoding.EncodeToString(secret)})
	if err == nil {
		record.Value.Target, err = w.getRecords().SealValue(w.LoadView().SealingKeys, record.Key, encoded)
	}
	return err
}

func (w *Webhooks) openTarget(record *webhookRecord) (*serverpb.WebhookTarget, error) {
	encoded, err := w.getRecords().OpenValue(w.LoadView().SealingKeys, record.Key, record.Value.Target)
	target := &serverpb.WebhookTarget{}
	return target, cmp.Or(err, proto.Unmarshal(encoded, target))
}

// ListWebhooks returns the webhooks of tenant. The path of a URL may be a secret, so only showsPaths includes it.
func (w *Webhooks) ListWebhooks(ctx context.Context, tenant string, showsPaths bool) (webhooks []*umbrav1.Webhook, _ error) {
	records, err := w.getRecords().ListRecords(ctx, tenant)
	for _, record := range records {
		if showsPaths {
			target, err := w.openTarget(record)
			if err != nil {
				return nil, err
			}
			record.Value.Webhook.Url = target.Url
		}
		webhooks = append(webhooks, record.Value.Webhook)
	}
	return webhooks, err
}

// DeleteWebhook removes a webhook with its undelivered events.
func (w *Webhooks) DeleteWebhook(ctx context.Context, call tenantstore.Call, key tenantstore.Key) error {
	return w.getRecords().ExecuteCall(ctx, call, func() ([]*ledgerpb.Setting, error) {
		record, err := w.getRecords().ReadRecord(ctx, key)
		if err != nil {
			return nil, err
		} else if record.Revision == 0 {
			return nil, w.getRecords().NewNotFoundError(key)
		}
		return []*ledgerpb.Setting{w.getRecords().NewDeletion(record)}, nil
	})
}
