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

// lostIdentityKey is set if the ledger got its id after the restore of a backup without one, and has the time of that restore.
// Its cells may have stored any earlier id, since the lost period and each other restore of that backup have drawn their own.
const lostIdentityKey = "ledger-id-lost-at"

// GetLedgerID returns the time of the first transaction that a planner has committed with an identity, or 0. A restore keeps it.
// It is negated if that transaction has followed a restore, since a newer backup of the same ledger may have another id.
func (s *State) GetLedgerID() int64 { return s.getTimeSetting(IdentityKey) }

func (s *State) getTimeSetting(key string) int64 {
	time, _ := strconv.ParseInt(string(s.Setting(key).GetValue()), 10, 64) // A missing setting is 0.
	return time
}

// getLastRestoreTime returns 0 if the ledger was never restored.
func (s *State) getLastRestoreTime() int64 {
	report := &umbrav1.RestoreReport{}
	_ = proto.Unmarshal(s.Setting(RestoreReportKey).GetValue(), report) // Only the planner writes it.
	return report.RestoreTime.AsTime().UnixMilli()
}

// AssignLedgerID makes transaction give the ledger an id unless it has one. So only the backup of an earlier release, or of an empty ledger, lacks it.
func (s *State) AssignLedgerID(transaction *ledgerpb.Transaction) {
	if s.Setting(IdentityKey) != nil {
		return
	}
	addSetting := func(key string, time int64) {
		transaction.Settings = append(transaction.Settings, &ledgerpb.Setting{Key: key, Value: strconv.AppendInt(nil, time, 10), Revision: transaction.Sequence})
	}
	id := transaction.Time
	if restoreTime := s.getLastRestoreTime(); restoreTime != 0 {
		id = -id
		addSetting(lostIdentityKey, restoreTime)
	}
	addSetting(IdentityKey, id)
}

// CheckLedgerID returns an error unless the data of a cell that has stored cellLedgerID, which may be 0, belongs to this ledger.
func (s *State) CheckLedgerID(cellLedgerID int64) error {
	id := s.GetLedgerID()
	if cellLedgerID == 0 || cellLedgerID == id {
		return nil
	}
	drawnAt := max(cellLedgerID, -cellLedgerID)
	if drawnAt <= s.getTimeSetting(lostIdentityKey) || (id == 0 || cellLedgerID < 0) && drawnAt <= s.getLastRestoreTime() {
		return nil
	}
	return fmt.Errorf("its data belongs to ledger_id=%d, and the shard has ledger_id=%d", cellLedgerID, id)
}
