package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/agent/spool"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// An agent repeats an ingest from its creation until it learns of its commit, which can take an orbit. The
// commit is therefore recorded as a call, so that a repetition does not undo the artifact's deletion.

// deriveIngestCallID returns the call ID of the commit of the ingest that ctx belongs to, or 0 if it belongs to none.
func deriveIngestCallID(ctx context.Context, key *shardpb.ArtifactKey) uint64 {
	ingestID := cmp.Or(metadata.ValueFromIncomingContext(ctx, spool.IngestIDHeader)...)
	if ingestID == "" {
		return 0
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", ingestID, key.Name))
	return max(1, binary.BigEndian.Uint64(digest[:]))
}

// commitUpload runs command, a commit, and returns the artifact.
func (s *dataRelay) commitUpload(ctx context.Context, key *shardpb.ArtifactKey, command *ledgerpb.ArtifactCommand) (*ledgerpb.Object, error) {
	command.CallId = deriveIngestCallID(ctx, key)
	object, err := s.changeArtifact(ctx, key, command, nil)
	if object == nil && err == nil {
		// The ingest has committed before. It may now replace an artifact that has lost every copy since.
		return s.changeArtifact(ctx, key, &ledgerpb.ArtifactCommand{Kind: command.Kind}, nil)
	}
	return object, err
}

// isIngestDeleted reports whether the ingest that ctx belongs to has committed an artifact that no longer exists.
func (s *dataRelay) isIngestDeleted(ctx context.Context, key *shardpb.ArtifactKey) (bool, error) {
	callID := deriveIngestCallID(ctx, key)
	if callID == 0 {
		return false, nil
	}
	// No artifact has this generation, so only the record of the call can make the command succeed.
	probe := &ledgerpb.ArtifactCommand{CallId: callID, ObjectId: math.MaxUint64, Kind: &ledgerpb.ArtifactCommand_Commit{Commit: &ledgerpb.CommitArtifact{}}}
	_, err := s.changeArtifact(ctx, key, probe, nil)
	isCommitted := err == nil
	if isCommitted {
		_, err = s.findArtifact(ctx, key)
	}
	if status.Code(err) == codes.NotFound {
		return isCommitted, nil
	}
	return false, err
}
