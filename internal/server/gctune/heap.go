// Package gctune adapts the Go heap to a process that keeps many small records
// and replaces them quickly. journal/shard-speed.md has the measurements.
package gctune

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	allocatedMetric = "/gc/heap/allocs:bytes"
	tuneInterval    = 100 * time.Millisecond
	// A collection starts once the heap has grown by minGrowthPercent and minHeadroomBytes. Within
	// collectionInterval of the last, it must also have grown by maxHeadroomBytes and reached busyHeapBytes.
	collectionInterval = 2 * time.Second
	busyHeapBytes      = 1280 << 20
	maxHeadroomBytes   = 384 << 20
	minHeadroomBytes   = 16 << 20
	minGrowthPercent   = 50
	// A server with few processors is a small one, and gets only this much of busyHeapBytes for each.
	busyBytesPerProcessor = 192 << 20
	// After a quiet time a collection also waits burstDuration, so that the burst that grew the heap, such as a cut, ends first.
	burstDuration = 600 * time.Millisecond
	// The runtime's own goal is this many times the headroom, as a backstop.
	backstopFactor = 4
	// minLiveBytes is the runtime's smallest heap, which also scales with the growth percent.
	minLiveBytes = 4 << 20
)

// Tune adjusts the heap until ctx ends.
//
// It starts each collection itself. The runtime would collect whenever the heap
// has doubled: several times a second when the heap is small and the load high,
// and at twice the memory when the heap is large. It would also start as late as
// it can, and make the goroutines that allocate catch up, which stalls requests.
// GOGC in the environment turns this part off.
//
// It also asks for transparent huge pages, which many distributions grant only
// on request. Most of a decision's time is cache and TLB misses.
func Tune(ctx context.Context) {
	reserved := reserveBlocks()
	if os.Getenv("GOGC") == "" {
		go paceCollections(ctx)
	}
	reserved.followHeap(ctx)
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func paceCollections(ctx context.Context) {
	startTime, startBytes, percent := time.Now(), readMetric(allocatedMetric), 0
	for {
		liveBytes := max(readMetric("/gc/heap/live:bytes"), minLiveBytes)
		// Setting the percent stops the world, so small differences are ignored.
		if backstop := int(100 * backstopFactor * computeHeadroom(liveBytes, maxHeadroomBytes) / liveBytes); backstop > percent*5/4 || backstop < percent*3/4 {
			percent = backstop
			debug.SetGCPercent(percent)
		}
		if !wait.Sleep(ctx, tuneInterval) {
			return
		}
		if allocatedBytes := readMetric(allocatedMetric); isCollectionDue(liveBytes, allocatedBytes-startBytes, time.Since(startTime), runtime.GOMAXPROCS(0)) {
			startTime, startBytes = time.Now(), allocatedBytes
			collectGarbage(ctx)
		} else if allocatedBytes-startBytes < computeHeadroom(liveBytes, minHeadroomBytes) && time.Since(startTime) > collectionInterval-burstDuration {
			startTime = time.Now().Add(burstDuration - collectionInterval)
		}
	}
}

// collectGarbage returns once a collection has marked the heap. runtime.GC also sweeps it,
// and yields after each span, which takes seconds when many goroutines are runnable.
func collectGarbage(ctx context.Context) {
	const cyclesMetric = "/gc/cycles/total:gc-cycles"
	cycleCount := readMetric(cyclesMetric)
	go runtime.GC()
	for isLive := true; isLive && readMetric(cyclesMetric) == cycleCount; {
		isLive = wait.Sleep(ctx, tuneInterval)
	}
}

func computeHeadroom(liveBytes, minimumBytes uint64) uint64 {
	return max(liveBytes*minGrowthPercent/100, minimumBytes)
}

// isCollectionDue takes the bytes allocated, and the time elapsed, since the last collection started.
func isCollectionDue(liveBytes, allocatedBytes uint64, elapsed time.Duration, processorCount int) bool {
	if elapsed < collectionInterval {
		busyBytes := min(busyHeapBytes, uint64(processorCount)*busyBytesPerProcessor)
		return allocatedBytes >= computeHeadroom(liveBytes, maxHeadroomBytes) && liveBytes+allocatedBytes >= busyBytes
	}
	return allocatedBytes >= computeHeadroom(liveBytes, minHeadroomBytes)
}
