package convert

import (
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// convertRecovery adds the task's recovery points, and what its instance would lose at now.
func (b *taskBlock) convertRecovery(task *ledgerpb.Task, now int64) {
	converted := &b.task
	for _, point := range ledger.GetPoints(task) {
		apiPoint := toAPICheckpoint(point)
		apiPoint.NewOutputs = nil
		converted.RecoveryPoints = append(converted.RecoveryPoints, apiPoint)
	}
	converted.LocalPointInterval = toDuration(task.Recovery.GetLocalInterval())
	converted.PartnerPointInterval = toDuration(task.Recovery.GetPartnerInterval())
	if !ledger.IsStarted(task) {
		return
	}
	convertLoss := func(index int, saved *ledgerpb.Checkpoint) *durationpb.Duration {
		loss, milliseconds := &b.losses[index], ledger.ComputeUnsavedTime(task, saved, now)
		loss.Seconds, loss.Nanos = milliseconds/1000, int32(milliseconds%1000)*1e6
		return loss
	}
	converted.LossOnReset = convertLoss(0, ledger.GetResumePoint(task))
	converted.LossWithCell = convertLoss(1, ledger.FindOffCellCheckpoint(task))
	converted.LossWithPlatform = convertLoss(2, ledger.FindOffPlatformCheckpoint(task))
}
