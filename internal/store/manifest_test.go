package store

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestManifestWithoutItsLastSequenceNumberIsDamage(t *testing.T) {
	config := Config{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "store")}
	f := openFixture(t, config)
	f.putTask("a", "task", pending)
	f.close()
	// The MANIFEST of a reopened store has the tables in its first record, and the sequence number in its second.
	openFixture(t, config).close()
	path := slices.Max(require.Value(filepath.Glob(filepath.Join(config.Directory, "MANIFEST-*"))))
	content := require.Value(os.ReadFile(path))
	// A record begins with a checksum of 4 bytes, a length of 2 and a type of 1.
	content[7+binary.LittleEndian.Uint16(content[4:])] ^= 0xff
	require.NoError(t, os.WriteFile(path, content, 0o600))

	openFixture(t, config)

	if _, err := os.Stat(config.Directory + ".damaged"); err != nil {
		t.Errorf("the store was not set aside: %v", err)
	}
}
