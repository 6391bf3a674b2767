package sandbox

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

const (
	// Each directory entry after the first freeEntryCount counts as entryBytes of
	// storage, which bounds the inodes and the manifest.
	freeEntryCount = 1000
	entryBytes     = 128
	// The blocks of directories and the unused ends of blocks count beyond freeOverheadBytes.
	freeOverheadBytes = 4 << 20
	sectorBytes       = 512
	// queuedFilesInode stands for the files whose descriptors wait in a socket's queue. No file has the number.
	queuedFilesInode = 0
	// The meter remembers the size of each file above maxSmallFileBytes.
	maxSmallFileBytes = 64 << 10
	// unknownWriteBytes exceeds any disk.
	unknownWriteBytes = 1 << 60
)

// storageSum sums the storage of files. Holes do not count, nor does what a
// file system allocates speculatively past the end of a file that grows.
type storageSum struct {
	dataBytes, overheadBytes, entryCount int64
	// largeFileSizes, unless it is nil, gets the data bytes of each file above maxSmallFileBytes, by inode.
	largeFileSizes map[uint64]int64
}

func (s *storageSum) addFile(inode uint64, sizeBytes, allocatedBytes, blockBytes int64) {
	dataBytes := min(sizeBytes, allocatedBytes)
	if dataBytes > maxSmallFileBytes && s.largeFileSizes != nil {
		s.largeFileSizes[inode] = dataBytes
	}
	s.dataBytes += dataBytes
	s.overheadBytes += min(allocatedBytes-dataBytes, (blockBytes-sizeBytes%blockBytes)%blockBytes)
}

func (s *storageSum) getTotal() int64 {
	return s.dataBytes + max(0, s.overheadBytes-freeOverheadBytes) + max(0, s.entryCount-freeEntryCount)*entryBytes
}

// computeExemptBytes returns the part of getTotal that Spec.ExemptsOverhead omits. It shrinks
// with the disk's freeBytes, so the exempt blocks of any number of jobs cannot fill the disk.
func (s *storageSum) computeExemptBytes(freeBytes int64) int64 {
	return min(max(0, s.overheadBytes-freeOverheadBytes), freeBytes/8)
}

// storageMeter measures what a job holds of the state directory's file system. It is safe for concurrent use.
//
// An unlinked file is hidden if only a mapping or a socket's queue refers to it, since /proc
// shows its size only to the host's root. It cannot grow then, so it gets the bytes that
// neither were freed nor are visible when it is first found. Other jobs' writes can conceal what
// was freed, so a mapped file gets at most its last visible size, and what the job has written since.
type storageMeter struct {
	tree *processTree
	// usedBytes is the result of the last measurement.
	usedBytes atomic.Int64

	mutex       sync.Mutex
	hiddenSizes map[uint64]int64
	// These are from the end of the last measurement.
	visibleBytes   int64
	largeFileSizes map[uint64]int64
	counters       diskCounters
}

// diskCounters are two upper bounds of a job's growth: other jobs change the first, and rewriting raises the second.
type diskCounters struct {
	freeBytes, writtenBytes int64
	// hasHiddenWrites is set if writtenBytes omits a process that is not dumpable.
	hasHiddenWrites bool
}

func (m *storageMeter) getDirectory() string { return getRootPath(m.tree.initID) + WorkingDirectory }

func (m *storageMeter) readDiskCounters() diskCounters {
	counters := diskCounters{freeBytes: m.measureFreeSpace()}
	// The count of process 1 includes the processes that it has reaped.
	for _, p := range append(m.tree.listProcesses(), process{id: m.tree.initID}) {
		path := getProcDirectory(p.id) + "/io"
		text := readText(path)
		counters.writtenBytes += sumTextFields(text, "write_bytes")
		// A process that has released its memory is not dumpable either.
		counters.hasHiddenWrites = counters.hasHiddenWrites || text == "" && readText(getProcDirectory(p.id)+"/maps") != "" && errors.Is(unix.Access(path, unix.R_OK), unix.EACCES)
	}
	return counters
}

// computeGrowth bounds what the job has added between the readings of earlier and c.
func (c diskCounters) computeGrowth(earlier diskCounters) int64 {
	return min(earlier.freeBytes-c.freeBytes, c.computeWrites(earlier))
}

// computeWrites bounds what the job has written between the readings of earlier and c.
func (c diskCounters) computeWrites(earlier diskCounters) int64 {
	if c.hasHiddenWrites {
		return unknownWriteBytes
	}
	return c.writtenBytes - earlier.writtenBytes
}

// mayHaveExceeded reports whether the job has written enough since the last measurement to hold more than limitBytes.
func (m *storageMeter) mayHaveExceeded(limitBytes, freeBytes int64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	unusedBytes := limitBytes - m.visibleBytes
	return m.counters.freeBytes-freeBytes > unusedBytes && m.readDiskCounters().computeGrowth(m.counters) > unusedBytes
}

func (m *storageMeter) measureFreeSpace() int64 {
	status := readFileSystemStatus(m.getDirectory())
	return int64(status.Bavail) * status.Frsize
}

func (m *storageMeter) measureBytes(exemptsOverhead bool) int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	processes := m.tree.listProcesses()
	hiddenExtents, counters := measureUnlinkedMappings(processes, WorkingDirectory+"/"), m.readDiskCounters()
	sum := storageSum{largeFileSizes: map[uint64]int64{}}
	sockets := sum.addUnlinkedFiles(m.getDirectory(), processes, hiddenExtents)
	sum.addTree(m.getDirectory(), hiddenExtents)
	missingBytes := m.visibleBytes + counters.computeGrowth(m.counters) - sum.getTotal()
	// Reading a socket's queue delays its release if the job closes it meanwhile, so that needs a reason.
	if (missingBytes > 0 || m.hiddenSizes[queuedFilesInode] > 0) && slices.ContainsFunc(sockets, hasQueuedFiles) {
		hiddenExtents[queuedFilesInode] = 0
	}
	hiddenBytes := m.estimateHiddenFiles(hiddenExtents, missingBytes, counters.computeWrites(m.counters))
	m.visibleBytes, m.largeFileSizes, m.counters = sum.getTotal(), sum.largeFileSizes, m.readDiskCounters()
	usedBytes := sum.getTotal() + hiddenBytes
	if exemptsOverhead {
		usedBytes -= sum.computeExemptBytes(m.counters.freeBytes)
	}
	m.usedBytes.Store(usedBytes)
	return usedBytes
}

// estimateHiddenFiles divides missingBytes among the newly hidden files, and returns the size of
// all. A job can fill holes through a mapping, so each file counts as at least its mapped extent.
func (m *storageMeter) estimateHiddenFiles(extents map[uint64]int64, missingBytes, writtenBytes int64) (byteCount int64) {
	sizes, maxMappedBytes := map[uint64]int64{}, max(0, writtenBytes)
	var newInodes []uint64
	for inode := range extents {
		size, isKnown := m.hiddenSizes[inode]
		sizes[inode] = size
		if !isKnown || inode == queuedFilesInode {
			newInodes = append(newInodes, inode)
			maxMappedBytes += max(maxSmallFileBytes, m.largeFileSizes[inode])
		}
	}
	if _, isAnyQueued := extents[queuedFilesInode]; !isAnyQueued {
		missingBytes = min(missingBytes, maxMappedBytes)
	}
	for _, inode := range newInodes {
		sizes[inode] += missingBytes / int64(len(newInodes))
	}
	for inode, extent := range extents {
		sizes[inode] = max(0, sizes[inode])
		byteCount += max(sizes[inode], extent)
	}
	m.hiddenSizes = sizes
	return byteCount
}

func hasQueuedFiles(socket *openFile) bool {
	return sumFields(socket.directory+"/fdinfo/"+strconv.Itoa(socket.descriptor), "scm_fds") > 0
}

// addUnlinkedFiles adds the files that are open or running but have no name, and removes them from hiddenExtents. It returns the open sockets.
func (s *storageSum) addUnlinkedFiles(directory string, processes []process, hiddenExtents map[uint64]int64) (sockets []*openFile) {
	var root unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, directory, 0, unix.STATX_MNT_ID, &root) // A failure matches no file.
	addFile := func(status *unix.Statx_t) {
		s.addFile(status.Ino, int64(status.Size), int64(status.Blocks)*sectorBytes, int64(status.Blksize))
		delete(hiddenExtents, status.Ino)
	}
	for file := range iterateOpenFiles(processes) {
		status := &file.status
		switch {
		// An engine has its own mounts.
		case status.Nlink == 0 && (status.Mnt_id == root.Mnt_id || strings.HasPrefix(resolveEnginePath(file.getLink()), "/umbra/")):
			addFile(status)
		case file.hasType(unix.S_IFSOCK):
			sockets = append(sockets, file)
		}
	}
	for index := 0; index < len(processes) && len(hiddenExtents) > 0; index++ {
		var executable unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, processes[index].findLiveDirectory()+"/exe", 0, unix.STATX_BASIC_STATS|unix.STATX_MNT_ID, &executable)
		if _, isHidden := hiddenExtents[executable.Ino]; err == nil && isHidden && executable.Nlink == 0 && executable.Mnt_id == root.Mnt_id {
			addFile(&executable)
		}
	}
	return sockets
}

// addTree adds directory, and removes from hiddenExtents the files that have another name in it.
func (s *storageSum) addTree(directory string, hiddenExtents map[uint64]int64) {
	const minPreallocatedBytes = 1 << 20
	isXFS, linkedInodes := readFileSystemStatus(directory).Type == unix.XFS_SUPER_MAGIC, map[uint64]bool{}
	_ = filetree.Walk(directory, func(entry *filetree.Entry, err error) error { // The job may change the tree meanwhile.
		status := &entry.Status
		s.entryCount++
		if err != nil || linkedInodes[status.Ino] {
			return nil
		}
		delete(hiddenExtents, status.Ino)
		allocatedBytes := status.Blocks * sectorBytes
		if status.Nlink > 1 && !entry.IsDirectory() {
			linkedInodes[status.Ino] = true
		}
		if status.Mode&unix.S_IFMT != unix.S_IFREG {
			s.overheadBytes += allocatedBytes
			return nil
		}
		if isXFS && allocatedBytes >= minPreallocatedBytes {
			allocatedBytes = max(0, allocatedBytes-measurePreallocation(entry))
		}
		s.addFile(status.Ino, status.Size, allocatedBytes, int64(status.Blksize)) //nolint:unconvert // It is an int32 on arm64.
		return nil
	})
}

// measurePreallocation returns the bytes allocated past the end of a file, which would pass for data in its holes.
func measurePreallocation(entry *filetree.Entry) (byteCount int64) {
	const fiemapRequest, maxExtentCount = 0xc020660b, 32
	// The kernel's struct fiemap, and its array of struct fiemap_extent.
	request := struct {
		start, length                  uint64
		_, mappedCount, extentCount, _ uint32
		extents                        [maxExtentCount]struct {
			offset, _, length int64
			_                 [4]uint64
		}
	}{start: uint64(entry.Status.Size), length: 1 << 62, extentCount: maxExtentCount}
	_ = entry.Call("map extents", func(parent int) error { // A failure leaves no extents.
		descriptor, err := unix.Openat(parent, entry.Name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapRequest, uintptr(unsafe.Pointer(&request)))
		return unix.Close(descriptor)
	})
	for _, extent := range request.extents[:request.mappedCount] {
		byteCount += extent.offset + extent.length - max(extent.offset, entry.Status.Size)
	}
	return byteCount
}
