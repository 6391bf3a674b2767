package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// recoveryStagingName is a subdirectory of the data directory. It holds the archive's copy of a shard, and then the replica that this has replaced.
const recoveryStagingName = "recovery-staging"

// RecoverShardWithArchive is RecoverShard from the newer of the server's replica, which may be missing or empty, and the
// shard's copy in file. It also takes the newer directory. The replica may have been down or cut off long before the loss of the others.
func RecoverShardWithArchive(ctx context.Context, config Config, shardID uint32, file *backup.File) (usesArchive bool, err error) {
	stagingPath := filepath.Join(config.DataDirectory, recoveryStagingName)
	archivedPath, path := filepath.Join(stagingPath, "archived"), directory.JoinShardPath(config.DataDirectory, shardID)
	if err := stageArchivedShard(config, shardID, file, archivedPath); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(stagingPath)) }()
	switch err := forceSoleVoter(ctx, config, shardID); {
	case errors.Is(err, errNoReplica) || errors.Is(err, consensus.ErrEmptyReplica):
		usesArchive = true
	case err != nil:
		return false, err
	default:
		if usesArchive, err = shard.LacksCommitsOf(vfs.Default, path, archivedPath); err != nil {
			return false, fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := saveNewerDirectory(config, file.Directory()); err != nil {
		return false, err
	}
	if usesArchive {
		if err := os.Rename(path, filepath.Join(stagingPath, "replaced")); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, err
		}
		if err := errors.Join(os.Rename(archivedPath, path), durable.SyncDirectory(config.DataDirectory)); err != nil {
			return false, err
		}
	}
	return usesArchive, beginNewHistory(ctx, config, shardID, forcedRecoveryKey)
}

// stageArchivedShard installs a shard of file in archivedPath.
func stageArchivedShard(config Config, shardID uint32, file *backup.File, archivedPath string) (err error) {
	credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
	if err != nil {
		return err
	}
	dataLock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dataLock.Close()) }()
	own, err := directory.Load(config.CredentialsDirectory)
	if err != nil {
		return err
	}
	name, archived := credentials.Identity().Name, file.Directory()
	switch {
	case !archived.IsSameCluster(own):
		return fmt.Errorf("the archive is of another cluster than the credentials in %s", config.CredentialsDirectory)
	case shardID >= archived.CountReadyShards():
		return fmt.Errorf("the archive has no shard %d; omit --archive if the shard is newer", shardID)
	case archived.Revision > own.Revision && archived.FindServer(name) == nil:
		return fmt.Errorf("the archive shows that server %s was removed; recover on another server, or restore the archive", name)
	}
	if err := errors.Join(os.RemoveAll(filepath.Dir(archivedPath)), durable.CreateDirectory(archivedPath), markRecovery(archivedPath)); err != nil {
		return err
	}
	if err := file.InstallShard(vfs.Default, shardID, archivedPath); err != nil {
		return errors.Join(fmt.Errorf("shard %d of the archive: %w", shardID, err), os.RemoveAll(filepath.Dir(archivedPath)))
	}
	// A replica cannot rejoin its peers once it is forced, so this refusal comes first.
	path := directory.JoinShardPath(config.DataDirectory, shardID)
	if entries, _ := os.ReadDir(path); len(entries) > 0 { // forceSoleVoter reports an unreadable replica.
		if err := shard.CheckSameLedger(vfs.Default, path, archivedPath); err != nil {
			return errors.Join(fmt.Errorf("%s: %w", path, err), os.RemoveAll(filepath.Dir(archivedPath)))
		}
	}
	return nil
}

// saveNewerDirectory saves archived if the server's copy is older.
func saveNewerDirectory(config Config, archived directory.Directory) error {
	own, err := directory.Load(config.CredentialsDirectory)
	if err != nil || archived.Revision <= own.Revision {
		return err
	}
	return archived.MergeForkedCopy(own).Save(config.CredentialsDirectory)
}
