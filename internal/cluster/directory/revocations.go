package directory

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// A restore records some values in RevokedNodes, under keys that name no node.
// The backup may have any format version, and an earlier release refuses a directory with a new field.
const (
	restoreKeyPrefix = "restore/"
	// assignmentTimePrefix precedes a platform. The value is that of GetAssignmentTime.
	assignmentTimePrefix = restoreKeyPrefix + "assignment-time/"
	// minGenerationKey has the time of the last restore, in Unix microseconds. No new certificate has a lower generation.
	minGenerationKey = restoreKeyPrefix + "min-generation"
	// minTokenIssueTimeKey has the time of the last restore without surviving credentials, in Unix seconds. Earlier tokens are void.
	minTokenIssueTimeKey = restoreKeyPrefix + "min-token-issue-time"
)

// IsRevoked reports whether the certificate that asserts identity is revoked.
func (d Directory) IsRevoked(identity pki.Identity) bool {
	return identity.Generation < d.RevokedNodes[identity.String()]
}

// GetGeneration returns the generation of a certificate that admits node now.
func (d Directory) GetGeneration(node pki.Identity) uint64 {
	return max(d.Revision, d.RevokedNodes[minGenerationKey], d.RevokedNodes[node.String()])
}

// RevokeNode voids every certificate of node in a directory that is being edited. Another restore of the same
// backup may have reached any of d's revisions, so in a restored cluster only the clock exceeds its generations.
func (d Directory) RevokeNode(node pki.Identity, now time.Time) {
	generation := max(d.Revision, d.RevokedNodes[minGenerationKey]+1, d.RevokedNodes[node.String()]+1)
	if d.RevokedNodes[minGenerationKey] != 0 || d.Revision > restoreRevisionGap {
		generation = max(generation, uint64(now.UnixMicro()))
	}
	d.RevokedNodes[node.String()] = generation
}

// SignRevocations returns the code that authenticates RevokedNodes to ListLostRevocations.
func (d Directory) SignRevocations() []byte {
	return computeRevocationsMAC(d.Authorities[d.SigningAuthority], d.RevokedNodes)
}

// ListLostRevocations returns the entries of revocations, a node's copy of RevokedNodes, that d lacks.
// It returns none unless mac shows that a server has issued the copy.
func (d Directory) ListLostRevocations(revocations map[string]uint64, mac []byte) map[string]uint64 {
	lost := maps.Clone(revocations)
	maps.DeleteFunc(lost, func(key string, generation uint64) bool {
		return generation <= d.RevokedNodes[key] || strings.HasPrefix(key, restoreKeyPrefix)
	})
	if len(lost) == 0 || !slices.ContainsFunc(d.Authorities, func(authority *directorypb.Authority) bool {
		return hmac.Equal(mac, computeRevocationsMAC(authority, revocations))
	}) {
		return nil
	}
	return lost
}

func computeRevocationsMAC(authority *directorypb.Authority, revocations map[string]uint64) []byte {
	mac := hmac.New(sha256.New, []byte(authority.KeyPem))
	for _, key := range slices.Sorted(maps.Keys(revocations)) {
		mac.Write(fmt.Appendf(nil, "%q %d\n", key, revocations[key]))
	}
	return mac.Sum(nil)
}
