package lifecycle

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// DescribeFence returns a new FencedInstance for the epoch that follows that of task, or nil if it has no instance to collect from.
func DescribeFence(now int64, task *ledgerpb.Task) *ledgerpb.FencedInstance {
	fenced := ledger.GetFencedInstance(task)
	switch {
	case fenced != nil:
		fenced = ledger.CopyMessage(fenced)
	case ledger.IsStarted(task):
		fenced = &ledgerpb.FencedInstance{Cell: task.Cell, Epoch: task.Epoch, StoppedAt: now, HasExited: ledger.HasJobExited(task)}
		fenced.Partner, fenced.PartnerEpoch = ledger.GetOtherInstance(task)
		// A suspended program keeps a little CPU time, so it can still exit, as at the end of a sleep.
		if !ledger.IsAccepting(task.Decision.GetOutcome()) && task.Spec.Exec == nil {
			fenced.StoppedAt = min(now, max(task.Decision.GetDecidedAt(), GetReservationEnd(task)))
		}
	default:
		return nil
	}
	fenced.TaskEpoch = ledger.GetSuccessorEpoch(task)
	return fenced
}
