// Package heap adapts the Go heap to a process that keeps many small records
// and replaces them quickly. journal/shard-speed.md has the measurements.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	tuneInterval = 100 * time.Millisecond
	// A collection starts once the heap has grown by minGrowthPercent and
	// minHeadroomBytes, and either collectionInterval has passed or it has grown by maxHeadroomBytes.
	collectionInterval = 2 * time.Second
	maxHeadroomBytes   = 1 << 30
	minHeadroomBytes   = 16 << 20
	minGrowthPercent   = 50
	// The runtime's own goal is this many times the headroom, as a backstop.
	backstopFactor = 4
	// minLiveBytes is the runtime's smallest heap, which also scales with the growth percent.
	minLiveBytes = 4 << 20
	// hugePageThreshold is the heap size from which fewer TLB misses are worth rounding up to huge pages.
	hugePageThreshold = 64 << 20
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
	if os.Getenv("GOGC") == "" {
		go paceCollections(ctx)
	}
	var advisedEnd uintptr
	for advisedBytes := uint64(0); sleep(ctx); {
		if mappedBytes := readMetric("/memory/classes/total:bytes"); mappedBytes >= hugePageThreshold && mappedBytes != advisedBytes {
			advisedBytes, advisedEnd = mappedBytes, requestHugePages(advisedEnd)
		}
	}
}

// sleep waits for tuneInterval, and reports whether ctx is still live.
func sleep(ctx context.Context) bool {
	select {
	case <-time.After(tuneInterval):
		return true
	case <-ctx.Done():
		return false
	}
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func paceCollections(ctx context.Context) {
	const allocated = "/gc/heap/allocs:bytes"
	startTime, startBytes, percent := time.Now(), readMetric(allocated), 0
	for {
		liveBytes := max(readMetric("/gc/heap/live:bytes"), minLiveBytes)
		// Setting the percent stops the world, so small differences are ignored.
		if backstop := int(100 * backstopFactor * computeHeadroom(liveBytes, maxHeadroomBytes/2) / liveBytes); backstop > percent*5/4 || backstop < percent*3/4 {
			percent = backstop
			debug.SetGCPercent(percent)
		}
		if !sleep(ctx) {
			return
		}
		if allocatedBytes := readMetric(allocated); isCollectionDue(liveBytes, allocatedBytes-startBytes, time.Since(startTime)) {
			startTime, startBytes = time.Now(), allocatedBytes
			runtime.GC()
		}
	}
}

func computeHeadroom(liveBytes, minimumBytes uint64) uint64 {
	return max(liveBytes*minGrowthPercent/100, minimumBytes)
}

// isCollectionDue takes the bytes allocated, and the time elapsed, since the last collection started.
func isCollectionDue(liveBytes, allocatedBytes uint64, elapsed time.Duration) bool {
	if elapsed < collectionInterval {
		return allocatedBytes >= computeHeadroom(liveBytes, maxHeadroomBytes)
	}
	return allocatedBytes >= computeHeadroom(liveBytes, minHeadroomBytes)
}

// requestHugePages covers the heap from advisedEnd on, and returns its end. The
// runtime maps each new part of the heap without the advice and touches it at
// once, so its small pages must also be collapsed. A refusal costs only speed.
func requestHugePages(advisedEnd uintptr) uintptr {
	start, end := findHeap()
	if start = max(start, advisedEnd); start < end {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
	}
	return end
}

// findHeap returns the contiguous writable mappings around a heap object, or an empty range.
func findHeap() (start, end uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	mappings, err := self.ProcMaps()
	if err != nil || len(mappings) == 0 {
		return 0, 0
	}
	heapAddress := uintptr(unsafe.Pointer(mappings[0]))
	for _, mapping := range mappings {
		isContiguous := mapping.StartAddr == end && mapping.Perms.Write
		if !isContiguous && end > heapAddress {
			break
		} else if !isContiguous {
			start = mapping.StartAddr
		}
		if mapping.Perms.Write {
			end = mapping.EndAddr
		}
	}
	return start, end
}
