package liveness

// minReconnectingCells unreachable cells, if they are also a tenth of the shard,
// are more likely reconnecting than dead.
const minReconnectingCells = 32

// massReconnection follows many cells that lost their sessions together. Those that
// are still silent may be queued behind the others, however few of them remain,
// so their silence is evidence of a failure only once cells have stopped returning.
type massReconnection struct {
	isActive bool
	// peakCount is the most cells that were disconnected, and lowCount the fewest since
	// then. Only a new extreme is progress, so a cell that flaps prolongs nothing.
	peakCount, lowCount int
	progressTime        int64
}

// recordScan takes the result of one scan. The reconnection ends after timeout without progress.
func (m *massReconnection) recordScan(now int64, disconnectedCount int, isMass bool, timeout int64) {
	switch {
	case !m.isActive && !isMass:
	case !m.isActive || disconnectedCount > m.peakCount:
		*m = massReconnection{isActive: true, peakCount: disconnectedCount, lowCount: disconnectedCount, progressTime: now}
	case disconnectedCount < m.lowCount:
		m.lowCount, m.progressTime = disconnectedCount, now
	case now-m.progressTime >= timeout:
		m.isActive = false
	}
}
