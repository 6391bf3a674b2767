package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// maxUntracedScanCount is how many consecutive scans of a frozen job may find a thread
// that is not traced. A job that forks needs two or three.
const maxUntracedScanCount = 1000

// unprovenVforkDelay is how long a thread must sleep in vfork to count as stopped without a child that shares its memory.
const unprovenVforkDelay = time.Second

// freezer stops the job's threads by tracing them. A job can end a SIGSTOP, with
// a timer that sends SIGCONT, but only the tracer can end a ptrace stop. Threads
// are traced only while they are frozen or complete a call that this has
// interrupted, so a job at full power pays nothing.
//
// The kernel ties a tracee to one thread, so every method must run on one goroutine, which the first freeze locks to its thread.
type freezer struct {
	tree            *processTree
	hasLockedThread bool
	isFrozen        bool
	// isQuiescent is set once no thread of the frozen job can run.
	isQuiescent bool
	// hasOverdueWait is set from when a repeated wait needs a stop until the next thaw.
	hasOverdueWait bool
	// interruptedThreads holds the threads of processes with several, from the start of a freeze until their resumption.
	interruptedThreads map[int]bool
	// stops holds each thread that has reported its stop.
	stops             map[int]threadStop
	continuations     continuations
	waits             repeatedWaits
	sampler           sleepSampler
	untracedScanCount int
	// vforkSeenAt holds when each thread was first found asleep in vfork.
	vforkSeenAt map[int]time.Time
}

// freeze asks every thread to stop. The caller repeats it until isQuiescent is set.
func (f *freezer) freeze() error {
	if f.isQuiescent {
		return nil
	}
	if !f.hasLockedThread {
		runtime.LockOSThread()
		f.hasLockedThread = true
	}
	if !f.isFrozen {
		f.interruptedThreads = map[int]bool{}
		for _, p := range f.tree.listProcesses() {
			f.interruptProcess(p)
		}
	}
	threadIDs, _ := f.tree.listThreads()
	isQuiescent, hasUntraced := true, false
	for _, threadID := range threadIDs {
		isStopped, wasTraced := f.stopThread(threadID)
		isQuiescent, hasUntraced = isQuiescent && isStopped, hasUntraced || !wasTraced
	}
	// A thread may have forked and exited between the listing and its turn.
	if isQuiescent {
		laterIDs, isComplete := f.tree.listThreads()
		f.isQuiescent = isComplete && slices.Equal(threadIDs, laterIDs)
	}
	if !hasUntraced {
		f.untracedScanCount = 0
	} else if f.isFrozen {
		f.untracedScanCount++
	}
	f.isFrozen = true
	if f.untracedScanCount > maxUntracedScanCount {
		return fmt.Errorf("the job could not be stopped: %d scans in a row found a thread that was not traced", f.untracedScanCount)
	}
	return nil
}

func (f *freezer) getStatus() (isRequested, isQuiescent bool) { return f.isFrozen, f.isQuiescent }

// thaw resumes the stopped threads, and recordStop those that have yet to stop. The caller repeats it after advanceThreads' delay.
func (f *freezer) thaw() {
	if f.continuations == nil {
		f.continuations = continuations{}
	}
	f.isFrozen, f.isQuiescent, f.hasOverdueWait, f.untracedScanCount, f.vforkSeenAt = false, false, false, 0, nil
	for previousCount := -1; len(f.stops) > 0 && len(f.stops) != previousCount; {
		previousCount = len(f.stops)
		f.resumeProcesses()
	}
}

// resumeProcesses resumes each stopped thread that need not wait for another.
func (f *freezer) resumeProcesses() {
	var processIDs []int
	for _, p := range f.tree.listProcesses() {
		processIDs = append(processIDs, p.id)
	}
	isDelayed := map[int]bool{}
	// The kernel queues an ignored SIGCHLD if the thread that forked is traced, and interrupts the call of another thread for it.
	for threadID := range f.interruptedThreads {
		if childIDs := listChildren(threadID); len(childIDs) > 0 && f.isAwaitingResumption(threadID) {
			for _, id := range childIDs {
				isDelayed[id] = true
			}
		}
	}
	for _, id := range processIDs {
		if !isDelayed[id] {
			f.resumeThread(id)
		}
	}
	// The kernel prefers the main thread for a signal to a process, and programs rely on that. After a stop, the first thread to run takes it.
	for _, id := range processIDs {
		if len(f.stops) == 0 {
			return
		}
		mustWait := isDelayed[id] || f.isAwaitingResumption(id)
		for _, threadID := range listThreads(id) {
			if _, isStopped := f.stops[threadID]; isStopped && !mustWait {
				if mustWait = isAboutToTakeSignal(id); !mustWait {
					f.resumeThread(threadID)
				}
			}
			isDelayed[threadID] = mustWait
		}
	}
	for threadID := range f.stops {
		if !isDelayed[threadID] {
			f.resumeThread(threadID)
		}
	}
}

func (f *freezer) resumeThread(threadID int) {
	if stop, isStopped := f.stops[threadID]; isStopped {
		f.continuations.resumeThread(threadID, stop, &f.sampler, &f.waits)
		delete(f.stops, threadID)
		delete(f.interruptedThreads, threadID)
	}
}

// isAwaitingResumption reports whether one of interruptedThreads has stopped, or stops as soon as it runs. One that sleeps may be waiting for its child, as in vfork.
func (f *freezer) isAwaitingResumption(threadID int) bool {
	return f.interruptedThreads[threadID] && isRunnableOrStopped(readText(getThreadDirectory(threadID)+"/status")) && hasTracer(threadID)
}

// isRunnableOrStopped takes the content of /proc/PID/status. Only a ptrace stop counts.
func isRunnableOrStopped(status string) bool {
	state, _, _ := strings.Cut(findStatusField(status, "State"), " ")
	return state == "R" || state == "t"
}

func readThreadState(threadID int) string {
	thread, _ := parseProcess(threadID, readText(getThreadDirectory(threadID)+"/stat"))
	return thread.state
}

func listChildren(threadID int) (processIDs []int) {
	for field := range strings.FieldsSeq(readText(getThreadDirectory(threadID) + "/children")) {
		processIDs = append(processIDs, int(parseInteger(field)))
	}
	return processIDs
}

// isAboutToTakeSignal reports whether a process has a pending signal that its main thread takes as soon as it runs.
func isAboutToTakeSignal(processID int) bool {
	status := readText(getProcDirectory(processID) + "/status")
	return isRunnableOrStopped(status) && parseSignalMask(status, "ShdPnd")&^parseSignalMask(status, "SigBlk") != 0
}

// advanceThreads follows thaw, and returns when to repeat both.
func (f *freezer) advanceThreads() time.Duration {
	delay := f.continuations.interruptOverdueCalls()
	if len(f.stops) > 0 {
		return freezePollInterval
	}
	var waitDelay time.Duration
	f.hasOverdueWait, waitDelay = f.waits.checkDeadlines()
	return min(delay, waitDelay)
}

// recordStop takes the wait status of a traced thread that has stopped.
func (f *freezer) recordStop(threadID int, status unix.WaitStatus) {
	if f.stops == nil {
		f.stops = map[int]threadStop{}
	}
	f.stops[threadID] = f.continuations.recordStop(threadID, status)
	if !f.isFrozen {
		f.thaw()
	}
}

// stopThread interrupts a thread, and reports whether it had stopped or exited
// already, and whether an earlier call had reached it.
func (f *freezer) stopThread(threadID int) (isStopped, wasTraced bool) {
	if _, err := unix.PtraceGetEventMsg(threadID); err == nil { // succeeds only in a ptrace stop
		_, isRecorded := f.stops[threadID] // A thaw must know all stops, to resume them in order.
		return isRecorded, true
	}
	isNew, isTraced := f.interruptThread(threadID)
	if isNew {
		return false, false
	}
	thread, _ := parseProcess(threadID, readText(getThreadDirectory(threadID)+"/stat"))
	if thread.state == "Z" || thread.state == "X" {
		// The parent of a traced process gets its SIGCHLD when the reaper collects the exit, which must precede the thaw.
		return thread.threadCount > 1 || !hasTracer(threadID), true
	}
	return isTraced && thread.state == "D" && f.isWaitingForVforkChild(threadID), isTraced
}

// interruptProcess stops the main thread last. Once that has stopped, the kernel gives its signals to any thread that has not.
// It does the same with an ignored SIGCHLD for a stopped thread, so the threads that may have children stop only once all others are traced.
func (f *freezer) interruptProcess(p process) {
	// Listing the threads of very many processes is slow until they leave the CPUs.
	processID := p.id
	if p.threadCount == 1 {
		f.interruptThread(processID)
		return
	}
	var runningThreadIDs, parentThreadIDs []int
	for _, threadID := range listThreads(processID) {
		switch {
		case threadID == processID:
		case len(listChildren(threadID)) > 0:
			parentThreadIDs = append(parentThreadIDs, threadID)
		case readThreadState(threadID) != "S": // An interruption does not end a fork that has begun.
			runningThreadIDs = append(runningThreadIDs, threadID)
		default:
			// The thread may have forked since those reads. Once it is traced, its new children start stopped.
			f.traceThread(threadID)
			if readThreadState(threadID) == "S" && len(listChildren(threadID)) == 0 {
				f.interruptThreads(threadID)
			} else {
				parentThreadIDs = append(parentThreadIDs, threadID)
			}
		}
	}
	f.interruptThreads(slices.Concat(runningThreadIDs, parentThreadIDs, []int{processID})...)
}

// interruptThreads traces all of threadIDs before it interrupts the first, and adds them to interruptedThreads.
func (f *freezer) interruptThreads(threadIDs ...int) {
	for _, threadID := range threadIDs {
		f.traceThread(threadID)
	}
	for _, threadID := range threadIDs {
		if unix.PtraceInterrupt(threadID) == nil {
			f.interruptedThreads[threadID] = true
		}
	}
}

// interruptThread makes a thread stop, and reports whether this call has begun to trace it, and whether it is traced.
func (f *freezer) interruptThread(threadID int) (isNew, isTraced bool) {
	isNew = f.traceThread(threadID)
	return isNew, unix.PtraceInterrupt(threadID) == nil
}

// traceThread precedes the interruption of a thread, and reports whether this call has begun to trace it.
func (f *freezer) traceThread(threadID int) (isNew bool) {
	// With these options, a child of a traced thread starts stopped, and the supervisor's death resumes no thread.
	const options = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACESYSGOOD
	isNew = callPtrace(unix.PTRACE_SEIZE, threadID, options) == nil
	if isNew {
		delete(f.continuations, threadID) // The thread that had this ID has ended, by an exit or by the exec of another.
	} else if pending := f.continuations[threadID]; pending != nil {
		pending.isInterrupted = true
	}
	return isNew
}

func callPtrace(request, threadID int, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(threadID), 0, data, 0, 0); errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}

// isWaitingForVforkChild reports whether a sleeping thread waits for a child to call exec. It
// cannot stop while that child is stopped, and stops before it runs again. A thread also sleeps
// while it creates a process, and that child would start untraced, so the child must exist.
func (f *freezer) isWaitingForVforkChild(threadID int) bool {
	// The call of a process that is not dumpable is hidden.
	call := readText(getThreadDirectory(threadID) + "/syscall")
	if call != "" && !isVforkCall(call) {
		return false
	}
	for _, childID := range listChildren(threadID) {
		if sharesAddressSpace(threadID, childID) {
			return true
		}
	}
	if f.vforkSeenAt == nil {
		f.vforkSeenAt = map[int]time.Time{}
	}
	if f.vforkSeenAt[threadID].IsZero() {
		f.vforkSeenAt[threadID] = time.Now()
	}
	return call != "" && time.Since(f.vforkSeenAt[threadID]) >= unprovenVforkDelay
}

// isVforkCall takes the content of /proc/PID/syscall. The filter refuses clone3, whose flags are not among its arguments.
func isVforkCall(call string) bool {
	const amd64Vfork = 58 // arm64 has none, and uses the number for no blocking call
	fields := strings.Fields(call)
	if len(fields) < 2 {
		return false
	}
	flags, _ := strconv.ParseUint(fields[1], 0, 64)
	number := parseInteger(fields[0])
	return number == amd64Vfork || number == unix.SYS_CLONE && flags&unix.CLONE_VFORK != 0
}
