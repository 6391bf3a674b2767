package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// stagingRetryInterval separates two waits within one move. The second repeats a report that was lost.
const stagingRetryInterval = 1_000

// stagingWait holds a move on its source until the target has staged the inputs. The job runs and commits meanwhile.
type stagingWait struct {
	operation  *Operation
	isComplete bool
	retryAt    int64
}

func (j *job) awaitsStaging() bool {
	return !j.move.staging.isComplete && ledger.RequiresStaging(j.task)
}

// followStaging starts or cancels the wait of the job's move.
func (c *Cell) followStaging(j *job) {
	switch m := j.move; {
	case m == nil:
	case !j.awaitsStaging():
		c.cancelStagingWait(m)
	case m.staging.operation == nil && c.isDue(j, m.staging.retryAt):
		m.staging.operation = &Operation{Kind: OperationAwaitStaging, ID: j.id, Task: j.task}
		c.effects.StartOperation(m.staging.operation)
	}
}

func (c *Cell) cancelStagingWait(m *move) {
	if m.staging.operation != nil {
		c.effects.CancelOperation(m.staging.operation)
		m.staging.operation = nil
	}
}

func (c *Cell) completeStagingWait(operation *Operation, result Result) {
	j := c.wakeJob(operation.ID)
	if j == nil || j.move == nil || j.move.staging.operation != operation {
		return
	}
	j.move.staging = stagingWait{isComplete: result.Status == StatusOK, retryAt: c.now + stagingRetryInterval}
	if result.Status == StatusOK {
		return
	}
	report := &ledgerpb.MoveFailureReport{Instance: j.getInstance(), MoveAttempt: j.move.attempt}
	if result.Status != StatusLost {
		report.FailedCell = operation.Task.Move.Target
	}
	c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_MoveFailure{MoveFailure: report}})
}

// predictSuspension returns when the job's reservation next leaves it without power, or Never if its work is done by then.
func (c *Cell) predictSuspension(j *job) int64 {
	end := c.getLedgerTime()
	for _, segment := range ledger.GetProfile(j.task) {
		if segment.Start <= end {
			end = max(end, segment.End)
		}
	}
	if j.workDone+ledger.SumWork(ledger.GetProfile(j.task), c.getLedgerTime(), end) >= getRequestedWork(j.task)+j.task.ExtraWork {
		return Never
	}
	return end - c.clockOffset
}
