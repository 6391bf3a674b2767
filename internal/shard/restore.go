package shard

import (
	"errors"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// The functions of this file work on the directory of a stopped replica.

// InstallSnapshot replaces the replica's store with a store snapshot.
func InstallSnapshot(fs vfs.FS, directory string, snapshot io.Reader) error {
	return useStore(fs, directory, func(opened *store.Store) error {
		if err := opened.StageSnapshot(consensus.Position{}, snapshot); err != nil {
			return err
		}
		return opened.InstallSnapshot(consensus.Position{})
	})
}

// ReadState returns the live records of the replica's store.
func ReadState(fs vfs.FS, directory string) (*ledger.State, error) {
	state := ledger.NewState()
	return state, useStore(fs, directory, func(opened *store.Store) error {
		_, err := opened.Load(func(records ledger.StoredRecords) { state.LoadStored(records, runConcurrently) })
		return err
	})
}

// Rebase prepares a store that may lack committed transactions to be the start
// of a new history; see replication.PlanRestore. It erases the log, so the replica
// must next be opened with ForceRecovery. now is in Unix milliseconds, and platforms are those of the shard.
// Each of markerKeys becomes a setting whose revision is the first sequence of the new history.
func Rebase(fs vfs.FS, directory string, now int64, platforms []string, markerKeys ...string) error {
	if err := fs.RemoveAll(fs.PathJoin(directory, logDirectoryName)); err != nil {
		return err
	}
	return useStore(fs, directory, func(opened *store.Store) error {
		state := ledger.NewState()
		position, err := opened.Load(func(records ledger.StoredRecords) { state.LoadStored(records, runConcurrently) })
		if err != nil {
			return err
		}
		if position.Index == 0 {
			// The store is new. Its first entry follows the membership that Bootstrap writes.
			position = consensus.Position{Term: 1, Index: 2}
		}
		transactions := replication.PlanRestore(state, now, platforms)
		for _, key := range markerKeys {
			first := transactions[0]
			first.Settings = append(first.Settings, &ledgerpb.Setting{Key: key, Value: []byte{1}, Revision: first.Sequence})
		}
		for _, transaction := range transactions {
			changes := []*ledger.Change{state.Load(transaction)}
			data, _, err := encodeBatch(position.Term, changes)
			if err != nil {
				return err
			}
			opened.Append(store.Commit{Position: position, Data: data, Changes: changes})
		}
		return nil
	})
}

func useStore(fs vfs.FS, directory string, use func(*store.Store) error) error {
	opened, err := store.Open(store.Config{
		FS: fs, Directory: fs.PathJoin(directory, storeDirectoryName), Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}
