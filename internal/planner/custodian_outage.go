package planner

import (
	"cmp"
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// Times, in milliseconds.
const (
	// recoveryMargin is the least slack with which a job leaves a silent platform to keep its deadline.
	recoveryMargin = 10_000
	// recoveryRetryDelay separates two searches for a job that no other cell could take.
	recoveryRetryDelay = 1_000
)

// recovery is the time at which a job on a silent platform next needs attention.
type recovery struct {
	time   int64
	taskID uint64
}

func compareRecoveries(a, b recovery) int {
	return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.taskID, b.taskID))
}

// recoverSilentCell treats the silence of the cell's whole platform as a link outage,
// during which jobs keep running. Before the timeout it fences only the jobs that
// can still finish elsewhere from their checkpoint, but soon cannot.
func (c *custodian) recoverSilentCell(now int64, cell *ledger.Cell) {
	timeout := cmp.Or(c.state.Policy().PlatformTimeout, DefaultPlatformTimeout)
	if c.isMassSilence {
		timeout *= massSilenceFactor
	}
	switch silence := c.getSilence(now, cell); {
	case silence >= timeout:
		c.commitLiveness(now, cell, ledgerpb.Liveness_LIVENESS_LOST)
	case silence >= c.getCellTimeout() && !c.isMassSilence:
		c.recoverDueTasks(now, cell)
	}
}

// explainSilence gives task, an uncommitted record of a job on a silent cell, that reason under its present outcome and window.
func (c *custodian) explainSilence(now int64, task *ledgerpb.Task) {
	committed := task.Decision
	decision := addDecision(now, task, committed.Outcome, cause{reason: umbrav1.ReasonCode_REASON_CODE_CELL_UNREACHABLE})
	decision.Cell, decision.Changes = task.Cell, committed.Changes
	decision.WindowStart, decision.WindowEnd, decision.WindowReserved = committed.WindowStart, committed.WindowEnd, committed.WindowReserved
	if !c.findPlatformOf(task.Cell).isReachable {
		decision.SilentPlatform = c.state.Cell(task.Cell).Record.Platform
	}
}

// recoverDueTasks reads the cell's tasks once for each outage, since an unreachable cell gains none.
func (c *custodian) recoverDueTasks(now int64, cell *ledger.Cell) {
	pending, isListed := c.recoveries[cell.Name]
	if !isListed {
		for task := range cell.Tasks() {
			start, _ := c.computeRecoveryWindow(task)
			pending = append(pending, recovery{start, task.Id})
		}
		slices.SortFunc(pending, compareRecoveries)
	}
	for len(pending) > 0 && pending[0].time <= now {
		next := recovery{c.recoverTask(now, c.state.Task(pending[0].taskID), cell), pending[0].taskID}
		if pending = pending[1:]; next.time != Never {
			index, _ := slices.BinarySearchFunc(pending, next, compareRecoveries)
			pending = slices.Insert(pending, index, next)
		}
		if !c.planner.hasEffortLeft() {
			c.livenessQueue.push(cell.Name)
			break
		}
	}
	c.recoveries[cell.Name] = pending
}

// recoverTask fences task, which may be nil, if it runs on source, is in its recovery window and
// fits elsewhere. It returns when to try again, or Never.
func (c *custodian) recoverTask(now int64, task *ledgerpb.Task, source *ledger.Cell) int64 {
	if !ledger.IsStarted(task) || task.Cell != source.Name {
		return Never
	}
	switch start, end := c.computeRecoveryWindow(task); {
	case now > end:
		return Never
	case now < start:
		return start
	}
	if _, found := c.planner.findPlacement(now, task, computeWorkAfterCheckpoint(task), now, nil, func(cell *ledger.Cell) bool { return cell == source }); !found {
		return now + recoveryRetryDelay
	}
	_ = c.planner.commit(c.planner.newTransaction(now, c.requeue(now, task, umbrav1.ReasonCode_REASON_CODE_CELL_LOST)))
	return Never
}

// computeRecoveryWindow returns the last stretch of time in which the task can restart from its checkpoint and finish.
func (c *custodian) computeRecoveryWindow(task *ledgerpb.Task) (start, end int64) {
	runTime := computeWorkAfterCheckpoint(task)/task.Spec.Power + c.estimateTransferTime(task.Cell, getContentBytes(task.Checkpoint.GetContent()))
	end = task.Spec.Deadline - runTime
	return end - recoveryMargin - runTime/10, end
}
