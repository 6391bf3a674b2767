package client

import (
	"os"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestSecondDownloadNeitherWaitsForNorDisturbsTheFirst(t *testing.T) {
	directory := t.TempDir()
	root := require.Value(os.OpenRoot(directory))
	defer root.Close()
	digest := require.Value(computeSHA256(strings.NewReader("abcd")))
	firstLock := require.Value(lockDownload(root, "content"))
	first := require.Value(openFileDownload(firstLock, "file", 4, "content"))
	require.NoError(t, first.appendData([]byte("ab")))

	for _, content := range []string{"a", "abcd"} {
		lock := require.Value(lockDownload(root, "content"))
		second := require.Value(openFileDownload(lock, "file", 4, "content"))
		require.NoError(t, second.appendData([]byte(content)))
		if content == "abcd" {
			require.NoError(t, second.finish(digest))
		}
		lock.release()
	}

	require.NoError(t, first.appendData([]byte("cd")))
	require.NoError(t, first.finish(digest))
	firstLock.release()
	if entries := require.Value(os.ReadDir(directory)); len(entries) != 1 || entries[0].Name() != "file" {
		t.Errorf("directory = %v, expected only the file", entries)
	}
}
