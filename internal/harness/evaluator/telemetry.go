package evaluator

import (
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// cellStorageBytes exceeds what any scenario stores on a cell, so storage never binds.
const cellStorageBytes = 1 << 50

// addCell registers the cell with the given index, and starts its telemetry.
func (r *run) addCell(index int) {
	platformIndex := index / r.fleet.CellsPerPlatform
	added := &cell{
		run: r, index: index, platformIndex: platformIndex, name: r.fleet.FormatCellName(index),
		disk: map[uint64][]*version{}, instances: map[uint64]*version{}, flows: map[*core.Operation]*flow{},
		cachedInputs: map[uint64]bool{}, stagings: map[*core.Operation]*staging{},
	}
	r.cells = append(r.cells, added)
	r.cellsByName[added.name] = added
	added.start()
	r.publishRepeatedly(added)
}

// publishRepeatedly publishes the cell's telemetry now, and whenever its forecast changes or its limits rise.
func (r *run) publishRepeatedly(cell *cell) {
	r.publish(cell)
	if next := toLedgerTime(r.model.GetNextPublicationTime(cell.index, r.getElapsed())); next != planner.Never {
		r.events.Push(next, func() { r.publishRepeatedly(cell) })
	}
}

// publish does nothing while the cell is out of contact.
func (r *run) publish(cell *cell) {
	if cell.getLinks().isOutOfContact {
		return
	}
	fleet, forecast := &r.fleet, r.model.GetForecast(cell.index, r.getElapsed())
	cell.publicationCount++
	publication := &ledgerpb.Publication{
		Cell: cell.name, Platform: scenario.FormatPlatformName(cell.platformIndex),
		Telemetry: &ledgerpb.Telemetry{
			PublisherIncarnation: 1, Sequence: cell.publicationCount, ValidUntil: planner.Never, Degraded: cell.isDegraded,
			PowerLimit: forecast[0].PowerMilliwatts, HeatLimit: forecast[0].HeatMilliwatts,
			SafetyPower: scenario.ToMilliwatts(fleet.SafetyPowerWatts), SafetyHeat: scenario.ToMilliwatts(fleet.SafetyHeatWatts),
			RatedPower: scenario.ToMilliwatts(fleet.CellPowerWatts), RatedHeat: scenario.ToMilliwatts(fleet.CellHeatWatts),
			BackplaneBytesPerSecond: int64(fleet.BackplaneBitsPerSecond / 8), TransferHeat: scenario.ToMilliwatts(fleet.TransferHeatWatts),
		},
	}
	for _, step := range forecast[1:] {
		limit := &ledgerpb.LimitStep{Start: toLedgerTime(step.Start), Power: step.PowerMilliwatts, Heat: step.HeatMilliwatts}
		if last := len(publication.Forecast) - 1; last >= 0 && publication.Forecast[last].Start == limit.Start {
			publication.Forecast = publication.Forecast[:last]
		}
		publication.Forecast = append(publication.Forecast, limit)
	}
	r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_Publish{Publish: &ledgerpb.PublishCommand{Publications: []*ledgerpb.Publication{publication}}}})
}

func (r *run) setDegraded(cell *cell, isDegraded bool) {
	cell.isDegraded = isDegraded
	r.publish(cell)
}

// getTrueLimit returns the customers' share of the cell's true limits at time.
func (r *run) getTrueLimit(cell *cell, time int64) timeline.Load {
	return subtractSafetyShare(&r.fleet, r.model.GetLimits(cell.index, toElapsed(time)))
}

func subtractSafetyShare(fleet *scenario.Fleet, limits scenario.Limits) timeline.Load {
	return timeline.Load{
		Power: max(0, limits.PowerMilliwatts-scenario.ToMilliwatts(fleet.SafetyPowerWatts)),
		Heat:  max(0, limits.HeatMilliwatts-scenario.ToMilliwatts(fleet.SafetyHeatWatts)),
	}
}
