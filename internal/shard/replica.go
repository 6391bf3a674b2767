// Package shard joins the planner, the ledger, the store and consensus.
package shard

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/consensus"
)

// Config configures one replica of a shard.
type Config struct {
	ID uint32
	// Directory holds the replica's log and store.
	Directory string
	Host      *consensus.Host
	// ForceRecovery is passed to consensus.GroupConfig.
	ForceRecovery bool
	// FS holds the store. The default is vfs.Default.
	FS vfs.FS
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Bootstrap creates a replica of a new shard in directory. Call it once for
// each of voters, with the same voters.
func Bootstrap(fs vfs.FS, directory string, voters []string) error {
	return consensus.Bootstrap(fs, fs.PathJoin(directory, "log"), voters)
}

// Replica is a running replica of a shard.
type Replica struct{ group *consensus.Group }

// Group returns the replica's Raft group, for status and membership changes.
func (r *Replica) Group() *consensus.Group { return r.group }
