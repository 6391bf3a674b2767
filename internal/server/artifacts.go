package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/convert"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

type artifactService struct {
	umbrav1.UnimplementedArtifactServiceServer
	*dataRelay
}

// artifactRequest is a request message that names an artifact.
type artifactRequest interface {
	GetTenant() string
	GetName() string
}

func resolveArtifactKey(ctx context.Context, request artifactRequest) (*shardpb.ArtifactKey, error) {
	tenant, err := getCaller(ctx).resolveTenant(request.GetTenant())
	if err != nil {
		return nil, err
	}
	var checker convert.Checker
	checker.CheckIdentifier("name", request.GetName())
	return &shardpb.ArtifactKey{Tenant: tenant, Name: request.GetName()}, checker.Err()
}

func (s *dataRelay) findArtifact(ctx context.Context, key *shardpb.ArtifactKey) (*storedObject, error) {
	shard, err := s.findArtifactShard(ctx, key, false)
	if err != nil {
		return nil, err
	}
	object, err := s.queryObject(ctx, shard, &shardpb.Query{Kind: &shardpb.Query_Artifact{Artifact: key}})
	if err == nil && object == nil {
		err = status.Errorf(codes.NotFound, "artifact %q does not exist", key.Name)
	}
	return object, err
}

// findCompleteArtifact is findArtifact for an artifact that is to be read.
func (s *dataRelay) findCompleteArtifact(ctx context.Context, key *shardpb.ArtifactKey) (*storedObject, error) {
	object, err := s.findArtifact(ctx, key)
	if err == nil && object.Content == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "the upload of artifact %q is incomplete", key.Name)
	}
	return object, err
}

// changeArtifact runs command, of which only the kind need be set.
func (s *dataRelay) changeArtifact(ctx context.Context, key *shardpb.ArtifactKey, command *ledgerpb.ArtifactCommand, audit *ledgerpb.AuditRecord) (*ledgerpb.Object, error) {
	command.Tenant, command.Name = key.Tenant, key.Name
	shard, err := s.findArtifactShard(ctx, key, command.GetCreate() != nil)
	if err != nil {
		return nil, err
	}
	result, err := s.shards.Execute(ctx, shard, &ledgerpb.Command{Audit: audit, Kind: &ledgerpb.Command_Artifact{Artifact: command}})
	return result.GetObject(), err
}

func newArtifactAudit(ctx context.Context, key *shardpb.ArtifactKey) *ledgerpb.AuditRecord {
	return getCaller(ctx).newAuditRecord(key.Tenant + "/" + key.Name)
}

// convertArtifact converts an artifact's record, whose reserved storage is its size.
func convertArtifact(object *ledgerpb.Object) *umbrav1.Artifact {
	artifact := &umbrav1.Artifact{
		Name: object.Name, SizeBytes: object.ReservedBytes, Sha256: object.Digest, Complete: object.Content != nil, IsDirectory: object.IsDirectory,
		Labels:      ledger.ToLabelMap(object.Labels),
		CreatedAt:   convert.ToTimestamp(object.CreatedAt),
		ExpiresAt:   convert.ToTimestamp(max(object.ExpiresAt, object.PinnedUntil)),
		PinnedUntil: convert.ToTimestamp(object.PinnedUntil),
		OriginCell:  ledger.GetActiveOrigin(object), OnlyPlatform: object.HomePlatform, Generation: object.Id,
	}
	for _, replica := range object.Replicas {
		if replica.Verified {
			artifact.Holders = append(artifact.Holders, replica.Cell)
		}
	}
	return artifact
}

func (s *artifactService) CreateArtifact(ctx context.Context, request *umbrav1.CreateArtifactRequest) (*umbrav1.CreateArtifactResponse, error) {
	key, err := resolveArtifactKey(ctx, request)
	if err != nil {
		return nil, err
	}
	var checker convert.Checker
	checker.CheckRange("size_bytes", request.SizeBytes, checkpoint.MaxTreeBytes)
	labels := checker.ConvertArtifactLabels("labels", request.Labels)
	if request.OriginCell != "" || request.PlatformOnly {
		checker.CheckIdentifier("origin_cell", request.OriginCell)
	}
	digest, err := hex.DecodeString(request.Sha256)
	if err != nil || len(digest) != sha256.Size {
		checker.Fail("sha256", "is %.80q, expected %d hexadecimal digits", request.Sha256, 2*sha256.Size)
	}
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	create := &ledgerpb.CreateArtifact{
		IsDirectory: request.IsDirectory, SizeBytes: request.SizeBytes, Digest: hex.EncodeToString(digest), Labels: labels,
		OriginCell: request.OriginCell, PlatformOnly: request.PlatformOnly,
	}
	if isDeleted, err := s.isIngestDeleted(ctx, key); err != nil {
		return nil, err
	} else if isDeleted {
		return &umbrav1.CreateArtifactResponse{Artifact: &umbrav1.Artifact{Name: key.Name, SizeBytes: request.SizeBytes, Sha256: create.Digest, Complete: true}}, nil
	}
	object, err := s.changeArtifact(ctx, key, &ledgerpb.ArtifactCommand{CallId: deriveCallID(ctx, key.Name), Kind: &ledgerpb.ArtifactCommand_Create{Create: create}}, newArtifactAudit(ctx, key))
	if err != nil {
		return nil, err
	}
	if object.ReservedBytes != request.SizeBytes {
		return nil, status.Errorf(codes.AlreadyExists, "artifact %q exists with size_bytes=%d", key.Name, object.ReservedBytes)
	}
	return &umbrav1.CreateArtifactResponse{Artifact: convertArtifact(object)}, nil
}

func (s *artifactService) UploadArtifact(ctx context.Context, request *umbrav1.UploadArtifactRequest) (*umbrav1.UploadArtifactResponse, error) {
	key, err := resolveArtifactKey(ctx, request)
	if err != nil {
		return nil, err
	}
	object, err := s.findArtifact(ctx, key)
	if err != nil {
		return nil, err
	}
	var checker convert.Checker
	offset := checker.CheckRange("offset", request.Offset, object.ReservedBytes)
	if maxBytes := min(client.MaxUploadPartBytes, object.ReservedBytes-offset); int64(len(request.Data)) > maxBytes {
		checker.Fail("data", "has %d bytes, expected at most %d", len(request.Data), maxBytes)
	}
	if checker.Err() != nil {
		return nil, checker.Err()
	}
	record, nextOffset := object.Object, object.ReservedBytes
	// While a cell measures the artifact, the upload stays incomplete and its client repeats the call without data.
	if record.Content == nil && (offset < record.ReservedBytes || !s.awaitMeasurement(ctx, object).IsPending) {
		result, err := s.uploadPart(ctx, object, offset, request.Data)
		nextOffset = result.StagedBytes
		if err == nil && result.Tree.Exists() {
			if measurement := s.awaitMeasurement(ctx, object); !measurement.IsPending {
				record, err = s.commitUpload(ctx, key, newCommitCommand(result, measurement))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return &umbrav1.UploadArtifactResponse{NextOffset: nextOffset, Artifact: convertArtifact(record)}, nil
}

// uploadPart sends a part to the first replica that takes it. Every server tries
// the replicas in the same order, so the parts meet on one cell.
func (s *dataRelay) uploadPart(ctx context.Context, object *storedObject, offset int64, data []byte) (checkpoint.UploadResult, error) {
	request := checkpoint.UploadRequest{
		Object: checkpoint.ObjectID(object.Id), Version: checkpoint.ArtifactVersion, Priority: peer.RelayPriority,
		Size: object.ReservedBytes, Offset: offset, Data: data,
	}
	if _, err := hex.Decode(request.SHA256[:], []byte(object.Digest)); err != nil {
		return checkpoint.UploadResult{}, err
	}
	replicas := object.listPeers(func(replica *ledgerpb.Replica) bool { return !replica.Retiring })
	object.sortByLiveness(replicas)
	errs := []error{errors.New("no cell accepts the upload")}
	for index := range replicas {
		request.Chain = slices.Concat(replicas[index:], replicas[:index])
		result, err := s.uploadToChain(ctx, object, request)
		if errors.Is(err, checkpoint.ErrConflict) {
			return result, status.Errorf(codes.InvalidArgument, "data does not match sha256, and was discarded: %v", err)
		}
		if err == nil || errors.Is(err, errChainChanged) {
			return result, err
		}
		errs = append(errs, err)
	}
	return checkpoint.UploadResult{}, convertCellError(ctx, errors.Join(errs...))
}

func newCommitCommand(result checkpoint.UploadResult, measurement checkpoint.Measurement) *ledgerpb.ArtifactCommand {
	commit := &ledgerpb.CommitArtifact{
		Content:       &ledgerpb.Content{Sequence: checkpoint.ArtifactVersion.Sequence, ResultTree: result.Tree.Digest[:], ResultBytes: result.Tree.Bytes},
		UnpackedBytes: measurement.UnpackedBytes, ImageArchitecture: measurement.Architecture,
	}
	for _, receipt := range result.Receipts {
		if receipt.Err == nil {
			commit.Receipts = append(commit.Receipts, &ledgerpb.Receipt{Cell: receipt.Peer, Grant: receipt.Grant})
		}
	}
	return &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_Commit{Commit: commit}}
}

func (s *artifactService) GetArtifact(ctx context.Context, request *umbrav1.GetArtifactRequest) (*umbrav1.GetArtifactResponse, error) {
	key, err := resolveArtifactKey(ctx, request)
	if err != nil {
		return nil, err
	}
	object, err := s.findArtifact(ctx, key)
	if err != nil {
		return nil, err
	}
	return &umbrav1.GetArtifactResponse{Artifact: convertArtifact(object.Object)}, nil
}

func (s *artifactService) ListArtifacts(ctx context.Context, request *umbrav1.ListArtifactsRequest) (*umbrav1.ListArtifactsResponse, error) {
	tenant, err := getCaller(ctx).resolveTenant(request.Tenant)
	if err != nil {
		return nil, err
	}
	query := &shardpb.Query{Kind: &shardpb.Query_Artifacts{Artifacts: tenant}}
	current, err := s.readView(ctx)
	if err != nil {
		return nil, err
	}
	merged, nextPageToken, err := shardclient.MergePages(ctx, s.shards, current.ShardCount, query, request, func(_ uint32, page *shardpb.QueryResult) (entries []shardclient.Keyed[*ledgerpb.Object]) {
		for _, object := range page.Objects {
			entries = append(entries, shardclient.Keyed[*ledgerpb.Object]{Key: object.Name, Item: object})
		}
		return entries
	})
	response := &umbrav1.ListArtifactsResponse{NextPageToken: nextPageToken}
	for _, entry := range merged {
		response.Artifacts = append(response.Artifacts, convertArtifact(entry.Item))
	}
	return response, err
}

func (s *artifactService) ReadArtifact(request *umbrav1.ReadArtifactRequest, stream umbrav1.ArtifactService_ReadArtifactServer) error {
	key, err := resolveArtifactKey(stream.Context(), request)
	if err != nil {
		return err
	}
	return s.relayArtifact(stream.Context(), key, request.Offset, func(data []byte) error {
		return stream.Send(&umbrav1.ReadArtifactResponse{Data: data})
	})
}

// relayArtifact passes an artifact's content from offset to send, which may keep it.
func (s *dataRelay) relayArtifact(ctx context.Context, key *shardpb.ArtifactKey, offset int64, send func([]byte) error) error {
	tree, err := s.openResult(ctx, func() (*storedObject, error) {
		object, err := s.findCompleteArtifact(ctx, key)
		if err != nil {
			return nil, err
		}
		var checker convert.Checker
		checker.CheckRange("offset", offset, object.ReservedBytes)
		return object, checker.Err()
	})
	if err != nil {
		return err
	}
	defer tree.Close()
	return convertCellError(ctx, tree.ReadFile(checkpoint.ArtifactPath, offset, func(data []byte) error { return send(bytes.Clone(data)) }))
}

func (s *artifactService) DeleteArtifact(ctx context.Context, request *umbrav1.DeleteArtifactRequest) (*umbrav1.DeleteArtifactResponse, error) {
	key, err := resolveArtifactKey(ctx, request)
	if err != nil {
		return nil, err
	}
	err = deleteUnusedArtifact(key.Name, func() (bool, error) { return s.releaseUnusedPin(ctx, key) }, func() error {
		command := &ledgerpb.ArtifactCommand{CallId: deriveCallID(ctx, key.Name), ObjectId: request.Generation, Kind: &ledgerpb.ArtifactCommand_Delete{Delete: true}}
		_, err := s.changeArtifact(ctx, key, command, newArtifactAudit(ctx, key))
		return err
	})
	return &umbrav1.DeleteArtifactResponse{}, err
}
