package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// IsQuarantined reports whether the cell is faulty although it sends heartbeats. No invariant
// depends on a quarantine, so a replica that does not know the field applies the same transactions.
func IsQuarantined(cell *ledgerpb.Cell) bool { return cell.GetQuarantine() != nil }

// HasDiskFault reports whether the cell is quarantined until its agent finds that its disk works.
func HasDiskFault(cell *ledgerpb.Cell) bool {
	return IsQuarantined(cell) && cell.Quarantine.ExpiresAt == 0
}
