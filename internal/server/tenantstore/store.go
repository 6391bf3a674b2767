// Package tenantstore keeps tenants' named records in the settings of shard 0.
package tenantstore

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// Key names a record. Its Name has no '/'.
type Key struct{ Tenant, Name string }

// Record is one version of a value. Revision is 0, and Value empty, if none is stored.
type Record[Value proto.Message] struct {
	Key
	Value    Value
	Revision uint64
}

// Store holds the records of one kind.
type Store[Value proto.Message] struct {
	Shards shardclient.Client
	// Kind, such as "schedule", is part of the stored keys and of errors.
	Kind string
}

func (s Store[Value]) makePrefix() string { return "tenants/" + s.Kind + "/" }

func (s Store[Value]) makeSettingKey(key Key) string {
	return fmt.Sprintf("%s%q/%s", s.makePrefix(), key.Tenant, key.Name)
}

func (s Store[Value]) decodeSetting(setting *ledgerpb.Setting) (*Record[Value], error) {
	var zero Value
	record := &Record[Value]{Value: zero.ProtoReflect().New().Interface().(Value), Revision: setting.Revision}
	separatorIndex := strings.LastIndexByte(setting.Key, '/')
	record.Name = setting.Key[separatorIndex+1:]
	record.Tenant, _ = strconv.Unquote(setting.Key[len(s.makePrefix()):separatorIndex]) // makeSettingKey has quoted it.
	return record, proto.Unmarshal(setting.Value, record.Value)
}

// ReadRecord returns the present record, which may have the revision 0.
func (s Store[Value]) ReadRecord(ctx context.Context, key Key) (*Record[Value], error) {
	setting, err := s.Shards.ReadSetting(ctx, 0, s.makeSettingKey(key))
	if err != nil {
		return nil, err
	}
	return s.decodeSetting(setting)
}

// NewNotFoundError returns the error for a record with the revision 0.
func (s Store[Value]) NewNotFoundError(key Key) error {
	return status.Errorf(codes.NotFound, "%s %q does not exist", s.Kind, key.Name)
}

// ListRecords returns the records of tenant in order of name, or every record if it is empty.
func (s Store[Value]) ListRecords(ctx context.Context, tenant string) ([]*Record[Value], error) {
	return s.ListRecordsWithPrefix(ctx, Key{Tenant: tenant})
}

// ListRecordsWithPrefix is ListRecords for the names that begin with start.Name.
func (s Store[Value]) ListRecordsWithPrefix(ctx context.Context, start Key) (records []*Record[Value], _ error) {
	prefix := s.makePrefix()
	if start.Tenant != "" {
		prefix = s.makeSettingKey(start)
	}
	var settings []*ledgerpb.Setting
	if err := s.Shards.QueryEveryPage(ctx, 0, &shardpb.Query{Kind: &shardpb.Query_Settings{Settings: prefix}}, func(page *shardpb.QueryResult) {
		settings = append(settings, page.Settings...)
	}); err != nil {
		return nil, err
	}
	for _, setting := range settings {
		record, err := s.decodeSetting(setting)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// CheckRoom fails if tenant has maxCount records. It returns a setting to write with the new record, which conflicts with that of a concurrent creation.
func (s Store[Value]) CheckRoom(ctx context.Context, tenant string, maxCount int) (*ledgerpb.Setting, error) {
	lastCreation, err := s.Shards.ReadSetting(ctx, 0, fmt.Sprintf("tenants/last %s/%q", s.Kind, tenant))
	if err != nil {
		return nil, err
	}
	records, err := s.ListRecords(ctx, tenant)
	if len(records) >= maxCount {
		return nil, status.Errorf(codes.FailedPrecondition, "the tenant has %d %ss, which is the limit", len(records), s.Kind)
	}
	return &ledgerpb.Setting{Key: lastCreation.Key, Value: []byte{1}, Revision: lastCreation.Revision}, err
}

// NewWrite returns the setting that stores record if its revision is still the present one.
func (s Store[Value]) NewWrite(record *Record[Value]) *ledgerpb.Setting {
	write := s.NewDeletion(record)
	write.Value, _ = proto.Marshal(record.Value) // Its strings come from decoded messages, or are sanitized.
	return write
}

// NewDeletion is NewWrite for the deletion of record.
func (s Store[Value]) NewDeletion(record *Record[Value]) *ledgerpb.Setting {
	return &ledgerpb.Setting{Key: s.makeSettingKey(record.Key), Revision: record.Revision}
}

// WriteRecord stores record and otherWrites atomically. It fails with codes.Aborted if one has changed since it was read.
func (s Store[Value]) WriteRecord(ctx context.Context, record *Record[Value], otherWrites ...*ledgerpb.Setting) error {
	_, err := s.Shards.PutSettings(ctx, 0, nil, append(otherWrites, s.NewWrite(record))...)
	return err
}

// Call identifies a caller's change, which takes effect at most once.
type Call struct {
	// Audit is nil for a tenant.
	Audit    *ledgerpb.AuditRecord
	TaskCall *ledgerpb.TaskCall
}

// ExecuteCall commits the settings that plan returns, and plans again after a conflict. It does nothing if an earlier attempt of call has committed.
// It also records a call that changes nothing or is refused for good, since a delayed attempt could otherwise undo a later call.
func (s Store[Value]) ExecuteCall(ctx context.Context, call Call, plan func() ([]*ledgerpb.Setting, error)) error {
	for {
		settings, planErr := plan()
		command := &ledgerpb.Command{Audit: call.Audit, TaskCall: call.TaskCall, Kind: &ledgerpb.Command_PutSettings{PutSettings: &ledgerpb.SettingsCommand{Settings: settings}}}
		if planErr != nil { // A conflict is no final outcome, so it only looks the call up.
			command.Kind = &ledgerpb.Command_Refuse{Refuse: cmp.Or(shardclient.FinalRefusals[status.Code(planErr)], ledgerpb.Refusal_REFUSAL_CONFLICT)}
		}
		_, err := s.Shards.Execute(ctx, 0, command)
		switch code := status.Code(err); {
		case planErr != nil && (code == codes.Aborted || code == status.Code(planErr)):
			return planErr
		case code != codes.Aborted:
			return err
		}
	}
}

// SealValue encrypts plaintext for the record with key.
func (s Store[Value]) SealValue(keys seal.Keyring, key Key, plaintext []byte) (*ledgerpb.Ciphertext, error) {
	sealed, err := keys.Seal(seal.Scope{Tenant: key.Tenant, RequestID: key.Name, Field: s.Kind}, plaintext)
	return sealed, s.convertSealError(key, err)
}

// OpenValue is the inverse of SealValue.
func (s Store[Value]) OpenValue(keys seal.Keyring, key Key, sealed *ledgerpb.Ciphertext) ([]byte, error) {
	plaintext, err := keys.Open(seal.Scope{Tenant: key.Tenant, RequestID: key.Name, Field: s.Kind}, sealed)
	return plaintext, s.convertSealError(key, err)
}

func (s Store[Value]) convertSealError(key Key, err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(codes.Unavailable, "this server lacks the sealing key of %s %q: %v", s.Kind, key.Name, err)
}
