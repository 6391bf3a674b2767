package planner

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/planner/lifecycle"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// The classes of a shard's cells tell the servers whether, and when, it could run a task.

func describeCapabilities(cell *ledgerpb.Cell) *ledgerpb.CellClass {
	return &ledgerpb.CellClass{Platform: cell.Platform, Labels: cell.Agent.GetLabels(), Devices: cell.Agent.GetDevices()}
}

// ListCellClasses returns the distinct capabilities of the cells of each platform. Their service times and vacancies
// are up to pressureLifetime old. It changes nothing that a decision depends on. The result must not be modified.
func (p *Planner) ListCellClasses(now int64) []*ledgerpb.CellClass {
	f := &p.fleet
	if f.cellClasses != nil && f.pressure.classesPeriod == now/pressureLifetime {
		return f.cellClasses
	}
	type classLoads struct {
		class              *ledgerpb.CellClass
		ratings, vacancies []timeline.Load
	}
	f.cellClasses, f.pressure.classesPeriod = nil, now/pressureLifetime
	groups, bestKnown := make([]classLoads, len(f.cellGroups)), f.all.ratings.GetBest(Never)
	for _, cell := range f.all.members {
		group := &groups[cell.group.index]
		if group.class == nil {
			group.class = describeCapabilities(cell.Record)
			group.class.JobServiceAt, group.class.ProgramServiceAt, group.class.ProcessModeServiceAt = timeline.Forever, timeline.Forever, timeline.Forever
			f.cellClasses = append(f.cellClasses, group.class)
		}
		group.ratings = addMaximalLoad(group.ratings, cell.rating.Min(bestKnown))
		serviceAt := cell.findServiceTime()
		lowerServiceTimes(group.class, cell.Record.Agent, serviceAt)
		if serviceAt == 0 {
			vacancy, free := cell.GetAdmissibleFootprint(), cell.Timeline.At(now).Free()
			vacancy.Power, vacancy.Heat = free.Power, free.Heat
			group.vacancies = addMaximalLoad(group.vacancies, vacancy)
		}
	}
	for _, group := range groups {
		if group.class != nil {
			group.class.Ratings, group.class.Vacancies = toRatings(group.ratings), toRatings(group.vacancies)
		}
	}
	return f.cellClasses
}

// findServiceTime returns when the cell is expected to take jobs again, 0 if it does now, or timeline.Forever.
func (c *cellEntry) findServiceTime() int64 {
	switch {
	case c.isCordoned:
		return timeline.Forever
	case c.isSchedulable:
		return 0
	case lifecycle.IsDrainedOnlyForMaintenance(c.Record, Never):
		return c.Record.MaintenanceWindows[0].End
	case ledger.IsSchedulableAtContact(c.Record):
		return c.Record.NextContactAt
	}
	return timeline.Forever
}

func lowerServiceTimes(class *ledgerpb.CellClass, agent *ledgerpb.Agent, serviceAt int64) {
	class.JobServiceAt = min(class.JobServiceAt, serviceAt)
	if agent.GetExecUnavailable() == "" {
		class.ProgramServiceAt = min(class.ProgramServiceAt, serviceAt)
		if agent.GetEngine() != nil {
			class.ProcessModeServiceAt = min(class.ProcessModeServiceAt, serviceAt)
		}
	}
}

// GetServiceTime returns when a cell of class is expected to take the kind of job of spec, 0 if one does now, or timeline.Forever.
func GetServiceTime(spec *ledgerpb.Spec, class *ledgerpb.CellClass) int64 {
	switch {
	case spec.Exec == nil:
		return class.JobServiceAt
	case ledger.HasProcessLayout(spec):
		return class.ProcessModeServiceAt
	}
	return class.ProgramServiceAt
}

// addMaximalLoad adds load to loads, of which none fits in another.
func addMaximalLoad(loads []timeline.Load, load timeline.Load) []timeline.Load {
	if load == (timeline.Load{}) || slices.ContainsFunc(loads, load.FitsIn) {
		return loads
	}
	return append(slices.DeleteFunc(loads, func(other timeline.Load) bool { return other.FitsIn(load) }), load)
}

func toRatings(loads []timeline.Load) (ratings []*ledgerpb.CellRating) {
	for _, load := range loads {
		ratings = append(ratings, &ledgerpb.CellRating{
			Power: load.Power, Heat: load.Heat, MemoryBytes: load.Get(timeline.Memory), StorageBytes: load.Get(timeline.Storage), DeviceThousandths: load.Get(timeline.Devices),
		})
	}
	return ratings
}

// fitsInAny reports whether one of ratings is enough for the job at power.
func fitsInAny(spec *ledgerpb.Spec, power int64, ratings []*ledgerpb.CellRating) bool {
	demand := timeline.Demand{Load: lifecycle.GetLoad(spec)}
	requirement := getMinRequirement(spec).GetFootprint().Plus(demand.ScaleLoad(power))
	return slices.ContainsFunc(ratings, func(rating *ledgerpb.CellRating) bool {
		load := timeline.NewFootprintLoad(rating.MemoryBytes, rating.StorageBytes, ledger.MaxTasksPerCell, rating.DeviceThousandths)
		load.Power, load.Heat = rating.Power, rating.Heat
		return requirement.FitsIn(load)
	})
}

// IsWithinClassRating reports whether a cell of class is large enough for the job at power, and its devices leave the job some power.
func IsWithinClassRating(spec *ledgerpb.Spec, power int64, class *ledgerpb.CellClass) bool {
	return (spec.Resources == nil || ledger.GetDevicePower(class.Devices, spec) < spec.MinPower) && fitsInAny(spec, power, class.Ratings)
}

// HasClassVacancy reports whether a cell of class could start the job now at its full power.
func HasClassVacancy(spec *ledgerpb.Spec, class *ledgerpb.CellClass) bool {
	return GetServiceTime(spec, class) == 0 && fitsInAny(spec, spec.Power, class.Vacancies) && IsWithinClassRating(spec, spec.MinPower, class)
}
