package directory

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
)

func TestMergeForkedCopy(t *testing.T) {
	base := Directory{&directorypb.Directory{
		FormatVersion: FormatVersion, Servers: []*directorypb.Server{{Name: "a"}}, TokenKeySeed: make([]byte, ed25519.SeedSize), SealingKeys: [][]byte{{1}},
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
