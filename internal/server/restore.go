package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/backup"
	"github.com/kobalt-orbital/umbra/internal/directory"
	"github.com/kobalt-orbital/umbra/internal/pki"
	"github.com/kobalt-orbital/umbra/internal/provision"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// RestoreBackup fills the empty data directory of a stopped server with the
// shards of which it is the first replica. It is the only voter of each until the
// other replicas, which start empty, have caught up. It returns the restored shards,
// and the first replicas of the others, which have no leader until those are restored too.
//
// If name is set, the server also gets new credentials from the backup's secrets.
func RestoreBackup(ctx context.Context, config Config, file *backup.File, name string) (restoredShards []uint32, otherServers []string, err error) {
	if err := provision.RequireEmpty(config.DataDirectory); err != nil {
		return nil, nil, err
	}
	if name != "" {
		if err := restoreCredentials(config.CredentialsDirectory, file.Directory(), name); err != nil {
			return nil, nil, err
		}
	}
	credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
	if err != nil {
		return nil, nil, err
	}
	current, err := directory.Load(config.CredentialsDirectory)
	if err != nil {
		return nil, nil, err
	}
	if !current.DeriveTokenPublicKey().Equal(file.Directory().DeriveTokenPublicKey()) {
		return nil, nil, fmt.Errorf("the backup is of another cluster than the credentials in %s", config.CredentialsDirectory)
	}
	// Each request ID is on the shard that was its home at the time of the backup.
	if restored := current.Edit(); restored.RestoreSlots(file.Directory()) {
		if err := restored.Save(config.CredentialsDirectory); err != nil {
			return nil, nil, err
		}
	}
	for index, layout := range current.Shards {
		if shardID := uint32(index); layout.Replicas[0] == credentials.Identity().Name {
			if err := restoreShard(ctx, config, file, shardID, layout.Replicas[0]); err != nil {
				return nil, nil, fmt.Errorf("shard %d: %w; empty %s before the next attempt", shardID, err, config.DataDirectory)
			}
			restoredShards = append(restoredShards, shardID)
		} else if !slices.Contains(otherServers, layout.Replicas[0]) {
			otherServers = append(otherServers, layout.Replicas[0])
		}
	}
	return restoredShards, otherServers, nil
}

func restoreShard(ctx context.Context, config Config, file *backup.File, shardID uint32, serverName string) error {
	path := directory.JoinShardPath(config.DataDirectory, shardID)
	if shardID >= file.Manifest.ShardCount {
		// The shard was added after the backup.
		return shard.Bootstrap(vfs.Default, path, []string{serverName})
	}
	if err := file.InstallShard(vfs.Default, shardID, path); err != nil {
		return err
	}
	return beginNewHistory(ctx, config, shardID)
}

// beginNewHistory makes the store of a stopped replica, which may lack
// committed transactions, the start of a history with this server as its only voter.
func beginNewHistory(ctx context.Context, config Config, shardID uint32) error {
	dataLock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	err = shard.Rebase(vfs.Default, directory.JoinShardPath(config.DataDirectory, shardID), time.Now().UnixMilli())
	if err := errors.Join(err, dataLock.Close()); err != nil {
		return err
	}
	return forceSoleVoter(ctx, config, shardID)
}

func restoreCredentials(credentialsDirectory string, source directory.Directory, name string) error {
	server := source.FindServer(name)
	if server == nil {
		return fmt.Errorf("the backup has no server %q", name)
	}
	if err := provision.RequireEmpty(credentialsDirectory); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(server.Address)
	bundle, err := source.IssueBundle(pki.Identity{Role: pki.RoleServer, Name: name}, []string{host})
	if err != nil {
		return err
	}
	if _, err := pki.CreateCredentials(credentialsDirectory, bundle); err != nil {
		return err
	}
	return source.Save(credentialsDirectory)
}
