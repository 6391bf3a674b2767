package simulator

import (
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// AcceptBytes implements backplane.Fleet. The limit is whatever the target's agent has set, and need not fit its heat.
func (s *Simulator) AcceptBytes(sourceCellIndex, targetCellIndex, byteCount int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if limit := s.cells[targetCellIndex].maxReceivedBytes; limit != nil {
		byteCount = max(0, min(byteCount, int(max(0, *limit))-s.transfers.countReceivedBytes(targetCellIndex, now)))
	}
	if byteCount > 0 {
		s.transfers.recordDelivery(cellPair{sourceCellIndex, targetCellIndex}, delivery{now, byteCount})
	}
	return byteCount
}

// findExcessReceptions returns the excess_received_bytes for draws, which have been applied.
func (s *Simulator) findExcessReceptions(session *session, draws []*umbrav1.CellDraw) map[string]int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	excesses, now := map[string]int64{}, time.Now()
	for _, draw := range draws {
		byteCount := int64(s.transfers.countReceivedBytes(session.cellIndexByName[draw.Cell], now))
		if draw.MaxReceivedBytes != nil && byteCount > *draw.MaxReceivedBytes {
			excesses[draw.Cell] = byteCount
		}
	}
	return excesses
}
