package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
	"github.com/kobalt-orbital/umbra/internal/consensus/wal"
)

// Types of the records in the write-ahead log.
const (
	// recordEntry is a raftpb.Entry. It replaces the entries at and after its index.
	recordEntry = iota + 1
	// recordState is a State.
	recordState
	// recordCompaction is a Base. It drops the entries up to that base.
	recordCompaction
	// recordReset is a Base. It drops every entry.
	recordReset
	// recordSnapshotIntent is a Base that the state machine is about to install. If
	// it is the last record, it counts as a recordReset exactly if that succeeded.
	recordSnapshotIntent
)

const (
	logDirectoryName     = "log"
	damagedDirectoryName = "log.damaged"
)

// bootstrapPosition is the base of a new log, and stands for the empty state
// machine. Since it is above zero, a replica without a log always needs a
// snapshot, and so needs no other way to learn its state and membership.
var bootstrapPosition = Position{Index: 1, Term: 1}

// firstGeneration is that of a group whose recovery was never forced.
const firstGeneration = 1

// Bootstrap writes the log of a new group into directory. Call it exactly once for
// each of voters, with the same voters, and never to replace a lost disk. All of
// them take part in the first election.
func Bootstrap(fs vfs.FS, directory string, voters []string) error {
	sorted := slices.Compact(slices.Sorted(slices.Values(voters)))
	if len(voters) == 0 || len(sorted) != len(voters) || sorted[0] == "" {
		return fmt.Errorf("bootstrap %s: voters=%q must be distinct, non-empty names: %w", directory, voters, ErrInvalidMember)
	}
	log, err := wal.Open(fs, fs.PathJoin(directory, logDirectoryName), 0,
		func(uint8, []byte, wal.Location) error { return ErrAlreadyExists })
	if err != nil {
		return fmt.Errorf("bootstrap %s: %w", directory, err)
	}
	membership := &consensuspb.Membership{Generation: firstGeneration, Index: bootstrapPosition.Index, Voters: sorted}
	_, err = log.Append([]wal.Record{
		{Type: recordReset, Payload: &consensuspb.Base{Index: bootstrapPosition.Index, Term: bootstrapPosition.Term, Membership: membership}},
		{Type: recordState, Payload: &consensuspb.State{Term: bootstrapPosition.Term, Commit: bootstrapPosition.Index}},
	})
	return errors.Join(err, log.Close())
}

// replay accumulates the records of a write-ahead log.
type replay struct {
	durable Position
	state   *consensuspb.State
	base    *consensuspb.Base
	intent  *consensuspb.Base
	// entries is consecutive. It may start before base, because a segment is
	// deleted only when all of it is obsolete.
	entries []replayedEntry
}

type replayedEntry struct {
	entry    *raftpb.Entry
	location wal.Location
}

func (r *replay) visitRecord(recordType uint8, payload []byte, location wal.Location) error {
	r.intent = nil
	switch recordType {
	case recordEntry:
		return r.visitEntry(payload, location)
	case recordState:
		r.state = &consensuspb.State{}
		return proto.Unmarshal(payload, r.state)
	case recordCompaction, recordReset:
		if recordType == recordReset {
			r.entries = nil
		}
		r.base = &consensuspb.Base{}
		return proto.Unmarshal(payload, r.base)
	case recordSnapshotIntent:
		r.intent = &consensuspb.Base{}
		return proto.Unmarshal(payload, r.intent)
	default:
		return fmt.Errorf("record %+v has unknown type %d", location, recordType)
	}
}

func (r *replay) visitEntry(payload []byte, location wal.Location) error {
	entry := &raftpb.Entry{}
	if err := proto.Unmarshal(payload, entry); err != nil {
		return err
	}
	if entry.GetIndex() <= r.durable.Index && entry.GetType() == raftpb.EntryNormal {
		entry.Data = nil // never delivered again, so not worth its memory
	}
	for len(r.entries) > 0 && r.entries[len(r.entries)-1].entry.GetIndex() >= entry.GetIndex() {
		r.entries = r.entries[:len(r.entries)-1]
	}
	r.entries = append(r.entries, replayedEntry{entry, location})
	return nil
}

// loadLog fills n.storage and n.state from the disk. A log that is corrupt, or
// that does not contain the state machine's position, is set aside as lost.
func (n *Node) loadLog(durable Position) error {
	fs, directory := n.config.FS, n.config.Directory
	err := n.replayLog(durable)
	if !errors.Is(err, wal.ErrCorrupt) {
		return err
	}
	damaged := fs.PathJoin(directory, damagedDirectoryName)
	n.logger.Error("the log is damaged; the replica will recover from its peers", "error", err, "moved_to", damaged)
	if err := fs.RemoveAll(damaged); err != nil {
		return err
	}
	if err := fs.Rename(fs.PathJoin(directory, logDirectoryName), damaged); err != nil {
		return err
	}
	return n.replayLog(durable)
}

func (n *Node) replayLog(durable Position) error {
	r := &replay{durable: durable, state: &consensuspb.State{LogLost: true}}
	directory := n.config.FS.PathJoin(n.config.Directory, logDirectoryName)
	log, err := wal.Open(n.config.FS, directory, n.config.Limits.SegmentBytes, r.visitRecord)
	if err != nil {
		return err
	}
	isSnapshotInstalled := r.intent != nil && getBasePosition(r.intent) == durable
	if isSnapshotInstalled {
		r.base, r.entries = r.intent, nil
	}
	n.state, n.storage = r.state, &logStorage{log: log, logger: n.logger}
	n.storage.reset(r.base)
	if err := n.indexEntries(r); err != nil {
		return err
	}
	if isSnapshotInstalled {
		return n.writeBase(recordReset)
	}
	return nil
}

// indexEntries moves the replayed entries into n.storage, and positions the replica
// after the entries that the state machine already holds.
func (n *Node) indexEntries(r *replay) error {
	storage := n.storage
	for _, replayed := range r.entries {
		index := replayed.entry.GetIndex()
		if index > storage.getLastIndex()+1 {
			return fmt.Errorf("entries %d to %d are missing: %w", storage.getLastIndex()+1, index-1, wal.ErrCorrupt)
		}
		if index > storage.base.Index {
			storage.appendEntry(replayed.entry, replayed.location)
		}
	}
	if storage.base.Index == 0 {
		n.state.LogLost, n.state.Commit = true, 0
		return nil
	}
	if n.state.Commit > storage.getLastIndex() {
		return fmt.Errorf("committed entries %d to %d are missing: %w", storage.getLastIndex()+1, n.state.Commit, wal.ErrCorrupt)
	}
	durable := r.durable
	if durable.Index == 0 {
		durable = bootstrapPosition
	}
	if durable.Index < storage.base.Index || !storage.hasEntry(durable) {
		return fmt.Errorf("the state machine is at %+v, outside the log from %+v to %+v: %w",
			durable, storage.base, storage.getPosition(storage.getLastIndex()), wal.ErrCorrupt)
	}
	for index := storage.base.Index + 1; index <= durable.Index; index++ {
		storage.recordMembership(storage.getSlot(index).cached)
	}
	storage.evictThrough(durable.Index)
	n.delivered, n.storage.durableIndex = durable, durable.Index
	n.state.Commit = max(n.state.Commit, durable.Index)
	if n.state.Term < storage.base.Term {
		n.state.Term, n.state.Vote = storage.base.Term, 0
	}
	return nil
}

// ErrEmptyReplica is the error of opening a replica without data with ForceRecovery.
var ErrEmptyReplica = errors.New("forced recovery needs a replica that holds data, and this one is empty")

// forceRecovery starts a new generation in which this replica is the only voter.
// If the log is lost, the state machine alone is what survives.
func (n *Node) forceRecovery(durable Position) error {
	storage := n.storage
	if storage.base.Index == 0 {
		if durable.Index == 0 {
			return ErrEmptyReplica
		}
		storage.reset(&consensuspb.Base{Index: durable.Index, Term: durable.Term})
		n.delivered, n.storage.durableIndex = durable, durable.Index
	}
	// The wall time orders recoveries that were forced on different replicas.
	generation := max(storage.memberships[0].GetGeneration()+1, uint64(max(0, n.config.Clock().WallUnixNanoseconds)))
	storage.memberships = []*consensuspb.Membership{{Generation: generation, Index: storage.base.Index, Voters: []string{n.name}}}
	last := storage.getPosition(storage.getLastIndex())
	n.state = &consensuspb.State{Term: max(n.state.Term, last.Term) + 1, Commit: last.Index}
	n.logger.Warn("forced recovery: this replica is now the only voter", "last_index", last.Index)
	return n.writeBase(recordCompaction)
}

// writeBase writes the base and the state synchronously, while the node opens.
func (n *Node) writeBase(recordType uint8) error {
	_, err := n.storage.log.Append([]wal.Record{{Type: recordType, Payload: n.storage.encodeBase()}, n.encodeState()})
	return err
}
