package checkpoint

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestOpenReaderKeepsOnlyThePacksOfItsTree(t *testing.T) {
	const stateBytes = 100_000
	source, store := createSource(t, stateBytes), NewStore(t.TempDir())
	tree := require.Value(store.openTree(testObject, captureState(t, store, source, 1).Version, StateTree))
	for sequence := range 10 {
		writeFileAt(t, filepath.Join(source.directory, "state"), 0, generateBytes(byte(2+sequence), stateBytes))
		require.NoError(t, store.ReleaseBefore(t.Context(), testObject, captureState(t, store, source, uint64(2+sequence)).Version))
	}
	if packBytes := sumPackBytes(t, store); packBytes > stateBytes*21/10 {
		t.Errorf("packs hold %d bytes, expected two versions of %d", packBytes, stateBytes)
	}
	var content bytes.Buffer
	require.NoError(t, tree.readFile(t.Context(), "state", 0, &content))
	if !bytes.Equal(content.Bytes(), generateBytes(1, stateBytes)) {
		t.Error("the content of the released version differs")
	}
	tree.close()
	if packBytes := sumPackBytes(t, store); packBytes > stateBytes*11/10 {
		t.Errorf("packs hold %d bytes after the reader closed, expected one version of %d", packBytes, stateBytes)
	}
}
