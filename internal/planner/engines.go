package planner

import (
	"math"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// engineIndexLifetime is for how many milliseconds an engineIndex follows the storage by its own estimate.
const engineIndexLifetime = 1_000

// engineIndex summarizes what the cells offer to jobs in process mode. Only such jobs cause it to be built.
type engineIndex struct {
	// expiresAt is 0 after a change of a cell's agent or availability.
	expiresAt int64
	// origins holds each engine whose images some cell in service can restore, by its ID.
	origins map[uint64]*ledgerpb.Engine
	// isEverywhere is set if some cell in service runs programs, and each that does has an engine.
	isEverywhere bool
	// Process mode by default uses only half of the storage: at most spareBytes in all, and maxReplicaBytes for one replica.
	spareBytes, maxReplicaBytes int64
}

// isInService includes a cell that is only silent, which will probably return.
func isInService(cell *ledgerpb.Cell) bool {
	return cell.Liveness != ledgerpb.Liveness_LIVENESS_LOST && !ledger.MustMoveJobs(cell) && cell.Agent.GetExecUnavailable() == ""
}

func (f *fleet) getEngineIndex(now int64) *engineIndex {
	index := &f.engines
	if now < index.expiresAt {
		return index
	}
	*index = engineIndex{expiresAt: now + engineIndexLifetime, origins: map[uint64]*ledgerpb.Engine{}, maxReplicaBytes: math.MaxInt64}
	var targets []*ledgerpb.Engine
	hasCellWithoutEngine := false
	for _, cell := range f.all.members {
		if !isInService(cell.Record) {
			continue
		}
		storageBytes := min(cell.Record.Agent.GetStorageBytes(), maxCountedBytes)
		index.spareBytes += storageBytes/2 - cell.ReservedStorage
		index.maxReplicaBytes = min(index.maxReplicaBytes, storageBytes/2)
		if engine := cell.Record.Agent.GetEngine(); engine == nil {
			hasCellWithoutEngine = true
		} else if index.origins[engine.Id] == nil {
			index.origins[engine.Id] = engine
			targets = append(targets, engine)
		}
	}
	index.isEverywhere = len(targets) > 0 && !hasCellWithoutEngine
	for _, cell := range f.all.members {
		origin := cell.Record.Agent.GetEngine()
		for targetIndex := 0; origin != nil && index.origins[origin.Id] == nil && targetIndex < len(targets); targetIndex++ {
			if ledger.CanRestoreImages(targets[targetIndex], origin) {
				index.origins[origin.Id] = origin
			}
		}
	}
	return index
}

// chooseCheckpointMode returns spec with the mode of a new task that has declared none. That is process
// mode if the fleet supports it, and if the job would still have the time to run without it.
func (f *fleet) chooseCheckpointMode(now int64, spec *ledgerpb.Spec) *ledgerpb.Spec {
	if !spec.GetIsModeDefault() {
		return spec
	}
	chosen, index := ledger.CopyMessage(spec), f.getEngineIndex(now)
	chosen.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS
	replicaBytes := ledger.ComputeReservedBytes(chosen)
	hasStorage := replicaBytes <= index.maxReplicaBytes && ledger.RequiredCopies*replicaBytes <= index.spareBytes
	if !index.isEverywhere || !hasStorage || max(now, spec.EarliestStart)+spec.Duration > ledger.ComputeLastRerunTime(spec) {
		chosen.CheckpointMode = umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
	}
	return chosen
}

// countDefaultMode takes from spareBytes what a new task needs, if chooseCheckpointMode has given it process mode.
func (f *fleet) countDefaultMode(task *ledgerpb.Task) {
	if task.Spec.IsModeDefault && ledger.HasProcessLayout(task.Spec) && !ledger.IsFinished(task) {
		f.engines.spareBytes -= ledger.RequiredCopies * ledger.ComputeReservedBytes(task.Spec)
	}
}

// canRestoreImage reports whether cell could continue the task, as far as process mode decides that.
// If no cell in service is known to restore its image, any with an engine may try: the agent compares only what the image uses.
func (f *fleet) canRestoreImage(now int64, task *ledgerpb.Task, cell *cellEntry) bool {
	if !ledger.HasProcessLayout(task.Spec) {
		return true
	}
	target := cell.Record.Agent.GetEngine()
	if target == nil || task.EngineFault.GetLeavesEngine() {
		return target != nil
	}
	var originID uint64
	if ledger.IsStarted(task) {
		originID = f.cells.Get(task.Cell).Record.Agent.GetEngine().GetId()
	} else if resumePoint := ledger.GetResumePoint(task); !resumePoint.GetIsStateAbandoned() {
		originID = resumePoint.GetContent().GetImage().GetEngineId()
	}
	origin := f.getEngineIndex(now).origins[originID]
	return origin == nil || ledger.CanRestoreImages(target, origin)
}
