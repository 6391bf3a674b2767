// Package shardclient runs commands and queries on shards, under a timeout, and
// converts their refusals to gRPC statuses. It also reads and writes the shards'
// settings and policies, and merges their pages.
package shardclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// QuorumTimeout bounds a call to a shard, so that a client without a deadline
// learns that there is no quorum.
const QuorumTimeout = 3 * time.Second

var (
	errQuorumTimeout = errors.New("quorum timeout")

	refusalCodes = map[ledgerpb.Refusal]codes.Code{
		ledgerpb.Refusal_REFUSAL_NOT_FOUND:           codes.NotFound,
		ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS:      codes.AlreadyExists,
		ledgerpb.Refusal_REFUSAL_WRONG_STATE:         codes.FailedPrecondition,
		ledgerpb.Refusal_REFUSAL_HISTORY_LIMIT:       codes.FailedPrecondition,
		ledgerpb.Refusal_REFUSAL_STORAGE_QUOTA:       codes.FailedPrecondition,
		ledgerpb.Refusal_REFUSAL_WRONG_PLATFORM:      codes.FailedPrecondition,
		ledgerpb.Refusal_REFUSAL_UNKNOWN_COMMAND:     codes.Unimplemented,
		ledgerpb.Refusal_REFUSAL_STALE_EPOCH:         codes.FailedPrecondition,
		ledgerpb.Refusal_REFUSAL_CONFLICT:            codes.Aborted,
		ledgerpb.Refusal_REFUSAL_INSUFFICIENT_COPIES: codes.Unavailable,
		ledgerpb.Refusal_REFUSAL_STALE_ROUTE:         codes.Unavailable,
		ledgerpb.Refusal_REFUSAL_POINTER_UNCERTAIN:   codes.Unavailable,
		ledgerpb.Refusal_REFUSAL_PIN_EXPIRED:         codes.Unavailable,
		ledgerpb.Refusal_REFUSAL_WRONG_PUBLISHER:     codes.PermissionDenied,
		ledgerpb.Refusal_REFUSAL_UNKNOWN_DEPENDENCY:  codes.InvalidArgument,
		ledgerpb.Refusal_REFUSAL_EXHAUSTED:           codes.ResourceExhausted,
	}
)

// FinalRefusals maps the errors after which a client does not retry, and which a later state may lift.
var FinalRefusals = map[codes.Code]ledgerpb.Refusal{
	codes.NotFound:           ledgerpb.Refusal_REFUSAL_NOT_FOUND,
	codes.AlreadyExists:      ledgerpb.Refusal_REFUSAL_ALREADY_EXISTS,
	codes.FailedPrecondition: ledgerpb.Refusal_REFUSAL_WRONG_STATE,
}

// Transport delivers calls to the shards' leaders. Its errors are gRPC statuses.
type Transport interface {
	ExecuteBatch(ctx context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error)
	Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error)
}

// Client calls the shards through a Transport.
type Client struct{ Transport Transport }

// ConvertRefusal returns the gRPC status of result, which is nil unless it is a refusal.
func ConvertRefusal(result *ledgerpb.Result) error {
	if result.Refusal == ledgerpb.Refusal_REFUSAL_NONE {
		return nil
	}
	code, isKnown := refusalCodes[result.Refusal]
	if !isKnown {
		code = codes.Internal
	}
	return status.Error(code, result.Message)
}

// CallShard runs call under QuorumTimeout.
func CallShard[R any](ctx context.Context, shard uint32, call func(context.Context) (R, error)) (R, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, QuorumTimeout, errQuorumTimeout)
	defer cancel()
	result, err := call(ctx)
	if err != nil && (errors.Is(context.Cause(ctx), errQuorumTimeout) || status.Code(err) == codes.DeadlineExceeded) {
		err = status.Errorf(codes.Unavailable, "shard %d did not answer in time; the call may have taken effect, and is safe to retry", shard)
	}
	return result, err
}

// ExecuteBatch returns the committed result of each command.
func (c Client) ExecuteBatch(ctx context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	RecordWrite(ctx, shard)
	return CallShard(ctx, shard, func(ctx context.Context) ([]*ledgerpb.Result, error) {
		return c.Transport.ExecuteBatch(ctx, shard, commands)
	})
}

// Execute runs one command. A refusal is an error, which comes with its result.
func (c Client) Execute(ctx context.Context, shard uint32, command *ledgerpb.Command) (*ledgerpb.Result, error) {
	results, err := c.ExecuteBatch(ctx, shard, []*ledgerpb.Command{command})
	if err != nil {
		return nil, err
	}
	return results[0], ConvertRefusal(results[0])
}

// ExecuteAll runs commands, and returns the first error or refusal.
func (c Client) ExecuteAll(ctx context.Context, shard uint32, commands []*ledgerpb.Command) error {
	if len(commands) == 0 {
		return nil
	}
	results, err := c.ExecuteBatch(ctx, shard, commands)
	for _, result := range results {
		if err := ConvertRefusal(result); err != nil {
			return err
		}
	}
	return err
}

// Query runs a linearizable read.
func (c Client) Query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	return CallShard(ctx, shard, func(ctx context.Context) (*shardpb.QueryResult, error) { return c.Transport.Query(ctx, shard, query) })
}

// QueryEveryPage passes each page of a paged query to visit.
func (c Client) QueryEveryPage(ctx context.Context, shard uint32, query *shardpb.Query, visit func(*shardpb.QueryResult)) error {
	for pageToken := []byte(nil); ; {
		page, err := c.Query(ctx, shard, &shardpb.Query{Kind: query.Kind, IncludeJobs: query.IncludeJobs, PageSize: MaxPageSize, PageToken: pageToken})
		if err != nil {
			return err
		}
		visit(page)
		pageToken = page.NextPageToken
		if len(pageToken) == 0 {
			return nil
		}
	}
}

// ForEachShard calls visit for the shards below shardCount concurrently, waits
// for all of them, and returns the error of the lowest shard that has one.
func ForEachShard(shardCount uint32, visit func(shard uint32) error) error {
	errs := make([]error, shardCount)
	var visits sync.WaitGroup
	for shard := uint32(1); shard < shardCount; shard++ {
		visits.Go(func() { errs[shard] = visit(shard) })
	}
	if shardCount > 0 {
		errs[0] = visit(0)
	}
	visits.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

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
