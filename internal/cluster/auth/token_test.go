package auth

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func signTestToken(t *testing.T, key ed25519.PrivateKey, claims *Claims) string {
	token, err := SignToken(key, claims)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

// newTestVerifier knows only generation 0.
func newTestVerifier(key ed25519.PublicKey) *Verifier {
	return NewVerifier(func(generation uint32) ed25519.PublicKey { return map[uint32]ed25519.PublicKey{0: key}[generation] })
}

func TestCachedTokenStillExpires(t *testing.T) {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	now, verifier := time.Now(), newTestVerifier(publicKey)
	token := signTestToken(t, key, NewClaims(RoleTenant, "survey", "survey", now, time.Hour))
	if claims, err := verifier.VerifyToken(token, now); err != nil || claims.Tenant != "survey" || claims.Role != RoleTenant {
		t.Fatalf("claims = %+v, error = %v, expected the tenant survey", claims, err)
	}
	if _, err := verifier.VerifyToken(token, now.Add(time.Hour)); err == nil {
		t.Error("VerifyToken accepted a token at its expiry")
	}
}

func TestVerifyTokenRefusesTokensThatTheClusterDidNotSign(t *testing.T) {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	_, foreignKey, _ := ed25519.GenerateKey(nil)
	operator := NewClaims(RoleOperator, "alice", "", time.Now(), 0)
	foreign := signTestToken(t, foreignKey, operator)
	tenant := signTestToken(t, key, NewClaims(RoleTenant, "survey", "survey", time.Now(), 0))
	unsigned, _ := jwt.NewWithClaims(jwt.SigningMethodNone, operator).SignedString(jwt.UnsafeAllowNoneSignatureType)
	for name, token := range map[string]string{
		"empty":                     "",
		"foreign key":               foreign,
		"unknown generation":        signTestToken(t, key, &Claims{Role: RoleOperator, KeyGeneration: 1}),
		"unsigned":                  unsigned,
		"truncated":                 tenant[:len(tenant)-1],
		"another token's signature": foreign[:strings.LastIndexByte(foreign, '.')] + tenant[strings.LastIndexByte(tenant, '.'):],
	} {
		if claims, err := newTestVerifier(publicKey).VerifyToken(token, time.Now()); err == nil {
			t.Errorf("%s: VerifyToken returned %+v, expected an error", name, claims)
		}
	}
}

func BenchmarkVerifyToken(b *testing.B) {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	token, _ := SignToken(key, NewClaims(RoleTenant, "survey", "survey", time.Now(), 0))
	verifier, now := newTestVerifier(publicKey), time.Now()
	for _, isCached := range []bool{false, true} {
		b.Run(map[bool]string{false: "uncached", true: "cached"}[isCached], func(b *testing.B) {
			for b.Loop() {
				if !isCached {
					verifier.cache.Clear()
				}
				if _, err := verifier.VerifyToken(token, now); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
