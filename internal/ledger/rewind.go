package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// mayRewindTime reports whether the transaction may set the time back. No task may
// hold a reservation, because its part before the present time is no longer checked.
func (s *State) mayRewindTime(transaction *ledgerpb.Transaction) bool {
	if !transaction.RewindsTime {
		return false
	}
	for cell := range s.Cells("") {
		for task := range s.PeekCellTasks(cell) {
			if len(task.Reservation) > 0 || task.Move != nil {
				return false
			}
		}
	}
	return true
}
