package server

import (
	"time"
)

// readLedgerTime estimates the ledger's clock, which a majority vouches for,
// from the last probe and the monotonic clock.
func (s *Server) readLedgerTime() time.Time {
	return time.UnixMilli(s.ledgerClockOffset.Load() + time.Since(s.startedAt).Milliseconds())
}

func (s *Server) recordLedgerTime(unixMilliseconds int64) {
	s.ledgerClockOffset.Store(unixMilliseconds - time.Since(s.startedAt).Milliseconds())
}
