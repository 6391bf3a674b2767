package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/kobalt-orbital/umbra/internal/cluster/auth"
)

func TestGateHoldsBackOnlyTheTenantThatFloods(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate submissionGate
		ctx := t.Context()
		flooder, other := &caller{role: roleTenant, claims: &auth.Claims{Tenant: "a"}}, &caller{role: roleTenant, claims: &auth.Claims{Tenant: "b"}}
		for range gateCapacity / 2 {
			requireCode(t, codes.OK, gate.acquire(ctx, flooder, 1, gateTimeout))
		}
		requireCode(t, codes.ResourceExhausted, gate.acquire(ctx, flooder, 1, gateTimeout))
		cancelledCtx, cancel := context.WithCancel(ctx)
		cancel()
		requireCode(t, codes.Canceled, gate.acquire(cancelledCtx, flooder, 1, 0))

		// Even a gate that is over its capacity admits a tenant that holds nothing, and any operator.
		gate.release(flooder, -gateCapacity)
		requireCode(t, codes.OK, gate.acquire(ctx, other, 1, gateTimeout))
		requireCode(t, codes.OK, gate.acquire(ctx, &caller{role: roleOperator}, 1, gateTimeout))
		gate.release(other, 1)

		time.AfterFunc(time.Hour, func() { gate.release(flooder, gateCapacity+gateCapacity/2) })
		start := time.Now()
		requireCode(t, codes.OK, gate.acquire(ctx, flooder, 7, 0))
		if waited := time.Since(start); waited != time.Hour {
			t.Errorf("the call waited %v, expected the hour until the release", waited)
		}
		if gate.release(flooder, 7); gate.heldCount != 0 || len(gate.byTenant) != 0 {
			t.Errorf("the gate holds %d requests of %d tenants, expected none", gate.heldCount, len(gate.byTenant))
		}
	})
}
