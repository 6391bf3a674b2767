package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fscommon"
	"golang.org/x/sys/unix"
)

// MemoryUsage divides the memory of a group.
type MemoryUsage struct {
	// HeldBytes is what the kernel cannot reclaim.
	HeldBytes int64
	// CacheBytes is the rest. Version 1 cannot tell which kernel objects are caches, so there it has all but the page tables.
	CacheBytes int64
	// MappedFileBytes is the part of CacheBytes that processes map.
	MappedFileBytes int64
	// PeakBytes is the highest sum of HeldBytes and CacheBytes so far. With version 2, it is 0 before Linux 5.19.
	PeakBytes int64
}

func (g *Group) configureMemory(limitBytes int64) error {
	directory := g.getDirectory("memory")
	if g.Paths.IsUnified() {
		return errors.Join(g.SetMemoryLimit(limitBytes), cgroups.WriteFile(directory, "memory.oom.group", "1"))
	}
	// Version 1 counts the buffers of network sockets separately, and only once they have a limit.
	return errors.Join(g.SetMemoryLimit(limitBytes), cgroups.WriteFile(directory, "memory.kmem.tcp.limit_in_bytes", fmt.Sprint(limitBytes)), g.subscribeToOOMEvents())
}

func (g *Group) subscribeToOOMEvents() error {
	directory := g.getDirectory("memory")
	control, err := cgroups.OpenFile(directory, "memory.oom_control", os.O_RDONLY)
	if err != nil {
		return err
	}
	defer control.Close()
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	g.oomEvents = os.NewFile(uintptr(descriptor), "OOM events")
	return cgroups.WriteFile(directory, "cgroup.event_control", fmt.Sprint(descriptor, control.Fd()))
}

// SetMemoryLimit makes the kernel kill processes of the group when its memory, with what is swapped, cannot be reclaimed down to limitBytes.
func (g *Group) SetMemoryLimit(limitBytes int64) error {
	resources := cgroups.Resources{Memory: limitBytes}
	if g.Paths.IsUnified() || cgroups.PathExists(filepath.Join(g.getDirectory("memory"), "memory.memsw.limit_in_bytes")) {
		resources.MemorySwap = limitBytes
	}
	return g.setResources(resources)
}

// CountMemoryKills returns how many processes of the group the kernel has killed for any lack of memory.
func (g *Group) CountMemoryKills() int64 {
	killCount, _ := g.manager.OOMKillCount() // fails only after Remove
	return int64(killCount)
}

// HasExceededMemory reports whether the kernel has killed a process for the group's own limit, and not for that of the host or an ancestor.
func (g *Group) HasExceededMemory() bool {
	if g.CountMemoryKills() == 0 {
		return false
	}
	if g.Paths.IsUnified() {
		return g.readMemoryTable("memory.events")["oom"] > 0
	}
	var eventCount int
	useDescriptor(g.oomEvents, func(descriptor int) {
		eventCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
	})
	// The charge that failed may have been that of a huge page.
	const maxChargeBytes = 2 << 20
	peakBytes := max(g.readMemoryValue("memory.max_usage_in_bytes"), g.readMemoryValue("memory.memsw.max_usage_in_bytes"))
	return eventCount > 0 && peakBytes+maxChargeBytes >= g.readMemoryValue("memory.limit_in_bytes")
}

// ReadMemoryUsage returns zeros after Remove. The library's GetStats would read five times as many files.
func (g *Group) ReadMemoryUsage() MemoryUsage {
	stat := g.readMemoryTable("memory.stat")
	if g.Paths.IsUnified() {
		cacheBytes := stat["file"] - stat["shmem"] + stat["slab_reclaimable"]
		kernelBytes := max(stat["kernel"]-stat["slab_reclaimable"], stat["pagetables"]) // Linux 5.18 has added "kernel".
		return MemoryUsage{stat["anon"] + stat["shmem"] + stat["sock"] + kernelBytes, cacheBytes, stat["file_mapped"], g.readMemoryValue("memory.peak")}
	}
	const bytesPerPageTableByte = 512
	kernelBytes := g.readMemoryValue("memory.kmem.usage_in_bytes")
	tableBytes := min(kernelBytes, stat["rss"]/bytesPerPageTableByte)
	return MemoryUsage{
		HeldBytes:       stat["rss"] + tableBytes + stat["shmem"] + stat["swap"] + g.readMemoryValue("memory.kmem.tcp.usage_in_bytes"),
		CacheBytes:      stat["cache"] - stat["shmem"] + kernelBytes - tableBytes,
		MappedFileBytes: stat["mapped_file"], PeakBytes: g.readMemoryValue("memory.max_usage_in_bytes"),
	}
}

func (g *Group) readMemoryValue(fileName string) int64 {
	value, _ := fscommon.GetCgroupParamInt(g.getDirectory("memory"), fileName)
	return value
}

func (g *Group) readMemoryTable(fileName string) map[string]int64 {
	text, _ := cgroups.ReadFile(g.getDirectory("memory"), fileName)
	table := make(map[string]int64, strings.Count(text, "\n"))
	for line := range strings.Lines(text) {
		if key, value, err := fscommon.ParseKeyValue(strings.TrimSpace(line)); err == nil {
			table[key] = int64(value)
		}
	}
	return table
}
