package replication

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The first replica of an incomplete artifact stages its parts, and then sends the other copies. A server reports the failures of that chain.

const (
	// minCrosslinkWait is the milliseconds of a planned crosslink gap for which an upload of any size keeps its staging cell.
	minCrosslinkWait = 60_000
	// assumedUplinkRate is the bits per second of a ground link without a planned rate.
	assumedUplinkRate = 8_000_000
)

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
// crosslink is down. The platform of an origin keeps its replicas, since the content begins there. So does that of senderCell
// unless a copy has just failed or a gap is planned: its isolation may stem from an outage that has ended.
func (m *Manager) isIsolatedFromUpload(now int64, object *ledgerpb.Object, replica *ledgerpb.Replica, senderCell string, hasCopyFailed bool) bool {
	platform := m.FindPlatformOf(replica.Cell)
	return isIncompleteArtifact(object) && object.HomePlatform == "" && platform != nil && platform.IsIsolated(now) &&
		platform != m.FindPlatformOf(ledger.GetActiveOrigin(object)) &&
		(hasCopyFailed || platform != m.FindPlatformOf(senderCell) || m.getNextCrosslinkContact(now, platform) > now)
}

func (m *Manager) getNextCrosslinkContact(now int64, platform *Platform) int64 {
	return ledger.FindNextContact(m.state.LinkPlan(platform.Name).GetCrosslink(), now)
}

// isUpload reports whether object is an incomplete artifact whose parts arrive over a ground link.
func isUpload(object *ledgerpb.Object) bool {
	return isIncompleteArtifact(object) && object.HomePlatform == "" && ledger.GetActiveOrigin(object) == ""
}

// mayReceiveOutOfContact reports whether the replica of an upload lacks only its platform's ground link. The
// copy uses the crosslink, so the replica stays until that copy fails.
func (m *Manager) mayReceiveOutOfContact(object *ledgerpb.Object, replica *ledgerpb.Replica) bool {
	platform := m.FindPlatformOf(replica.Cell)
	return isUpload(object) && platform != nil && platform.isSilent()
}

// awaitsCrosslink reports whether an upload keeps its replicas although senderCell, which has the parts, is in a planned gap of
// its crosslink. It does if the gap ends before the parts could be sent again, or if no two other platforms have a crosslink.
// The gap does not explain the failure of a failedCell on the same platform.
func (m *Manager) awaitsCrosslink(now int64, object *ledgerpb.Object, senderCell, failedCell string) bool {
	platform := m.FindPlatformOf(senderCell)
	if !isUpload(object) || platform == nil || platform == m.FindPlatformOf(failedCell) {
		return false
	}
	gapEnd := m.getNextCrosslinkContact(now, platform)
	if gapEnd == now {
		return false
	}
	rate := ledger.FindLinkRate(m.state.LinkPlan(platform.Name).GetGroundLink(), now)
	if rate == 0 || rate == ledger.UnplannedRate {
		rate = assumedUplinkRate
	}
	return m.countLinkedPlatforms(now) < 2 || gapEnd-now <= max(minCrosslinkWait, object.ReservedBytes/max(1, rate/8000))
}

func (m *Manager) countLinkedPlatforms(now int64) (count int) {
	for _, platform := range m.platforms {
		if !platform.IsIsolated(now) {
			count++
		}
	}
	return count
}
