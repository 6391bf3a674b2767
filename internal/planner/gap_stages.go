package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/dependency"
	"github.com/kobalt-orbital/umbra/internal/planner/gaps"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/preemption"
)

// stageIndex holds, by the id of a producer, the dispatched stages that follow its instance; see ledger.GetProducers.
type stageIndex map[uint64]ledger.IDSet

func (index *stageIndex) replaceTask(old, task *ledgerpb.Task) {
	for _, producer := range ledger.GetProducers(old) {
		stages := (*index)[producer.TaskId]
		if stages.Remove(old.Id); len(stages) == 0 {
			delete(*index, producer.TaskId)
		} else {
			(*index)[producer.TaskId] = stages
		}
	}
	for _, producer := range ledger.GetProducers(task) {
		if *index == nil {
			*index = stageIndex{}
		}
		stages := (*index)[producer.TaskId]
		stages.Add(task.Id)
		(*index)[producer.TaskId] = stages
	}
}

// dispatchStages dispatches the blocked tasks whose unfinished dependencies all end on the cell during its gap, and then those that follow them.
func (p *Planner) dispatchStages(now int64, cell *cellEntry, horizon gaps.Horizon) {
	var producerIDs []uint64
	for task := range cell.StartedTasks {
		if task.Spec.Pipeline != nil {
			producerIDs = append(producerIDs, task.Id)
		}
	}
	for missCount := 0; len(producerIDs) > 0 && missCount < maxMissesPerPacking; producerIDs = producerIDs[1:] {
		for _, id := range slices.Collect(p.dependencies.ListConsumers(producerIDs[0])) {
			stage := p.state.Task(id)
			if stage == nil || ledger.IsStarted(stage) || missCount == maxMissesPerPacking {
				continue
			}
			// A stage that can wait for contact postpones nothing, and one that is ready before the gap can have any cell.
			level := preemption.LevelNone
			if lifecycle.ComputeExpiry(stage) < horizon.End {
				level = preemption.LevelDelay
			}
			if readyTime := p.findReadyTimeOnCell(stage, cell); readyTime >= horizon.ClosesAt && readyTime < horizon.End && p.dispatchTask(now, readyTime, stage, cell, level) {
				producerIDs = append(producerIDs, id)
			} else {
				missCount++
			}
		}
	}
}

// findReadyTimeOnCell returns when the dependencies of stage, a blocked task, have all ended on the cell, or Never if it cannot follow them there.
func (p *Planner) findReadyTimeOnCell(stage *ledgerpb.Task, cell *cellEntry) (readyTime int64) {
	// The inputs of a stage that tolerates failures are known only once it is unblocked.
	if stage.Spec.Pipeline.Tolerance != nil || lifecycle.IsAwaitingApproval(stage) || ledger.IsAbandoned(stage) || ledger.GetResumePoint(stage) != nil || p.dependencies.FindFailedProducer(stage) != "" {
		return Never
	}
	for _, id := range stage.Spec.Pipeline.BlockerIds {
		producer := p.state.Task(id)
		if producer == nil {
			continue
		}
		if ledger.GetDispatch(producer) == nil || producer.Cell != cell.name || producer.Phase != ledger.PhaseActive || lifecycle.ComputeUncoveredWork(producer) > 0 {
			return Never
		}
		readyTime = max(readyTime, lifecycle.GetReservationEnd(producer))
	}
	return readyTime
}

// delaysDependency reports whether displaced, the next revisions of other tasks, delays a direct or indirect dependency of stage.
// followProducers would then undo the dispatch of stage, but not the preemptions for it.
func (p *Planner) delaysDependency(now int64, stage *ledgerpb.Task, displaced []*ledgerpb.Task) bool {
	if len(displaced) == 0 {
		return false
	}
	isVisited := map[uint64]bool{}
	for pending := slices.Clone(stage.Spec.Pipeline.GetBlockerIds()); len(pending) > 0; pending = pending[1:] {
		old := p.state.Task(pending[0])
		if old == nil || isVisited[old.Id] {
			continue
		}
		end := lifecycle.GetReservationEnd(old)
		if slices.ContainsFunc(displaced, func(task *ledgerpb.Task) bool {
			if task.Id == old.Id {
				return lifecycle.ComputeUncoveredWork(task) > 0 || lifecycle.GetReservationEnd(task) > end
			}
			// A lease yields to a reservation that moves into it.
			return old.Lease != nil && ledger.SumWork(task.Reservation, now, end) > ledger.SumWork(p.state.Task(task.Id).GetReservation(), now, end)
		}) {
			return true
		}
		isVisited[old.Id], pending = true, append(pending, old.Spec.Pipeline.GetBlockerIds()...)
	}
	return false
}

// listProducers returns the present instances of the unfinished dependencies of task.
func (p *Planner) listProducers(task *ledgerpb.Task) (producers []*ledgerpb.Producer) {
	for _, id := range task.Spec.Pipeline.GetBlockerIds() {
		if producer := p.state.Task(id); producer != nil {
			producers = append(producers, &ledgerpb.Producer{TaskId: id, Epoch: producer.Epoch})
		}
	}
	return producers
}

// findProducersEnd returns when the jobs that a dispatched stage follows are expected to have ended, or 0 for any other task.
func (p *Planner) findProducersEnd(task *ledgerpb.Task) (end int64) {
	for _, listed := range ledger.GetProducers(task) {
		if producer := p.state.Task(listed.TaskId); producer != nil && !ledger.HasJobExited(producer) {
			end = max(end, lifecycle.GetReservationEnd(producer))
		}
	}
	return end
}

// followProducers adds what the transaction's tasks imply for the dispatched stages. A stage stops waiting for
// an instance that has succeeded, and follows one that only delivers a result. It is recalled with any other end of that instance, and with its own,
// unless it collects its result too.
func (p *Planner) followProducers(transaction *ledgerpb.Transaction) {
	if len(p.stages) == 0 && !slices.ContainsFunc(transaction.Tasks, ledger.IsBlocked) {
		return
	}
	now := transaction.Time
	// A recall appends to the tasks, and may concern an earlier one.
	for pending := slices.Clone(transaction.Tasks); len(pending) > 0; pending = pending[1:] {
		task := pending[0]
		if !ledger.IsBlocked(task) && len(p.stages[task.Id]) == 0 {
			continue
		}
		old := p.state.Task(task.Id)
		if !ledger.IsStarted(old) {
			continue
		}
		isLate := ledger.IsStarted(task) && !ledger.HasJobExited(task) && lifecycle.ComputeUncoveredWork(task) > 0
		switch {
		case !ledger.IsBlocked(task) || ledger.IsFinished(task):
		case task.Epoch != old.Epoch && !ledger.IsCollecting(task):
			fenceStage(now, old, task)
		case isLate && p.isRecallable(now, old):
			recallStage(now, old, task)
		}
		for _, id := range p.stages[task.Id] {
			oldStage := p.state.Task(id)
			isListed := slices.ContainsFunc(ledger.GetProducers(oldStage), func(producer *ledgerpb.Producer) bool {
				return producer.TaskId == task.Id && producer.Epoch == task.Epoch
			})
			// A stage has not begun while its producer runs, even if its own start has passed. One that forbids suspension cannot be continued later.
			needsRecall := oldStage.Spec.ForbidSuspension && oldStage.Phase == ledger.PhaseActive && p.hasReported(now, oldStage.Cell)
			isOvertaken := !ledger.HasJobExited(task) && (isLate || lifecycle.GetReservationEnd(task) > oldStage.Dispatch.Start) && (needsRecall || p.isRecallable(now, oldStage))
			if ledger.IsStarted(task) && isListed && !isOvertaken {
				continue
			}
			isProducer := func(producer *ledgerpb.Producer) bool { return producer.TaskId == task.Id }
			switch stage := includeTask(transaction, oldStage); {
			case ledger.GetDispatch(stage) == nil:
			case isListed && task.Status == ledgerpb.Status_STATUS_SUCCEEDED:
				dispatch := gaps.EditDispatch(stage)
				dispatch.Producers = slices.DeleteFunc(slices.Clone(dispatch.Producers), isProducer)
			case ledger.IsStarted(task) && ledger.HasJobExited(task):
				dispatch := gaps.EditDispatch(stage)
				dispatch.Producers = slices.Clone(dispatch.Producers)
				dispatch.Producers[slices.IndexFunc(dispatch.Producers, isProducer)] = &ledgerpb.Producer{TaskId: task.Id, Epoch: task.Epoch}
			case ledger.IsStarted(task) && isListed:
				recallStage(now, oldStage, stage)
				pending = append(pending, stage)
			default:
				fenceStage(now, oldStage, stage)
				pending = append(pending, stage)
			}
		}
	}
	// The index lacks a stage that this transaction dispatches. It stays as it was.
	for _, stage := range transaction.Tasks {
		if endsProducer(transaction, stage) && !ledger.IsStarted(p.state.Task(stage.Id)) {
			old := p.state.Task(stage.Id)
			stage.Reset()
			lifecycle.CopyTaskTo(stage, old)
		}
	}
}

// endsProducer reports whether the transaction ends an instance that stage follows.
func endsProducer(transaction *ledgerpb.Transaction, stage *ledgerpb.Task) bool {
	return slices.ContainsFunc(ledger.GetProducers(stage), func(producer *ledgerpb.Producer) bool {
		return slices.ContainsFunc(transaction.Tasks, func(task *ledgerpb.Task) bool {
			return task.Id == producer.TaskId && (task.Epoch != producer.Epoch || !ledger.IsStarted(task))
		})
	})
}

// includeTask returns the transaction's next revision of old, which it adds if necessary.
func includeTask(transaction *ledgerpb.Transaction, old *ledgerpb.Task) *ledgerpb.Task {
	if index := slices.IndexFunc(transaction.Tasks, func(task *ledgerpb.Task) bool { return task.Id == old.Id }); index >= 0 {
		return transaction.Tasks[index]
	}
	transaction.Tasks = append(transaction.Tasks, lifecycle.CopyTask(old))
	return transaction.Tasks[len(transaction.Tasks)-1]
}

// recallStage is fenceStage for a stage whose producers keep their instances. Its cell may still run them all, so it has to answer first.
func recallStage(now int64, old, task *ledgerpb.Task) {
	if task.Epoch != old.Epoch || !ledger.HasJobExited(task) && !requestRecall(now, task, dependency.WaitingCause) {
		fenceStage(now, old, task)
	}
}

// fenceStage makes task, the next revision of the dispatched stage old, wait for its dependencies again. Its result is never collected.
func fenceStage(now int64, old, task *ledgerpb.Task) {
	if ledger.IsStarted(task) {
		task.Epoch, task.Decision, task.Eviction = old.Epoch, old.Decision, nil
		lifecycle.ReleaseCell(now, task)
		lifecycle.DeferOrReject(now, task, dependency.WaitingCause)
	}
	task.FencedInstance = nil
}
