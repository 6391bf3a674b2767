// Package seal encrypts tenants' data before it enters the ledger.
//
// Encryption is deterministic, so that a shard recognizes a repeated request
// without any key. Each scope has its own AES-256-GCM key, and the nonce is an
// HMAC of the plaintext. A ciphertext therefore reveals only its length, and
// whether it equals another of the same scope. journal/sealed-values.md has the reasons.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// KeyBytes is the size of a key.
const KeyBytes = 32

// ErrUnknownKey means that the keyring lacks the key, and so is older than the ciphertext.
var ErrUnknownKey = errors.New("the sealing key is unknown")

// Keyring holds every key that a cluster has used, oldest first.
type Keyring [][]byte

// Scope names one field of one task. A ciphertext opens only in the scope in which it was sealed.
type Scope struct{ Tenant, RequestID, Field string }

// GenerateKey returns a new key.
func GenerateKey() []byte {
	key := make([]byte, KeyBytes)
	rand.Read(key)
	return key
}

// Seal encrypts plaintext with the newest key.
func (k Keyring) Seal(scope Scope, plaintext []byte) (*ledgerpb.Ciphertext, error) {
	keyIndex := uint32(max(0, len(k)-1))
	aead, nonceKey, err := k.deriveCipher(keyIndex, scope)
	if err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, nonceKey)
	mac.Write(plaintext)
	nonce := mac.Sum(nil)[:aead.NonceSize():aead.NonceSize()]
	return &ledgerpb.Ciphertext{KeyIndex: keyIndex, Data: aead.Seal(nonce, nonce, plaintext, nil)}, nil
}

// Open is the inverse of Seal.
func (k Keyring) Open(scope Scope, sealed *ledgerpb.Ciphertext) ([]byte, error) {
	aead, _, err := k.deriveCipher(sealed.KeyIndex, scope)
	if err != nil {
		return nil, err
	}
	if len(sealed.Data) < aead.NonceSize() {
		return nil, fmt.Errorf("the ciphertext has %d bytes, expected at least %d", len(sealed.Data), aead.NonceSize())
	}
	return aead.Open(nil, sealed.Data[:aead.NonceSize()], sealed.Data[aead.NonceSize():], nil)
}

func (k Keyring) deriveCipher(keyIndex uint32, scope Scope) (aead cipher.AEAD, nonceKey []byte, err error) {
	if int(keyIndex) >= len(k) {
		return nil, nil, fmt.Errorf("key_index=%d with %d keys: %w", keyIndex, len(k), ErrUnknownKey)
	}
	info := fmt.Sprintf("%d:%s%d:%s%s", len(scope.Tenant), scope.Tenant, len(scope.RequestID), scope.RequestID, scope.Field)
	derived, err := hkdf.Expand(sha256.New, k[keyIndex], info, 2*KeyBytes)
	if err != nil {
		return nil, nil, err
	}
	block, err := aes.NewCipher(derived[:KeyBytes])
	if err != nil {
		return nil, nil, err
	}
	aead, err = cipher.NewGCM(block)
	return aead, derived[KeyBytes:], err
}
