package server

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
)

func (s *taskService) LockTaskArrays(ctx context.Context, request *umbrav1.LockTaskArraysRequest) (*umbrav1.LockTaskArraysResponse, error) {
	tenant, err := getCaller(ctx).resolveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	var checker convert.Checker
	if request.LockId == 0 {
		checker.Fail("lock_id", "is required")
	}
	checker.CheckCount("sizes", len(request.Sizes), client.MaxLockedArrays)
	for arrayID, size := range request.Sizes {
		checker.CheckIdentifier("sizes", arrayID)
		checkArraySize(&checker, "sizes", size)
	}
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	locks := &ledgerpb.LockArraysCommand{Tenant: tenant, LockId: request.LockId, Sizes: request.Sizes, Release: request.Release}
	lockShard := func(shard uint32) error {
		_, err := s.shards.Execute(ctx, shard, &ledgerpb.Command{Kind: &ledgerpb.Command_LockArrays{LockArrays: locks}})
		return err
	}
	// Shard 0 goes first, so that two submitters do not each get some of the shards.
	if err := lockShard(0); err != nil {
		return nil, err
	}
	return &umbrav1.LockTaskArraysResponse{}, shardclient.ForEachShard(current.ShardCount-1, func(index uint32) error { return lockShard(index + 1) })
}

// holdArrayLock locks the array of request. Identical requests share the lock, so that a retry does not wait for an interrupted attempt.
func (s *taskService) holdArrayLock(ctx context.Context, tenant string, request *umbrav1.SubmitTaskArrayRequest) (endLock func(releases bool), _ error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(&umbrav1.SubmitTaskArrayRequest{Spec: request.Spec, Size: request.Size})
	if err != nil {
		return nil, err
	}
	// The spec may have secrets, so the ledger gets only a keyed digest. Seal is deterministic.
	digest := sha256.Sum256(encoded)
	sealed, err := seal.Keyring(s.loadView().SealingKeys).Seal(seal.Scope{Tenant: tenant, RequestID: request.RequestId, Field: "lock"}, digest[:])
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "an array needs the sealing key, which a cluster of 0.1.0 gets once every server has started: %v", err)
	}
	return client.HoldArrayLocks(ctx, &umbrav1.LockTaskArraysRequest{
		Tenant: tenant, LockId: max(1, binary.BigEndian.Uint64(sealed.Data)), Sizes: map[string]uint32{request.RequestId: request.Size},
	}, s.LockTaskArrays)
}
