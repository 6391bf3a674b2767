// Package heap adapts the Go heap to a process that keeps many small records
// and replaces them quickly. journal/shard-speed.md has the measurements.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	tuneInterval = 250 * time.Millisecond
	// The heap may grow between two collections by what the process allocates in
	// collectionInterval, up to maxHeadroomBytes. It may always grow by minGrowthPercent.
	collectionInterval = 2 * time.Second
	maxHeadroomBytes   = 1 << 30
	minGrowthPercent   = 50
	// minLiveBytes is the runtime's smallest heap, which also scales with the growth percent.
	minLiveBytes = 4 << 20
	// hugePageThreshold is the heap size from which fewer TLB misses are worth rounding up to huge pages.
	hugePageThreshold = 64 << 20
)

// Tune adjusts the heap until ctx ends.
//
// It paces the collector by time. The default, a collection whenever the heap
// has doubled, runs several times a second when the heap is small and the load
// high, and doubles the memory when the heap is large. GOGC in the environment
// turns this part off.
//
// It also asks for transparent huge pages, which many distributions grant only
// on request. Most of a decision's time is cache and TLB misses.
func Tune(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}}
	var lastAllocatedBytes, advisedBytes uint64
	var advisedEnd uintptr
	ticker := time.NewTicker(tuneInterval)
	defer ticker.Stop()
	for headroomBytes := uint64(0); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		allocatedBytes, liveBytes, mappedBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		// The headroom follows a rise at once, and a fall over some seconds.
		headroomBytes = max(headroomBytes-headroomBytes/16, (allocatedBytes-lastAllocatedBytes)*uint64(collectionInterval/tuneInterval))
		lastAllocatedBytes = allocatedBytes
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(computeGrowthPercent(liveBytes, headroomBytes))
		}
		if mappedBytes >= hugePageThreshold && mappedBytes != advisedBytes {
			advisedBytes = mappedBytes
			advisedEnd = requestHugePages(advisedEnd)
		}
	}
}

func computeGrowthPercent(liveBytes, headroomBytes uint64) int {
	return max(minGrowthPercent, int(100*min(headroomBytes, maxHeadroomBytes)/max(liveBytes, minLiveBytes)))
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
