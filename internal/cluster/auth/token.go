// Package auth signs and verifies API tokens.
//
// A token is a JWT signed with the cluster's Ed25519 key. Verification needs
// only the public key, so it works on every server while shard 0 is down.
// Revocation is the caller's check, by Claims.ID and Claims.KeyGeneration.
package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
)

// Role is the set of methods that a token may call.
type Role string

const (
	// RoleTenant submits and reads the tasks of Claims.Tenant.
	RoleTenant Role = "tenant"
	// RoleApprover reads every tenant's tasks, and approves or denies them.
	RoleApprover Role = "approver"
	// RolePublisher publishes limits and health.
	RolePublisher Role = "publisher"
	// RoleOperator administers the cluster and acts for any tenant.
	RoleOperator Role = "operator"
	// RoleMonitor reads metrics.
	RoleMonitor Role = "monitor"
	// RoleJoin obtains the certificate of Claims.Join, once.
	RoleJoin Role = "join"
)

// Claims is the content of a token. Subject names its holder in the audit log.
type Claims struct {
	jwt.RegisteredClaims
	Role   Role   `json:"role"`
	Tenant string `json:"tenant,omitempty"`
	Join   *Join  `json:"join,omitempty"`
	// KeyGeneration counts the rotations of the cluster's key before the token was signed.
	KeyGeneration uint32 `json:"key,omitempty"`
}

// Join names the node that a join token admits, and tells it where the cluster is.
type Join struct {
	Identity pki.Identity `json:"identity"`
	// Address is the host:port of a server.
	Address string `json:"address,omitempty"`
	// Hosts are the DNS names and IP addresses to put in the certificate.
	Hosts           []string `json:"hosts,omitempty"`
	ServerAddresses []string `json:"servers"`
	AuthoritiesPEM  string   `json:"authorities"`
	// Revision is the generation that the node would have got when the token was created. It is 0 in a token of an earlier release.
	Revision uint64 `json:"revision,omitempty"`
}

// NewClaims returns the claims of a new token. A zero lifetime never expires.
func NewClaims(role Role, name, tenant string, now time.Time, lifetime time.Duration) *Claims {
	claims := &Claims{Role: role, Tenant: tenant}
	claims.ID = strings.ToLower(rand.Text()[:16])
	claims.Subject = name
	claims.IssuedAt = jwt.NewNumericDate(now)
	if lifetime != 0 {
		claims.ExpiresAt = jwt.NewNumericDate(now.Add(lifetime))
	}
	return claims
}

// SignToken returns the token that asserts claims.
func SignToken(key ed25519.PrivateKey, claims *Claims) (string, error) {
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(key)
}

// ReadUnverifiedClaims returns what a token says about itself, for its own holder.
func ReadUnverifiedClaims(token string) (*Claims, error) {
	claims := &Claims{}
	_, _, err := jwt.NewParser().ParseUnverified(token, claims)
	return claims, err
}

// maxCachedTokens bounds a Verifier's memory at about 300 MB. It is above the
// 300,000 tenants of the largest supported fleet.
const maxCachedTokens = 400_000

// Verifier verifies tokens. It caches the valid ones, because a signature check
// costs more than the rest of a submission. It is safe for concurrent use.
type Verifier struct {
	findKey     func(generation uint32) ed25519.PublicKey
	parser      *jwt.Parser
	cache       sync.Map // token to *Claims
	cachedCount atomic.Int64
}

// NewVerifier returns a verifier. findKey returns the public key of a generation, or nil.
func NewVerifier(findKey func(generation uint32) ed25519.PublicKey) *Verifier {
	return &Verifier{findKey: findKey, parser: jwt.NewParser(
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}),
		jwt.WithStrictDecoding(),
		// VerifyToken checks the expiry itself, on cached tokens too.
		jwt.WithoutClaimsValidation(),
	)}
}

// VerifyToken returns the claims of a token that is authentic and unexpired at
// now. The claims must not be modified.
func (v *Verifier) VerifyToken(token string, now time.Time) (*Claims, error) {
	claims, err := v.verifySignature(token)
	if err != nil {
		return nil, err
	}
	if claims.ExpiresAt != nil && !now.Before(claims.ExpiresAt.Time) {
		return nil, fmt.Errorf("token expired at %s", claims.ExpiresAt.UTC().Format(time.RFC3339))
	}
	return claims, nil
}

func (v *Verifier) verifySignature(token string) (*Claims, error) {
	if cached, ok := v.cache.Load(token); ok {
		return cached.(*Claims), nil
	}
	claims := &Claims{}
	if _, err := v.parser.ParseWithClaims(token, claims, func(*jwt.Token) (any, error) { return v.findKey(claims.KeyGeneration), nil }); err != nil {
		return nil, errors.New("token is malformed, or is not signed with a current key of this cluster")
	}
	if v.cachedCount.Add(1) > maxCachedTokens {
		v.cache.Clear()
		v.cachedCount.Store(1)
	}
	v.cache.Store(token, claims)
	return claims, nil
}

// ExtractBearerToken returns the token in the value of an Authorization header.
func ExtractBearerToken(header string) (string, bool) {
	scheme, token, _ := strings.Cut(header, " ")
	token = strings.TrimSpace(token)
	return token, strings.EqualFold(scheme, "Bearer") && token != ""
}
