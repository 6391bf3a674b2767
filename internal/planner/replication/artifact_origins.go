package replication

import (
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/commit"
)

// An ingested artifact has its first copy on the cell on which it originates, so it needs no ground link.
// If that cell is in another shard or can take no copy, its agent uploads it like any client.

// designateOrigin makes the origin of artifact, a mutable record without content, a replica if it can be one.
func (m *Manager) designateOrigin(now int64, artifact *ledgerpb.Object) {
	if cell := m.state.Cell(artifact.OriginCell); cell != nil && CanTakeCopy(now, cell) {
		if canStore, _ := checkReplicaStorage(now, cell, artifact, nil); canStore {
			m.DesignateReplica(artifact, cell.Record)
		}
	}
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

// restoreOrigin returns old, an artifact, after it has again designated an origin that was unreachable during an earlier attempt.
func (m *Manager) restoreOrigin(now int64, old *ledgerpb.Object, create *ledgerpb.CreateArtifact) *ledgerpb.Object {
	if old.Content != nil || old.OriginCell == "" || old.OriginCell != create.OriginCell || ledger.GetActiveOrigin(old) != "" || m.state.IsReconciling() {
		return old
	}
	artifact := proto.CloneOf(old)
	if m.designateOrigin(now, artifact); ledger.GetActiveOrigin(artifact) != "" {
		m.PlanReplicas(now, artifact, nil)
		m.commitObject(now, artifact)
	}
	return m.state.Object(old.Id)
}
