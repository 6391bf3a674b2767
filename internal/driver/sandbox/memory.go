package sandbox

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

const (
	// peakMeasurementInterval is how often a job within its limit is measured exactly, which walks its page tables.
	peakMeasurementInterval = time.Second
	// largeBufferBytes is about the most that a kernel with default settings buffers for one socket.
	largeBufferBytes = 8 << 20
)

// memoryMeter measures what a job holds of the host's memory, apart from the page cache. It is safe for concurrent use.
type memoryMeter struct {
	*namespaces
	limitBytes int64
	// sharesNetwork is set if the sockets of the network namespace include the host's.
	sharesNetwork bool
	peakBytes     atomic.Int64

	mutex      sync.Mutex
	measuredAt time.Time
	// The kernel's high-water marks show what lasted too briefly for a sample. They include caches and mapped
	// files, so the highest samples of those are deducted.
	maxCacheBytes, maxMappedFileBytes int64
}

func (m *memoryMeter) measureCgroup(group *cgroup.Group) cgroup.MemoryUsage {
	usage := group.ReadMemoryUsage()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.maxCacheBytes, m.maxMappedFileBytes = max(m.maxCacheBytes, usage.CacheBytes), max(m.maxMappedFileBytes, usage.MappedFileBytes)
	m.recordPeak(max(usage.HeldBytes, usage.PeakBytes-m.maxCacheBytes))
	return usage
}

// recordFinalPeak follows the command's exit. group may be nil.
func (m *memoryMeter) recordFinalPeak(group *cgroup.Group) {
	boundBytes := m.limitBytes
	if group != nil {
		// The cgroup's peak hides an allocation only if that has displaced caches or followed their release.
		if usage := m.measureCgroup(group); usage.PeakBytes > 0 {
			boundBytes = min(boundBytes, usage.PeakBytes)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The kernel's counts are approximate, so the inherited one can exceed the supervisor's own.
	const marginBytes = 4 << 20
	if _, residentBytes := m.init.GetReapedUsage(); residentBytes > sumFields("/proc/self/status", "VmHWM")<<10+marginBytes {
		m.recordPeak(min(boundBytes, residentBytes-m.maxMappedFileBytes))
	}
}

// measureBytes returns the job's memory, or a cheaper overestimate if that is within limitBytes.
func (m *memoryMeter) measureBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var byteCount int64
	m.runInside(func() { byteCount = measureKernelObjects() })
	processes := m.tree.listProcesses()
	openFiles := listBufferedFiles(processes)
	processes = slices.DeleteFunc(processes, func(p process) bool { return sharesAddressSpace(p.id, p.parentID) })
	byteCount += measureSharedAnonymousMappings(processes)
	var privateBytes int64
	for _, p := range processes {
		status := readText(p.findLiveDirectory() + "/status")
		privateBytes += sumTextFields(status, "RssAnon", "VmSwap", "VmPTE", "HugetlbPages") << 10
		m.maxMappedFileBytes = max(m.maxMappedFileBytes, sumTextFields(status, "RssFile")<<10)
		m.recordPeak(min(m.limitBytes, sumTextFields(status, "VmHWM")<<10-m.maxMappedFileBytes))
	}
	includesQueued := !m.sharesNetwork && slices.ContainsFunc(openFiles, func(file *openFile) bool { return file.hasType(unix.S_IFSOCK) && hasQueuedFiles(file) })
	// A measurement delays the release of a socket that the job closes meanwhile, so it is made only if it can matter.
	if includesQueued || byteCount+privateBytes+int64(len(openFiles))*largeBufferBytes > m.limitBytes {
		byteCount += m.measureBuffers(openFiles, includesQueued)
	}
	// Resident sizes count a page once for each process that has inherited it, and proportional sizes once.
	if estimate := byteCount + privateBytes; len(processes) > 1 {
		isPeakDue := estimate > m.peakBytes.Load() && time.Since(m.measuredAt) >= peakMeasurementInterval
		if estimate <= m.limitBytes && !isPeakDue {
			return estimate
		}
		privateBytes, m.measuredAt = sumProportionalSizes(processes), time.Now()
	}
	byteCount += privateBytes
	m.recordPeak(byteCount)
	return byteCount
}

func (m *memoryMeter) recordPeak(byteCount int64) {
	m.peakBytes.Store(max(m.peakBytes.Load(), byteCount))
}

func sumProportionalSizes(processes []process) (byteCount int64) {
	for _, p := range processes {
		directory := p.findLiveDirectory()
		byteCount += sumFields(directory+"/smaps_rollup", "Pss_Anon", "SwapPss") << 10
		byteCount += sumFields(directory+"/status", "VmPTE", "HugetlbPages") << 10
	}
	return byteCount
}

// measureKernelObjects returns the memory that needs no mapping: /tmp, which
// includes the files of memfd_create, and System V IPC. It must run inside the job's namespaces.
func measureKernelObjects() int64 {
	const inodeBytes, messageBytes, semaphoreBytes = 1 << 10, 64, 64
	temporary := readFileSystemStatus(temporaryDirectory)
	return int64(temporary.Blocks-temporary.Bfree)*temporary.Bsize + int64(temporary.Files-temporary.Ffree)*inodeBytes +
		sumColumn("/proc/sysvipc/shm", "rss") + sumColumn("/proc/sysvipc/shm", "swap") +
		sumColumn("/proc/sysvipc/msg", "cbytes") + sumColumn("/proc/sysvipc/msg", "qnum")*messageBytes +
		sumColumn("/proc/sysvipc/sem", "nsems")*semaphoreBytes
}

// measureSharedAnonymousMappings counts each such mapping at its length, because its pages outlive
// the processes that touched them, and only the host's total of shared memory then shows them.
func measureSharedAnonymousMappings(processes []process) (byteCount int64) {
	for _, extent := range measureUnlinkedMappings(processes, "/dev/zero") {
		byteCount += extent
	}
	if byteCount == 0 {
		return 0
	}
	hostKibibytes := sumFields("/proc/meminfo", "Shmem", "SwapTotal") - sumFields("/proc/meminfo", "SwapFree")
	return min(byteCount, hostKibibytes<<10)
}

func listBufferedFiles(processes []process) (files []*openFile) {
	for file := range iterateOpenFiles(processes) {
		if file.hasType(unix.S_IFSOCK) || file.hasType(unix.S_IFIFO) {
			files = append(files, file)
		}
	}
	return files
}

// measureBuffers returns the data in pipes and sockets. The kernel charges the data of a
// Unix socket to its sender, which may be closed, so the readable bytes are a second lower bound.
func (m *memoryMeter) measureBuffers(files []*openFile, includesQueued bool) int64 {
	var readableBytes, chargedBytes int64
	if includesQueued {
		m.runInside(func() { readableBytes, chargedBytes = measureQueuedSockets(files) })
	}
	for _, file := range files {
		descriptor, err := duplicateDescriptor(file)
		if err != nil {
			continue
		}
		byteCount, _ := unix.IoctlGetUint32(descriptor, unix.TIOCINQ)
		readableBytes += int64(byteCount)
		if file.hasType(unix.S_IFSOCK) {
			chargedBytes += measureSocketMemory(descriptor)
		} else {
			chargedBytes += int64(byteCount)
		}
		unix.Close(descriptor)
	}
	return max(readableBytes, chargedBytes)
}

func duplicateDescriptor(file *openFile) (int, error) {
	processDescriptor, err := unix.PidfdOpen(file.processID, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(processDescriptor)
	return unix.PidfdGetfd(processDescriptor, file.descriptor, 0)
}

func measureSocketMemory(descriptor int) int64 {
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO, // A failure leaves zeros.
		uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	return int64(memory[unix.SK_MEMINFO_RMEM_ALLOC]) + int64(max(memory[unix.SK_MEMINFO_WMEM_ALLOC], memory[unix.SK_MEMINFO_WMEM_QUEUED]))
}
