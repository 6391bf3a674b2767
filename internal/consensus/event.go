package consensus

import (
	"errors"
	"io"

	"github.com/kobalt-orbital/umbra/internal/base/raftlog"
)

// GroupID identifies a Raft group among those that share a transport.
type GroupID uint32

// Position identifies a log entry.
type Position = raftlog.Position

var (
	// ErrNotLeader means that the replica is not the ready leader of the given
	// term. It accepts no later proposal in that term either.
	ErrNotLeader = errors.New("replica is not the leader")
	// ErrEntryTooLarge means that a proposal exceeds raftlog.MaxEntryBytes.
	ErrEntryTooLarge = errors.New("entry is too large")
	// ErrUnsafe means that an operation would endanger the quorum now, and may
	// succeed later.
	ErrUnsafe = errors.New("operation would endanger the quorum")
	// ErrInvalidMember means that a server is not in a role that the operation accepts.
	ErrInvalidMember = errors.New("invalid member")
	// ErrAlreadyExists means that a directory already holds a log, or that a
	// group is already open.
	ErrAlreadyExists = errors.New("replica already exists")
	// ErrClosed means that the group or its host was closed.
	ErrClosed = errors.New("replica is closed")
)

// EventKind selects the meaning of an Event.
type EventKind uint8

const (
	// EventEntry delivers the committed entry at Index and Term. Indexes are
	// consecutive and start at 2. Data is empty for the log's own entries, which
	// only advance the applied position. Data must not be modified.
	EventEntry EventKind = iota + 1
	// EventLeadership reports that Leader (empty if unknown) leads Term. Ready
	// means that this replica is that leader, that an entry of Term has been
	// delivered, and that a majority confirms its clock. A replica is ready at
	// most once in a term.
	EventLeadership
	// EventRead reports that the entries delivered so far include every entry
	// that was committed when RequestRead returned ReadID or any lower read ID.
	EventRead
	// EventSnapshot instructs the state machine to replace its whole state,
	// atomically and durably, with the staged snapshot at Index and Term, and
	// then to call ReportSnapshotInstalled. After the loss of the log, Index may
	// be lower than the applied index.
	EventSnapshot
)

// Event is one item of the ordered stream from a replica to its state machine.
type Event struct {
	Kind EventKind
	Position
	Data   []byte
	Leader string
	Ready  bool
	ReadID uint64
}

// SnapshotStore is the state machine's side of a snapshot transfer. A Host calls
// it from its own goroutines, concurrently with the application of entries.
type SnapshotStore interface {
	// OpenSnapshot returns a consistent view of the applied state. The state
	// need not be durable, but must include the last index given to ReportDurable.
	OpenSnapshot() (raftlog.Snapshot, error)
	// StageSnapshot reads what Snapshot.WriteTo wrote, up to io.EOF, into a
	// staging area, and replaces any snapshot staged before. It leaves the live
	// state alone: an EventSnapshot follows if the snapshot is to be installed.
	// Calls do not overlap each other or an installation.
	StageSnapshot(position Position, source io.Reader) error
}
