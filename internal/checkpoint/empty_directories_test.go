package checkpoint

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// earlierReleaseConn clears Query.lists_empty_directories, which a holder of an earlier release ignores.
type earlierReleaseConn struct{ net.Conn }

func (c earlierReleaseConn) Write(data []byte) (int, error) {
	return c.Conn.Write(bytes.Replace(data, []byte{4 << 3, 1, 5 << 3, 1}, []byte{4 << 3, 1, 5 << 3, 0}, 1))
}

func TestEmptyDirectoriesOfAnEarlierHolderComeFromItsManifest(t *testing.T) {
	holder, reader := startCell(t, "holder", nil), startCell(t, "reader", nil, func(config *TransportConfig) {
		dial := config.Dial
		config.Store, config.Dial = nil, func(ctx context.Context, peer Peer) (net.Conn, error) {
			conn, err := dial(ctx, peer)
			return earlierReleaseConn{conn}, err
		}
	})
	source := createSource(t, 100_000)
	require.NoError(t, os.MkdirAll(filepath.Join(source.directory, "parent", "empty"), 0o755))
	version := require.Value(holder.store.Capture(t.Context(), CaptureRequest{Object: testObject, Version: Version{2, 2}, Result: source, KeepsEmptyDirectories: true})).Version
	tree := require.Value(reader.OpenTree(t.Context(), holder.peer, testObject, version, ResultTree, 0))
	defer tree.Close()
	consumerTree := require.Value(reader.OpenResultByDigest(t.Context(), holder.peer, testObject, version, nil, 0))
	defer consumerTree.Close()

	if paths := require.Value(tree.ListEmptyDirectories()); !slices.Equal(paths, []string{"parent/empty"}) {
		t.Errorf("paths = %q, expected only parent/empty", paths)
	}
	_, err := consumerTree.ListEmptyDirectories()
	requireErrorIs(t, err, ErrNoDirectoryList)
}
