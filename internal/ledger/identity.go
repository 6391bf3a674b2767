package ledger

import (
	"fmt"
	"strconv"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// IdentityKey has the result of GetLedgerID, in decimal. Every ledger issues the same ids, and a cell deletes what its
// schedule omits. So a cell stores the identity of the ledger that its data belongs to, and no other ledger registers it.
const IdentityKey = "ledger-id"

// GetLedgerID returns the time of the first registration that the ledger has committed, or 0. A restore keeps it.
func (s *State) GetLedgerID() int64 {
	id, _ := strconv.ParseInt(string(s.Setting(IdentityKey).GetValue()), 10, 64) // A missing setting is 0.
	return id
}

// AssignLedgerID makes transaction, a registration, give the ledger an id unless it has one.
func (s *State) AssignLedgerID(transaction *ledgerpb.Transaction) {
	if s.GetLedgerID() == 0 {
		transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: IdentityKey, Value: strconv.AppendInt(nil, transaction.Time, 10), Revision: transaction.Sequence})
	}
}

// CheckLedgerID returns an error unless the data of a cell that has stored cellLedgerID, which may be 0, belongs to this ledger.
func (s *State) CheckLedgerID(cellLedgerID int64) error {
	id := s.GetLedgerID()
	if cellLedgerID == 0 || cellLedgerID == id {
		return nil
	}
	// A backup from before the first registration lacks the id, and each of its restores has drawn another.
	report := &umbrav1.RestoreReport{}
	_ = proto.Unmarshal(s.Setting(RestoreReportKey).GetValue(), report) // Only the planner writes it.
	if restoreTime := report.RestoreTime.AsTime().UnixMilli(); cellLedgerID <= restoreTime && (id < cellLedgerID || id >= restoreTime) {
		return nil
	}
	return fmt.Errorf("its data belongs to ledger_id=%d, and the shard has ledger_id=%d", cellLedgerID, id)
}
