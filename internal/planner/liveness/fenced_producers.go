package liveness

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// A stage collects its result only behind producers that collect theirs. So a fenced producer that would wait for its cell
// until FencedInstance.WaitUntil anyway spends that time as a collecting instance, if a stage has no time to run again.

// CollectFromProducers follows CompleteTransaction. It gives such an instance to the direct and indirect producers of each collecting stage.
func (m *Monitor) CollectFromProducers(transaction *ledgerpb.Transaction) {
	now := transaction.Time
	var producers []*ledgerpb.Producer
	for _, task := range transaction.Tasks {
		if ledger.IsCollecting(task) {
			producers = append(producers, ledger.GetProducers(task)...)
		}
	}
	for ; len(producers) > 0; producers = producers[1:] {
		index := slices.IndexFunc(transaction.Tasks, func(task *ledgerpb.Task) bool { return task.Id == producers[0].TaskId })
		if index < 0 {
			continue
		}
		task, old := transaction.Tasks[index], m.state.Task(producers[0].TaskId)
		fenced := ledger.GetFencedInstance(task)
		if ledger.IsStarted(task) || ledger.GetDispatch(old) == nil || ledger.IsCollecting(old) || now >= fenced.GetWaitUntil() ||
			!m.canCollect(task, fenced) || !m.mayReturnResult(now, task, fenced) {
			continue
		}
		task.Decision = old.Decision
		startCollection(now, task, fenced, umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE)
		m.nameSilentPlatform(task.Decision)
		if ledger.IsBlocked(task) {
			task.Dispatch = &ledgerpb.Dispatch{Epoch: task.Epoch, Start: old.Dispatch.Start, Producers: old.Dispatch.Producers}
			producers = append(producers, old.Dispatch.Producers...)
		}
	}
}

// shouldRestart reports whether task, which collects from fenced, stops waiting for an unreported result in order to run again.
// FencedInstance.WaitUntil leaves half of the slack, so a task that has waited for it needs no further margin. A stage
// cannot run before its producers have succeeded, and is fenced with one that runs again.
func shouldRestart(now int64, task *ledgerpb.Task, fenced *ledgerpb.FencedInstance) bool {
	expiry := lifecycle.ComputeRestartExpiry(task, ledger.GetResumePoint(task))
	if fenced.WaitUntil <= fenced.StoppedAt {
		expiry -= recoveryMargin
	}
	return !fenced.HasExited && fenced.WaitUntil <= now && now < expiry && !ledger.IsBlocked(task)
}

// FindReviewTime returns the earliest time after now at which ReviewCollections restarts a producer of cell, if that is lost, or limit if that is earlier.
func FindReviewTime(now int64, cell *ledger.Cell, limit int64) int64 {
	if cell.Record.Liveness != ledgerpb.Liveness_LIVENESS_LOST {
		return limit
	}
	for task := range cell.StartedTasks {
		if fenced := ledger.GetFencedInstance(task); fenced.GetWaitUntil() > now {
			limit = min(limit, fenced.WaitUntil)
		}
	}
	return limit
}
