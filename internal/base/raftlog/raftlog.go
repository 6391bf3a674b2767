// Package raftlog holds the types that a replicated log shares with the store of its state machine.
package raftlog

import "io"

// Position identifies a log entry. The zero Position is an empty state machine.
type Position struct {
	Index uint64
	Term  uint64
}

// IsBefore reports whether a log that ends at p is less up to date than one
// that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// MaxEntryBytes is the largest proposal.
const MaxEntryBytes = 64 << 20

// Snapshot is a consistent view of a state machine.
type Snapshot interface {
	// Position returns the last entry that the snapshot includes.
	Position() Position
	io.WriterTo
	io.Closer
}
