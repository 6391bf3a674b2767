package migration

import (
	"bytes"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
)

// imageRetryDelay is the milliseconds between two attempts at a move without a usable image. Each pauses the job for its saves.
const imageRetryDelay = 10_000

// AbortUnusableHandoff aborts the task's move if the target cannot continue the job from final, its last checkpoint:
// the job's processes could not be saved, or the target has refused their image. It returns nil if the move is to commit.
//
// Such a move commits only if the source cannot continue the job either: it is failing, or it lacks
// the power to finish the job and a longer wait would endanger the restart from the earlier state.
func (m *Manager) AbortUnusableHandoff(now int64, old *ledgerpb.Task, final *ledgerpb.Checkpoint) *ledgerpb.Result {
	failure, lacksPower := final.GetContent().GetImage().GetFailure(), lifecycle.ComputeUncoveredWork(old) > 0
	if failure == "" || m.isFailing(old.Cell) || lacksPower && old.Spec.ForbidSuspension {
		return nil
	}
	retryTime := now + imageRetryDelay
	// A checkpoint after a failed save repeats the previous state tree.
	if isRefusedByTarget := final.Content.Image.EngineId != 0 && !bytes.Equal(final.Content.StateTree, ledger.GetResumePoint(old).GetContent().GetStateTree()); isRefusedByTarget && old.Move.Target != "" {
		m.replicas.PenalizeCell(now, old.Move.Target)
	} else if lacksPower {
		lastRestartTime := lifecycle.ComputeRestartExpiry(old, final) - minMoveTimeout
		retryTime = min(retryTime, (max(old.Decision.DecidedAt, lifecycle.GetReservationEnd(old))+lastRestartTime)/2, lastRestartTime)
	}
	if retryTime <= now {
		return nil
	}
	m.moveRetryTimes[old.Id] = retryTime
	task := lifecycle.WithoutMove(old)
	lifecycle.RecordEngineFault(task, &ledgerpb.EngineFault{Reason: "a move was aborted: " + failure})
	return m.committer.CommitResult(m.committer.NewTransaction(now, task), &ledgerpb.Result{})
}
