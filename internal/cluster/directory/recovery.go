package directory

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// A forced recovery of shard 0 forks the directory: a stopped server may hold revisions that the shard has lost, and issues again.
// Such a copy replaces the shard's until EditForRecovery. Whichever copy is replaced across the fork is merged into the other.
const (
	// recoveryRevisionGap exceeds the number of changes that a replica can lack, and is far below restoreRevisionGap.
	recoveryRevisionGap = 1 << 22
	// forkKey has the ID of the last recovery that precedes the directory's revision.
	forkKey = restoreKeyPrefix + "fork"
	// supersededForkKey has the recoveryID of the last EditForRecovery.
	supersededForkKey = restoreKeyPrefix + "superseded-fork"
	// uncommittedMergeKey exists in a server's copy that has more than shard 0 has stored at its revision.
	uncommittedMergeKey = restoreKeyPrefix + "uncommitted-merge"
	// lostRemovalPrefix precedes the name of a server in ListLostRemovals.
	lostRemovalPrefix = restoreKeyPrefix + "lost-removal/"
)

// MarkFork records, in a directory that is being edited, that it follows the recovery with recoveryID.
func (d Directory) MarkFork(recoveryID uint64) { d.RevokedNodes[forkKey] = recoveryID }

// EditForRecovery returns d with a revision and a slot table version above all that the recovery with recoveryID has lost.
func (d Directory) EditForRecovery(recoveryID uint64) Directory {
	edited := d.Edit()
	edited.Revision += recoveryRevisionGap
	edited.SlotTableVersion += recoveryRevisionGap
	edited.MarkFork(recoveryID)
	edited.RevokedNodes[supersededForkKey] = recoveryID
	return edited
}

// SupersedesRecovery reports whether d descends from a result of EditForRecovery with recoveryID or a later one. It is true for 0.
func (d Directory) SupersedesRecovery(recoveryID uint64) bool {
	return d.RevokedNodes[supersededForkKey] >= recoveryID
}

// HasUncommittedMerge reports whether MergeForkedCopy has added to d what shard 0 may lack.
func (d Directory) HasUncommittedMerge() bool { return d.RevokedNodes[uncommittedMergeKey] != 0 }

// MarkMergeCommitted clears HasUncommittedMerge in a directory that is being edited for a commit.
func (d Directory) MarkMergeCommitted() { delete(d.RevokedNodes, uncommittedMergeKey) }

// MergeForkedCopy returns d, at the same revision, with the revocations, keys and shards that only replaced has.
// It returns d itself unless a forced recovery, and no restore, separates the two.
func (d Directory) MergeForkedCopy(replaced Directory) Directory {
	isForked := d.RevokedNodes[forkKey] != replaced.RevokedNodes[forkKey] || replaced.HasUncommittedMerge()
	if !isForked || d.RevokedNodes[minGenerationKey] != replaced.RevokedNodes[minGenerationKey] {
		return d
	}
	merged := d.Edit()
	merged.mergeRevocations(replaced)
	merged.mergeKeys(replaced)
	merged.mergeShards(replaced)
	if merged.HasSameContent(d) {
		return d
	}
	merged.Revision, merged.RevokedNodes[uncommittedMergeKey] = d.Revision, 1
	return merged
}

// MergeBackup returns d, a surviving copy with at least the revision of backedUp, with the revocations, sealing keys and shards that only
// backedUp has. A restore or a recovery raises the revision, so such a copy may continue an older history than the backup.
func (d Directory) MergeBackup(backedUp Directory) Directory {
	if d.Revision/recoveryRevisionGap == backedUp.Revision/recoveryRevisionGap {
		return d
	}
	merged := d.Edit()
	merged.mergeRevocations(backedUp)
	if len(backedUp.SealingKeys) > len(d.SealingKeys) {
		merged.mergeKeys(backedUp)
	}
	merged.mergeShards(backedUp)
	merged.Revision = d.Revision
	return merged
}

func (d Directory) mergeRevocations(other Directory) {
	maps.Copy(d.RevokedTokens, other.RevokedTokens)
	for node, generation := range other.RevokedNodes {
		// A desired replica whose removal is lost may be a voter again.
		name, isServer := strings.CutPrefix(node, pki.Identity{Role: pki.RoleServer}.String())
		isReplica := isServer && slices.ContainsFunc(d.Shards, func(shard *directorypb.Shard) bool { return slices.Contains(shard.Replicas, name) })
		switch {
		case generation <= d.RevokedNodes[node] || strings.HasPrefix(node, restoreKeyPrefix):
		case !isReplica:
			d.RevokedNodes[node] = generation
		case other.FindServer(name) == nil:
			d.RevokedNodes[lostRemovalPrefix+name] = generation
		}
	}
	for name, generation := range other.ListLostRemovals() {
		if generation > d.RevokedNodes[pki.Identity{Role: pki.RoleServer, Name: name}.String()] {
			d.RevokedNodes[lostRemovalPrefix+name] = generation
		}
	}
}

// ListLostRemovals returns, by name, the generations with which a merged copy has revoked servers that were desired replicas of d.
func (d Directory) ListLostRemovals() map[string]uint64 {
	removals := map[string]uint64{}
	for key, generation := range d.RevokedNodes {
		if name, isRemoval := strings.CutPrefix(key, lostRemovalPrefix); isRemoval {
			removals[name] = generation
		}
	}
	return removals
}

// CompleteLostRemoval applies the revocation of an entry of ListLostRemovals, in a directory that is being edited.
func (d Directory) CompleteLostRemoval(name string) {
	node := pki.Identity{Role: pki.RoleServer, Name: name}.String()
	d.RevokedNodes[node] = max(d.RevokedNodes[node], d.RevokedNodes[lostRemovalPrefix+name])
	delete(d.RevokedNodes, lostRemovalPrefix+name)
}

// mergeKeys repeats the rotations of other, unless d has made its own since the fork.
func (d Directory) mergeKeys(other Directory) {
	keyCount := len(d.SealingKeys)
	if keyCount <= len(other.SealingKeys) && slices.EqualFunc(d.SealingKeys, other.SealingKeys[:keyCount], bytes.Equal) {
		d.SealingKeys, d.FormatVersion = other.SealingKeys, max(d.FormatVersion, other.FormatVersion)
		if other.TokenKeyGeneration > d.TokenKeyGeneration || bytes.Equal(other.TokenKeySeed, d.TokenKeySeed) && len(other.RetiringTokenKey) == 0 {
			d.TokenKeySeed, d.TokenKeyGeneration = other.TokenKeySeed, other.TokenKeyGeneration
			d.RetiringTokenKey, d.FirstTokenKey = other.RetiringTokenKey, other.FirstTokenKey
		}
	}
	if other.AuthorityRevision > d.AuthorityRevision {
		d.Authorities, d.SigningAuthority, d.AuthorityRevision = other.Authorities, other.SigningAuthority, d.Revision
	}
}

// mergeShards adds the shards that only other has, with their servers, platforms and slots, because their data may survive.
func (d Directory) mergeShards(other Directory) {
	shardCount := len(d.Shards)
	if len(other.Shards) <= shardCount {
		return
	}
	for _, shard := range other.Shards[shardCount:] {
		for _, name := range shard.Replicas {
			if d.FindServer(name) == nil && d.AddServer(name, other.FindServer(name).Address) != nil {
				return // Another server has taken the address.
			}
		}
	}
	d.Shards = append(d.Shards, other.Shards[shardCount:]...)
	if !slices.Equal(d.Slots, other.Slots) {
		// A move gives the homes of other the request IDs of d.
		d.Slots, d.PreviousSlots, d.SlotTableVersion = other.Slots, d.Slots, max(d.SlotTableVersion, other.SlotTableVersion)+1
	}
	if len(d.ArtifactShards) == 0 {
		d.ArtifactShards = other.ArtifactShards
	}
	for platform, owner := range other.Platforms {
		if int(owner) >= shardCount {
			d.Platforms[platform] = owner
		}
	}
}
