package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory"
	"github.com/kobalt-orbital/umbra/internal/cluster/directory/directorypb"
	"github.com/kobalt-orbital/umbra/internal/cluster/pki"
	"github.com/kobalt-orbital/umbra/internal/server/backup"
	"github.com/kobalt-orbital/umbra/internal/shard"
)

// RestoreOptions describes what a restore changes besides the ledger.
type RestoreOptions struct {
	// Name, if set, is the server whose lost credentials are issued again from the backup's
	// secrets, or from another server's copy of the directory if its credentials directory has only that.
	Name string
	// Servers, if set, replaces the cluster's servers. Every server must be restored with the same list.
	Servers []*directorypb.Server
	// KeepsTokens is the operator's statement that no token was revoked after the archive's last commit.
	KeepsTokens bool
}

// RestoreBackup fills the empty data directory of a stopped server with the
// shards of which it is the bootstrap server. It is the only voter of each until the
// other replicas, which start empty, have caught up. It returns the restored shards,
// and the bootstrap servers of the others, which have no leader until those are restored too.
func RestoreBackup(ctx context.Context, config Config, file *backup.File, options RestoreOptions) (restoredShards []uint32, otherServers []string, err error) {
	if err := durable.RequireEmpty(config.DataDirectory); err != nil {
		return nil, nil, err
	}
	known, name, hosts, err := readSurvivingCredentials(config.CredentialsDirectory, file, options.Name)
	if err != nil {
		return nil, nil, err
	}
	restored, err := known.EditForRestore(options.Servers)
	if err != nil {
		return nil, nil, err
	}
	now := time.Now()
	restored.RaiseGenerations(now)
	if known == file.Directory() {
		// Any token may have been revoked since the backup. A server with a surviving copy knows which, and replaces this one.
		if !options.KeepsTokens {
			restored.InvalidateTokens(now)
		}
	} else {
		restored.LeadOlderCopies(known, file.Directory())
		restored.KeepUntimedAssignments(file.Directory(), now)
	}
	restored.RevokeOmittedServers(known, now)
	// Each request ID is on the shard that was its home at the time of the backup.
	restored.RestoreSlots(file.Directory())
	bootstrapServers, err := selectBootstrapServers(file.Directory(), restored, options.Servers)
	if err != nil {
		return nil, nil, err
	}
	if err := writeServerCredentials(config.CredentialsDirectory, restored, name, hosts); err != nil {
		return nil, nil, err
	}
	for index, bootstrapServer := range bootstrapServers {
		if shardID := uint32(index); bootstrapServer == name {
			if err := restoreShard(ctx, config, file, shardID); err != nil {
				return nil, nil, fmt.Errorf("shard %d: %w; empty %s before the next attempt", shardID, err, config.DataDirectory)
			}
			restoredShards = append(restoredShards, shardID)
		} else if !slices.Contains(otherServers, bootstrapServer) {
			otherServers = append(otherServers, bootstrapServer)
		}
	}
	return restoredShards, otherServers, nil
}

// readSurvivingCredentials returns the newest directory at hand, and the name and hosts of the server that is restored.
func readSurvivingCredentials(credentialsDirectory string, file *backup.File, lostName string) (known directory.Directory, name string, hosts []string, err error) {
	known, name = file.Directory(), lostName
	if lostName == "" {
		credentials, err := pki.LoadCredentials(credentialsDirectory)
		if err != nil {
			return known, "", nil, err
		}
		name, hosts = credentials.Identity().Name, pki.ListHosts(credentials.Certificate())
	} else if entries, _ := os.ReadDir(credentialsDirectory); len(entries) != 1 || entries[0].Name() != directory.FileName {
		return known, name, nil, durable.RequireEmpty(credentialsDirectory)
	}
	surviving, err := directory.Load(credentialsDirectory)
	if err != nil {
		return known, "", nil, err
	}
	if !surviving.IsSameCluster(known) {
		return known, "", nil, fmt.Errorf("the backup is of another cluster than the credentials in %s", credentialsDirectory)
	}
	if surviving.Revision >= known.Revision {
		known = surviving.MergeBackup(known)
	}
	return known, name, hosts, nil
}

// selectBootstrapServers returns the server that installs each shard of restored. Two
// bootstrap servers would start two histories, and the surviving copies of the directory
// may differ. So the choice depends only on the backup and on servers.
func selectBootstrapServers(backedUp, restored directory.Directory, servers []*directorypb.Server) ([]string, error) {
	agreed, err := backedUp.EditForRestore(servers)
	if err != nil {
		return nil, err
	}
	bootstrapServers := make([]string, len(restored.Shards))
	for index := range bootstrapServers {
		bootstrapServers[index] = agreed.Shards[index%len(agreed.Shards)].Replicas[0]
		if restored.FindServer(bootstrapServers[index]) == nil {
			return nil, fmt.Errorf("server %s has been removed since the backup; name the cluster's servers, the same on each", bootstrapServers[index])
		}
	}
	return bootstrapServers, nil
}

func restoreShard(ctx context.Context, config Config, file *backup.File, shardID uint32) error {
	path := directory.JoinShardPath(config.DataDirectory, shardID)
	if err := cmp.Or(durable.CreateDirectory(path), markRecovery(path)); err != nil {
		return err
	}
	if err := file.InstallShard(vfs.Default, shardID, path); err != nil {
		return err
	}
	return beginNewHistory(ctx, config, shardID)
}

// beginNewHistory makes the store of a stopped replica, which may lack
// committed transactions, the start of a history with this server as its only voter. markerKeys is as in shard.Rebase.
func beginNewHistory(ctx context.Context, config Config, shardID uint32, markerKeys ...string) error {
	known, err := directory.Load(config.CredentialsDirectory)
	if err != nil {
		return err
	}
	platforms := slices.DeleteFunc(slices.Sorted(maps.Keys(known.Platforms)), func(name string) bool { return known.Platforms[name] != shardID })
	path := directory.JoinShardPath(config.DataDirectory, shardID)
	dataLock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	err = shard.Rebase(vfs.Default, path, time.Now().UnixMilli(), platforms, markerKeys...)
	if err := errors.Join(err, dataLock.Close()); err != nil {
		return err
	}
	if err := forceSoleVoter(ctx, config, shardID); err != nil {
		return err
	}
	return unmarkRecovery(path)
}

func writeServerCredentials(credentialsDirectory string, source directory.Directory, name string, hosts []string) error {
	server := source.FindServer(name)
	if server == nil {
		return fmt.Errorf("the restored cluster has no server %q", name)
	}
	if host, _, _ := net.SplitHostPort(server.Address); !slices.Contains(hosts, host) {
		hosts = append(hosts, host)
	}
	bundle, err := source.IssueBundle(pki.Identity{Role: pki.RoleServer, Name: name}, hosts)
	if err != nil {
		return err
	}
	if _, err := pki.CreateCredentials(credentialsDirectory, bundle); err != nil {
		return err
	}
	return source.Save(credentialsDirectory)
}
