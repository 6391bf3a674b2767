package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// LostIDsPrefix precedes the first sequence after a restore. The value has the last sequence before it, its time, and the
// ids of the artifacts that were incomplete, as big-endian 64-bit numbers.
const LostIDsPrefix = "restore/lost-ids/"

// maxLostUploads bounds those artifacts, of which a restore records the newest.
const maxLostUploads = 4096

// LostIDs are the ids that a history may have issued which the ledger lacks. An id is the sequence of the transaction that creates its record.
// The absence of such a record is no decision, so a cell keeps the data, for a later restore from a newer source.
type LostIDs struct {
	First, Last uint64
	// KeptUntil is a ledger time.
	KeptUntil int64
}

// RecordLostIDs adds the ids between the state's sequence and transaction, the first of a restore, to the result of ListLostIDs.
// So it does with those of incomplete artifacts, which the lost history may have completed on any cells.
func (s *State) RecordLostIDs(transaction *ledgerpb.Transaction) {
	var uploadIDs []uint64
	for _, object := range s.Objects() {
		if object.Name != "" && object.Content == nil {
			uploadIDs = append(uploadIDs, object.Id)
		}
	}
	slices.Sort(uploadIDs)
	numbers := append([]uint64{s.Sequence(), uint64(transaction.Time)}, uploadIDs[max(0, len(uploadIDs)-maxLostUploads):]...)
	value, _ := binary.Append(nil, binary.BigEndian, numbers) // It fails only for a type without a fixed size.
	transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: LostIDsPrefix + strconv.FormatUint(transaction.Sequence, 10), Revision: transaction.Sequence, Value: value})
}

// DecodeLostIDs returns what RecordLostIDs has stored in setting.
func DecodeLostIDs(setting *ledgerpb.Setting) (firstID, lastID uint64, restoreTime int64) {
	return binary.BigEndian.Uint64(setting.Value) + 1, setting.Revision - 1, int64(binary.BigEndian.Uint64(setting.Value[8:]))
}

// ListLostIDs yields the ids that each restore within the retention of objects has recorded.
func (s *State) ListLostIDs() iter.Seq[LostIDs] {
	return func(yield func(LostIDs) bool) {
		for setting := range s.Settings(LostIDsPrefix) {
			if !strings.HasPrefix(setting.Key, LostIDsPrefix) {
				return
			}
			firstID, lastID, restoreTime := DecodeLostIDs(setting)
			lost := LostIDs{firstID, lastID, restoreTime + cmp.Or(s.Policy().GetObjectRetention(), DefaultObjectRetention)}
			if lost.KeptUntil <= s.Time() {
				continue
			}
			if !yield(lost) {
				return
			}
			for encoded := range slices.Chunk(setting.Value[16:], 8) {
				if id := binary.BigEndian.Uint64(encoded); !yield(LostIDs{id, id, lost.KeptUntil}) {
					return
				}
			}
		}
	}
}
