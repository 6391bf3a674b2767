package simulation

import (
	"fmt"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/submission"
)

// injectPipelineInGap submits a chain of stages for the cell's platform, shortly before a gap in which its cells may fail.
func (c *cell) injectPipelineInGap(time.Duration) func() {
	w := c.fleet
	if w.mayTimeBeWrong() {
		return nil
	}
	if w.DrawPercent(50) {
		c.injectFailureInGap(0)
	} else {
		c.announceGap(3*time.Second, 16*time.Second)
	}
	first := w.addRequest()
	group, previous := fmt.Sprint("group-", first.key.RequestId), []*request(nil)
	w.requests = append(w.requests, &request{key: submission.MakeGroupKey(first.key.Tenant, group)})
	for _, stage := range []*request{first, w.addRequest(), w.addRequest()} {
		stage.key.Tenant = first.key.Tenant
		w.submitMember(stage, group, previous, c.platform)
		previous = []*request{stage}
	}
	return func() {}
}

// observeStageEvent notes which results a dispatched stage starts from.
func (a *agent) observeStageEvent(event *umbrav1.JobEvent) {
	l := a.cell.shard
	if event.Kind == umbrav1.JobEventKind_JOB_EVENT_KIND_EXITED && event.ExitCode == 0 {
		l.exitedEpochs[a.cell.name+event.RequestId] = event.Epoch
	}
	task := a.core.FindTask(l.taskIDs[event.RequestId])
	if event.Kind != umbrav1.JobEventKind_JOB_EVENT_KIND_STARTED || len(task.GetDispatch().GetProducers()) == 0 {
		return
	}
	readEpochs := map[string]uint64{}
	for _, producer := range task.Dispatch.Producers {
		name := l.revisions[producer.TaskId][0].RequestId
		if readEpochs[name] = l.exitedEpochs[a.cell.name+name]; readEpochs[name] == 0 {
			a.fleet.Failf("%s has started %v before the success of %s", a.cell.name, taskSummary{task}, name)
		}
	}
	l.readEpochs[versionKey{id: task.Id, epoch: event.Epoch}] = readEpochs
	a.fleet.counters["stages started on board"]++
}

// checkStage checks that a stage saves a version or succeeds only if the results from which it has started are the committed ones.
func (l *ledgerChecker) checkStage(old, task *ledgerpb.Task) {
	points := task.Recovery.GetPoints()
	if task.Status != ledgerpb.Status_STATUS_SUCCEEDED && !isNewPoint(old, task.Checkpoint.GetContent()) && (len(points) == 0 || !isNewPoint(old, points[len(points)-1].Content)) {
		return
	}
	epoch := old.GetEpoch()
	if isCollecting(old) {
		epoch = old.FencedInstance.Epoch
	}
	for _, name := range task.Spec.GetPipeline().GetDependsOn() {
		readEpoch := l.readEpochs[versionKey{id: task.Id, epoch: epoch}][name]
		if producer := l.findTask(name); readEpoch != 0 && (producer.Status != ledgerpb.Status_STATUS_SUCCEEDED || producer.Epoch != readEpoch) {
			l.cluster.Failf("P3: %v commits, but has read epoch %d of %v", taskSummary{task}, readEpoch, taskSummary{producer})
		} else if readEpoch != 0 && task.Status == ledgerpb.Status_STATUS_SUCCEEDED {
			l.cluster.counters["stages committed behind their producers"]++
		}
	}
}
