package planner

import (
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// rating is the most that a cell, or any one cell of a pool, can ever provide of each resource.
type rating struct {
	load            timeline.Load
	memory, storage int64
}

// ratingSet counts a pool's cells by rating. A fleet has few kinds of cell, so finding the best again is cheap.
type ratingSet struct {
	counts  map[rating]int
	best    rating
	isStale bool
}

func (s *ratingSet) add(value rating, delta int) {
	if value == (rating{}) {
		return
	}
	if s.counts == nil {
		s.counts = map[rating]int{}
	}
	if s.counts[value] += delta; s.counts[value] == 0 {
		delete(s.counts, value)
	}
	s.isStale = true
}

func (f *fleet) setRating(cell *cellEntry, value rating) {
	if value == cell.rating {
		return
	}
	for _, pool := range []*pool{f.all, cell.platform} {
		pool.ratings.add(cell.rating, -1)
		pool.ratings.add(value, 1)
	}
	cell.rating = value
}

func (p *pool) getRating() rating {
	if set := &p.ratings; set.isStale {
		set.best, set.isStale = rating{}, false
		for value := range set.counts {
			set.best = set.best.include(value)
		}
	}
	return p.ratings.best
}

func (r rating) include(other rating) rating {
	return rating{
		load:   timeline.Load{Power: max(r.load.Power, other.load.Power), Heat: max(r.load.Heat, other.load.Heat)},
		memory: max(r.memory, other.memory), storage: max(r.storage, other.storage),
	}
}

// computeRating returns the rating of one cell, which may be nil. What the cell
// has not yet published or registered is unbounded, so that it rejects no task.
func computeRating(cell *ledgerpb.Cell) rating {
	if cell == nil {
		return rating{}
	}
	result := rating{load: timeline.Load{Power: Never, Heat: Never}, memory: Never, storage: Never}
	if agent := cell.Agent; agent != nil {
		result.storage = agent.StorageBytes
		if agent.MemoryBytes > 0 {
			result.memory = agent.MemoryBytes
		}
	}
	if telemetry := cell.Telemetry; telemetry.GetRatedPower() > 0 && telemetry.GetRatedHeat() > 0 {
		power, heat := telemetry.RatedPower, telemetry.RatedHeat
		for _, step := range cell.Limits {
			power, heat = max(power, step.Power), max(heat, step.Heat)
		}
		result.load = timeline.Load{Power: max(0, power-telemetry.SafetyPower), Heat: max(0, heat-telemetry.SafetyHeat)}
	}
	return result
}
