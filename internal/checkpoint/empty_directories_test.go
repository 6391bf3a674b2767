package checkpoint

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestHolderListsEmptyDirectories(t *testing.T) {
	holder, reader := startCell(t, "holder", nil), startCell(t, "reader", nil, func(config *TransportConfig) {
		config.Store = nil
	})
	source := createSource(t, 100_000)
	require.NoError(t, os.MkdirAll(filepath.Join(source.directory, "parent", "empty"), 0o755))
	version := require.Value(holder.store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: Version{2, 2}, Result: source, KeepsEmptyDirectories: true})).Version
	tree := require.Value(reader.OpenTree(t.Context(), holder.peer, testObject, version, ResultTree, 0))
	defer tree.Close()
	consumerTree := require.Value(reader.OpenResultByDigest(t.Context(), holder.peer, testObject, version, nil, 0))
	defer consumerTree.Close()

	for _, tree := range []*RemoteTree{tree, consumerTree} {
		if paths := require.Value(tree.ListEmptyDirectories()); !slices.Equal(paths, []string{"parent/empty"}) {
			t.Errorf("paths = %q, expected only parent/empty", paths)
		}
	}
}
