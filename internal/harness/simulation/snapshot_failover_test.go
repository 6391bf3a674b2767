package simulation

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// In these seeds, the only remaining follower lacks entries that the new leader has compacted.
func TestSnapshotOnSlowDisksDelaysNoFailover(t *testing.T) {
	t.Parallel()
	var violation error
	for _, seed := range []uint64{272, 1658, 2714} {
		c, crashed := crashLeaderOnSlowDisks(t, seed, 3)
		crashedAt := c.Now()

		c.waitForSuccessor(2*slowElectionTimeout, crashed)

		if elapsed := c.Now() - crashedAt; elapsed > slowElectionTimeout {
			violation = errors.Join(violation, fmt.Errorf("seed %d has a ready leader after %v, expected at most %v", seed, elapsed, slowElectionTimeout))
		}
	}
	require.ExpectedFailure(t, "slow-disks-delay-election", violation)
}
