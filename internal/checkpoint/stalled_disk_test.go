package checkpoint

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestHolderWithStalledDiskEndsAndRefusesPushes(t *testing.T) {
	for stalledIndex := range 2 {
		var isStalled atomic.Bool
		origin, chain := startCell(t, "origin", nil), make([]*testCell, 2)
		chain[1-stalledIndex] = startCell(t, "healthy", nil)
		chain[stalledIndex] = startCell(t, "stalled", nil, withStallTimeout(time.Second), func(config *TransportConfig) {
			// The transfer is admitted, and then makes no progress.
			config.Authorize = func(ctx context.Context, _ Access) (Permit, error) {
				isStalled.Store(true)
				<-ctx.Done()
				return Permit{}, nil
			}
			config.CheckDisk = func() error {
				if isStalled.Load() {
					return errors.New("a sync blocks")
				}
				return nil
			}
		})
		version := captureState(t, origin.store, createSource(t, 1<<20), 1).Version

		first, second := replicate(t, origin, version, chain...), replicate(t, origin, version, chain...)

		requireErrorIs(t, first[stalledIndex].Err, ErrUnreachable)
		if err := second[stalledIndex].Err; err == nil || !strings.Contains(err.Error(), "a sync blocks") {
			t.Errorf("error of the second push = %v, expected the stall", err)
		}
		require.NoError(t, errors.Join(first[1-stalledIndex].Err, second[1-stalledIndex].Err))
	}
}
