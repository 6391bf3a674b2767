package replication

import (
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// An ingested artifact has its first copy on the cell on which it originates, so it needs no ground link.
// If that cell is in another shard or can take no copy, or has no other way off its platform, its agent uploads it like any client.

// designateOrigin makes the origin of artifact, a mutable record without content, a replica if it can be one.
func (m *Manager) designateOrigin(now int64, artifact *ledgerpb.Object) {
	if cell := m.state.Cell(artifact.OriginCell); cell != nil && CanTakeCopy(now, cell) && !m.needsUpload(now, artifact) {
		if canStore, _ := checkReplicaStorage(now, cell, artifact, nil); canStore {
			m.DesignateReplica(artifact, cell.Record)
		}
	}
}

// needsUpload reports whether an artifact can leave the platform of its origin only through a server: that platform's crosslink
// is down with no planned end, and no ground cell can take a copy. Two other platforms must have crosslinks for the upload.
func (m *Manager) needsUpload(now int64, artifact *ledgerpb.Object) bool {
	origin := m.FindPlatformOf(artifact.OriginCell)
	if origin == nil || artifact.HomePlatform != "" || !origin.IsIsolated(now) || m.hasUsableGroundCell(now) {
		return false
	}
	contactAt := m.getNextCrosslinkContact(now, origin)
	return (contactAt == now || contactAt == timeline.Forever) && m.countLinkedPlatforms(now) >= 2
}

// setOrigin applies the origin of create to artifact, a new record. It returns a refusal, or nil.
func (m *Manager) setOrigin(now int64, artifact *ledgerpb.Object, create *ledgerpb.CreateArtifact) *ledgerpb.Result {
	artifact.OriginCell = create.OriginCell
	if create.PlatformOnly {
		platform := m.FindPlatformOf(create.OriginCell)
		if platform == nil {
			return commit.Refuse(ledgerpb.Refusal_REFUSAL_WRONG_STATE,
				"platform_only needs origin_cell %q in the shard that stores artifact %q; ingest it under another name, or without platform_only", create.OriginCell, artifact.Name)
		}
		artifact.HomePlatform = platform.Name
	}
	m.designateOrigin(now, artifact)
	return nil
}

// reviewOrigin returns old, an artifact, after it has again designated an origin that was unreachable during an
// earlier attempt, or has retired the replicas on the origin's platform for an upload.
func (m *Manager) reviewOrigin(now int64, old *ledgerpb.Object, create *ledgerpb.CreateArtifact) *ledgerpb.Object {
	if old.Content != nil || old.OriginCell == "" || old.OriginCell != create.OriginCell || m.state.IsReconciling() {
		return old
	}
	artifact := proto.CloneOf(old)
	if ledger.GetActiveOrigin(old) == "" {
		m.designateOrigin(now, artifact)
	} else if m.needsUpload(now, old) {
		for _, replica := range artifact.Replicas {
			if m.FindPlatformOf(replica.Cell) == m.FindPlatformOf(old.OriginCell) {
				replica.Retiring, replica.Fetching = true, false
			}
		}
	}
	if ledger.GetActiveOrigin(artifact) != ledger.GetActiveOrigin(old) {
		m.PlanReplicas(now, artifact, nil)
		m.commitObject(now, artifact)
	}
	return m.state.Object(old.Id)
}
