package consensus

import (
	"log/slog"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kobalt-orbital/umbra/internal/consensus/consensuspb"
	"github.com/kobalt-orbital/umbra/internal/consensus/wal"
)

// logStorage is the index of the durable log, and Raft's view of it.
//
// An entry stays in memory until TakeEvents has returned it and newer entries have
// pushed it out of the cache. After that only a lagging follower needs it, and it
// is read back from the write-ahead log. Raft would ask for that follower's whole window at
// once, ahead of the other followers' entries on the network, so each tick has a budget for it.
type logStorage struct {
	log    *wal.Log
	logger *slog.Logger
	// initialState and initialMembership are what a new RawNode starts from.
	initialState      *consensuspb.State
	initialMembership *consensuspb.Membership

	base  Position // zero if the log is lost
	slots []slot   // slots[i] is the entry at base.Index+1+i
	// memberships holds the membership at base and those applied since, oldest first.
	memberships []*consensuspb.Membership
	baseBytes   int64  // cumulativeBytes of the entry at base
	evicted     uint64 // entries up to this index have left the cache
	// durableIndex is the last entry that the state machine holds durably.
	durableIndex uint64
	// readBackBytes have been read back since the last tick.
	readBackBytes int64
	// unreadableIndex ends the latest range of entries that could not be read back.
	unreadableIndex atomic.Uint64
	// reportsCompacted makes Term fail for every index; see replaceLostLog.
	reportsCompacted bool
}

type slot struct {
	term     uint64
	location wal.Location
	// cumulativeBytes is the stored size of this entry and all before it.
	cumulativeBytes int64
	cached          *raftpb.Entry
}

func (s *logStorage) reset(base *consensuspb.Base) {
	s.base = getBasePosition(base)
	s.unreadableIndex.Store(0)
	s.slots = nil
	s.baseBytes = 0
	s.evicted = base.GetIndex()
	s.memberships = []*consensuspb.Membership{base.GetMembership()}
}

func getBasePosition(base *consensuspb.Base) Position {
	return Position{Index: base.GetIndex(), Term: base.GetTerm()}
}

func getEntryPosition(entry *raftpb.Entry) Position {
	return Position{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

// appendEntry adds a durable entry, and drops any entries at or after its index.
func (s *logStorage) appendEntry(entry *raftpb.Entry, location wal.Location) {
	keptCount := entry.GetIndex() - s.base.Index - 1
	clear(s.slots[keptCount:])
	s.slots = append(s.slots[:keptCount], slot{
		term:            entry.GetTerm(),
		location:        location,
		cumulativeBytes: s.getBytesThrough(entry.GetIndex()-1) + int64(location.Length),
		cached:          entry,
	})
}

func (s *logStorage) getSlot(index uint64) *slot { return &s.slots[index-s.base.Index-1] }

func (s *logStorage) getLastIndex() uint64 { return s.base.Index + uint64(len(s.slots)) }

func (s *logStorage) getPosition(index uint64) Position {
	if index == s.base.Index {
		return s.base
	}
	return Position{Index: index, Term: s.getSlot(index).term}
}

// hasEntry reports whether the log holds position, or has compacted past its index.
func (s *logStorage) hasEntry(position Position) bool {
	return position.Index < s.base.Index ||
		position.Index <= s.getLastIndex() && s.getPosition(position.Index) == position
}

func (s *logStorage) getBytesThrough(index uint64) int64 {
	index = min(index, s.getLastIndex())
	if index <= s.base.Index {
		return s.baseBytes
	}
	return s.getSlot(index).cumulativeBytes
}

// findTailStart returns the highest index, down to the base, that is followed by
// at least tailBytes of entries.
func (s *logStorage) findTailStart(tailBytes int64) uint64 {
	limit := s.getBytesThrough(s.getLastIndex()) - tailBytes
	return s.base.Index + uint64(sort.Search(len(s.slots), func(i int) bool { return s.slots[i].cumulativeBytes > limit }))
}

func (s *logStorage) evictThrough(index uint64) {
	s.evicted = max(s.evicted, s.base.Index)
	for ; s.evicted < index; s.evicted++ {
		s.getSlot(s.evicted + 1).cached = nil
	}
}

// compactThrough makes index the base. It returns the new base, and the first
// segment that still holds a needed entry.
func (s *logStorage) compactThrough(index uint64) (base *consensuspb.Base, firstSegment uint64) {
	position, droppedCount := s.getPosition(index), index-s.base.Index
	firstSegment = s.getSlot(index).location.Segment
	s.baseBytes = s.getBytesThrough(index)
	s.base, s.slots = position, slices.Clone(s.slots[droppedCount:])
	s.memberships = s.memberships[s.findMembership(index):]
	return s.encodeBase(), firstSegment
}

func (s *logStorage) encodeBase() *consensuspb.Base {
	return &consensuspb.Base{Index: s.base.Index, Term: s.base.Term, Membership: s.memberships[0]}
}

// findMembership returns the offset in memberships of the one in force at index.
func (s *logStorage) findMembership(index uint64) int {
	offset := len(s.memberships) - 1
	for offset > 0 && s.memberships[offset].GetIndex() > index {
		offset--
	}
	return offset
}

// InitialState implements raft.Storage.
func (s *logStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.initialState
	hardState := &raftpb.HardState{Term: new(state.GetTerm()), Vote: new(state.GetVote()), Commit: new(state.GetCommit())}
	return hardState, encodeConfState(s.initialMembership), nil
}

// Entries implements raft.Storage. It returns no entries if the first one is not
// cached and the tick's budget is spent. Raft then sends an empty append or none,
// as it does for a full window, and asks again at the next proposal or heartbeat.
// Every other caller in Raft panics without entries, but reads only those after its
// applied index, which are always cached.
func (s *logStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	limit := s.getBytesThrough(low-1) + int64(min(maxBytes, math.MaxInt64/2))
	if low <= s.evicted {
		return s.makePlaceholders(low, high, limit)
	}
	var entries []*raftpb.Entry
	for index := low; index < high && (index == low || s.getBytesThrough(index) <= limit); index++ {
		entries = append(entries, s.getSlot(index).cached)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s *logStorage) Term(index uint64) (uint64, error) {
	if index < s.base.Index || s.reportsCompacted {
		return 0, raft.ErrCompacted
	}
	if index > s.getLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return s.getPosition(index).Term, nil
}

// LastIndex implements raft.Storage.
func (s *logStorage) LastIndex() (uint64, error) { return s.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (s *logStorage) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }

// Snapshot implements raft.Storage. Node.BeginSnapshot describes the snapshot that is really
// sent. The result is a lower bound on its position, after which the leader keeps its log.
func (s *logStorage) Snapshot() (*raftpb.Snapshot, error) {
	position := s.getPosition(max(s.base.Index, s.durableIndex))
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(position.Index), Term: new(position.Term)}}, nil
}
