package gctune

import (
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A heap beyond a quarter of the machine's memory, or maxReservedBytes, has small pages.
	maxReservedBytes   = 4 << 30
	reservedBlockBytes = 16 << 20
	// spareHugeBytes exceeds what the heap grows by in a tuneInterval.
	spareHugeBytes = 192 << 20
)

// reservation is a part of the heap that was mapped in advance. The runtime maps each
// new part without advice and touches it at once, but never unmaps one, so advice lasts.
type reservation struct {
	// addresses has the start of each block, in ascending order. The first hugeCount get huge pages.
	addresses []uintptr
	hugeCount int
}

func sumHeapClasses(classes ...string) (byteCount uint64) {
	for _, class := range classes {
		byteCount += readMetric("/memory/classes/heap/" + class + ":bytes")
	}
	return byteCount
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
func reserveBlocks(memoryBytes uint64) (reserved reservation) {
	byteCount := int(min(memoryBytes/4, maxReservedBytes))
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
