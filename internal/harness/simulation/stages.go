package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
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
	w.submitChain(c.platform)
	return func() {}
}

// submitChain submits a pipeline of three stages for platform.
func (w *fleetWorkload) submitChain(platform string) {
	first := w.addRequest()
	group, previous := fmt.Sprint("group-", first.key.RequestId), []*request(nil)
	w.requests = append(w.requests, &request{key: submission.MakeGroupKey(first.key.Tenant, group)})
	for _, stage := range []*request{first, w.addRequest(), w.addRequest()} {
		stage.key.Tenant = first.key.Tenant
		w.submitMember(stage, group, previous, platform)
		previous = []*request{stage}
	}
}

// observeStageEvent notes which results a dispatched stage starts from.
func (a *agent) observeStageEvent(event *umbrav1.JobEvent) {
	l := a.cell.shard
	id := l.taskIDs[event.RequestId]
	if event.Kind == umbrav1.JobEventKind_JOB_EVENT_KIND_EXITED && event.ExitCode == 0 {
		l.exitedResults[a.cell.name+event.RequestId] = ""
		if version := a.cell.disk.findVersion(id, &ledgerpb.Content{Epoch: event.Epoch, Sequence: event.CheckpointVersion}); version != nil {
			l.exitedResults[a.cell.name+event.RequestId] = string(version.content.ResultTree)
		}
	}
	task := a.core.FindTask(id)
	if event.Kind != umbrav1.JobEventKind_JOB_EVENT_KIND_STARTED || len(task.GetDispatch().GetProducers()) == 0 {
		return
	}
	readResults := map[uint64]string{}
	for _, producer := range task.Dispatch.Producers {
		revisions := l.revisions[producer.TaskId]
		tree, hasExited := l.exitedResults[a.cell.name+revisions[0].RequestId]
		if readResults[producer.TaskId] = tree; !hasExited {
			a.fleet.Failf("%s has started %v before the success of %s", a.cell.name, taskSummary{task}, revisions[0].RequestId)
		}
	}
	l.readResults[versionKey{id: task.Id, epoch: event.Epoch}] = readResults
	a.fleet.counters["stages started on board"]++
}

// checkStage checks that a stage saves a version, resumes from a point or succeeds only if the results from which it has started are the committed ones.
func (l *ledgerChecker) checkStage(old, task *ledgerpb.Task) {
	points := task.Recovery.GetPoints()
	if len(points) > 0 && ledger.IsStarted(task) && !ledger.IsStarted(old) && namesProducers(points[len(points)-1]) {
		l.checkReadResults(task, points[len(points)-1].Content.Epoch)
	}
	if task.Status != ledgerpb.Status_STATUS_SUCCEEDED && !isNewPoint(old, task.Checkpoint.GetContent()) && (len(points) == 0 || !isNewPoint(old, points[len(points)-1].Content)) {
		return
	}
	epoch := old.GetEpoch()
	if isCollecting(old) {
		epoch = old.FencedInstance.Epoch
	}
	l.checkReadResults(task, epoch)
}

func namesProducers(version *ledgerpb.Checkpoint) bool {
	return len(version.Ancestry.GetProducerResults()) > 0
}

// hasReadVoidResult reports whether the instance of epoch of the task with the given id has started behind a producer that has ended without success.
func (l *ledgerChecker) hasReadVoidResult(id, epoch uint64) bool {
	for producerID := range l.readResults[versionKey{id: id, epoch: epoch}] {
		if revisions := l.revisions[producerID]; len(revisions) > 0 && hasEndedWithoutSuccess(revisions[len(revisions)-1]) {
			return true
		}
	}
	return false
}

// checkReadResults checks the results from which the task's instance of epoch has started. During a restore, the lost history may have committed them.
func (l *ledgerChecker) checkReadResults(task *ledgerpb.Task, epoch uint64) {
	readResults := l.readResults[versionKey{id: task.Id, epoch: epoch}]
	for _, id := range slices.Sorted(maps.Keys(readResults)) {
		hasCommitted := func(producer *ledgerpb.Task) bool {
			return producer.GetStatus() == ledgerpb.Status_STATUS_SUCCEEDED && string(producer.Checkpoint.GetContent().GetResultTree()) == readResults[id]
		}
		if producer := l.revisions[id][len(l.revisions[id])-1]; !hasCommitted(producer) && !hasCommitted(l.lostRecords[id]) {
			l.cluster.Failf("P3: %v commits, but has read the result %q of %v", taskSummary{task}, readResults[id], taskSummary{producer})
		} else if task.Status == ledgerpb.Status_STATUS_SUCCEEDED {
			l.cluster.counters["stages committed behind their producers"]++
		}
	}
}

// checkProducers checks that no dispatched stage awaits an instance that has ended.
func (l *ledgerChecker) checkProducers() {
	for _, stage := range listByKey(l.liveTasks) {
		if stage.Status != ledgerpb.Status_STATUS_STARTED || stage.Dispatch.GetEpoch() != stage.Epoch {
			continue
		}
		for _, listed := range stage.Dispatch.Producers {
			if producer := l.liveTasks[listed.TaskId]; producer.GetStatus() != ledgerpb.Status_STATUS_STARTED || producer.Epoch != listed.Epoch {
				l.cluster.Failf("%v awaits epoch=%d of task %d, which has ended", taskSummary{stage}, listed.Epoch, listed.TaskId)
			}
		}
	}
}
