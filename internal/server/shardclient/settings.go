package shardclient

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// ReadSetting returns a setting of shard. One that does not exist has revision 0.
func (c Client) ReadSetting(ctx context.Context, shard uint32, key string) (*ledgerpb.Setting, error) {
	result, err := c.Query(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: key}})
	if settings := result.GetSettings(); len(settings) > 0 && settings[0].Key == key {
		return settings[0], nil
	}
	return &ledgerpb.Setting{Key: key}, err
}

// ListSettings returns the settings of shard 0 whose keys start with prefix.
func (c Client) ListSettings(ctx context.Context, prefix string) ([]*ledgerpb.Setting, error) {
	result, err := c.Query(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: prefix}})
	return result.GetSettings(), err
}

// PutSettings writes settings atomically. It fails with codes.Aborted if one is not at its Revision.
func (c Client) PutSettings(ctx context.Context, shard uint32, audit *ledgerpb.AuditRecord, settings ...*ledgerpb.Setting) (*ledgerpb.Result, error) {
	return c.Execute(ctx, shard, &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_PutSettings{PutSettings: &ledgerpb.SettingsCommand{Settings: settings}}})
}

// UpdateSetting replaces a setting of shard with the result of edit, retrying after
// a conflict. Unless audit has a call ID, edit must be idempotent, because a
// write that a failover repeats conflicts with itself.
func (c Client) UpdateSetting(ctx context.Context, shard uint32, audit *ledgerpb.AuditRecord, key string, edit func(value []byte) ([]byte, error)) error {
	for {
		setting, err := c.ReadSetting(ctx, shard, key)
		if err != nil {
			return err
		}
		value, err := edit(setting.Value)
		if err != nil || audit.GetCallId() == 0 && slices.Equal(value, setting.Value) {
			return err
		}
		if _, err := c.PutSettings(ctx, shard, audit, &ledgerpb.Setting{Key: key, Value: value, Revision: setting.Revision}); status.Code(err) != codes.Aborted {
			return err
		}
	}
}

var policyQuery = &shardpb.Query{Kind: &shardpb.Query_Policy{Policy: true}}

// ReadPolicy never returns a nil policy.
func (c Client) ReadPolicy(ctx context.Context, shard uint32) (*ledgerpb.Policy, error) {
	result, err := c.Query(ctx, shard, policyQuery)
	return cmp.Or(result.GetPolicy(), &ledgerpb.Policy{}), err
}

// UpdatePolicy replaces the policy of shard with the result of edit, which it
// returns. It fails with codes.Aborted if the policy changes in between.
func (c Client) UpdatePolicy(ctx context.Context, shard uint32, audit *ledgerpb.AuditRecord, edit func(*ledgerpb.Policy) (*ledgerpb.Policy, error)) (*ledgerpb.Policy, error) {
	read, err := c.Query(ctx, shard, policyQuery)
	if err != nil {
		return nil, err
	}
	stored := cmp.Or(read.Policy, &ledgerpb.Policy{})
	policy, err := edit(stored)
	if err == nil && (audit != nil || !proto.Equal(policy, stored)) {
		_, err = c.Execute(ctx, shard, &ledgerpb.Command{Audit: audit, ReadSequence: &read.Sequence, Kind: &ledgerpb.Command_SetPolicy{SetPolicy: policy}})
	}
	return policy, err
}
