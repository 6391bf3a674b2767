package agentpb

import (
	"bytes"
	"errors"
	"testing"
)

func FuzzByteDelta(f *testing.F) {
	f.Add([]byte{}, []byte("only a literal"))
	f.Add([]byte("a removed field, a kept field"), []byte("a kept field, and a new one"))
	f.Add([]byte("everything is removed"), []byte{})
	f.Fuzz(func(t *testing.T, base, target []byte) {
		if decoded, err := decodeByteDelta(base, encodeByteDelta(base, target)); err != nil || !bytes.Equal(decoded, target) {
			t.Errorf("decoded %q with error %v, expected %q", decoded, err, target)
		}
		_, _ = decodeByteDelta(base, target) // No delta may cause a panic.
	})
}

func TestStepBeyondItsInputIsRefused(t *testing.T) {
	for name, delta := range map[string][]byte{"long literal": {2, 'a'}, "long copy": {0, 5, 0}, "late copy": {0, 4, 1}, "missing offset": {0, 4}} {
		if _, err := decodeByteDelta([]byte("base"), delta); !errors.Is(err, errInvalidDelta) {
			t.Errorf("%s: error = %v, expected errInvalidDelta", name, err)
		}
	}
}
