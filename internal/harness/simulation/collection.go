package simulation

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// copyResult stores the result of a fenced instance as the version of the collecting one.
func (a *agent) copyResult(operation *core.Operation) core.Result {
	original := a.cell.disk.findIntactVersion(operation.ID, operation.Original)
	switch {
	case a.cell.disk.isFull:
		return core.Result{Status: core.StatusFailed}
	case original == nil:
		return core.Result{Status: core.StatusLost}
	}
	content := ledger.CopyMessage(original.content)
	content.Epoch, content.Sequence = operation.Content.Epoch, operation.Content.Sequence
	label := proto.CloneOf(original.label)
	label.Checkpoint.Content = content
	a.cell.storeVersion(operation.ID, storedVersion{content: content, state: original.state, label: label})
	return core.Result{Content: content}
}

func isCollecting(task *ledgerpb.Task) bool {
	return task.GetStatus() == ledgerpb.Status_STATUS_STARTED && task.FencedInstance != nil
}

// isDeliveringOffer reports whether task has the instance with which a partner stores the result of an earlier one.
func isDeliveringOffer(task *ledgerpb.Task) bool {
	return task.Dispatch.GetResultHolder() != "" && task.Dispatch.ResultEpoch < task.Epoch
}

// checkCollection checks that a result comes only from the last instance that has run the job, or from its partner,
// and that a reported one is given up only with its cell, its disk or its agent's process.
func (l *ledgerChecker) checkCollection(old, task *ledgerpb.Task) {
	c := l.cluster
	l.recordLostFence(task)
	if isCollecting(task) && task.Epoch != old.GetEpoch() {
		c.counters["collecting instances"]++
	}
	if isCollecting(task) && task.Epoch != old.GetEpoch() && !l.collectsLostInstance(task) {
		for _, earlier := range slices.Backward(l.revisions[task.Id]) {
			if earlier.Status != ledgerpb.Status_STATUS_STARTED || isCollecting(earlier) || isDeliveringOffer(earlier) {
				continue
			}
			expectedEpoch := earlier.Epoch
			if task.Cell == earlier.Dispatch.GetPartner() {
				expectedEpoch = earlier.Dispatch.ResetEpoch + 1
			}
			if task.Cell != earlier.Cell && task.Cell != earlier.Dispatch.GetPartner() || task.FencedInstance.Epoch != expectedEpoch || len(task.Reservation) > 0 {
				c.Failf("P3: %v collects epoch=%d, but the last instance was %v", taskSummary{task}, task.FencedInstance.Epoch, taskSummary{earlier})
			}
			break
		}
	}
	if isCollecting(old) && task.Status == ledgerpb.Status_STATUS_SUCCEEDED {
		c.counters["results of fenced instances committed"]++
	}
	// A record that an exit report or a missing result has fenced does not name that cell. A new agent lists its results before its cell is connected.
	namesCell := task.FencedInstance != nil && (task.FencedInstance.Cell == old.GetCell() || task.FencedInstance.Partner == old.GetCell())
	// A later instance has succeeded under a claim, after the cell had lost the reported result.
	collectsClaim := isCollecting(task) && l.findDisk(task.Cell).exits[task.Id].GetClaim().GetEpoch() > old.GetEpoch()
	if cell := l.cells[old.GetCell()]; ledger.HasJobExited(old) && !isCollecting(old) && namesCell && !collectsClaim &&
		cell.Liveness == ledgerpb.Liveness_LIVENESS_UNREACHABLE && cell.Name != l.restartedCell {
		c.Failf("%v gives up the result on %s, which is not lost", taskSummary{task}, cell.Name)
	}
}
