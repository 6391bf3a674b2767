package sandbox

import (
	"errors"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// The functions of this file read /proc while the job changes it,
// so whatever has vanished counts as empty.

// clockTick is the unit of the times in /proc/PID/stat on both supported architectures.
const clockTick = 10 * time.Millisecond

const readBufferBytes = 16 << 10

var readBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// process is an entry of /proc/PID/stat.
type process struct {
	id, parentID, sessionID int
	threadCount             int
	state                   string
	startTime               int64
	// childTime is the CPU time of the descendants that the process has reaped.
	childTime, ownTime time.Duration
	// childFaultCount is the minor page faults of those descendants.
	childFaultCount int64
}

func getProcDirectory(id int) string { return "/proc/" + strconv.Itoa(id) }

func getThreadDirectory(id int) string { return getProcDirectory(id) + "/task/" + strconv.Itoa(id) }

func parseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}

// readFile passes the content of a file or a directory to consume, piece by piece. It makes half as
// many system calls as package os, and stopping a job of thousands of processes waits for them.
func readFile(path string, read func(descriptor int, buffer []byte) (int, error), consume func(piece []byte)) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	buffer := readBuffers.Get().(*[readBufferBytes]byte)
	defer readBuffers.Put(buffer)
	for {
		count, err := read(descriptor, buffer[:])
		if count > 0 {
			consume(buffer[:count])
		} else if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

func readText(path string) string {
	var text strings.Builder
	readFile(path, unix.Read, func(piece []byte) { text.Write(piece) })
	return text.String()
}

// listNumbers returns the entries of directory whose names are numbers, in ascending order.
func listNumbers(directory string) (numbers []int) {
	var names []string
	readFile(directory, unix.ReadDirent, func(piece []byte) { _, _, names = unix.ParseDirent(piece, -1, names) })
	for _, name := range names {
		if number, err := strconv.Atoi(name); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// writeText writes a new file, or one of /proc.
func writeText(path, text string) error {
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
	if err == nil {
		_, err = unix.Write(descriptor, []byte(text))
		unix.Close(descriptor)
	}
	return os.NewSyscallError("write "+path, err)
}

func listThreads(processID int) []int { return listNumbers(getProcDirectory(processID) + "/task") }

func readProcess(id int) (p process, exists bool) {
	p, exists = parseProcess(id, readText(getProcDirectory(id)+"/stat"))
	return p, exists && p.state != "X"
}

func parseProcess(id int, stat string) (p process, ok bool) {
	// The job chooses the command name, which ends at the last parenthesis. These are the field numbers of proc_pid_stat(5).
	const state, parentID, sessionID, childFaults, userTime, systemTime, childUserTime, childSystemTime, threadCount, startTime = 3, 4, 6, 11, 14, 15, 16, 17, 20, 22
	fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:])
	if len(fields) <= startTime-state {
		return process{}, false
	}
	getField := func(number int) int64 { return parseInteger(fields[number-state]) }
	return process{
		id: id, state: fields[0], parentID: int(getField(parentID)), sessionID: int(getField(sessionID)),
		threadCount: int(getField(threadCount)), startTime: getField(startTime), childFaultCount: getField(childFaults),
		ownTime:   time.Duration(getField(userTime)+getField(systemTime)) * clockTick,
		childTime: time.Duration(getField(childUserTime)+getField(childSystemTime)) * clockTick,
	}, true
}

// findLiveDirectory returns a directory of /proc that shows the process's memory and
// descriptors. Its own shows none once its first thread has exited.
func (p process) findLiveDirectory() string {
	if p.state == "Z" {
		for _, threadID := range listThreads(p.id) {
			if threadID != p.id {
				return getProcDirectory(threadID)
			}
		}
	}
	return getProcDirectory(p.id)
}

// sharesAddressSpace reports whether two threads have the same memory, as a child of vfork and its parent do.
func sharesAddressSpace(firstID, secondID int) bool {
	const kcmpVM = 1
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(firstID), uintptr(secondID), kcmpVM, 0, 0, 0)
	return errno == 0 && order == 0
}

// sumFields returns the sum of the named values of a file of "name value" or "name: value" lines.
func sumFields(path string, names ...string) int64 { return sumTextFields(readText(path), names...) }

func sumTextFields(text string, names ...string) (sum int64) {
	for line := range strings.Lines(text) {
		if end := strings.IndexAny(line, ": "); end > 0 && slices.Contains(names, line[:end]) {
			sum += parseInteger(strings.TrimSuffix(strings.TrimSpace(line[end+1:]), " kB"))
		}
	}
	return sum
}

// findStatusField returns the value of a field, other than the first, in the content of /proc/PID/status.
func findStatusField(status, name string) string {
	_, rest, _ := strings.Cut(status, "\n"+name+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// sumColumn returns the sum of one column of a table with a heading.
func sumColumn(path, name string) (sum int64) {
	heading, rows, _ := strings.Cut(readText(path), "\n")
	index := slices.Index(strings.Fields(heading), name)
	for row := range strings.Lines(rows) {
		if columns := strings.Fields(row); index >= 0 && index < len(columns) {
			sum += parseInteger(columns[index])
		}
	}
	return sum
}

// measureUnlinkedMappings returns, by inode, the highest mapped offset of each
// file without a name whose last path began with pathPrefix.
func measureUnlinkedMappings(processes []process, pathPrefix string) map[uint64]int64 {
	extents := map[uint64]int64{}
	for _, p := range processes {
		addUnlinkedMappings(extents, readText(p.findLiveDirectory()+"/maps"), pathPrefix)
	}
	return extents
}

func addUnlinkedMappings(extents map[uint64]int64, maps, pathPrefix string) {
	const addressColumn, offsetColumn, inodeColumn, pathColumn = 0, 2, 4, 5
	parseHex := func(text string) int64 {
		value, _ := strconv.ParseInt(text, 16, 64)
		return value
	}
	for line := range strings.Lines(maps) {
		if !strings.HasSuffix(line, " (deleted)\n") {
			continue
		}
		if columns := strings.Fields(line); len(columns) > pathColumn && strings.HasPrefix(columns[pathColumn], pathPrefix) {
			start, end, _ := strings.Cut(columns[addressColumn], "-")
			inode, _ := strconv.ParseUint(columns[inodeColumn], 10, 64)
			// The bound keeps a sum of extents from overflowing.
			const maxOffset = 1 << 42
			extents[inode] = max(extents[inode], min(maxOffset, parseHex(columns[offsetColumn]))+parseHex(end)-parseHex(start))
		}
	}
}

// openFile is a descriptor of a job's process.
type openFile struct {
	processID, descriptor int
	directory             string
	status                unix.Statx_t
}

func (f *openFile) getLink() string { return f.directory + "/fd/" + strconv.Itoa(f.descriptor) }

func (f *openFile) hasType(fileType uint16) bool { return f.status.Mode&unix.S_IFMT == fileType }

// listDescriptors takes the directory of a process in /proc. It reads fdinfo, which unlike fd is open to a tracer if the process is not dumpable.
func listDescriptors(directory string) []int { return listNumbers(directory + "/fdinfo") }

// readStatus sets status. The links of a process that is not dumpable belong to the host's root, so that needs a duplicate.
func (f *openFile) readStatus() error {
	const fields = unix.STATX_BASIC_STATS | unix.STATX_MNT_ID
	if err := unix.Statx(unix.AT_FDCWD, f.getLink(), 0, fields, &f.status); !errors.Is(err, unix.EACCES) {
		return err
	}
	duplicate, err := duplicateDescriptor(f)
	if err != nil {
		return err
	}
	defer unix.Close(duplicate)
	return unix.Statx(duplicate, "", unix.AT_EMPTY_PATH, fields, &f.status)
}

// iterateOpenFiles yields one descriptor for each file that the processes have open.
func iterateOpenFiles(processes []process) iter.Seq[*openFile] {
	return func(yield func(*openFile) bool) {
		seen := map[[2]uint64]bool{}
		for _, p := range processes {
			directory := p.findLiveDirectory()
			for _, descriptor := range listDescriptors(directory) {
				file := openFile{processID: p.id, descriptor: descriptor, directory: directory}
				if file.readStatus() != nil {
					continue
				}
				if key := [2]uint64{file.status.Mnt_id, file.status.Ino}; !seen[key] {
					seen[key] = true
					if !yield(&file) {
						return
					}
				}
			}
		}
	}
}

func readFileSystemStatus(path string) (status unix.Statfs_t) {
	_ = unix.Statfs(path, &status)
	return status
}

func hasRunningThread(processID int) bool {
	return slices.ContainsFunc(listThreads(processID), func(threadID int) bool {
		thread, _ := parseProcess(threadID, readText(getThreadDirectory(threadID)+"/stat"))
		return thread.state == "R"
	})
}
