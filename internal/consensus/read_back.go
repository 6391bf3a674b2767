package consensus

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/consensus/wal"
)

// entriesField is the number of raftpb.Message.Entries.
const entriesField protowire.Number = 7

var errUnreadable = errors.New("log entries are unreadable")

// A placeholder is an entry whose Type points to placeholderType. Its Data is a slice of
// placeholderData, of which Raft's flow control reads only the length.
var (
	placeholderType = raftpb.EntryNormal
	placeholderData [maxAppendBytes]byte
)

// storedEntries are the leading entries of an append that have left the cache.
//
// Raft gets placeholders for them, and the goroutine that encodes the message copies them
// from the write-ahead log. So a follower's catch-up neither makes a commit wait
// for a read, nor fills the leader's heap with the entries in flight.
type storedEntries struct {
	storage   *logStorage
	locations []wal.Location
	lastIndex uint64
}

// makePlaceholders covers evicted entries of one segment from low on, up to the cumulative size limit.
func (s *logStorage) makePlaceholders(low, high uint64, limit int64) (placeholders []*raftpb.Entry, err error) {
	if low <= s.unreadableIndex.Load() {
		// Raft answers ErrCompacted by sending a snapshot, which bypasses the damage.
		return nil, raft.ErrCompacted
	}
	for index := low; index < min(high, s.evicted+1) && s.readBackBytes < maxReadBackBytesPerTick; index++ {
		slot := s.getSlot(index)
		if index > low && slot.cumulativeBytes > limit || slot.location.Segment != s.getSlot(low).location.Segment {
			break
		}
		s.readBackBytes += int64(slot.location.Length)
		placeholders = append(placeholders, &raftpb.Entry{
			Index: new(index), Term: new(slot.term), Type: &placeholderType, Data: placeholderData[:min(slot.location.Length, maxAppendBytes)],
		})
	}
	return placeholders, nil
}

// removePlaceholders returns the entries that the placeholders of message stood for, or nil.
func (s *logStorage) removePlaceholders(message *raftpb.Message) *storedEntries {
	isPlaceholderNext := func() bool { return len(message.Entries) > 0 && message.Entries[0].Type == &placeholderType }
	if !isPlaceholderNext() {
		return nil
	}
	stored := &storedEntries{storage: s}
	for ; isPlaceholderNext(); message.Entries = message.Entries[1:] {
		stored.lastIndex = message.Entries[0].GetIndex()
		stored.locations = append(stored.locations, s.getSlot(stored.lastIndex).location)
	}
	return stored
}

// appendTo encodes the entries as fields of a raftpb.Message. Any goroutine may call it.
func (e *storedEntries) appendTo(buffer []byte) ([]byte, error) {
	if err := e.storage.log.ReadRecords(e.locations, func(_ uint8, payload []byte, _ wal.Location) error {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, entriesField, protowire.BytesType), payload)
		return nil
	}); err != nil {
		e.storage.logger.Error("cannot read back log entries", "last_index", e.lastIndex, "error", err)
		e.storage.unreadableIndex.Store(e.lastIndex)
		return nil, errUnreadable
	}
	return buffer, nil
}

// appendRaft encodes m.Raft with its stored entries. After errUnreadable, drop the message.
func (m Message) appendRaft(buffer []byte) (_ []byte, err error) {
	if m.stored != nil {
		if buffer, err = m.stored.appendTo(buffer); err != nil {
			return nil, err
		}
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, m.Raft)
}

// loadStoredEntries makes messages self-contained, and drops those whose entries are unreadable.
func loadStoredEntries(messages []Message) []Message {
	for index := range messages {
		if message := &messages[index]; message.stored != nil {
			if encoded, err := message.appendRaft(nil); err == nil && proto.Unmarshal(encoded, message.Raft) == nil {
				message.stored = nil
			}
		}
	}
	return slices.DeleteFunc(messages, func(message Message) bool { return message.stored != nil })
}
