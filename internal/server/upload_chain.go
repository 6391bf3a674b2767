package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// A server sends for the chain of an upload the reports that an agent sends for that of a job, so the planner replaces holders by one rule.

// chainProbeInterval is for how long a part waits until the planner is asked to replace the holders that cannot receive.
const chainProbeInterval = 5 * time.Second

var errChainChanged = status.Error(codes.Unavailable, "a cell that was to store the upload has been replaced")

// uploadToChain runs request, and reports the holders that fail. It returns errChainChanged once a member of the chain is no longer a replica.
func (s *dataRelay) uploadToChain(ctx context.Context, object *storedObject, request checkpoint.UploadRequest) (checkpoint.UploadResult, error) {
	uploadCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(uploadCtx, chainProbeInterval) {
			if s.probeChain(uploadCtx, object, request.Chain) {
				cancel(errChainChanged)
			}
		}
	}()
	result, err := s.newTransport().Upload(uploadCtx, request)
	if err != nil && errors.Is(context.Cause(uploadCtx), errChainChanged) {
		return result, errChainChanged
	}
	for _, receipt := range result.Receipts {
		if receipt.Err != nil {
			// Only a connection that fails on an idle link counts against a cell or a crosslink.
			isBlameless := !errors.Is(receipt.Err, checkpoint.ErrUnreachable) || errors.Is(receipt.Err, checkpoint.ErrCongested)
			s.reportReplicaFailure(ctx, object, request.Chain[0].Name, &ledgerpb.ReplicaFailureReport{ObjectId: object.Id, FailedCell: receipt.Peer, IsCongested: isBlameless})
		}
	}
	return result, err
}

// probeChain has the replicas that cannot receive replaced, and reports whether chain has lost a member.
func (s *dataRelay) probeChain(ctx context.Context, object *storedObject, chain []checkpoint.Peer) (isChanged bool) {
	// A silent first cell is tried only if all are silent. Its replacement would discard the staged parts.
	if object.cells[chain[0].Name].GetLiveness() == ledgerpb.Liveness_LIVENESS_CONNECTED {
		s.reportReplicaFailure(ctx, object, chain[0].Name, &ledgerpb.ReplicaFailureReport{ObjectId: object.Id})
	}
	key := &shardpb.ArtifactKey{Tenant: object.Tenant, Name: object.Name}
	current, err := s.queryObject(ctx, object.shard, &shardpb.Query{Kind: &shardpb.Query_Artifact{Artifact: key}})
	return err == nil && (current == nil || slices.ContainsFunc(chain, func(member checkpoint.Peer) bool {
		replica := ledger.FindReplica(current.Object, member.Name)
		return replica == nil || replica.Retiring
	}))
}

// reportReplicaFailure sends report for senderCell. It needs no result, because an attempt that fails again repeats it.
func (s *dataRelay) reportReplicaFailure(ctx context.Context, object *storedObject, senderCell string, report *ledgerpb.ReplicaFailureReport) {
	_, _ = s.shards.Execute(ctx, object.shard, &ledgerpb.Command{Kind: &ledgerpb.Command_Report{
		Report: &ledgerpb.Report{Cell: senderCell, Kind: &ledgerpb.Report_ReplicaFailure{ReplicaFailure: report}},
	}})
}
