package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/admission"
	"github.com/kobalt-orbital/umbra/internal/server/gateway"
)

// This file and package gateway hold the bounds on a server's calls. docs/api.md has the table, and journal/admission.md the reasons.
const (
	// A server works on at most maxSubmissions at once, and on no fewer than minSubmissions when it lacks CPU time.
	maxSubmissions = 8192
	minSubmissions = 1024
	// submissionTimeout is how long a unary submission waits for its turn before it is refused.
	submissionTimeout = time.Second
	// assumedBatchRequests is what a batch counts for until it is decoded.
	assumedBatchRequests = 256

	// readShare is what one tenant's calls of one method may cost together.
	readShare = 1024
	// A scan may read thousands of rows. A plan runs the planner or reads a task's history. A relay holds manifests and chunks.
	scanCost, planCost, relayCost = readShare / 4, readShare / 16, readShare / 64
)

// submissionCosts holds what a unary call counts for before it is decoded.
var submissionCosts = map[string]int64{
	umbrav1.TaskService_SubmitTask_FullMethodName:      1,
	umbrav1.TaskService_SubmitTaskBatch_FullMethodName: assumedBatchRequests,
	umbrav1.TaskService_SubmitTaskArray_FullMethodName: arrayBatchTasks,
}

var readCosts = map[string]int64{
	umbrav1.TaskService_ListTasks_FullMethodName:          scanCost,
	umbrav1.TaskService_ListDecisions_FullMethodName:      planCost,
	umbrav1.TaskService_PlanTask_FullMethodName:           planCost,
	umbrav1.TaskService_ExplainTask_FullMethodName:        planCost,
	umbrav1.TenantService_GetTenant_FullMethodName:        planCost,
	umbrav1.ArtifactService_ListArtifacts_FullMethodName:  scanCost,
	umbrav1.ArtifactService_DeleteArtifact_FullMethodName: scanCost,
	umbrav1.ArtifactService_ReadArtifact_FullMethodName:   relayCost,
	umbrav1.OutputService_ListOutputs_FullMethodName:      relayCost,
	umbrav1.OutputService_ReadOutputs_FullMethodName:      relayCost,
	// A reader that follows a log stays for as long as the job.
	umbrav1.OutputService_ReadLogs_FullMethodName: 1,
}

var errOverloaded = status.Error(codes.ResourceExhausted, "the server is overloaded; nothing was changed, and the call is safe to retry")

// callAdmission decides when a call may run.
//
// Decoding, validating and forwarding a request costs about as much as deciding it. If only the
// shard's queue refused requests, clients that retry at once would use the whole server for
// refusals. So a submission waits here, still encoded, and its client cannot retry meanwhile.
type callAdmission struct {
	submissions *admission.Pool[string]
	reads       *admission.Pool[accountMethod]
	throttle    *admission.Throttle
}

type accountMethod struct{ account, method string }

func newCallAdmission() *callAdmission {
	return &callAdmission{
		submissions: admission.NewPool[string](admission.Limits{Capacity: maxSubmissions, MinShare: 1, MaxShare: maxSubmissions}),
		reads:       admission.NewPool[accountMethod](admission.Limits{Capacity: 16 * readShare, MinShare: 1, MaxShare: readShare}),
		throttle:    admission.NewThrottle(minSubmissions, maxSubmissions),
	}
}

func (a *callAdmission) updateCapacity(context.Context) {
	a.submissions.SetCapacity(a.throttle.UpdateCapacity())
}

// getAccount returns whom the caller's use of the server counts against. Callers without a token share "".
func (c *caller) getAccount() string {
	switch {
	case c.claims == nil:
		return ""
	case c.role == roleTenant:
		return c.claims.Tenant
	}
	// A tenant's name is valid UTF-8, so it cannot equal this.
	return "\xff" + string(c.claims.Role)
}

// admittedCall is what a call holds until its end is called.
type admittedCall struct {
	admission                *callAdmission
	key                      accountMethod
	meter                    *gateway.CallMeter
	submissionCost, readCost int64
}

// admitCall waits until the call may run. The operator's own roles wait only to submit, so that limits are published in any overload.
func (a *callAdmission) admitCall(ctx context.Context, origin *caller) (admittedCall, error) {
	call := admittedCall{admission: a, key: accountMethod{origin.getAccount(), origin.method}}
	if origin.claims != nil {
		gateway.AssignAccount(ctx, call.key.account)
	}
	var err error
	isLimited := origin.role&(roleTenant|roleAnonymous) != 0
	if isLimited {
		call.meter, err = gateway.ChargeCall(ctx)
		if err != nil {
			return call, err
		}
	}
	if cost := submissionCosts[origin.method]; cost > 0 {
		call.submissionCost = cost
		err = a.submissions.Acquire(ctx, call.key.account, cost, submissionTimeout)
	} else if cost := readCosts[origin.method]; cost > 0 && isLimited {
		call.readCost = cost
		err = a.reads.Acquire(ctx, call.key, cost, 0)
	}
	if err != nil {
		call.meter.EndCall()
	}
	return call, convertAdmissionError(err)
}

func (c admittedCall) releaseLimits() {
	if c.submissionCost > 0 {
		c.admission.submissions.Release(c.key.account, c.submissionCost)
	}
	if c.readCost > 0 {
		c.admission.reads.Release(c.key, c.readCost)
	}
	c.meter.EndCall()
}

func convertAdmissionError(err error) error {
	if errors.Is(err, admission.ErrTimeout) {
		return errOverloaded
	}
	return status.FromContextError(err).Err()
}
