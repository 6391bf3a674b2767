package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

func TestPoolHoldsBackOnlyTheAccountThatFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 100
		pool, ctx := NewPool[string](Limits{Capacity: capacity, MinShare: 1, MaxShare: capacity}), t.Context()
		for range capacity / 2 {
			require.NoError(t, pool.Acquire(ctx, "flooding", 1, time.Second))
		}
		cancelledCtx, cancel := context.WithCancel(ctx)
		cancel()
		if late, cancelled := pool.Acquire(ctx, "flooding", 1, time.Second), pool.Acquire(cancelledCtx, "flooding", 1, 0); !errors.Is(late, ErrTimeout) || !errors.Is(cancelled, context.Canceled) {
			t.Errorf("errors = %v and %v, expected a timeout and a cancellation", late, cancelled)
		}

		// Even a pool that is over its capacity admits an account that holds nothing.
		pool.Adjust("flooding", capacity)
		require.NoError(t, pool.Acquire(ctx, "other", 1, time.Second))
		pool.Release("other", 1)

		time.AfterFunc(time.Hour, func() { pool.Release("flooding", capacity+capacity/2) })
		start := time.Now()
		require.NoError(t, pool.Acquire(ctx, "flooding", 7, 0))
		if waited := time.Since(start); waited != time.Hour {
			t.Errorf("the call waited %v, expected the hour until the release", waited)
		}
		pool.Release("flooding", 7)
		if usage := pool.ReadUsage(); usage.Held != 0 || len(pool.byAccount) != 0 {
			t.Errorf("the pool holds %d for %d accounts, expected nothing", usage.Held, len(pool.byAccount))
		}
	})
}

func TestShareStaysWithinItsLimits(t *testing.T) {
	pool := NewPool[int](Limits{Capacity: 100, MinShare: 8, MaxShare: 30})
	for account, expected := range []int{30, 30, 20, 10, 8, 8} {
		held := 0
		for pool.TryAcquire(account, 1) {
			held++
		}
		if held != expected {
			t.Errorf("account %d got %d, expected %d", account, held, expected)
		}
	}
}

func TestThrottleFollowsTheSchedulingDelay(t *testing.T) {
	throttle := NewThrottle(100, 3200)
	for _, phase := range []struct {
		delay       time.Duration
		updateCount int
		expected    int64
	}{{maxSchedulingDelay, 5, 3200}, {2 * maxSchedulingDelay, 1, 2400}, {time.Second, 20, 100}, {0, 1, 200}, {0, 40, 3200}} {
		var capacity int64
		for range phase.updateCount {
			capacity = throttle.applyDelay(phase.delay)
		}
		if capacity != phase.expected {
			t.Errorf("capacity = %d after %d updates with a delay of %v, expected %d", capacity, phase.updateCount, phase.delay, phase.expected)
		}
	}
}
