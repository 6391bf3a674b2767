package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// LostIDsPrefix precedes the first sequence after a restore. The value has the last sequence before it, and its time, as two big-endian 64-bit numbers.
const LostIDsPrefix = "restore/lost-ids/"

// LostIDs are the ids that a history may have issued which the ledger lacks. An id is the sequence of the transaction that creates its record.
// The absence of such a record is no decision, so a cell keeps the data, for a later restore from a newer source.
type LostIDs struct {
	First, Last uint64
	// KeptUntil is a ledger time.
	KeptUntil int64
}

// RecordLostIDs adds the ids between lastSequence and transaction, the first of a restore, to the result of ListLostIDs.
func RecordLostIDs(transaction *ledgerpb.Transaction, lastSequence uint64) {
	transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{
		Key: LostIDsPrefix + strconv.FormatUint(transaction.Sequence, 10), Revision: transaction.Sequence,
		Value: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, lastSequence), uint64(transaction.Time)),
	})
}

// DecodeLostIDs returns what RecordLostIDs has stored in setting.
func DecodeLostIDs(setting *ledgerpb.Setting) (firstID, lastID uint64, restoreTime int64) {
	return binary.BigEndian.Uint64(setting.Value) + 1, setting.Revision - 1, int64(binary.BigEndian.Uint64(setting.Value[8:]))
}

// ListLostIDs yields the ids that each restore within the retention of objects has skipped.
func (s *State) ListLostIDs() iter.Seq[LostIDs] {
	return func(yield func(LostIDs) bool) {
		for setting := range s.Settings(LostIDsPrefix) {
			if !strings.HasPrefix(setting.Key, LostIDsPrefix) {
				return
			}
			firstID, lastID, restoreTime := DecodeLostIDs(setting)
			lost := LostIDs{firstID, lastID, restoreTime + cmp.Or(s.Policy().GetObjectRetention(), DefaultObjectRetention)}
			if lost.KeptUntil > s.Time() && !yield(lost) {
				return
			}
		}
	}
}
