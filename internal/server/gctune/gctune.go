// Package gctune adapts the Go heap to a process that keeps many small records
// and replaces them quickly. journal/heap-tuning.md has the measurements.
package gctune

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

const (
	tuneInterval = 100 * time.Millisecond
	// The heap grows by headroomBytes between collections, within these percentages of its live size.
	headroomBytes                      = 512 << 20
	minGrowthPercent, maxGrowthPercent = 50, 400
)

// Tune adjusts the heap until ctx ends.
//
// It lowers GOGC as the heap grows, unless the environment sets it. A constant value would
// either collect a small heap several times a second, or multiply the memory of a large one.
//
// It also asks for transparent huge pages, which many distributions grant only
// on request. Most of a decision's time is cache and TLB misses.
func Tune(ctx context.Context) {
	reserved, appliedPercent := reserveBlocks(), 0
	for isLive := true; isLive; isLive = wait.Sleep(ctx, tuneInterval) {
		reserved.adviseBlocks(sumHeapClasses("objects", "unused", "stacks", "free"))
		if percent := computeGrowthPercent(readMetric("/gc/heap/live:bytes")); percent != appliedPercent && os.Getenv("GOGC") == "" {
			appliedPercent = percent
			debug.SetGCPercent(percent)
		}
	}
}

// computeGrowthPercent returns a multiple of minGrowthPercent, because each change of GOGC stops the world.
func computeGrowthPercent(liveBytes uint64) int {
	percent := int(min(100*headroomBytes/max(liveBytes, 1), maxGrowthPercent))
	return max(percent-percent%minGrowthPercent, minGrowthPercent)
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
