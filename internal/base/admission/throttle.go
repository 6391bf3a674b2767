package admission

import (
	"math"
	"runtime/metrics"
	"time"
)

const (
	// ThrottleInterval is the period over which a Throttle averages.
	ThrottleInterval = 100 * time.Millisecond
	// maxSchedulingDelay is several times the mean of a busy server that has enough CPU time.
	maxSchedulingDelay = time.Millisecond
)

// Throttle lowers a capacity while the process lacks CPU time, whether the load or the host takes it.
//
// Goroutines have no priorities, so a shard's loop, its log and the agents' sessions wait behind
// every runnable submission. Their mean wait for a processor is therefore the signal. Unlike the
// latency of a commit, it does not rise with a slow disk or a long link, which need a high capacity.
type Throttle struct {
	minCapacity, maxCapacity, capacity int64
	// sampleCount and totalSeconds are the runtime's totals at the last update.
	sampleCount, totalSeconds float64
}

// NewThrottle returns a throttle that starts at maxCapacity.
func NewThrottle(minCapacity, maxCapacity int64) *Throttle {
	return &Throttle{minCapacity: minCapacity, maxCapacity: maxCapacity, capacity: maxCapacity}
}

// UpdateCapacity returns the capacity for the next ThrottleInterval.
func (t *Throttle) UpdateCapacity() int64 { return t.applyDelay(t.measureDelay()) }

func (t *Throttle) applyDelay(meanDelay time.Duration) int64 {
	if meanDelay > maxSchedulingDelay {
		t.capacity = max(t.capacity*3/4, t.minCapacity)
	} else {
		t.capacity = min(t.capacity+t.maxCapacity/32, t.maxCapacity)
	}
	return t.capacity
}

// measureDelay returns the mean time for which goroutines were runnable before they ran, since the last call.
func (t *Throttle) measureDelay() time.Duration {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	var sampleCount, totalSeconds float64
	for index, count := range histogram.Counts {
		sampleCount += float64(count)
		totalSeconds += float64(count) * math.Max(0, histogram.Buckets[index])
	}
	meanSeconds := (totalSeconds - t.totalSeconds) / max(1, sampleCount-t.sampleCount)
	t.sampleCount, t.totalSeconds = sampleCount, totalSeconds
	return time.Duration(meanSeconds * float64(time.Second))
}
