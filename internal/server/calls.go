package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"path"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

// hashCall returns a digest that all attempts of the call of ctx share, for its
// write to target. Without an idempotency key it is random, which still
// identifies the attempts that this server makes.
func hashCall(ctx context.Context, target string) [sha256.Size]byte {
	key := getIdempotencyKey(ctx)
	if key == "" {
		key = rand.Text()
	}
	origin := getCaller(ctx)
	return sha256.Sum256(fmt.Appendf(nil, "%q", []string{origin.claims.ID, key, origin.method, target}))
}

func getIdempotencyKey(ctx context.Context) string {
	return cmp.Or(metadata.ValueFromIncomingContext(ctx, client.IdempotencyKeyHeader)...)
}

// newTaskCall identifies the call of ctx, which changes the task. It is nil without an idempotency key.
func newTaskCall(ctx context.Context, key *ledgerpb.TaskKey) *ledgerpb.TaskCall {
	if getIdempotencyKey(ctx) == "" {
		return nil
	}
	return &ledgerpb.TaskCall{Tenant: getCaller(ctx).claims.Tenant, Id: deriveCallID(ctx, describeTask(key))}
}

// deriveCallID returns the ID by which a shard executes the call's write to target at most once. It is never 0.
func deriveCallID(ctx context.Context, target string) uint64 {
	digest := hashCall(ctx, target)
	return max(1, binary.BigEndian.Uint64(digest[:]))
}

// newAuditRecord returns the record of a write that is harmless to repeat at any
// time. It is nil for a tenant, whose own actions are its tasks' history.
func (c *caller) newAuditRecord(target string) *ledgerpb.AuditRecord {
	if c.role == roleTenant {
		return nil
	}
	return &ledgerpb.AuditRecord{Actor: fmt.Sprintf("%s (token %s)", c.claims.Subject, c.claims.ID), Action: path.Base(c.method), Target: target}
}

// newOperatorAudit returns the record of an operator's write, which then takes effect at most
// once. target must be the same in every attempt, on every server and in every release.
func newOperatorAudit(ctx context.Context, target string) *ledgerpb.AuditRecord {
	audit := getCaller(ctx).newAuditRecord(target)
	audit.CallId = deriveCallID(ctx, target)
	return audit
}

// isCallRecorded reports whether an earlier attempt has succeeded on shard 0, for a call whose effect is outside the ledger.
func (s *directoryCache) isCallRecorded(ctx context.Context, audit *ledgerpb.AuditRecord) (bool, error) {
	// A conflict is no final outcome, so this records nothing.
	result, err := s.shards.Execute(ctx, 0, &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_Refuse{Refuse: ledgerpb.Refusal_REFUSAL_CONFLICT}})
	if status.Code(err) == codes.Aborted {
		return false, nil
	}
	return result.GetRepeated(), err
}

// commitRefusal makes err, which this server found, the outcome of the call on
// shard 0, so that no delayed attempt succeeds. It returns the call's outcome,
// which is nil if an earlier attempt has succeeded.
func (s *directoryCache) commitRefusal(ctx context.Context, audit *ledgerpb.AuditRecord, err error) error {
	refusal, isFinal := shardclient.FinalRefusals[status.Code(err)]
	if !isFinal || audit.GetCallId() == 0 {
		return err
	}
	if _, outcome := s.shards.Execute(ctx, 0, &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_Refuse{Refuse: refusal}}); status.Code(outcome) != status.Code(err) {
		return outcome
	}
	return err
}
