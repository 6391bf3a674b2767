package seal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

var testScope = Scope{Tenant: "ab", RequestID: "c", Field: "env"}

func TestCiphertextIsDeterministicAndOpensOnlyInItsScope(t *testing.T) {
	keys, plaintext := Keyring{GenerateKey()}, []byte("API_KEY=value")
	sealed, err := keys.Seal(testScope, plaintext)
	if err != nil || bytes.Contains(sealed.Data, plaintext) {
		t.Fatalf("Seal = %q, %v, expected a ciphertext", sealed.GetData(), err)
	}
	if repeated, _ := keys.Seal(testScope, plaintext); !bytes.Equal(repeated.Data, sealed.Data) {
		t.Errorf("the second ciphertext is %x, expected %x", repeated.Data, sealed.Data)
	}
	rotated := Keyring{keys[0], GenerateKey()}
	if opened, err := rotated.Open(testScope, sealed); err != nil || !bytes.Equal(opened, plaintext) {
		t.Errorf("Open = %q, %v after a rotation, expected %q", opened, err, plaintext)
	}
	for _, other := range []Scope{{"a", "bc", "env"}, {"ab", "d", "env"}, {"ab", "c", "secrets"}} {
		if _, err := keys.Open(other, sealed); err == nil {
			t.Errorf("the ciphertext opens in the scope %v", other)
		}
	}
	newer, _ := rotated.Seal(testScope, plaintext)
	if _, err := keys.Open(testScope, newer); !errors.Is(err, ErrUnknownKey) {
		t.Errorf("error = %v for a newer key, expected ErrUnknownKey", err)
	}
}

func FuzzOpenRefusesForgedCiphertext(f *testing.F) {
	keys := Keyring{GenerateKey()}
	f.Add(uint32(0), []byte{1})
	f.Add(uint32(0), make([]byte, 64))
	f.Fuzz(func(t *testing.T, keyIndex uint32, data []byte) {
		if _, err := keys.Open(testScope, &ledgerpb.Ciphertext{KeyIndex: keyIndex, Data: data}); err == nil {
			t.Errorf("Open accepted %x", data)
		}
	})
}
