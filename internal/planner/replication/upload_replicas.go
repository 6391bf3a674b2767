package replication

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The first replica of an incomplete artifact stages its parts, and then sends the other copies. A server reports the failures of that chain.

func isIncompleteArtifact(object *ledgerpb.Object) bool {
	return object.Name != "" && object.Content == nil
}

// getStagingCell returns the first active replica of an incomplete artifact, or "". It stays first, or the client would send every part again.
func getStagingCell(object *ledgerpb.Object) string {
	if isIncompleteArtifact(object) {
		if holders := listActiveReplicas(object, ""); len(holders) > 0 {
			return holders[0]
		}
	}
	return ""
}

// isIsolatedFromUpload reports whether the replica of an incomplete artifact could neither receive nor send a copy, because its
// crosslink is down. The platform of an origin keeps its replicas, since the content begins there.
func (m *Manager) isIsolatedFromUpload(now int64, object *ledgerpb.Object, replica *ledgerpb.Replica) bool {
	platform := m.FindPlatformOf(replica.Cell)
	return isIncompleteArtifact(object) && object.HomePlatform == "" && platform != nil && platform.IsIsolated(now) &&
		platform != m.FindPlatformOf(ledger.GetActiveOrigin(object))
}
