package pagestore

import (
	"bytes"
	"crypto/aes"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/crypto/xts"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestEncryptedStoreReusesAndCompactsItsPages(t *testing.T) {
	const pageCount = 600
	source, directory, image := rand.NewChaCha8([32]byte{}), t.TempDir(), make([]byte, pageCount*pageBytes)
	assembled := require.Value(os.Create(directory + ".img"))
	defer assembled.Close()
	for _, round := range []struct{ changedCount, storedCount int64 }{{pageCount, pageCount}, {10, pageCount + 10}, {400, pageCount}} {
		_, _ = source.Read(image[:round.changedCount*pageBytes])
		store := New(directory)
		store.Cipher = require.Value(xts.NewCipher(aes.NewCipher, make([]byte, 64)))

		require.NoError(t, store.Update(bytes.NewReader(image), noLimit))
		require.NoError(t, store.Assemble(assembled))

		var stored []byte
		for name := range listSegments(directory) {
			stored = append(stored, require.Value(os.ReadFile(directory+"/"+name))...)
		}
		isIntact, hasPlaintext := bytes.Equal(require.Value(os.ReadFile(assembled.Name())), image), bytes.Contains(stored, image[len(image)-16:])
		if !isIntact || hasPlaintext || int64(len(stored)) != round.storedCount*pageBytes {
			t.Fatalf("%+v: isIntact = %t, hasPlaintext = %t, with %d stored pages", round, isIntact, hasPlaintext, len(stored)/pageBytes)
		}
	}
}
