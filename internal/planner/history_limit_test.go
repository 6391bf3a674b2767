package planner

import "testing"

func TestLedgerTimeAdvancesOnAnIdleShardOnlyWhileATenantIsFull(t *testing.T) {
	s := newTestShard(t, 1, 1)
	for _, isFull := range []bool{false, true} {
		if isFull {
			s.planner.SetFullTenants(map[string]bool{"default": true})
		}
		s.advance(10 * second)
		expectEqual(t, "the last transaction is recent", s.now-s.state.Time() <= second, isFull)
	}
}
