package backup

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/durable"
)

// Create replaces the file at path with a complete and verified backup of cluster.
// partialDirectory, which is on the same file system, holds it until then.
func Create(ctx context.Context, cluster *client.Client, path, partialDirectory string) ([]ShardSummary, error) {
	partial, err := renameio.NewPendingFile(path, renameio.WithTempDir(partialDirectory), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return nil, err
	}
	defer func() { _ = partial.Cleanup() }()
	if err := cluster.DownloadBackup(ctx, partial.File); err != nil {
		return nil, err
	}
	summaries, err := Verify(partial.Name())
	if err != nil {
		return nil, err
	}
	return summaries, errors.Join(partial.CloseAtomicallyReplace(), durable.SyncDirectory(filepath.Dir(path)))
}

// Verify is File.Verify for the backup file or archive at path.
func Verify(path string) ([]ShardSummary, error) {
	file, err := Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Verify()
}
