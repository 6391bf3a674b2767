package cgroup

import (
	"encoding/binary"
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
	return errors.Join(
		g.SetMemoryLimit(limitBytes),
		// Version 1 counts the buffers of network sockets separately, and only once they have a limit.
		cgroups.WriteFile(directory, "memory.kmem.tcp.limit_in_bytes", fmt.Sprint(limitBytes)),
		// A group inherits oom_kill_disable, with which a job would sleep at its limit.
		cgroups.WriteFile(directory, "memory.oom_control", "0"),
		g.subscribeToOOMEvents(),
	)
}

func (g *Group) subscribeToOOMEvents() error {
	directory := g.getDirectory("memory")
	if err := errors.Join(g.ancestorOOMEvents.subscribe(filepath.Dir(directory)), g.oomEvents.subscribe(directory)); err != nil {
		return err
	}
	// A subscription during an ancestor's shortage begins with an event.
	g.oomEvents.takeCount()
	g.ancestorOOMEvents.takeCount()
	return nil
}

// oomCounter is an eventfd that counts how often a cgroup of version 1, or one of its ancestors, has run out of memory.
type oomCounter struct{ file *os.File }

func (c *oomCounter) subscribe(directory string) error {
	control, err := cgroups.OpenFile(directory, "memory.oom_control", os.O_RDONLY)
	if err != nil {
		return err
	}
	defer control.Close()
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	c.file = os.NewFile(uintptr(descriptor), "OOM events")
	return cgroups.WriteFile(directory, "cgroup.event_control", fmt.Sprint(descriptor, control.Fd()))
}

// takeCount returns the events since the previous call.
func (c *oomCounter) takeCount() int64 {
	var count [8]byte
	useDescriptor(c.file, func(descriptor int) { _, _ = unix.Read(descriptor, count[:]) }) // fails only if there was no event
	return int64(binary.NativeEndian.Uint64(count[:]))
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

// FindOwnKillCounter returns a file whose field oom_kill counts the kernel's kills of processes in this process's memory cgroup,
// but not in its children. That needs no delegation. It returns "" if there is none, as for the root of version 2.
func FindOwnKillCounter() string {
	own := FindOwnPaths("memory")
	directory, fileName := own["memory"], "memory.oom_control"
	if own.IsUnified() {
		directory, fileName = own[Unified], "memory.events.local"
	}
	// A cgroup without the memory controller is part of its parent.
	for ; strings.HasPrefix(directory, MountPoint); directory = filepath.Dir(directory) {
		if path := filepath.Join(directory, fileName); unix.Access(path, unix.R_OK) == nil {
			return path
		}
	}
	return ""
}

// HasReachedMemoryLimit reports whether the group has run out of memory at its own limit, and not at that of the host or an ancestor.
func (g *Group) HasReachedMemoryLimit() bool {
	if g.Paths.IsUnified() {
		return g.readMemoryTable("memory.events")["oom"] > 0
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The kernel notifies a parent before its children, so in this order no event of an ancestor passes for the group's own.
	g.ownOOMCount += g.oomEvents.takeCount()
	g.ownOOMCount -= g.ancestorOOMEvents.takeCount()
	return g.ownOOMCount > 0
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
