package sandbox

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	memoryCheckInterval  = 50 * time.Millisecond
	storageCheckInterval = 200 * time.Millisecond
	// A walk of very many files is repeated less often, so that it takes at most one
	// part in storageCheckCostRatio of a core.
	storageCheckCostRatio = 20
	// Each directory entry after the first freeEntryCount counts as entryBytes of
	// storage, which bounds the inodes and the manifest.
	freeEntryCount = 1000
	entryBytes     = 128
)

// The functions of this file read /proc and the job's files while the job changes
// them, so whatever has vanished counts as zero.

// monitorMemory sends the first violation of MemoryBytes.
func (s Spec) monitorMemory(exits chan<- Exit) {
	violation := s.checkMemory()
	for ; violation == nil; violation = s.checkMemory() {
		time.Sleep(memoryCheckInterval)
	}
	exits <- *violation
}

// monitorStorage sends the first violation of StorageBytes.
func (s Spec) monitorStorage(exits chan<- Exit) {
	for {
		startedAt, freeBytes := time.Now(), measureFreeSpace()
		if violation := s.checkStorage(); violation != nil {
			exits <- *violation
			return
		}
		waitForStorageCheck(storageCheckCostRatio*time.Since(startedAt), freeBytes, measureFreeSpace)
	}
}

// waitForStorageCheck waits for maxDelay, or until an eighth of freeBytes is gone: a
// job with very many files must not fill the disk of its neighbors between two checks.
func waitForStorageCheck(maxDelay time.Duration, freeBytes int64, measureFreeBytes func() int64) {
	for dueAt := time.Now().Add(maxDelay); ; {
		if time.Sleep(storageCheckInterval); time.Until(dueAt) <= 0 || measureFreeBytes() < freeBytes-freeBytes/8 {
			return
		}
	}
}

func measureFreeSpace() int64 {
	var status unix.Statfs_t
	_ = unix.Statfs(WorkingDirectory, &status)
	return int64(status.Bavail) * status.Frsize
}

func (s Spec) checkMemory() *Exit {
	return compareUsage("memory_bytes", measureMemory(s.MemoryBytes), s.MemoryBytes)
}

func (s Spec) checkStorage() *Exit {
	return compareUsage("state_bytes", measureStorage(), s.StorageBytes)
}

func compareUsage(name string, usedBytes, limitBytes int64) *Exit {
	if usedBytes <= limitBytes {
		return nil
	}
	return &Exit{Code: killedCode, Failure: fmt.Sprintf("the job used %d bytes, more than its %s=%d", usedBytes, name, limitBytes)}
}

// listJobProcesses returns the /proc directories of all but the supervisor.
func listJobProcesses() []string {
	var directories []string
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && pid != 1 {
			directories = append(directories, "/proc/"+entry.Name())
		}
	}
	return directories
}

// readFields parses a /proc file of "name: value" lines.
func readFields(path string) map[string]string {
	content, _ := os.ReadFile(path)
	fields := map[string]string{}
	for line := range strings.Lines(string(content)) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	return fields
}

// sumProcessMemory sums fields, in kB, of one /proc file of every process.
func sumProcessMemory(fileName string, fieldNames ...string) (byteCount int64) {
	for _, process := range listJobProcesses() {
		fields := readFields(process + "/" + fileName)
		for _, name := range fieldNames {
			kibibytes, _ := strconv.ParseInt(strings.TrimSuffix(fields[name], " kB"), 10, 64)
			byteCount += kibibytes << 10
		}
	}
	return byteCount
}

// measureMemory returns the job's anonymous and shared memory, or a cheaper
// overestimate if that is within limit.
func measureMemory(limit int64) int64 {
	var temporary unix.Statfs_t
	_ = unix.Statfs("/tmp", &temporary)
	fileBytes := int64(temporary.Blocks-temporary.Bfree)*temporary.Bsize + sumSharedSegments() + sumUnlinkedFiles(func(device uint64) bool {
		return device != getDevice(WorkingDirectory) && device != getDevice("/tmp")
	})
	if estimate := fileBytes + sumProcessMemory("status", "RssAnon", "RssShmem", "VmSwap"); estimate <= limit {
		return estimate
	}
	// Proportional sizes count a shared page once. A mapped file is in both terms of max.
	return sumProcessMemory("smaps_rollup", "Pss_Anon", "SwapPss") + max(fileBytes, sumProcessMemory("smaps_rollup", "Pss_Shmem"))
}

// sumSharedSegments returns the resident size of the System V shared memory,
// which outlives the processes that attach it.
func sumSharedSegments() (byteCount int64) {
	const residentColumn = 14
	content, _ := os.ReadFile("/proc/sysvipc/shm")
	for line := range strings.Lines(string(content)) {
		if columns := strings.Fields(line); len(columns) > residentColumn {
			size, _ := strconv.ParseInt(columns[residentColumn], 10, 64)
			byteCount += size
		}
	}
	return byteCount
}

// measureStorage returns the data in the working directory. Holes do not count,
// nor does rounding up to a block.
func measureStorage() int64 {
	byteCount := sumUnlinkedFiles(func(device uint64) bool { return device == getDevice(WorkingDirectory) })
	seenInodes := map[uint64]bool{}
	entryCount := 0
	_ = filepath.WalkDir(WorkingDirectory, func(_ string, entry fs.DirEntry, err error) error {
		if entryCount++; entryCount > freeEntryCount {
			byteCount += entryBytes
		}
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			byteCount += countFileOnce(info.Sys().(*syscall.Stat_t), seenInodes)
		}
		return nil
	})
	return byteCount
}

func countFileOnce(status *syscall.Stat_t, seenInodes map[uint64]bool) int64 {
	if seenInodes[status.Ino] {
		return 0
	}
	seenInodes[status.Ino] = true
	const blockSize, maxRoundingBytes = 512, 1 << 20
	allocated := status.Blocks * blockSize
	if allocated > status.Size+status.Size/8+maxRoundingBytes { // allocated past the end
		return allocated
	}
	return min(status.Size, allocated)
}

// sumUnlinkedFiles returns the size of the files that are open but have no name.
func sumUnlinkedFiles(includesDevice func(device uint64) bool) (byteCount int64) {
	seenInodes := map[uint64]bool{}
	for _, process := range listJobProcesses() {
		descriptors, _ := filepath.Glob(process + "/fd/*")
		for _, descriptor := range descriptors {
			var status syscall.Stat_t
			if syscall.Stat(descriptor, &status) == nil && status.Nlink == 0 && includesDevice(status.Dev) {
				byteCount += countFileOnce(&status, seenInodes)
			}
		}
	}
	return byteCount
}

func getDevice(path string) uint64 {
	var status syscall.Stat_t
	_ = syscall.Stat(path, &status)
	return status.Dev
}
