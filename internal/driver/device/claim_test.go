package device

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestSharedDeviceIsMeasuredOnlyOnceItsLastJobHasDrained(t *testing.T) {
	for name, stop := range map[string]func(*Claim){
		"suspension": func(c *Claim) { c.SetRunning(false, func(error) {}) },
		"exit":       (*Claim).Release,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := require.Value(NewPool(Config{StandInCount: 1, PowerWatts: 60, MeterCommand: "echo 60"}))
				task := &ledgerpb.Task{DeviceMask: 1, Spec: &ledgerpb.Spec{Resources: &ledgerpb.DeviceRequest{Thousandths: 500}}}
				first, second := require.Value(pool.ClaimDevices(t.Context(), task)), require.Value(pool.ClaimDevices(t.Context(), task))
				endTimes := make(chan time.Time)
				first.SetRunning(true, nil)
				second.SetRunning(true, nil)
				first.SetRunning(false, func(error) { endTimes <- time.Now() })
				time.Sleep(2*drainTimeout - time.Millisecond)

				stoppedAt := time.Now()
				stop(second)

				if delay := (<-endTimes).Sub(stoppedAt); delay != drainTimeout {
					t.Errorf("the first job was ended %v after the stop of the second, expected %v", delay, drainTimeout)
				}
			})
		})
	}
}
