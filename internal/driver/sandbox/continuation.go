package sandbox

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// syscallStopSignal marks the stops at the entry and the exit of a system call, with PTRACE_O_TRACESYSGOOD.
	syscallStopSignal = unix.SIGTRAP | 0x80
	// With the kernel's ERESTARTNOHAND as its result, a call returns EINTR if a handler runs, and otherwise restarts.
	restartUnlessHandled = -514
)

// threadStop is a ptrace stop from which a thread has yet to be resumed.
type threadStop struct {
	// signal is the one that the thread was about to handle, or 0.
	signal unix.Signal
	// isResultFinal is set if the thread's call would have returned without the freezer too.
	isResultFinal bool
}

// continuation is a system call that the freezer has injected, to transfer the remainder of one that it has interrupted.
type continuation struct {
	// registers are those with which the interrupted call would have returned.
	registers  unix.PtraceRegs
	hasEntered bool
}

// continuations holds the threads that stay traced while the job runs, by their IDs. Each stop outside the injected call
// puts a thread back at the return of its own call, with the sum of the counts. So the job never sees the injected registers.
type continuations map[int]*continuation

// recordStop takes the wait status of a traced thread that has stopped.
func (c continuations) recordStop(threadID int, status unix.WaitStatus) (stop threadStop) {
	signal, isEvent := status.StopSignal(), status>>16 != 0
	if !isEvent && signal != syscallStopSignal {
		stop.signal = signal
	}
	stop.isResultFinal = isEvent && signal != unix.SIGTRAP // The job has stopped itself, which only a detachment preserves.
	pending := c[threadID]
	if pending == nil {
		return stop
	}
	if signal == syscallStopSignal && !pending.hasEntered {
		pending.hasEntered = true
		return stop
	}
	if pending.hasEntered {
		var registers unix.PtraceRegs
		_ = unix.PtraceGetRegs(threadID, &registers) // fails only if the thread was killed
		_, addedBytes, _ := decodeCall(&registers)
		_, doneBytes, _ := decodeCall(&pending.registers)
		setCallResult(&pending.registers, doneBytes+max(0, addedBytes))
		const restartSystemCall = -512 // the kernel's ERESTARTSYS
		stop.isResultFinal = addedBytes <= 0 && addedBytes != restartSystemCall
	}
	_ = unix.PtraceSetRegs(threadID, &pending.registers) // fails only if the thread was killed
	delete(c, threadID)
	return stop
}

// resumeThread detaches from a stopped thread, unless a call of the thread must be completed first.
func (c continuations) resumeThread(threadID int, stop threadStop) {
	if c[threadID] == nil && !stop.isResultFinal && !hasHandler(threadID, stop.signal) {
		c.continueCall(threadID)
	}
	request := unix.PTRACE_DETACH
	if c[threadID] != nil {
		request = unix.PTRACE_SYSCALL
	}
	_ = callPtrace(request, threadID, uintptr(stop.signal)) // fails only if the thread was killed
}

// continueCall undoes the interruption of a stopped thread's system call, where the kernel does not.
func (c continuations) continueCall(threadID int) {
	var registers unix.PtraceRegs
	err := unix.PtraceGetRegs(threadID, &registers)
	call, result, isReturning := decodeCall(&registers)
	switch {
	case err != nil || !isReturning:
		return
	case result == -int64(unix.EINTR) && call.isUntimedWait():
		setCallResult(&registers, restartUnlessHandled)
	case result <= 0:
		return
	default:
		remainder, exists := call.findRemainder(threadID, uint64(result))
		if !exists {
			return
		}
		c[threadID] = &continuation{registers: registers}
		injectCall(&registers, remainder)
	}
	_ = unix.PtraceSetRegs(threadID, &registers) // fails only if the thread was killed
}

// hasHandler reports whether the thread catches signal, which may be 0. A traced thread is also woken by those that it ignores.
func hasHandler(threadID int, signal unix.Signal) bool {
	if signal == 0 {
		return false
	}
	_, rest, _ := strings.Cut(readText(getThreadDirectory(threadID)+"/status"), "\nSigCgt:\t")
	text, _, _ := strings.Cut(rest, "\n")
	mask, _ := strconv.ParseUint(text, 16, 64)
	return mask>>(signal-1)&1 != 0
}
