package checkpoint

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestReadSlotsServeWaitersByPriorityAndSkipCancelledOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots readSlots
		for range countWorkers() {
			require.NoError(t, slots.acquire(t.Context(), 9))
		}
		var served []Priority
		cancelledCtx, cancel := context.WithCancel(t.Context())
		for priority, ctx := range map[Priority]context.Context{3: t.Context(), 0: cancelledCtx, 1: t.Context(), 2: t.Context()} {
			go func() {
				if slots.acquire(ctx, priority) == nil {
					served = append(served, priority)
					slots.release()
				}
			}()
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		slots.release()
		synctest.Wait()
		if expected := []Priority{1, 2, 3}; !slices.Equal(served, expected) || slots.usedCount != countWorkers()-1 {
			t.Errorf("served %v and has %d slots in use, expected %v and %d", served, slots.usedCount, expected, countWorkers()-1)
		}
	})
}
