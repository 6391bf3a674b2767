// Package heap adapts the Go heap to a process that keeps many small records
// and replaces them quickly. journal/shard-speed.md has the measurements.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/wait"
)

const (
	tuneInterval = 100 * time.Millisecond
	// A collection starts once the heap has grown by minGrowthPercent and
	// minHeadroomBytes, and either collectionInterval has passed or it has grown by maxHeadroomBytes.
	collectionInterval = 2 * time.Second
	maxHeadroomBytes   = 384 << 20
	minHeadroomBytes   = 16 << 20
	minGrowthPercent   = 50
	// The runtime's own goal is this many times the headroom, as a backstop.
	backstopFactor = 4
	// minLiveBytes is the runtime's smallest heap, which also scales with the growth percent.
	minLiveBytes = 4 << 20
	// A heap beyond a quarter of the machine's memory, or maxReservedBytes, has small pages.
	maxReservedBytes   = 4 << 30
	reservedBlockBytes = 16 << 20
	// spareHugeBytes exceeds what the heap grows by in a tuneInterval.
	spareHugeBytes = 192 << 20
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
	for isLive := true; isLive; isLive = wait.Sleep(ctx, tuneInterval) {
		reserved.adviseBlocks(readMetric("/memory/classes/total:bytes") - readMetric("/memory/classes/heap/released:bytes"))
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
		if backstop := int(100 * backstopFactor * computeHeadroom(liveBytes, maxHeadroomBytes) / liveBytes); backstop > percent*5/4 || backstop < percent*3/4 {
			percent = backstop
			debug.SetGCPercent(percent)
		}
		if !wait.Sleep(ctx, tuneInterval) {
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

// reservation is a part of the heap that was mapped in advance. The runtime maps each
// new part without advice and touches it at once, but never unmaps one, so advice lasts.
type reservation struct {
	// addresses has the start of each block, in ascending order. The first hugeCount get huge pages.
	addresses []uintptr
	hugeCount int
}

// adviseBlocks asks for huge pages in the lowest blocks, which the runtime uses first, and
// forbids them far beyond usedBytes. After a burst, the kernel would otherwise fill every
// partly freed huge page again. A refusal costs only speed.
func (r *reservation) adviseBlocks(usedBytes uint64) {
	neededCount := min(int((usedBytes+spareHugeBytes)/reservedBlockBytes), len(r.addresses))
	for ; r.hugeCount < neededCount; r.hugeCount++ {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.addresses[r.hugeCount], reservedBlockBytes, unix.MADV_HUGEPAGE)
	}
	for ; r.hugeCount > neededCount*5/4; r.hugeCount-- {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.addresses[r.hugeCount-1], reservedBlockBytes, unix.MADV_NOHUGEPAGE)
	}
}

// reserveBlocks grows the heap without touching it, and frees it again. The result may be empty.
func reserveBlocks() (reserved reservation) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return reserved
	}
	byteCount := int(min(system.Totalram*uint64(system.Unit)/4, maxReservedBytes))
	// The runtime would crash where a limit on the address space or on overcommit refuses the mapping.
	probe, err := unix.Mmap(-1, 0, 2*byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return reserved
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	// The runtime clears a whole allocation if any of it was used before, so they are small.
	blocks := make([][]byte, byteCount/reservedBlockBytes)
	for index := range blocks {
		blocks[index] = make([]byte, reservedBlockBytes)
		reserved.addresses = append(reserved.addresses, uintptr(unsafe.Pointer(&blocks[index][0])))
	}
	runtime.KeepAlive(blocks)
	slices.Sort(reserved.addresses)
	return reserved
}
