package device

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestAnotherTenantWaitsUntilEveryClaimIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := require.Value(NewPool(Config{StandInCount: 1, PowerWatts: 60}))
		claimHalf := func(tenant string) *Claim {
			spec := &ledgerpb.Spec{Resources: &ledgerpb.DeviceRequest{Thousandths: 500}}
			return require.Value(pool.ClaimDevices(t.Context(), &ledgerpb.Task{Tenant: tenant, DeviceMask: 1, Spec: spec}))
		}
		claims := []*Claim{claimHalf("a"), claimHalf("a")}
		var waiter atomic.Pointer[Claim]
		go func() { waiter.Store(claimHalf("b")) }()

		for index, claim := range claims {
			claim.Release()
			synctest.Wait()
			if hasDevice := waiter.Load() != nil; hasDevice != (index == 1) {
				t.Errorf("after %d releases, the other tenant has the device = %v, expected that only after 2", index+1, hasDevice)
			}
		}
	})
}
