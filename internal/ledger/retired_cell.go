package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// NewRetirementMarker returns the setting with which transaction keeps the telemetry of a retired cell for its return.
func NewRetirementMarker(transaction *ledgerpb.Transaction, cell *ledgerpb.Cell) *ledgerpb.Setting {
	value, _ := (&ledgerpb.Cell{Name: cell.Name, Platform: cell.Platform, Telemetry: cell.Telemetry, Limits: cell.Limits}).MarshalVT()
	return &ledgerpb.Setting{Key: GetRetiredCellKey(cell.Name), Value: value, Revision: transaction.Sequence}
}

// NewCellRecord returns the record of a cell that does not exist, and whether it is retired.
// A retired cell has its last publication for that platform, unless an earlier release wrote its marker.
func (s *State) NewCellRecord(name, platform string) (record *ledgerpb.Cell, isRetired bool) {
	marker := s.Setting(GetRetiredCellKey(name))
	record = &ledgerpb.Cell{}
	if marker == nil || record.UnmarshalVT(marker.Value) != nil || record.Platform != platform {
		record = &ledgerpb.Cell{Name: name, Platform: platform}
	}
	return record, marker != nil
}
