package server

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/workers"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
)

// One tenant may use only part of a server, so that its flood leaves room for the others.
const (
	// maxTenantCalls bounds its unary calls and streams together.
	maxTenantCalls = maxCallsInFlight / 4
	// maxTenantScans bounds its concurrent calls of one method that may read thousands of rows.
	maxTenantScans = 4
	// maxTenantPlans bounds those of one method that runs the planner or reads a task's history, outside the submission gate.
	maxTenantPlans = 16
	// maxTenantRelays bounds those of one method that holds manifests and chunks from a cell.
	maxTenantRelays = 64
	// maxTenantLogReads is higher, because a reader that follows a log stays for as long as the job.
	maxTenantLogReads = 1024
)

// tenantConcurrency holds how many of a tenant's calls of a costly method run at once. More wait.
var tenantConcurrency = map[string]int{
	umbrav1.TaskService_ListTasks_FullMethodName:          maxTenantScans,
	umbrav1.TaskService_ListDecisions_FullMethodName:      maxTenantPlans,
	umbrav1.TaskService_PlanTask_FullMethodName:           maxTenantPlans,
	umbrav1.TaskService_ExplainTask_FullMethodName:        maxTenantPlans,
	umbrav1.TenantService_GetTenant_FullMethodName:        maxTenantPlans,
	umbrav1.ArtifactService_ListArtifacts_FullMethodName:  maxTenantScans,
	umbrav1.ArtifactService_DeleteArtifact_FullMethodName: maxTenantScans,
	umbrav1.ArtifactService_ReadArtifact_FullMethodName:   maxTenantRelays,
	umbrav1.OutputService_ListOutputs_FullMethodName:      maxTenantRelays,
	umbrav1.OutputService_ReadOutputs_FullMethodName:      maxTenantRelays,
	umbrav1.OutputService_ReadLogs_FullMethodName:         maxTenantLogReads,
}

var errTenantOverloaded = status.Errorf(codes.ResourceExhausted,
	"the tenant has %d calls and streams in progress on this server; nothing was changed, and the call is safe to retry", maxTenantCalls)

// tenantLimiter counts the calls in progress of each tenant that has any. The zero value is valid.
type tenantLimiter struct {
	mutex       sync.Mutex
	byTenant    map[string]*tenantCalls
	methodSlots workers.Slots[tenantMethod]
}

type tenantMethod struct{ tenant, method string }

type tenantCalls struct {
	count        int
	requestBytes gateway.ReceiveBudget
}

// getLimitedTenant returns the tenant whose limits apply to the caller. Callers without a token share those of "".
func (c *caller) getLimitedTenant() (tenant string, isLimited bool) {
	if c.role == roleTenant {
		return c.claims.Tenant, true
	}
	return "", c.role == roleAnonymous
}

// getAccount returns whom the gateway counts the connections and responses of a token's holder against.
func (c *caller) getAccount() string {
	if c.role == roleTenant {
		return c.claims.Tenant
	}
	// A tenant's name is valid UTF-8, so it cannot equal this.
	return "\xff" + string(c.claims.Role)
}

// admitCall applies the limits of the caller's tenant. The caller must then call the result's end.
func (l *tenantLimiter) admitCall(ctx context.Context, origin *caller) (admitted admittedCall, err error) {
	if origin.claims != nil {
		gateway.AssignAccount(ctx, origin.getAccount())
	}
	tenant, isLimited := origin.getLimitedTenant()
	if !isLimited {
		return admittedCall{}, nil
	}
	admitted = admittedCall{limiter: l, tenant: tenant}
	admitted.meter, err = l.beginCall(ctx, tenant)
	if err != nil {
		return admittedCall{}, err
	}
	if slotCount, isCostly := tenantConcurrency[origin.method]; isCostly {
		admitted.releaseSlot, err = l.methodSlots.Acquire(ctx, tenantMethod{tenant, origin.method}, slotCount)
		if err != nil {
			admitted.end()
			return admittedCall{}, status.FromContextError(err).Err()
		}
	}
	return admitted, nil
}

// admittedCall is what a call holds of its tenant's limits. The zero value holds nothing.
type admittedCall struct {
	limiter     *tenantLimiter
	tenant      string
	meter       *gateway.CallMeter
	releaseSlot func()
}

func (c admittedCall) end() {
	if c.releaseSlot != nil {
		c.releaseSlot()
	}
	if c.limiter != nil {
		c.limiter.endCall(c.tenant, c.meter)
	}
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
	calls.count--
	if calls.count == 0 {
		delete(l.byTenant, tenant)
	}
}
