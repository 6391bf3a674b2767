// Package gctune adapts the Go heap to a process that keeps many small records
// and replaces them quickly. journal/heap-tuning.md has the measurements.
package gctune

import (
	"context"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	tuneInterval = 100 * time.Millisecond
	// Between two collections the heap grows by what the process allocates in targetInterval, within these
	// bounds, and within the percentages of its live size. A mark slows every request that it overlaps.
	targetInterval                     = 20 * time.Second
	minHeadroomBytes, maxHeadroomBytes = 512 << 20, 4 << 30
	minGrowthPercent, maxGrowthPercent = 50, 400
	// The headroom beyond minHeadroomBytes is at most the process's memory over memoryShareDivisor.
	memoryShareDivisor = 8
	// Beyond minHeadroomBytes and quickGrowthPercent, the headroom rises by at most rampBytes in each tuneInterval.
	// The first touch of new memory stops the shard's loop, so a heap must not grow as fast as it allocates.
	quickGrowthPercent = 200
	rampBytes          = 3 << 20
	// GOGC changes only by more than itself over toleranceDivisor, because each change stops the world.
	toleranceDivisor = 8
)

// Tune adjusts the heap until ctx ends.
//
// It derives GOGC from the live heap and the rate of allocation, unless the environment sets it. A
// constant value would either collect a busy heap several times a second, or multiply the memory of a large one.
//
// It also asks for transparent huge pages, which many distributions grant only
// on request. Most of a decision's time is cache and TLB misses.
func Tune(ctx context.Context) {
	memoryBytes := readMemoryLimit()
	reserved, appliedPercent, seenCycleCount := reserveBlocks(memoryBytes), 0, uint64(0)
	allocation := allocationMeter{totalBytes: readMetric("/gc/heap/allocs:bytes")}
	var headroomBytes uint64
	for isLive := true; isLive; isLive = wait.Sleep(ctx, tuneInterval) {
		reserved.adviseBlocks(sumHeapClasses("objects", "unused", "stacks", "free"))
		allocation.recordTotal(readMetric("/gc/heap/allocs:bytes"))
		liveBytes := readMetric("/gc/heap/live:bytes")
		headroomBytes = rampHeadroom(headroomBytes, allocation.recentBytes, liveBytes)
		percent := computeGrowthPercent(liveBytes, headroomBytes, memoryBytes)
		// A lower goal late in a cycle would leave the mark no room, and make every allocation assist it.
		if cycleCount := readMetric("/gc/cycles/total:gc-cycles"); cycleCount == seenCycleCount {
			percent = max(percent, appliedPercent)
		} else {
			seenCycleCount = cycleCount
		}
		if max(percent-appliedPercent, appliedPercent-percent) > appliedPercent/toleranceDivisor && os.Getenv("GOGC") == "" {
			appliedPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}

// allocationMeter estimates the bytes allocated in the last targetInterval, from one total in each tuneInterval.
type allocationMeter struct{ totalBytes, recentBytes uint64 }

func (m *allocationMeter) recordTotal(totalBytes uint64) {
	m.recentBytes += totalBytes - m.totalBytes - m.recentBytes/uint64(targetInterval/tuneInterval)
	m.totalBytes = totalBytes
}

// rampHeadroom returns the headroom that follows previousBytes, on the way to targetBytes.
func rampHeadroom(previousBytes, targetBytes, liveBytes uint64) uint64 {
	return min(targetBytes, max(previousBytes+rampBytes, liveBytes*quickGrowthPercent/100))
}

func computeGrowthPercent(liveBytes, targetBytes, memoryBytes uint64) int {
	headroomBytes := max(minHeadroomBytes, min(targetBytes, maxHeadroomBytes, memoryBytes/memoryShareDivisor))
	return int(max(minGrowthPercent, min(100*headroomBytes/max(liveBytes, 1), maxGrowthPercent)))
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// readMemoryLimit returns the machine's memory, or the limit of the process's cgroup if that is less.
func readMemoryLimit() uint64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for a bad pointer.
	return min(system.Totalram*uint64(system.Unit), readCgroupLimit(os.DirFS("/")))
}

// readCgroupLimit returns the lowest memory.max from the process's cgroup v2 up to the root. A missing file is no limit.
func readCgroupLimit(root fs.FS) uint64 {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, group, _ := strings.Cut(string(memberships), "0::")
	limit := uint64(math.MaxUint64)
	for group = path.Join("/", strings.TrimSpace(group)); ; group = path.Dir(group) {
		content, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.max"))
		if byteCount, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
			limit = min(limit, byteCount)
		}
		if group == "/" {
			return limit
		}
	}
}
