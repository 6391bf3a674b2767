package checkpoint

import (
	"math"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestLinkLimiterHoldsOnlyItsPeersTransfersOfLowPriority(t *testing.T) {
	limiter := NewLimiter(math.Inf(1))
	limiter.SetMaxPriority(1)
	origin := startCell(t, "origin", nil, func(config *TransportConfig) {
		config.FindLinkLimiter = func(peerName string) *Limiter {
			return map[string]*Limiter{"periodic": limiter, "result": limiter}[peerName]
		}
	})
	version := captureState(t, origin.store, createSource(t, 3<<20), 1).Version
	send := func(target *testCell, priority Priority) error {
		receipts, err := origin.Replicate(t.Context(), testObject, version, []Peer{target.peer}, priority)
		if err != nil {
			return err
		}
		return receipts[0].Err
	}
	periodic, periodicErr := startCell(t, "periodic", nil), make(chan error, 1)
	go func() { periodicErr <- send(periodic, 2) }()
	require.WaitUntil(t, "the periodic copy waits for the link", func() bool {
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		return len(limiter.waiters) > 0
	})

	require.NoError(t, send(startCell(t, "result", nil), 1))
	require.NoError(t, send(startCell(t, "neighbor", nil), 2))

	_, err := periodic.store.GetSnapshot(testObject, version)
	requireErrorIs(t, err, ErrNotFound)
	limiter.SetMaxPriority(2)
	require.NoError(t, <-periodicErr)
}
