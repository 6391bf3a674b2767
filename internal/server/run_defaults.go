package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/tenantstore"
)

// runDefaultsName is the name of each tenant's only record in the store of defaults.
const runDefaultsName = "run"

func (s *tenantService) getDefaultsStore() tenantstore.Store[*umbrav1.RunDefaults] {
	return tenantstore.Store[*umbrav1.RunDefaults]{Shards: s.shards, Kind: "defaults"}
}

func (s *tenantService) GetRunDefaults(ctx context.Context, request *umbrav1.GetRunDefaultsRequest) (*umbrav1.GetRunDefaultsResponse, error) {
	key, err := resolveRecordKey(ctx, request.Tenant, runDefaultsName)
	if err != nil {
		return nil, err
	}
	record, err := s.getDefaultsStore().ReadRecord(ctx, key)
	if err != nil {
		return nil, err
	}
	return &umbrav1.GetRunDefaultsResponse{Defaults: record.Value}, nil
}

func (s *tenantService) UpdateRunDefaults(ctx context.Context, request *umbrav1.UpdateRunDefaultsRequest) (*umbrav1.UpdateRunDefaultsResponse, error) {
	key, err := resolveRecordKey(ctx, request.Tenant, runDefaultsName)
	if err != nil {
		return nil, err
	}
	store, response := s.getDefaultsStore(), &umbrav1.UpdateRunDefaultsResponse{}
	return response, store.ExecuteCall(ctx, newRecordCall(ctx, key), func() ([]*ledgerpb.Setting, error) {
		record, err := store.ReadRecord(ctx, key)
		if err != nil {
			return nil, err
		}
		if response.Defaults, err = convert.MergeRunDefaults(record.Value, request); err != nil || proto.Equal(response.Defaults, record.Value) {
			return nil, err
		}
		record.Value = response.Defaults
		return []*ledgerpb.Setting{store.NewWrite(record)}, nil
	})
}
