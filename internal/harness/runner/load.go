package runner

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const idlePollInterval = 250 * time.Millisecond

// load sends the clients' events, open loop: each call has its own goroutine
// and is retried by the client library until it is answered or the run is over.
type load struct {
	*run
	calls         sync.WaitGroup
	openCallCount atomic.Int64
	// firstRequests is keyed by a 128-bit hash of the task's key, so a task costs 32 bytes.
	firstRequests map[[2]uint64]firstRequest
	seeds         [2]maphash.Seed
	// unanswered maps the scenario.TaskKey of each first submission in flight to a channel that closes at its end.
	unanswered sync.Map
	// uploads maps the artifactKey of each upload in flight to a channel that closes at its end.
	uploads sync.Map
	// verdicts holds the approvals and denials of each task, in the scenario's order.
	verdicts map[scenario.TaskKey][]verdictCall
	recent   recentSubmissions
}

type verdictCall struct {
	scheduled time.Duration
	// answered closes at the call's end.
	answered chan struct{}
}

type firstRequest struct {
	// fieldsDigest covers the event's fields, with the relative deadline.
	fieldsDigest uint64
	deadline     time.Duration
}

func newLoad(r *run) *load {
	return &load{
		run: r, firstRequests: map[[2]uint64]firstRequest{}, seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
		verdicts: map[scenario.TaskKey][]verdictCall{},
	}
}

// sendEvents returns at the scenario's end. Calls still in flight then last until ctx ends.
func (l *load) sendEvents(ctx context.Context) error {
	// Without a deadline of its own, a call would give up after the client's retry timeout.
	callCtx, cancel := context.WithDeadline(ctx, l.StartTime.Add(l.End.Time+time.Hour))
	context.AfterFunc(ctx, cancel)
	for event, err := range scenario.ReadEvents(l.ScenarioPath) {
		if err != nil {
			return err
		}
		if _, isEnd := event.(*scenario.End); isEnd && l.EndsWhenIdle {
			l.End.Time = l.waitUntilIdle(ctx, event.GetTime())
			break
		}
		if !l.sleepUntil(ctx, event.GetTime()) {
			break
		}
		switch event := event.(type) {
		case *scenario.Submit:
			l.sendSubmit(callCtx, event)
		case *scenario.Ingest:
			l.sendIngest(callCtx, event)
		case *scenario.Cancel:
			l.sendCancel(callCtx, event)
		case *scenario.Approve:
			l.sendApproval(callCtx, event)
		case *scenario.Quota:
			l.startCall(func() { l.setQuota(callCtx, event) })
		}
	}
	return nil
}

// waitUntilIdle returns the time at which every task had finished, or latest if that came first.
func (l *load) waitUntilIdle(ctx context.Context, latest time.Duration) time.Duration {
	ctx, cancel := context.WithDeadline(ctx, l.StartTime.Add(latest))
	defer cancel()
	for l.sleepUntil(ctx, l.GetTime()+idlePollInterval) {
		isIdle := l.openCallCount.Load() == 0
		for task, err := range l.Operator.ListTasks(ctx, nil) {
			isIdle = isIdle && err == nil && new(l.ConvertStatus(task)).IsFinished()
			if !isIdle {
				break
			}
		}
		if isIdle {
			return l.GetTime()
		}
	}
	return latest
}

// startCall runs one of the scenario's calls on its own goroutine.
func (l *load) startCall(call func()) {
	l.openCallCount.Add(1)
	l.calls.Go(func() {
		defer l.openCallCount.Add(-1)
		call()
	})
}

// selectToken returns the tenant's own token if the cluster has one, and otherwise the operator's.
func (l *load) selectToken(tenant string) grpc.CallOption {
	return client.NewTokenOption(l.cluster.Config.SelectToken(tenant))
}

func (l *load) sendSubmit(ctx context.Context, event *scenario.Submit) {
	spec := buildSpec(event)
	if l.EditSpec != nil {
		l.EditSpec(event.TaskKey, spec)
	}
	relativeDeadline := scenario.ToDuration(event.DeadlineSeconds)
	request := firstRequest{history.ComputeDigest(spec) ^ uint64(relativeDeadline), (event.GetTime() + relativeDeadline).Truncate(time.Millisecond)}
	hash := [2]uint64{maphash.Comparable(l.seeds[0], event.TaskKey), maphash.Comparable(l.seeds[1], event.TaskKey)}
	first, isRepeated := l.firstRequests[hash]
	answered := make(chan struct{})
	if !isRepeated {
		l.firstRequests[hash] = request
		l.unanswered.Store(event.TaskKey, answered)
	} else if first.fieldsDigest == request.fieldsDigest {
		request = first
	}
	spec.Deadline = timestamppb.New(l.StartTime.Add(request.deadline))
	message := &umbrav1.SubmitTaskRequest{Tenant: event.Tenant, RequestId: event.RequestID, Spec: spec}
	l.startCall(func() {
		if isRepeated && request != first {
			l.waitForFirstAnswer(event.TaskKey)
		}
		l.waitForInputs(event)
		call := l.BeginCall(history.MethodSubmit, history.TaskKey(event.TaskKey), event.GetTime())
		if !isRepeated {
			l.recent.add(message)
			defer close(answered)
			defer l.unanswered.Delete(event.TaskKey)
		}
		response, err := l.Operator.Tasks.SubmitTask(ctx, message, l.selectToken(event.Tenant))
		call.Request = l.ConvertRequest(spec)
		l.EndCall(call, response.GetTask(), err)
	})
}

// buildSpec returns the event's spec without its deadline.
func buildSpec(event *scenario.Submit) *umbrav1.TaskSpec {
	priorities := map[string]umbrav1.Priority{
		scenario.PriorityCritical: umbrav1.Priority_PRIORITY_CRITICAL,
		scenario.PriorityStandard: umbrav1.Priority_PRIORITY_STANDARD,
		scenario.PriorityBatch:    umbrav1.Priority_PRIORITY_BATCH,
	}
	spec := &umbrav1.TaskSpec{
		PowerWatts: event.PowerWatts, MinPowerWatts: event.GetMinPowerWatts(), HeatWatts: new(event.GetHeatWatts()),
		Duration: convertSeconds(event.DurationSeconds), Priority: priorities[event.GetPriority()], StateBytes: event.StateBytes,
		Platforms: event.Platforms, Cells: event.Cells, Group: event.Group, DependsOn: event.DependsOn, DisablePrediction: event.DisablePrediction,
		Driver: &umbrav1.TaskSpec_Synthetic{Synthetic: &umbrav1.SyntheticJob{
			DirtyFraction: new(event.GetDirtyFraction()), ActualPowerWatts: event.ActualPowerWatts, OutputBytes: event.OutputBytes,
		}},
	}
	if event.GPUCount > 0 {
		spec.Resources = map[string]float64{scenario.GPUKind: float64(event.GPUCount)}
	}
	if event.ActualDurationSeconds > 0 {
		spec.GetSynthetic().ActualDuration = convertSeconds(event.ActualDurationSeconds)
	}
	for _, input := range event.Inputs {
		spec.Inputs = append(spec.Inputs, &umbrav1.Input{Artifact: input.Artifact, Task: input.Task})
	}
	if event.CheckpointIntervalSeconds > 0 {
		spec.CheckpointInterval = convertSeconds(event.CheckpointIntervalSeconds)
	}
	return spec
}

// waitForFirstAnswer keeps a call from overtaking the submission that it refers to, as one client's calls would not.
func (l *load) waitForFirstAnswer(key scenario.TaskKey) {
	if answered, isInFlight := l.unanswered.Load(key); isInFlight {
		<-answered.(chan struct{})
	}
}

func (l *load) sendCancel(ctx context.Context, event *scenario.Cancel) {
	l.startCall(func() {
		l.waitForFirstAnswer(event.TaskKey)
		call := l.BeginCall(history.MethodCancel, history.TaskKey(event.TaskKey), event.GetTime())
		response, err := l.Operator.Tasks.CancelTask(ctx,
			&umbrav1.CancelTaskRequest{Tenant: event.Tenant, RequestId: event.RequestID}, l.selectToken(event.Tenant))
		l.EndCall(call, response.GetTask(), err)
	})
}

// sendApproval keeps a verdict from overtaking one with an earlier time, since the first decides the task. Those with the same time race.
func (l *load) sendApproval(ctx context.Context, event *scenario.Approve) {
	method := history.MethodDeny
	if event.Approved {
		method = history.MethodApprove
	}
	preceding, verdict := l.verdicts[event.TaskKey], verdictCall{event.GetTime(), make(chan struct{})}
	l.verdicts[event.TaskKey] = append(preceding, verdict)
	l.startCall(func() {
		defer close(verdict.answered)
		l.waitForFirstAnswer(event.TaskKey)
		for _, other := range preceding {
			if other.scheduled < verdict.scheduled {
				<-other.answered
			}
		}
		call := l.BeginCall(method, history.TaskKey(event.TaskKey), event.GetTime())
		response, err := l.Operator.Tasks.ApproveTask(ctx,
			&umbrav1.ApproveTaskRequest{Tenant: event.Tenant, RequestId: event.RequestID, Approved: event.Approved})
		l.EndCall(call, response.GetTask(), err)
	})
}

func (l *load) setQuota(ctx context.Context, event *scenario.Quota) {
	if _, err := l.Operator.Tenants.SetQuota(ctx, &umbrav1.SetQuotaRequest{Tenant: event.Tenant, Quota: &umbrav1.Quota{
		RunningPowerWatts: event.MaxRunningWatts, ReservedEnergyWattHours: event.MaxReservedWattSeconds / 3600,
		CriticalPowerWatts: event.MaxCriticalWatts, Weight: int64(event.Weight),
	}}); err != nil {
		l.AddError(fmt.Errorf("set the quota of %q at %g s: %w", event.Tenant, event.At, err))
	}
}
