package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// quorumTimeout bounds a call to a shard, so that a client without a deadline
// learns that there is no quorum.
const quorumTimeout = 3 * time.Second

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
		ledgerpb.Refusal_REFUSAL_EXHAUSTED:           codes.ResourceExhausted,
	}
)

// convertRefusal returns the gRPC status of result, which is nil unless it is a refusal.
func convertRefusal(result *ledgerpb.Result) error {
	if result.Refusal == ledgerpb.Refusal_REFUSAL_NONE {
		return nil
	}
	code, isKnown := refusalCodes[result.Refusal]
	if !isKnown {
		code = codes.Internal
	}
	return status.Error(code, result.Message)
}

// callShard runs call under quorumTimeout.
func callShard[R any](ctx context.Context, shard uint32, call func(context.Context) (R, error)) (R, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errQuorumTimeout)
	defer cancel()
	result, err := call(ctx)
	if err != nil && (errors.Is(context.Cause(ctx), errQuorumTimeout) || status.Code(err) == codes.DeadlineExceeded) {
		err = status.Errorf(codes.Unavailable, "shard %d did not answer in time; the call may have taken effect, and is safe to retry", shard)
	}
	return result, err
}

// executeBatch returns the committed result of each command.
func (s *Server) executeBatch(ctx context.Context, shard uint32, commands []*ledgerpb.Command) ([]*ledgerpb.Result, error) {
	return callShard(ctx, shard, func(ctx context.Context) ([]*ledgerpb.Result, error) {
		return s.router.ExecuteBatch(ctx, shard, commands)
	})
}

// execute runs one command. A refusal is an error, which comes with its result.
func (s *Server) execute(ctx context.Context, shard uint32, command *ledgerpb.Command) (*ledgerpb.Result, error) {
	results, err := s.executeBatch(ctx, shard, []*ledgerpb.Command{command})
	if err != nil {
		return nil, err
	}
	return results[0], convertRefusal(results[0])
}

// executeAll runs commands, and returns the first error or refusal.
func (s *Server) executeAll(ctx context.Context, shard uint32, commands []*ledgerpb.Command) error {
	if len(commands) == 0 {
		return nil
	}
	results, err := s.executeBatch(ctx, shard, commands)
	for _, result := range results {
		if err := convertRefusal(result); err != nil {
			return err
		}
	}
	return err
}

// query runs a linearizable read.
func (s *Server) query(ctx context.Context, shard uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	return callShard(ctx, shard, func(ctx context.Context) (*shardpb.QueryResult, error) { return s.router.Query(ctx, shard, query) })
}

// queryEveryPage passes each page of a paged query to visit.
func (s *Server) queryEveryPage(ctx context.Context, shard uint32, query *shardpb.Query, visit func(*shardpb.QueryResult)) error {
	for pageToken := []byte(nil); ; {
		page, err := s.query(ctx, shard, &shardpb.Query{Kind: query.Kind, PageSize: maxPageSize, PageToken: pageToken})
		if err != nil {
			return err
		}
		visit(page)
		if pageToken = page.NextPageToken; len(pageToken) == 0 {
			return nil
		}
	}
}

// forEachShard calls visit for the shards below shardCount concurrently, waits
// for all of them, and returns the error of the lowest shard that has one.
func forEachShard(shardCount uint32, visit func(shard uint32) error) error {
	errs := make([]error, shardCount)
	var visits sync.WaitGroup
	for shard := uint32(1); shard < shardCount; shard++ {
		visits.Go(func() { errs[shard] = visit(shard) })
	}
	errs[0] = visit(0)
	visits.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// readLedgerTime estimates the ledger's clock, which a majority vouches for,
// from the last probe and the monotonic clock.
func (s *Server) readLedgerTime() time.Time {
	return time.UnixMilli(s.ledgerClockOffset.Load() + time.Since(s.startedAt).Milliseconds())
}

func (s *Server) recordLedgerTime(unixMilliseconds int64) {
	s.ledgerClockOffset.Store(unixMilliseconds - time.Since(s.startedAt).Milliseconds())
}
