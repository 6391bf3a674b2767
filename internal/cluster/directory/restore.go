package directory

import (
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

const (
	// restoreRevisionGap exceeds the number of changes that a backup can lack. A
	// certificate may carry the revision that issued it, so without the gap a
	// revocation after the restore would miss one that was issued after the backup.
	restoreRevisionGap = 1 << 32
	leadPerChange      = 1 << 12
)

// EditForRestore returns the directory of a cluster that is restored from d. Unless
// servers is empty, it replaces d's servers, and the replicas of those that it omits
// go to the servers that hold the fewest.
func (d Directory) EditForRestore(servers []*directorypb.Server) (Directory, error) {
	edited := d.Edit()
	edited.Revision += restoreRevisionGap
	if len(servers) == 0 {
		return edited, nil
	}
	edited.Servers = nil
	for _, server := range servers {
		if err := edited.AddServer(server.Name, server.Address); err != nil {
			return Directory{}, err
		}
	}
	for _, shard := range edited.Shards {
		kept := slices.DeleteFunc(slices.Clone(shard.Replicas), func(name string) bool { return edited.FindServer(name) == nil })
		shard.Replicas = append(kept, edited.SelectReplicas(len(shard.Replicas)-len(kept), kept...)...)
	}
	return edited, edited.Validate()
}

// WasRestored reports whether d descends from a result of EditForRestore.
func (d Directory) WasRestored() bool { return d.Revision >= restoreRevisionGap }

// MayLackChangesAt reports whether d was restored after changeTime, to the second, from the backup alone or from a surviving
// copy with version 3. That copy's server may have been down. An earlier copy is trusted, because it lacks the times of its moves.
func (d Directory) MayLackChangesAt(changeTime time.Time) bool {
	restoreTime, isKnown := d.RevokedNodes[minGenerationKey]
	return isKnown && changeTime.Unix() <= time.UnixMicro(int64(restoreTime)).Unix()
}

// KeepUntimedAssignments keeps any agent from reverting the assignments that servers without version 3 may have made since backedUp.
// d is being edited for a restore from a surviving copy.
func (d Directory) KeepUntimedAssignments(backedUp Directory, now time.Time) {
	if backedUp.FormatVersion >= timedFormatVersion || d.FormatVersion < timedFormatVersion {
		return
	}
	for platform, owner := range d.Platforms {
		previousOwner, wasKnown := backedUp.Platforms[platform]
		if (!wasKnown || previousOwner != owner) && d.GetAssignmentTime(platform) == backedUp.GetAssignmentTime(platform) {
			d.SetAssignmentTime(platform, now.UnixMilli())
		}
	}
}

// GetAssignmentTime returns the ledger time at which d's assignment of platform is known to have held. It is 0 unless that has changed with version 3, or since a restore.
func (d Directory) GetAssignmentTime(platform string) int64 {
	return int64(d.RevokedNodes[assignmentTimePrefix+platform])
}

// SetAssignmentTime sets the result of GetAssignmentTime in a directory that is being edited.
func (d Directory) SetAssignmentTime(platform string, ledgerTime int64) {
	d.RevokedNodes[assignmentTimePrefix+platform] = uint64(ledgerTime)
}

// SupersedesRegistration reports whether an agent that another shard has served at registeredAt, which may be 0, knows no later assignment of platform than d.
func (d Directory) SupersedesRegistration(platform string, registeredAt int64) bool {
	assignedAt := d.GetAssignmentTime(platform)
	return registeredAt <= assignedAt || assignedAt != 0 && d.WasRestored() && !d.MayLackChangesAt(time.UnixMilli(registeredAt))
}

// IsOwnedElsewhere reports whether platform belongs to another shard than shard.
func (d Directory) IsOwnedElsewhere(platform string, shard uint32) bool {
	owner, isKnown := d.Platforms[platform]
	return isKnown && owner != shard
}

// RaiseGenerations makes the new certificates of d, which is being edited for a restore, outlast every revocation before now.
func (d Directory) RaiseGenerations(now time.Time) {
	d.RevokedNodes[minGenerationKey] = max(d.RevokedNodes[minGenerationKey], uint64(now.UnixMicro()))
}

// RevokeOmittedServers revokes the servers of base that d, which is being edited, lacks.
func (d Directory) RevokeOmittedServers(base Directory, now time.Time) {
	for _, server := range base.Servers {
		if d.FindServer(server.Name) == nil {
			d.RevokeNode(pki.Identity{Role: pki.RoleServer, Name: server.Name}, now)
		}
	}
}

// LeadOlderCopies raises the revision of d, which is being edited for a restore from surviving, by much more than the changes
// that backedUp lacks. A server with an older copy may start first, and its automatic changes must not overtake those revocations.
func (d Directory) LeadOlderCopies(surviving, backedUp Directory) {
	// The limit keeps repeated restores from overflowing the revision. It applies only to the gaps
	// of recoveries and restores, so that each change after them still counts.
	const maxGapCount = 64
	gapCount := min(surviving.Revision/recoveryRevisionGap-backedUp.Revision/recoveryRevisionGap, maxGapCount)
	lead := (gapCount*recoveryRevisionGap + surviving.Revision%recoveryRevisionGap + 1) * leadPerChange
	// The lead skips the last quarter of each multiple of the gap, so that later changes do not wrap the remainder that the next restore uses.
	const maxRemainder = recoveryRevisionGap / 4 * 3
	d.Revision = (d.Revision/recoveryRevisionGap+1+lead/maxRemainder)*recoveryRevisionGap + lead%maxRemainder
}

// InvalidateTokens makes every token invalid in a directory that is being edited for a restore, also those that the backup
// lacks. A token asserts its key's generation, so skipping generations does that, with the same result on every server.
// Another restore of the backup has reached the same generation, so only their time identifies the tokens that followed it.
func (d Directory) InvalidateTokens(now time.Time) {
	const generationGap = 1 << 16
	d.FirstTokenKey, d.RetiringTokenKey = d.findFirstTokenKey(), nil
	d.TokenKeyGeneration += generationGap
	d.RevokedNodes[minTokenIssueTimeKey] = uint64(now.Unix())
}

// MayDifferAmongServers reports whether other copies of d's revision may have other times of the restore,
// because each server has restored its own. storedRevision is the lower revision that shard 0 has.
func (d Directory) MayDifferAmongServers(storedRevision uint64) bool {
	return d.RevokedNodes[minGenerationKey] != 0 && d.Revision-storedRevision > leadPerChange/2
}
