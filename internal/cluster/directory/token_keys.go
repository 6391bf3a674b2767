package directory

import (
	"crypto/ed25519"
	"crypto/rand"
	"time"

	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
	"github.com/kobalt-orbital/umbra/internal/cluster/seal"
)

// SignToken returns the token that asserts claims, whose KeyGeneration it sets. It raises IssuedAt to the time of InvalidateTokens, which is from another clock.
func (d Directory) SignToken(claims *auth.Claims) (string, error) {
	claims.KeyGeneration = d.TokenKeyGeneration
	if d.PredatesRestore(claims) {
		claims.IssuedAt.Time = time.Unix(int64(d.RevokedNodes[minTokenIssueTimeKey]), 0)
	}
	return auth.SignToken(ed25519.NewKeyFromSeed(d.TokenKeySeed), claims)
}

// PredatesRestore reports whether claims were issued before the last InvalidateTokens.
func (d Directory) PredatesRestore(claims *auth.Claims) bool {
	return claims.IssuedAt != nil && claims.IssuedAt.Unix() < int64(d.RevokedNodes[minTokenIssueTimeKey])
}

// DeriveTokenPublicKey returns the key that verifies the tokens that are signed now.
func (d Directory) DeriveTokenPublicKey() ed25519.PublicKey {
	return ed25519.NewKeyFromSeed(d.TokenKeySeed).Public().(ed25519.PublicKey)
}

// AcceptsTokenKey reports whether the tokens of a key generation are valid.
func (d Directory) AcceptsTokenKey(generation uint32) bool {
	return generation == d.TokenKeyGeneration || generation+1 == d.TokenKeyGeneration && len(d.RetiringTokenKey) > 0
}

// FindTokenKey returns the key that verifies the tokens of a generation, or nil if those are not valid.
func (d Directory) FindTokenKey(generation uint32) ed25519.PublicKey {
	switch {
	case !d.AcceptsTokenKey(generation):
		return nil
	case generation == d.TokenKeyGeneration:
		return d.DeriveTokenPublicKey()
	default:
		return d.RetiringTokenKey
	}
}

// ReplaceTokenKey generates the next key in a directory that is being edited. The present one becomes RetiringTokenKey.
// Whoever had it had the sealing key too, so new data gets a new one.
func (d Directory) ReplaceTokenKey() {
	d.FirstTokenKey, d.RetiringTokenKey = d.findFirstTokenKey(), d.DeriveTokenPublicKey()
	d.TokenKeyGeneration++
	rand.Read(d.TokenKeySeed)
	if d.needsSealingKeys() {
		d.SealingKeys = append(d.SealingKeys, seal.GenerateKey())
	}
}

// IsSameCluster reports whether other is a revision of the same cluster's directory.
func (d Directory) IsSameCluster(other Directory) bool {
	return d.findFirstTokenKey().Equal(other.findFirstTokenKey())
}

func (d Directory) findFirstTokenKey() ed25519.PublicKey {
	if d.TokenKeyGeneration == 0 {
		return d.DeriveTokenPublicKey()
	}
	return d.FirstTokenKey
}
