package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kobalt-orbital/umbra/internal/consensus"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/replication"
	"github.com/kobalt-orbital/umbra/internal/store"
)

// The functions of this file work on the directory of a stopped replica.

// maxUnwrittenBytes bounds the batches that a replay holds in memory.
const maxUnwrittenBytes = 8 << 20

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

// CheckSameLedger returns an error if the stores in directory and archivedDirectory belong to different ledgers.
func CheckSameLedger(fs vfs.FS, directory, archivedDirectory string) error {
	state, err := ReadState(fs, directory)
	if err != nil {
		return err
	}
	archived, err := ReadState(fs, archivedDirectory)
	return cmp.Or(err, checkSameLedger(state, archived))
}

func checkSameLedger(state, archived *ledger.State) error {
	if state.CheckLedgerID(archived.GetLedgerID()) != nil && archived.CheckLedgerID(state.GetLedgerID()) != nil {
		return fmt.Errorf("the replica has ledger_id=%d and the archive ledger_id=%d, so one is of a cluster that was created again with the same keys; "+
			"use this cluster's archive, omit the archive, or move the replica aside", state.GetLedgerID(), archived.GetLedgerID())
	}
	return nil
}

// LacksCommitsOf reports whether the replica in directory lacks the last transaction of the one in committedDirectory, which has only committed ones.
// A higher sequence does not decide that, because a forced recovery also commits the entries that a deposed leader had only proposed.
// It returns an error if the two belong to different ledgers.
func LacksCommitsOf(fs vfs.FS, directory, committedDirectory string) (lacksCommits bool, _ error) {
	committed, err := ReadState(fs, committedDirectory)
	if err != nil || committed.Sequence() == 0 {
		return false, err
	}
	sequence := committed.Sequence()
	err = useStore(fs, directory, func(opened *store.Store) error {
		state, _, err := loadState(opened)
		if err != nil {
			return err
		}
		if err := checkSameLedger(state, committed); err != nil {
			return err
		}
		if lacksCommits = state.Sequence() < sequence; lacksCommits {
			return nil
		}
		transactions, err := opened.ReadFeed(context.Background(), sequence-1)
		switch {
		case err == nil:
			// Two leaders have not issued one sequence in the same millisecond, since an election lies between them.
			lacksCommits = transactions[0].Time != committed.Time()
		case !errors.Is(err, store.ErrCursorExpired):
			return err
		case state.IsReconciling() && state.PredatesRestore(sequence):
			return fmt.Errorf("the replica was already recovered without sequence=%d of the archive, and may have newer commits; move it aside to use the archive", sequence)
		}
		return nil
	})
	return lacksCommits, err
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
		state, position, err := loadState(opened)
		if err != nil {
			return err
		}
		transactions := replication.PlanRestore(state, now, platforms)
		state.RecordLostIDs(transactions[0])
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

// Replay applies batches, which are log entries in their order, to the replica's store. It skips those that the store has.
func Replay(fs vfs.FS, directory string, batches iter.Seq2[[]byte, error]) error {
	return useStore(fs, directory, func(opened *store.Store) error {
		state, position, err := loadState(opened)
		if err != nil {
			return err
		}
		unwrittenBytes := 0
		for data, err := range batches {
			if err != nil {
				return err
			}
			changes, err := replayBatch(state, data)
			if err != nil {
				return fmt.Errorf("replay the batch after sequence=%d: %w", state.Sequence(), err)
			}
			if len(changes) > 0 {
				opened.Append(store.Commit{Position: position, Data: data, Changes: changes})
			}
			if unwrittenBytes += len(data); unwrittenBytes >= maxUnwrittenBytes {
				if err := opened.WaitUntilWritten(context.Background(), state.Sequence()); err != nil {
					return err
				}
				unwrittenBytes = 0
			}
		}
		return nil
	})
}

// replayBatch applies an encoded storepb.Batch, unless state has it.
func replayBatch(state *ledger.State, data []byte) (changes []*ledger.Change, _ error) {
	_, encodedTransactions, err := decodeBatch(data)
	if err != nil {
		return nil, err
	}
	for _, encoded := range encodedTransactions {
		transaction, liveTasks, err := state.DecodeTransaction(encoded, nil)
		if err != nil || transaction.Sequence <= state.Sequence() {
			return nil, err
		}
		state.RestoreSpecs(transaction)
		change, err := state.ApplyCommitted(transaction)
		if err != nil {
			return nil, err
		}
		state.Compact(liveTasks)
		change.Encoded = encoded
		changes = append(changes, change)
	}
	return changes, nil
}

// loadState returns the live records of opened, and the log position for further commits.
func loadState(opened *store.Store) (*ledger.State, consensus.Position, error) {
	state := ledger.NewState()
	position, err := opened.Load(func(records ledger.StoredRecords) { state.LoadStored(records, runConcurrently) })
	if position.Index == 0 {
		// The store is new. Its first entry follows the membership that Bootstrap writes.
		position = consensus.Position{Term: 1, Index: 2}
	}
	return state, position, err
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
