package server

import (
	"context"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/server/webhook"
)

type webhookService struct {
	umbrav1.UnimplementedWebhookServiceServer
	webhooks *webhook.Webhooks
}

func (s *Server) newWebhooks() *webhook.Webhooks {
	return &webhook.Webhooks{Shards: s.shards, LoadView: s.loadView, WatchShard: s.router.Watch, Dial: s.config.Dial, Logger: s.logger}
}

func (s *webhookService) CreateWebhook(ctx context.Context, request *umbrav1.CreateWebhookRequest) (*umbrav1.CreateWebhookResponse, error) {
	key, err := resolveRecordKey(ctx, request.Tenant, request.Webhook.GetName())
	if err != nil {
		return nil, err
	}
	return s.webhooks.CreateWebhook(ctx, newRecordCall(ctx, key), key, request.Webhook)
}

func (s *webhookService) ListWebhooks(ctx context.Context, request *umbrav1.ListWebhooksRequest) (*umbrav1.ListWebhooksResponse, error) {
	tenant, err := getCaller(ctx).resolveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	webhooks, err := s.webhooks.ListWebhooks(ctx, tenant, getCaller(ctx).role == roleTenant)
	return &umbrav1.ListWebhooksResponse{Webhooks: webhooks}, err
}

func (s *webhookService) DeleteWebhook(ctx context.Context, request *umbrav1.DeleteWebhookRequest) (*umbrav1.DeleteWebhookResponse, error) {
	key, err := resolveRecordKey(ctx, request.Tenant, request.Name)
	if err != nil {
		return nil, err
	}
	return &umbrav1.DeleteWebhookResponse{}, s.webhooks.DeleteWebhook(ctx, newRecordCall(ctx, key), key)
}
