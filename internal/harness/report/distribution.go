package report

import (
	"math"
	"slices"
	"time"
)

// Infinite stands for an infinite value, which JSON cannot hold.
const Infinite = math.MaxFloat64

// Distribution summarizes samples. Its fields are zero if there are none.
type Distribution struct {
	Count int     `json:"count"`
	Mean  float64 `json:"mean"`
	Min   float64 `json:"min"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// samples keeps exact values at 4 bytes each.
type samples []float32

func (s *samples) add(value float64) { *s = append(*s, float32(value)) }

// summarize sorts the samples. Percentiles are by nearest rank.
func (s samples) summarize() Distribution {
	if len(s) == 0 {
		return Distribution{}
	}
	slices.Sort(s)
	var sum float64
	for _, value := range s {
		sum += float64(value)
	}
	getPercentile := func(percent int) float64 { return round(float64(s[max(0, (len(s)*percent+99)/100-1)])) }
	return Distribution{len(s), round(sum / float64(len(s))), getPercentile(0), getPercentile(50), getPercentile(99), getPercentile(100)}
}

func round(value float64) float64 { return min(Infinite, math.Round(value*1e4)/1e4) }

func computeShare(part, whole float64) *float64 {
	if whole == 0 {
		return nil
	}
	return new(round(part / whole))
}

func toMilliseconds(duration time.Duration) float64 { return round(float64(duration) / 1e6) }
