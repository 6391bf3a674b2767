package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/harness/simulation/world"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

// addPipeline schedules a group of tasks with random dependencies, and perhaps its cancellation.
func (w *fleetWorkload) addPipeline(submissionSpread time.Duration) {
	first := w.addRequest()
	tenant, group := first.key.Tenant, fmt.Sprint("group-", first.key.RequestId)
	w.requests = append(w.requests, &request{key: submission.MakeGroupKey(tenant, group)})
	members := []*request{first}
	for range 2 + w.Random.IntN(5) {
		members = append(members, w.addRequest())
	}
	startTime := w.DrawDuration(0, fleetFaultDuration/2)
	for index, member := range members {
		member.key.Tenant = tenant
		dependencies := slices.DeleteFunc(slices.Clone(members[:index]), func(*request) bool { return w.DrawPercent(55) })
		w.Schedule(startTime+w.DrawDuration(0, submissionSpread), func() { w.submitMember(member, group, dependencies) })
	}
	if w.DrawPercent(30) {
		w.Schedule(startTime+w.DrawDuration(0, 8*time.Second), func() { w.cancelGroup(tenant, group) })
	}
}

// submitMember submits a request once its dependencies are acknowledged. platforms, if any, replace those of its spec.
func (w *fleetWorkload) submitMember(r *request, group string, dependencies []*request, platforms ...string) {
	if slices.ContainsFunc(dependencies, func(dependency *request) bool { return !dependency.isAcknowledged }) {
		w.resubmitLostRequests(dependencies)
		w.retryLater("a dependent submission", func() { w.submitMember(r, group, dependencies, platforms...) })
		return
	}
	r.spec, r.dependencies = w.drawSpec(), dependencies
	r.spec.Pipeline = &ledgerpb.Pipeline{Group: group}
	if platforms != nil {
		r.spec.Platforms, r.spec.Deadline = platforms, r.spec.Deadline+15_000
	}
	r.spec.Deadline += world.DrawOne[int64](w.World, 0, 15_000, 15_000)
	if w.hasManyPipelines {
		// Only stages that share a deadline, and need no approval, are rejected together.
		r.spec.Deadline, r.spec.Power = w.getTrueTime().Add(30*time.Second).UnixMilli(), min(r.spec.Power, approvalThreshold)
		r.spec.MinPower = min(r.spec.MinPower, r.spec.Power)
	}
	for _, dependency := range dependencies {
		r.spec.Pipeline.DependsOn = append(r.spec.Pipeline.DependsOn, dependency.key.RequestId)
	}
	if len(dependencies) > 0 && r.spec.Duration%2 == 0 {
		r.spec.Pipeline.Tolerance = &ledgerpb.FailureTolerance{MaxFailedCount: 1}
	}
	w.submitWithCalls(r)
}

// resubmitLostRequests submits again each of requests that a restore has lost, as its tenant must.
func (w *fleetWorkload) resubmitLostRequests(requests []*request) {
	for _, r := range requests {
		if r.isLost {
			r.isLost = false
			w.submit(r, w.drawView())
		}
	}
}

func (w *fleetWorkload) cancelGroup(tenant, group string) {
	callID := 1 + w.Random.Uint64N(1<<62)
	command := &ledgerpb.CancelTasksCommand{CallId: callID, Cancellation: &ledgerpb.Cancellation{Tenant: tenant, Group: group}}
	for _, shard := range w.shards {
		w.execute(clientHost, shard, &ledgerpb.Command{
			TaskCall: &ledgerpb.TaskCall{Tenant: tenant, Id: callID}, Kind: &ledgerpb.Command_CancelTasks{CancelTasks: command},
		}, func(*ledgerpb.Result) {})
	}
}

// amendTask makes one call that updates the task or, if that has finished, requeues it.
func (w *fleetWorkload) amendTask(r *request) {
	w.findOwner(r, w.drawView(), func(owner *ledgerChecker) {
		amend := &ledgerpb.AmendCommand{Key: r.key, Changes: &ledgerpb.Amendment{
			Deadline: w.getTrueTime().Add(w.DrawDuration(time.Second, 20*time.Second)).UnixMilli(),
			Priority: umbrav1.Priority(w.Random.IntN(4)), MaxDuration: r.spec.Duration * world.DrawOne[int64](w.World, 0, 0, 1, 3),
		}}
		command := &ledgerpb.Command{TaskCall: &ledgerpb.TaskCall{Tenant: r.key.Tenant, Id: 1 + w.Random.Uint64N(1<<62)}, Kind: &ledgerpb.Command_Update{Update: amend}}
		if !isLive(owner.findTask(r.key.RequestId)) {
			command.Kind = &ledgerpb.Command_Requeue{Requeue: amend}
			amend.Size = chooseResizing(r.spec)
			owner.allowedRequeues[r.key.RequestId]++
		}
		w.callAboutTask(r, owner, command, func(result *ledgerpb.Result) { w.scheduleDelayedAttempt(owner, command, result) })
	})
}

// takeRequeue reports whether a call that has had no effect yet explains why task follows old, a final record.
func (l *ledgerChecker) takeRequeue(old, task *ledgerpb.Task) bool {
	l.allowedRequeues[task.RequestId]--
	l.cluster.counters["tasks requeued"]++
	return l.allowedRequeues[task.RequestId] >= 0 && task.Decision.GetVersion() == old.Decision.GetVersion()+1 &&
		(old.Status == ledgerpb.Status_STATUS_FAILED || old.Status == ledgerpb.Status_STATUS_REJECTED)
}

// recordCancellations notes the sequence of each group's cancellation.
func (l *ledgerChecker) recordCancellations(transaction *ledgerpb.Transaction) {
	for _, setting := range transaction.Settings {
		record := &ledgerpb.Cancellation{}
		if strings.HasPrefix(setting.Key, ledger.CancellationPrefix) && proto.Unmarshal(setting.Value, record) == nil && l.cancelledAt[record.Group] == 0 {
			l.cancelledAt[record.Group] = l.sequence
		}
	}
}

// checkPipeline checks the new record of a task that has a group against its dependencies and its group's cancellation.
func (l *ledgerChecker) checkPipeline(old, task *ledgerpb.Task) {
	c, pipeline := l.cluster, task.Spec.GetPipeline()
	if pipeline == nil {
		return
	}
	if owner, isKnown := l.owners[submission.MakeGroupKey(task.Tenant, pipeline.Group).RequestId]; !isKnown || owner != uint32(l.id) {
		c.Failf("P5: shard %d decided %s, whose group has another owner", l.id, task.RequestId)
	}
	if task.Status == ledgerpb.Status_STATUS_REJECTED && task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_DEPENDENCY_FAILED {
		c.counters["tasks rejected for a dependency"]++
		if name := task.Decision.Dependency; !slices.Contains(pipeline.DependsOn, name) || !l.hasEverFailed(name) {
			c.Failf("P1: %s was rejected for %q, which is no failed dependency", task.RequestId, name)
		}
	}
	if task.Status == ledgerpb.Status_STATUS_REJECTED && task.Decision.Reason == umbrav1.ReasonCode_REASON_CODE_PIPELINE_DOES_NOT_FIT {
		c.counters["tasks rejected with their pipeline"]++
		if old.GetEpoch() > 0 || old.GetCell() != "" || slices.ContainsFunc(pipeline.DependsOn, func(name string) bool {
			return slices.Contains(pipeline.BlockerIds, l.taskIDs[name]) && isLive(l.findTask(name))
		}) {
			c.Failf("%s was rejected with its pipeline, but had a cell or has a live dependency", task.RequestId)
		}
	}
	if task.Status != ledgerpb.Status_STATUS_STARTED || old.GetStatus() == ledgerpb.Status_STATUS_STARTED {
		return
	}
	if task.Id < l.cancelledAt[pipeline.Group] && task.RequeueCount == 0 {
		c.Failf("%s started after transaction %d had cancelled its group", task.RequestId, l.cancelledAt[pipeline.Group])
	}
	for _, name := range pipeline.DependsOn {
		c.counters["dependencies met"]++
		if slices.Contains(pipeline.Tolerance.GetFailedRequestIds(), name) && (l.hasEverFailed(name) || slices.ContainsFunc(l.lostRevisions[l.taskIDs[name]], hasEndedWithoutSuccess)) {
			c.counters["failed dependencies tolerated"]++
		} else if l.lostEnds[name] && (ledger.GetResumePoint(task) != nil || l.collectsInstanceOfLostHistory(task)) {
			c.counters["stages resumed behind an end that a restore has lost"]++
		} else if status := l.findTask(name).GetStatus(); status != ledgerpb.Status_STATUS_SUCCEEDED && len(task.Dispatch.GetProducers()) == 0 {
			c.Failf("%s started while its dependency %s has %v", task.RequestId, name, status)
		}
	}
	if len(pipeline.Tolerance.GetFailedRequestIds()) > int(pipeline.Tolerance.GetMaxFailedCount()) {
		c.Failf("%s started beyond its tolerance {%v}", task.RequestId, pipeline.Tolerance)
	}
}

func (l *ledgerChecker) hasEverFailed(requestID string) bool {
	return slices.ContainsFunc(l.revisions[l.taskIDs[requestID]], hasEndedWithoutSuccess)
}

func hasEndedWithoutSuccess(task *ledgerpb.Task) bool {
	return !isLive(task) && task.Status != ledgerpb.Status_STATUS_SUCCEEDED
}

// collectsInstanceOfLostHistory reports whether task collects the result of an instance that the history before the restore had started or granted.
func (l *ledgerChecker) collectsInstanceOfLostHistory(task *ledgerpb.Task) bool {
	return isCollecting(task) && slices.ContainsFunc(l.lostRevisions[task.Id], func(lost *ledgerpb.Task) bool {
		return lost.Status == ledgerpb.Status_STATUS_STARTED && slices.Contains(listEpochs(lost), task.FencedInstance.Epoch)
	})
}
