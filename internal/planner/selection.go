package planner

import (
	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/planner/telemetry"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

const (
	// maxCachedSelections bounds the memory of fleet.selections.
	maxCachedSelections = 1024
	// maxSelectionScan bounds the cells of a selection in which one search looks for a vacancy.
	maxSelectionScan = 1024
)

// selection is the cells that meet the requirements of a spec, on its platforms. Only tasks with requirements use one.
type selection struct {
	members []*cellEntry
	best    timeline.Load
	// unknownBest rates the cells that have telemetry, but no agent that could have registered its labels.
	unknownBest timeline.Load
	// excludesCells is false if the requirements add nothing to the platforms.
	excludesCells bool
	// minDevicePower is the lowest ledger.GetDevicePower of a member.
	minDevicePower int64
	// queuePools caches listConstrainedPools.
	queuePools []*constrainedPool
}

// extractConstraints returns the fields of spec that select cells, and a key that is equal exactly if those are.
func extractConstraints(spec *ledgerpb.Spec) (*ledgerpb.Spec, string) {
	constraints := &ledgerpb.Spec{Platforms: spec.Platforms, Requirements: spec.Requirements, Resources: spec.Resources, ImageArchitecture: spec.ImageArchitecture}
	key, _ := constraints.MarshalVT() // The generated code has no check that could fail.
	return constraints, string(key)
}

// findSelection returns the cells that spec may use, or nil if those are all cells of its platforms.
func (f *fleet) findSelection(spec *ledgerpb.Spec) *selection {
	if !ledger.HasRequirements(spec) {
		return nil
	}
	if selected := f.getSelection(spec); selected.excludesCells {
		return selected
	}
	return nil
}

func (f *fleet) getSelection(spec *ledgerpb.Spec) *selection {
	_, key := extractConstraints(spec)
	selected := f.selections[key]
	if selected == nil {
		if f.selections == nil || len(f.selections) >= maxCachedSelections {
			f.selections = map[string]*selection{}
		}
		selected = f.selectCells(spec)
		f.selections[key] = selected
	}
	return selected
}

func (f *fleet) selectCells(spec *ledgerpb.Spec) *selection {
	selected := &selection{}
	for _, pool := range f.listPools(spec, nil) {
		for _, cell := range pool.members {
			if ledger.MeetsRequirements(cell.Record.Agent, spec) {
				if power := ledger.GetDevicePower(cell.Record.Agent.GetDevices(), spec); len(selected.members) == 0 || power < selected.minDevicePower {
					selected.minDevicePower = power
				}
				selected.members, selected.best = append(selected.members, cell), selected.best.Max(cell.rating)
				continue
			}
			selected.excludesCells = true
			if cell.Record.Agent == nil {
				selected.unknownBest = selected.unknownBest.Max(cell.rating)
			}
		}
	}
	return selected
}

// getBestRating counts the cells without an agent only until telemetry.RatingTimeout after lastAddedAt.
func (s *selection) getBestRating(now, lastAddedAt int64) timeline.Load {
	if now < lastAddedAt+telemetry.RatingTimeout {
		return s.best.Max(s.unknownBest)
	}
	return s.best
}

// sampleSelection is sampleCells for a task with a selection, which the indexes by free load would mostly miss.
// It first visits the members on which the task fits at present.
func (f *fleet) sampleSelection(now int64, task *ledgerpb.Task, selected *selection, count int, visit func(*cellEntry) bool) {
	s, members := f.newSampler(now, task), selected.members
	s.remaining = count
	minLoad, footprint := getMinLoad(task.Spec), ledger.GetInstanceFootprint(task.Spec)
	for offset := range min(len(members), maxSelectionScan) {
		index := (s.seed + offset) % len(members)
		isVacant := s.remaining > 0 && footprint.FitsIn(members[index].GetAdmissibleFootprint()) && minLoad.FitsIn(members[index].Timeline.At(now).Free())
		if isVacant && s.visitSome(members[index:index+1], 1, visit) {
			return
		}
	}
	s.visitSome(members, s.remaining, visit)
}

// resetSelections is called when a cell, its capabilities or its rating changes.
func (f *fleet) resetSelections() { f.selections, f.cellClasses = nil, nil }

// rejectUnmetRequirements rejects task, a new record, if no cell meets its requirements, or if its power does not exceed that of its devices. best is from getBestRating.
func (p *Planner) rejectUnmetRequirements(now int64, task *ledgerpb.Task, best timeline.Load) bool {
	spec := task.Spec
	if best == (timeline.Load{}) && p.fleet.findSelection(spec) != nil {
		lifecycle.RejectTask(now, task, lifecycle.Cause{Reason: umbrav1.ReasonCode_REASON_CODE_REQUIREMENTS_UNMET}).Requirements = ledger.DescribeRequirements(spec)
		return true
	}
	power, isShort := p.fleet.findDevicePowerShortfall(spec)
	if isShort {
		lifecycle.RejectTask(now, task, lifecycle.NewCause(umbrav1.ReasonCode_REASON_CODE_POWER_BELOW_DEVICES, umbrav1.Resource_RESOURCE_POWER, max(power, spec.MinPower+1), spec.MinPower))
	}
	return isShort
}
