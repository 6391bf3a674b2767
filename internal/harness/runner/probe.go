package runner

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/history"
)

const (
	probeInterval = 25 * time.Millisecond
	probeTimeout  = time.Second
	recentCount   = 4096
)

// recentSubmissions holds the latest first submissions.
type recentSubmissions struct {
	mutex      sync.Mutex
	requests   [recentCount]*umbrav1.SubmitTaskRequest
	addedCount int
}

func (r *recentSubmissions) add(request *umbrav1.SubmitTaskRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests[r.addedCount%recentCount] = request
	r.addedCount++
}

// drawRequest prefers the newest, whose state is the most likely to differ between servers. It returns nil if there is none.
func (r *recentSubmissions) drawRequest() *umbrav1.SubmitTaskRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.addedCount == 0 {
		return nil
	}
	age := rand.IntN(min(r.addedCount, recentCount>>rand.IntN(12)))
	return r.requests[(r.addedCount-1-age)%recentCount]
}

// probeServers asks each server in turn about recent tasks, without failover and
// even while it is isolated, until ctx ends. The scenario's own calls mostly reach
// the leader; these are what expose a stale read or a minority's decision.
func (l *load) probeServers(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for index := 0; l.sleepUntil(ctx, l.GetTime()+probeInterval); index++ {
		if request := l.recent.drawRequest(); request != nil {
			probes.Go(func() { l.probeServer(ctx, index%len(l.servers), request) })
		}
	}
}

func (l *load) probeServer(ctx context.Context, serverIndex int, request *umbrav1.SubmitTaskRequest) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	tasks, token := umbrav1.NewTaskServiceClient(l.observer.Connection(serverIndex)), l.selectToken(request.Tenant)
	methods := []history.Method{history.MethodGet, history.MethodListDecisions, history.MethodSubmit}
	call := l.BeginCall(methods[rand.IntN(len(methods))], history.TaskKey{Tenant: request.Tenant, RequestID: request.RequestId}, l.GetTime())
	call.Server = l.servers[serverIndex]
	switch call.Method {
	case history.MethodGet:
		response, err := tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: request.Tenant, RequestId: request.RequestId}, token)
		l.EndCall(call, response.GetTask(), err)
	case history.MethodListDecisions:
		response, err := tasks.ListDecisions(ctx, &umbrav1.ListDecisionsRequest{Tenant: request.Tenant, RequestId: request.RequestId}, token)
		for _, decision := range response.GetDecisions() {
			call.Decisions = append(call.Decisions, l.ConvertDecision(decision))
		}
		l.EndCall(call, nil, err)
	default:
		call.Request = l.ConvertRequest(request.Spec)
		response, err := tasks.SubmitTask(ctx, request, token)
		l.EndCall(call, response.GetTask(), err)
	}
}
