package directory

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
)

func TestMergeForkedCopy(t *testing.T) {
	base := Directory{&directorypb.Directory{
		FormatVersion: FormatVersion, Servers: []*directorypb.Server{{Name: "a"}}, TokenKeySeed: make([]byte, ed25519.SeedSize), SealingKeys: [][]byte{{1}},
		Shards: []*directorypb.Shard{{Replicas: []string{"a"}}},
	}}
	lost, recovered := base.Edit(), base.EditForRecovery(7)
	lost.ReplaceTokenKey()
	lost.RetiringTokenKey, lost.RevokedNodes["agent/x"], lost.RevokedNodes["server/a"] = nil, 1, 1

	merged := recovered.MergeForkedCopy(lost)
	// The next revision arrives before the merge is committed.
	for _, result := range []Directory{merged, recovered.Edit().MergeForkedCopy(merged)} {
		if result.AcceptsTokenKey(0) || len(result.SealingKeys) != 2 || result.RevokedNodes["agent/x"] != 1 || result.RevokedNodes["server/a"] != 0 || !result.HasUncommittedMerge() {
			t.Errorf("result = %v, expected the lost rotation, and the revocation of the agent only", result)
		}
	}
	if result := recovered.MergeForkedCopy(base); result != recovered {
		t.Errorf("result = %v, expected no change from an ancestor", result)
	}
	lost.RaiseGenerations(time.Unix(1, 0))
	if result := recovered.MergeForkedCopy(lost); result != recovered {
		t.Errorf("result = %v, expected no change from a restored copy", result)
	}
}

func TestMergeForkedCopyRevokesRemovedServers(t *testing.T) {
	base := Directory{&directorypb.Directory{
		Servers: []*directorypb.Server{{Name: "a"}, {Name: "replica"}, {Name: "spare"}}, Shards: []*directorypb.Shard{{Replicas: []string{"a", "replica"}}},
	}}
	lost := base.Edit()
	lost.Servers, lost.Shards[0].Replicas = lost.Servers[:1], []string{"a"}
	lost.RevokedNodes["server/replica"], lost.RevokedNodes["server/spare"] = 1, 1

	merged := base.EditForRecovery(7).MergeForkedCopy(lost)

	if merged.RevokedNodes["server/spare"] != 1 {
		t.Errorf("RevokedNodes = %v, expected server/spare", merged.RevokedNodes)
	}
	// The next revision arrives before the merge is committed.
	next := base.EditForRecovery(7).Edit().MergeForkedCopy(merged)
	if removals := next.ListLostRemovals(); len(removals) != 1 || removals["replica"] != 1 {
		t.Errorf("lost removals = %v, expected only that of the replica", removals)
	}
	next.CompleteLostRemoval("replica")
	if next.RevokedNodes["server/replica"] != 1 || len(next.ListLostRemovals()) > 0 {
		t.Errorf("RevokedNodes = %v, expected server/replica and no lost removal", next.RevokedNodes)
	}
}

func TestRestoredCopyLeadsAnOlderOneAfterARevisionGap(t *testing.T) {
	backedUp := Directory{&directorypb.Directory{Revision: 5}}
	restoreFrom := func(surviving Directory) Directory {
		restored := require.Value(surviving.EditForRestore(nil))
		restored.LeadOlderCopies(surviving, backedUp)
		return restored
	}
	for name, addGap := range map[string]func(Directory) Directory{"restore": restoreFrom, "recovery": func(d Directory) Directory { return d.EditForRecovery(7) }} {
		surviving := backedUp
		for gapCount := range 100 {
			afterGap := addGap(surviving)
			for _, newer := range []Directory{afterGap, afterGap.Edit()} {
				if revision, minimum := restoreFrom(newer).Revision, restoreFrom(surviving).Revision+leadPerChange; revision < minimum {
					t.Fatalf("%s %d: revision = %d, expected at least %d", name, gapCount+1, revision, minimum)
				}
				surviving = newer
			}
		}
	}
}

func TestLeadOfASecondRestoreGrowsWithEveryChange(t *testing.T) {
	const backupRevision = 5
	newDirectory := func(revision uint64) Directory { return Directory{&directorypb.Directory{Revision: revision}} }
	restoreRevision := func(revision uint64) uint64 {
		restored := require.Value(newDirectory(revision).EditForRestore(nil))
		restored.LeadOlderCopies(newDirectory(revision), newDirectory(backupRevision))
		return restored.Revision
	}
	// With these, the first restore ends near a multiple of recoveryRevisionGap, or near the skipped revisions.
	for _, changeCount := range []uint64{0, 761, 762, 1017, 1022, 1023} {
		firstRevision := restoreRevision(backupRevision + changeCount)
		for revision := firstRevision; revision < firstRevision+2*leadPerChange; revision++ {
			if older, newer := restoreRevision(revision), restoreRevision(revision+1); newer < older+leadPerChange {
				t.Fatalf("changeCount=%d: revision = %d, expected at least %d", changeCount, newer, older+leadPerChange)
			}
		}
	}
}

func TestRestoreSlotsTakesTheVersionOfAnEqualTable(t *testing.T) {
	base := Directory{&directorypb.Directory{}}
	restored, backedUp := base.Edit(), base.EditForRecovery(7)

	restored.RestoreSlots(backedUp)

	if restored.SlotTableVersion != backedUp.SlotTableVersion {
		t.Errorf("SlotTableVersion = %d, expected %d", restored.SlotTableVersion, backedUp.SlotTableVersion)
	}
}

func TestMergeForkedCopyKeepsTheMoveOfAReplica(t *testing.T) {
	base := Directory{&directorypb.Directory{Servers: []*directorypb.Server{{Name: "a"}, {Name: "b"}}, Shards: []*directorypb.Shard{{Replicas: []string{"a"}}}}}
	lost := base.Edit()
	lost.Shards[0].Replicas = []string{"a", "b"}

	merged := base.EditForRecovery(7).MergeForkedCopy(lost)

	var violation error
	if replicas := merged.Shards[0].Replicas; len(replicas) != 2 {
		violation = fmt.Errorf("replicas = %q, expected a and b", replicas)
	}
	require.ExpectedFailure(t, "recovery-ignores-late-server", violation)
}

func TestCopyOfAnOlderRestoreGainsWhatANewerBackupHas(t *testing.T) {
	older := Directory{&directorypb.Directory{
		Servers: []*directorypb.Server{{Name: "a"}}, TokenKeySeed: make([]byte, ed25519.SeedSize), SealingKeys: [][]byte{{1}}, Shards: []*directorypb.Shard{{Replicas: []string{"a"}}},
	}}
	newer := older.Edit()
	newer.Shards, newer.Platforms["p1"], newer.RevokedTokens["leaked"] = append(newer.Shards, &directorypb.Shard{Replicas: []string{"a"}}), 1, 0
	restored, _ := older.EditForRestore(nil) // It validates only new servers.
	restored.InvalidateTokens(time.Unix(1, 0))

	merged := restored.MergeBackup(newer)

	if _, isRevoked := merged.RevokedTokens["leaked"]; !isRevoked || len(merged.Shards) != 2 || merged.Platforms["p1"] != 1 || merged.AcceptsTokenKey(0) {
		t.Errorf("result = %v, expected the revocation and the shard, and no token that the restore has invalidated", merged)
	}
}
