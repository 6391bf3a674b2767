package sandbox

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
)

const (
	// A restored engine may also hold the file that it started with, which has less than minMemoryBytes.
	minMemoryBytes = 1 << 20
	// prefaultPageCount pages are mapped by one system call, which takes at most IOV_MAX.
	prefaultPageCount      = 1024
	maxPrefaultThreadCount = 8
	prefaultPollInterval   = 2 * time.Millisecond
)

// Extent is a range of the file whose pages are the memory of a job under the engine.
type Extent struct {
	Offset int64 `json:"offset"`
	Size   int64 `json:"size"`
}

// findMemoryFile returns the path and the inode of the job's memory, given the directory of the kernel's descriptors, or "".
func findMemoryFile(directory string) (path string, inode uint64) {
	for _, path := range listMemoryFiles(directory) {
		var status unix.Stat_t
		if unix.Stat(path, &status) == nil && status.Blocks*sectorBytes > minMemoryBytes {
			return path, status.Ino
		}
	}
	return "", 0
}

// OpenMemory opens the sparse file whose pages are the memory of a job under the engine, and returns its data's extents.
func (s *Sandbox) OpenMemory() (memory *os.File, extents []Extent, err error) {
	path, _ := findMemoryFile(s.locateKernelDescriptors())
	memory, err = os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	for end := int64(0); ; {
		start, startErr := memory.Seek(end, unix.SEEK_DATA)
		end, err = memory.Seek(start, unix.SEEK_HOLE)
		if startErr != nil || err != nil {
			return memory, extents, nil
		}
		extents = append(extents, Extent{start, end - start})
	}
}

// prefaultMemory maps extents into the engine's kernel while that restores them. The kernel fills each contiguous
// gigabyte in one thread, which spends most of its time in page faults. This changes no content, and may fail.
func (e *engine) prefaultMemory(ctx context.Context, extents []Extent) {
	var kernelID int
	var address uintptr
	for ; address == 0; time.Sleep(prefaultPollInterval) {
		if e.memoryFiles.Load() != nil || ctx.Err() != nil {
			return
		}
		if innerID := e.readInnerKernelID(); kernelID == 0 && innerID != 0 {
			kernelID = e.tree.findProcess(innerID)
		}
		if path, inode := findMemoryFile(getProcDirectory(kernelID) + "/fd/"); path != "" {
			address = findMapping(readText(getProcDirectory(kernelID)+"/maps"), inode)
		}
	}
	batches := make(chan Extent)
	defer close(batches)
	for range min(max(1, runtime.NumCPU()-1), maxPrefaultThreadCount) {
		go func() {
			for batch := range batches {
				touchPages(kernelID, address+uintptr(batch.Offset), int(batch.Size))
			}
		}()
	}
	// The kernel goes forward. Once the job runs it may free pages, which must not be allocated again.
	for _, extent := range slices.Backward(extents) {
		for extent.Size > 0 && e.memoryFiles.Load() == nil {
			size := min(extent.Size, int64(prefaultPageCount*os.Getpagesize()))
			extent.Size -= size
			batches <- Extent{extent.Offset + extent.Size, size}
		}
	}
}

// findMapping returns the address at which the text of /proc/PID/maps has the start of a memory file, or 0.
func findMapping(maps string, inode uint64) uintptr {
	for line := range strings.Lines(maps) {
		var start, end, offset uintptr
		var permissions, device string
		var mappedInode uint64
		_, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &start, &end, &permissions, &offset, &device, &mappedInode)
		if err == nil && offset == 0 && mappedInode == inode && strings.Contains(line, gvisor.MemoryFileLink) {
			return start
		}
	}
	return 0
}

// touchPages reads one byte of each page of a range of another process, which maps the page there.
func touchPages(processID int, address uintptr, size int) {
	var pages []unix.RemoteIovec
	for offset := 0; offset < size; offset += os.Getpagesize() {
		pages = append(pages, unix.RemoteIovec{Base: address + uintptr(offset), Len: 1})
	}
	buffer := unix.Iovec{Base: &make([]byte, len(pages))[0]}
	buffer.SetLen(len(pages))
	_, _ = unix.ProcessVMReadv(processID, []unix.Iovec{buffer}, pages, 0) // The kernel then takes the faults itself.
}
