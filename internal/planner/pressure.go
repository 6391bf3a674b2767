package planner

import (
	"github.com/kobalt-orbital/umbra/internal/planner/estimates"
)

// Pressure summarizes a shard for the servers that choose where a task overflows. journal/sharding.md has the figures.
type Pressure struct {
	// Permille is the power of the queued tasks, less the free power, in thousandths of the limits.
	// Tasks that are unlikely to start count too: without them it would stop rising on an overloaded shard, which would then attract more.
	// Power without the heat to use it is not free, so an empty shard has -1,000 or a little more.
	Permille int64
	// MaxCellPower is the highest present limit of a schedulable cell. It is 0 if there is none.
	MaxCellPower int64
}

const (
	// A Pressure is estimated from up to maxPressureCells, and is kept for pressureLifetime milliseconds.
	maxPressureCells = 512
	pressureLifetime = 100
)

type cachedPressure struct {
	Pressure
	period int64
	// classesPeriod is that of fleet.cellClasses.
	classesPeriod int64
}

// MeasurePressure changes nothing that a decision depends on.
func (p *Planner) MeasurePressure(now int64) Pressure {
	f := &p.fleet
	if f.pressure.period == now/pressureLifetime {
		return f.pressure.Pressure
	}
	var result Pressure
	var limitWatts, freeWatts int64
	members := f.all.members
	// An odd stride does not take the same cells of every platform.
	for index := 0; index < len(members); index += len(members)/maxPressureCells | 1 {
		if cell := members[index]; cell.isSchedulable && !cell.isCordoned {
			step := cell.Timeline.At(now)
			limitWatts += estimates.ToWatts(step.Limit.Power)
			freeWatts += estimates.ToWatts(max(0, min(step.Free().Power, step.Free().Heat)))
			result.MaxCellPower = max(result.MaxCellPower, step.Limit.Power)
		}
	}
	result.Permille = 1000*f.queuedWatts/max(1, estimates.ToWatts(f.capacity.Power)) - 1000*freeWatts/max(1, limitWatts)
	f.pressure.Pressure, f.pressure.period = result, now/pressureLifetime
	return result
}
