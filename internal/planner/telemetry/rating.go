package telemetry

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

// A rating is the most that a cell can ever provide of each resource.

// unrated is the rating of a resource that a cell has not yet published or registered.
const unrated = timeline.Forever

// RatingTimeout is for how many milliseconds after a cell was added its unrated resources count as unbounded.
const RatingTimeout = 30_000

// RatingSet counts a pool's cells by rating. A fleet has few kinds of cell, so summarizing them again is cheap.
type RatingSet struct {
	counts map[timeline.Load]int
	// LastAddedAt is when the pool last got a cell.
	LastAddedAt int64

	// Unless isStale, best has the highest ratings, and bestKnown is unrated only in what no cell has rated.
	isStale         bool
	best, bestKnown timeline.Load
	medianPower     int64
}

// Add counts delta more cells with rating.
func (s *RatingSet) Add(rating timeline.Load, delta int) {
	if rating == (timeline.Load{}) {
		return
	}
	if s.counts == nil {
		s.counts = map[timeline.Load]int{}
	}
	s.counts[rating] += delta
	if s.counts[rating] == 0 {
		delete(s.counts, rating)
	}
	s.isStale = true
}

// GetBest returns the most that any one cell of the pool can provide of each resource.
func (s *RatingSet) GetBest(now int64) timeline.Load {
	s.summarize()
	if now < s.LastAddedAt+RatingTimeout {
		return s.best
	}
	return s.bestKnown
}

// GetMedianPower returns the median of the rated powers, which neither an unrated cell nor an outlier shifts.
func (s *RatingSet) GetMedianPower() int64 {
	s.summarize()
	return s.medianPower
}

func (s *RatingSet) summarize() {
	if !s.isStale {
		return
	}
	s.isStale = false
	s.best = timeline.Load{}
	s.medianPower = unrated
	ratings := slices.SortedFunc(maps.Keys(s.counts), func(a, b timeline.Load) int { return cmp.Compare(a.Power, b.Power) })
	var known [timeline.ResourceCount]int64
	ratedCount := 0
	for _, rating := range ratings {
		s.best = s.best.Max(rating)
		for resource := range timeline.ResourceCount {
			if amount := rating.Get(resource); amount != unrated {
				known[resource] = max(known[resource], amount)
			}
		}
		if rating.Power != unrated {
			ratedCount += s.counts[rating]
		}
	}
	for resource := range timeline.ResourceCount {
		s.bestKnown.Set(resource, cmp.Or(known[resource], s.best.Get(resource)))
	}
	remainingCount := ratedCount / 2
	for _, rating := range ratings {
		remainingCount -= s.counts[rating]
		if remainingCount < 0 {
			s.medianPower = rating.Power
			return
		}
	}
}

// ComputeRating returns the rating of one cell. That of a ground cell is zero, which no RatingSet counts.
func ComputeRating(cell *ledgerpb.Cell) timeline.Load {
	if ledger.IsGround(cell) {
		return timeline.Load{}
	}
	rating := timeline.NewFootprintLoad(unrated, unrated, ledger.MaxTasksPerCell, unrated)
	if cell.Agent != nil {
		rating = ledger.GetCapacity(cell)
	}
	rating.Power, rating.Heat = unrated, unrated
	telemetry := cell.Telemetry
	highest := findHighestLimit(cell.Limits).Max(timeline.Load{Power: telemetry.GetRatedPower(), Heat: telemetry.GetRatedHeat()})
	if highest.Power > 0 && highest.Heat > 0 {
		safety := getLowestSafety(telemetry).Plus(timeline.Load{Power: cell.Agent.GetOverheadPower(), Heat: cell.Agent.GetOverheadHeat()})
		rating.Power, rating.Heat = max(0, highest.Power-safety.Power), max(0, highest.Heat-safety.Heat)
	}
	return rating
}

func findHighestLimit(limits []*ledgerpb.LimitStep) (highest timeline.Load) {
	for _, step := range limits {
		highest.Power, highest.Heat = max(highest.Power, step.Power), max(highest.Heat, step.Heat)
	}
	return highest
}

// withDefaultRatings returns the publication's telemetry, in which an omitted rating
// is the highest limit that the cell has published or forecast. previous may be nil.
func withDefaultRatings(publication *ledgerpb.Publication, previous *ledgerpb.Telemetry) *ledgerpb.Telemetry {
	telemetry := publication.Telemetry
	if telemetry.RatedPower > 0 && telemetry.RatedHeat > 0 {
		return telemetry
	}
	highest := findHighestLimit(publication.Forecast)
	telemetry = proto.CloneOf(telemetry)
	telemetry.RatedPower = cmp.Or(telemetry.RatedPower, max(previous.GetRatedPower(), telemetry.PowerLimit, highest.Power))
	telemetry.RatedHeat = cmp.Or(telemetry.RatedHeat, max(previous.GetRatedHeat(), telemetry.HeatLimit, highest.Heat))
	return telemetry
}

// getLowestSafety returns the lowest safety share that the cell has published with its present ratings. telemetry may be nil.
func getLowestSafety(telemetry *ledgerpb.Telemetry) timeline.Load {
	return timeline.Load{Power: telemetry.GetSafetyPower() - telemetry.GetExtraSafetyPower(), Heat: telemetry.GetSafetyHeat() - telemetry.GetExtraSafetyHeat()}
}

// addExtraSafety returns telemetry with the part of its safety share that may fall again. previous may be nil.
func addExtraSafety(telemetry, previous *ledgerpb.Telemetry) *ledgerpb.Telemetry {
	lowest := getLowestSafety(previous)
	hasSameRatings := previous != nil && telemetry.RatedPower == previous.RatedPower && telemetry.RatedHeat == previous.RatedHeat
	if !hasSameRatings {
		return telemetry
	}
	// A publisher that stops a cell with limits of zero need not know its share.
	if telemetry.PowerLimit > 0 || telemetry.HeatLimit > 0 {
		lowest.Power, lowest.Heat = min(lowest.Power, telemetry.SafetyPower), min(lowest.Heat, telemetry.SafetyHeat)
	}
	if lowest == getLowestSafety(telemetry) {
		return telemetry
	}
	telemetry = proto.CloneOf(telemetry)
	telemetry.ExtraSafetyPower, telemetry.ExtraSafetyHeat = telemetry.SafetyPower-lowest.Power, telemetry.SafetyHeat-lowest.Heat
	return telemetry
}
