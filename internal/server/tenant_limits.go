package server

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kobalt-orbital/umbra/internal/gateway"
)

// One tenant may use only part of a server, so that its flood leaves room for the others.
const (
	// maxTenantCalls bounds its unary calls and streams together.
	maxTenantCalls = maxCallsInFlight / 4
	// maxTenantScans bounds its concurrent ListTasks calls, each of which may read thousands of rows. More wait.
	maxTenantScans = 4
)

var errTenantOverloaded = status.Errorf(codes.ResourceExhausted,
	"the tenant has %d calls and streams in progress on this server; nothing was changed, and the call is safe to retry", maxTenantCalls)

// tenantLimiter counts the calls in progress of each tenant that has any. The zero value is valid.
type tenantLimiter struct {
	mutex    sync.Mutex
	byTenant map[string]*tenantCalls
}

type tenantCalls struct {
	count        int
	requestBytes gateway.ReceiveBudget
	// scanSlots is allocated by the first scan.
	scanSlots chan struct{}
}

// getLimitedTenant returns the tenant whose limits apply to the caller. Callers without a token share those of "".
func (c *caller) getLimitedTenant() (tenant string, isLimited bool) {
	if c.role == roleTenant {
		return c.claims.Tenant, true
	}
	return "", c.role == roleAnonymous
}

// beginCall counts a call of tenant, for which the caller must then call endCall, or refuses it.
func (l *tenantLimiter) beginCall(ctx context.Context, tenant string) (*gateway.CallMeter, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	calls := l.byTenant[tenant]
	if calls == nil {
		if l.byTenant == nil {
			l.byTenant = map[string]*tenantCalls{}
		}
		calls = &tenantCalls{}
		l.byTenant[tenant] = calls
	}
	if calls.count == maxTenantCalls {
		return nil, errTenantOverloaded
	}
	calls.count++
	return calls.requestBytes.ChargeCall(ctx), nil
}

func (l *tenantLimiter) endCall(tenant string, meter *gateway.CallMeter) {
	meter.EndCall()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	calls := l.byTenant[tenant]
	if calls.count--; calls.count == 0 {
		delete(l.byTenant, tenant)
	}
}

// beginScan waits for one of the scan slots of a tenant whose call has begun.
func (l *tenantLimiter) beginScan(ctx context.Context, tenant string) (endScan func(), err error) {
	l.mutex.Lock()
	calls := l.byTenant[tenant]
	if calls.scanSlots == nil {
		calls.scanSlots = make(chan struct{}, maxTenantScans)
	}
	slots := calls.scanSlots
	l.mutex.Unlock()
	select {
	case slots <- struct{}{}:
		return func() { <-slots }, nil
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}
