package sandbox

import (
	"cmp"
	"errors"
	"iter"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// processTree finds the descendants of a job's process 1. It is safe for concurrent use.
//
// The job's /proc has exactly those, but under their inner IDs. So its size is compared
// with the number of known processes, and only a difference causes a search for new children.
type processTree struct {
	initID int
	mutex  sync.Mutex
	last   atomic.Pointer[processListing]
}

type processListing struct {
	// processes is sorted by ID.
	processes []process
	// isComplete is set if the job had no other process at the start of the listing.
	isComplete bool
}

// getRootPath returns the path, outside a sandbox, of the root of its process 1.
func getRootPath(initID int) string { return getProcDirectory(initID) + "/root" }

func (t *processTree) refreshListing() *processListing {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	expectedCount := max(0, len(listNumbers(getRootPath(t.initID)+"/proc"))-1)
	listing := &processListing{}
	for _, known := range cmp.Or(t.last.Load(), listing).processes {
		if p, exists := readProcess(known.id); exists && p.startTime == known.startTime {
			listing.processes = append(listing.processes, p)
		}
	}
	if listing.isComplete = len(listing.processes) == expectedCount; !listing.isComplete {
		listing.addDescendants(t.initID, expectedCount)
	}
	t.last.Store(listing)
	return listing
}

func (l *processListing) addDescendants(initID, expectedCount int) {
	parentIDs, isKnown := []int{initID}, map[int]bool{}
	for _, p := range l.processes {
		parentIDs, isKnown[p.id] = append(parentIDs, p.id), true
	}
	for ; len(parentIDs) > 0 && len(l.processes) < expectedCount; parentIDs = parentIDs[1:] {
		for _, threadID := range listThreads(parentIDs[0]) {
			for _, id := range slices.DeleteFunc(listChildren(threadID), func(id int) bool { return isKnown[id] }) {
				if p, exists := readProcess(id); exists && (p.parentID == initID || isKnown[p.parentID]) {
					l.processes, parentIDs, isKnown[id] = append(l.processes, p), append(parentIDs, id), true
				}
			}
		}
	}
	slices.SortFunc(l.processes, func(a, b process) int { return cmp.Compare(a.id, b.id) })
}

// listProcesses returns every process but process 1. It may miss one while others start or exit.
func (t *processTree) listProcesses() []process { return slices.Clone(t.refreshListing().processes) }

func (t *processTree) listThreads() (threadIDs []int, isComplete bool) {
	listing := t.refreshListing()
	for _, p := range listing.processes {
		threadIDs = append(threadIDs, listThreads(p.id)...)
	}
	return threadIDs, listing.isComplete
}

// iterateInnerDirectories yields the inner ID of each process, process 1 included, and its directory in the job's /proc. The
// listing ends before the first result, and has every process that has existed throughout it.
func (t *processTree) iterateInnerDirectories() iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		root := getRootPath(t.initID)
		for _, innerID := range listNumbers(root + "/proc") {
			if !yield(innerID, root+getProcDirectory(innerID)) {
				return
			}
		}
	}
}

// findProcess returns the ID of the process that has innerID in the job's namespace, or 0.
func (t *processTree) findProcess(innerID int) int {
	readIDs := func(id int) []string {
		return strings.Fields(findStatusField(readText(getProcDirectory(id)+"/status"), "NSpid"))
	}
	depth := len(readIDs(t.initID))
	for _, p := range t.listProcesses() {
		if ids := readIDs(p.id); depth > 0 && len(ids) >= depth && parseInteger(ids[depth-1]) == int64(innerID) {
			return p.id
		}
	}
	return 0
}

// readActivityCounter is an activityWatch.readCounter. A new process other than the command needs a known one to run, and each change causes a listing.
func (t *processTree) readActivityCounter() (sum time.Duration) {
	listing := t.last.Load()
	if listing == nil || !listing.isComplete || len(listing.processes) == 0 {
		return readMonotonicClock()
	}
	for _, p := range listing.processes {
		usedTime, _ := readProcessClock(p.id) // An exit changes the sum too.
		sum += usedTime
	}
	return sum
}

// processHandle refers to one process, even if its ID is reused.
type processHandle struct{ *os.File }

func openProcess(id int) (processHandle, error) {
	descriptor, err := unix.PidfdOpen(id, unix.PIDFD_NONBLOCK)
	return processHandle{os.NewFile(uintptr(descriptor), "process")}, os.NewSyscallError("pidfd_open", err)
}

// sendKill does nothing if the process has exited, or h is not open.
func (h processHandle) sendKill() {
	if connection, err := h.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = unix.PidfdSendSignal(int(descriptor), unix.SIGKILL, nil, 0) })
	}
}

// awaitExit returns at once if h is not open. A process 1 exits only after every other process of its namespace.
func (h processHandle) awaitExit() {
	if connection, err := h.SyscallConn(); err == nil {
		_ = connection.Read(func(descriptor uintptr) bool { return pollInput(descriptor, 0) != 0 })
	}
}

// pollInput returns the events of a descriptor, or 0 after timeout.
func pollInput(descriptor uintptr, timeout time.Duration) int16 {
	for requests := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}; ; {
		if _, err := unix.Poll(requests, int(timeout.Milliseconds())); !errors.Is(err, unix.EINTR) {
			return requests[0].Revents
		}
	}
}
