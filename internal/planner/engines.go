package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// engineIndexLifetime is for how many milliseconds an engineIndex is reused.
const engineIndexLifetime = 1_000

// engineIndex summarizes what the cells offer to jobs in process mode. Only such jobs cause it to be built.
type engineIndex struct {
	// expiresAt is 0 after a change of a cell's agent or availability.
	expiresAt int64
	// origins holds each engine whose images some cell in service can restore, by its ID.
	origins map[uint64]*ledgerpb.Engine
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
	*index = engineIndex{expiresAt: now + engineIndexLifetime, origins: map[uint64]*ledgerpb.Engine{}}
	var targets []*ledgerpb.Engine
	for _, cell := range f.all.members {
		if engine := cell.Record.Agent.GetEngine(); engine != nil && isInService(cell.Record) && index.origins[engine.Id] == nil {
			index.origins[engine.Id] = engine
			targets = append(targets, engine)
		}
	}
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

// canRestoreImage reports whether cell could continue the task, as far as process mode decides that.
// If no cell in service is known to restore its image, one with other system directories may try: the agent compares only the files that the image uses.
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
		source := f.cells.Get(task.Cell).Record.Agent.GetEngine()
		if source != nil && !ledger.HasCompatibleEngine(target, source) {
			return false
		}
		originID = source.GetId()
	} else if resumePoint := ledger.GetResumePoint(task); !resumePoint.GetIsStateAbandoned() {
		originID = resumePoint.GetContent().GetImage().GetEngineId()
	}
	origin := f.getEngineIndex(now).origins[originID]
	return origin == nil || ledger.CanRestoreImages(target, origin)
}
