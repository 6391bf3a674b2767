package sandbox

import (
	"encoding/binary"
	"math"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// syscallStopSignal marks the stops at the entry and the exit of a system call, with PTRACE_O_TRACESYSGOOD.
	syscallStopSignal = unix.SIGTRAP | 0x80
	// With the kernel's ERESTARTNOHAND as its result, a call returns EINTR if a handler runs, and otherwise restarts.
	restartUnlessHandled = -514
	restartSystemCall    = -512 // the kernel's ERESTARTSYS
)

// threadStop is a ptrace stop from which a thread has yet to be resumed.
type threadStop struct {
	// signal is the one that the thread was about to handle, or 0.
	signal unix.Signal
	// isResultFinal is set if the thread's call would have returned without the freezer too.
	isResultFinal bool
	// stoppedAt is a value of readMonotonicClock.
	stoppedAt time.Duration
	// timeout is that of a continuation that the stop has ended, and hasTransferred is set if that transferred data.
	timeout        *callTimeout
	hasTransferred bool
}

// continuation is a system call that the freezer has injected, to complete one that it has interrupted.
type continuation struct {
	// registers are those with which the interrupted call would have returned.
	registers  unix.PtraceRegs
	remainder  remainder
	timeout    *callTimeout
	hasEntered bool
	// isInterrupted is set once the freezer has asked the thread to stop again.
	isInterrupted bool
	// savedScratch is the word at getScratchAddress, if the injected call needs that.
	savedScratch []byte
}

// continuations holds the threads that stay traced while the job runs, by their IDs. Each stop outside the injected call
// puts a thread back at the return of its own call, with the sum of the counts. So the job never sees the injected registers.
type continuations map[int]*continuation

// recordStop takes the wait status of a traced thread that has stopped.
func (c continuations) recordStop(threadID int, status unix.WaitStatus) (stop threadStop) {
	stop.stoppedAt = readMonotonicClock()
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
		addToPeekOffset(threadID, pending.remainder.arguments[0], -pending.remainder.peekedBytes)
		return stop
	}
	stop.timeout = pending.timeout
	if pending.hasEntered {
		pending.recordResult(threadID, &stop)
	}
	if pending.savedScratch != nil {
		_, _ = unix.PtracePokeData(threadID, uintptr(getScratchAddress(&pending.registers)), pending.savedScratch) // fails only if the thread was killed
	}
	_ = unix.PtraceSetRegs(threadID, &pending.registers) // fails only if the thread was killed
	delete(c, threadID)
	return stop
}

// recordResult merges the result of the injected call, which has returned, into that of the interrupted one.
func (c *continuation) recordResult(threadID int, stop *threadStop) {
	var registers unix.PtraceRegs
	_ = unix.PtraceGetRegs(threadID, &registers) // fails only if the thread was killed
	_, injectedResult, _ := decodeCall(&registers)
	_, result, _ := decodeCall(&c.registers)
	if injectedResult <= 0 { // The result of the interrupted call remains.
		addToPeekOffset(threadID, c.remainder.arguments[0], c.remainder.peekedBytes)
	}
	isOverdue := c.timeout != nil && stop.stoppedAt >= c.timeout.deadline
	switch isRepetition := result < 0; {
	case injectedResult == restartSystemCall || injectedResult == restartUnlessHandled || injectedResult == -int64(unix.EINTR):
		stop.isResultFinal = isOverdue
		if stop.isResultFinal && isRepetition {
			setCallResult(&c.registers, c.timeout.result)
		}
		return
	case c.remainder.number == unix.SYS_CONNECT && injectedResult == -int64(unix.EALREADY): // the timeout of a repeated connect
		setCallResult(&c.registers, c.timeout.result)
	case isRepetition:
		setCallResult(&c.registers, injectedResult)
	case injectedResult <= 0 || c.remainder.isPeek:
	case c.remainder.replacesResult:
		setCallResult(&c.registers, injectedResult)
		stop.isResultFinal = isOverdue || !c.isInterrupted && !hasPendingSignal(threadID)
		return
	case c.remainder.countAddress != 0:
		addToCount(threadID, c.remainder.countAddress, uint32(injectedResult))
	default:
		setCallResult(&c.registers, result+injectedResult)
	}
	stop.isResultFinal, stop.hasTransferred = injectedResult <= 0, !c.remainder.isPeek
	if c.remainder.number == unix.SYS_RECVMMSG || c.remainder.number == unix.SYS_SENDMMSG {
		stop.timeout = nil // Each message has its own.
	}
}

// resumeThread detaches from a stopped thread, unless a call of the thread must be completed first.
func (c continuations) resumeThread(threadID int, stop threadStop, sampler *sleepSampler, waits *repeatedWaits) {
	if c[threadID] == nil && !stop.isResultFinal && !hasHandler(threadID, stop.signal) {
		c.continueCall(threadID, stop, sampler, waits)
	}
	waits.recordResumption(threadID, stop.stoppedAt)
	request := unix.PTRACE_DETACH
	if pending := c[threadID]; pending != nil {
		request = unix.PTRACE_SYSCALL
		if pending.timeout != nil {
			pending.timeout.recordStop(stop.stoppedAt)
		}
	}
	_ = callPtrace(request, threadID, uintptr(stop.signal)) // fails only if the thread was killed
}

// continueCall undoes the interruption of a stopped thread's system call, where the kernel does not.
func (c continuations) continueCall(threadID int, stop threadStop, sampler *sleepSampler, waits *repeatedWaits) {
	var registers unix.PtraceRegs
	err := unix.PtraceGetRegs(threadID, &registers)
	call, result, isReturning := decodeCall(&registers)
	repeatedTimeout := waits.findTimeout(threadID, &registers)
	if repeatedTimeout != nil && isReturning && result != restartUnlessHandled {
		stop.timeout, stop.hasTransferred = repeatedTimeout, result > 0
		delete(waits.byThreadID, threadID)
	}
	pending := continuation{registers: registers, remainder: remainder{systemCall: call}, timeout: stop.timeout}
	var exists bool
	switch {
	case err != nil || !isReturning:
	case result == restartUnlessHandled:
		call.deductStop(threadID, readMonotonicClock()-stop.stoppedAt)
	case result > 0:
		pending.remainder, exists = call.findRemainder(threadID, uint64(result))
		if exists && (pending.timeout == nil || stop.hasTransferred && pending.remainder.restartsTimeout(threadID)) {
			pending.timeout, _ = pending.remainder.findTimeout(threadID, stop.stoppedAt)
		}
		exists = exists && pending.preserveSocketError(threadID)
	case result == -int64(unix.EINTR):
		if exists = pending.timeout != nil; !exists {
			pending.timeout, exists = call.findTimeout(threadID, sampler.findCallStart(threadID, stop.stoppedAt))
		}
	}
	switch {
	case !exists:
		return
	case result < 0 && pending.timeout == nil:
		setCallResult(&registers, restartUnlessHandled)
	case result < 0 && repeatedTimeout != nil && stop.stoppedAt >= repeatedTimeout.deadline:
		setCallResult(&registers, repeatedTimeout.result)
	// A connect stays traced, because recordResult must correct its result.
	case result < 0 && call.number != unix.SYS_CONNECT && sumFields(getThreadDirectory(threadID)+"/status", "Threads") > 1:
		waits.repeatCall(threadID, &registers, pending.timeout)
	default:
		c[threadID] = new(pending)
		injectCall(&registers, pending.remainder.systemCall)
	}
	_ = unix.PtraceSetRegs(threadID, &registers) // fails only if the thread was killed
}

// preserveSocketError reports whether the remainder may run. A network socket keeps an error for the next call if the
// present one has transferred data, but the remainder would consume it. So it first waits with ppoll until it can transfer.
func (c *continuation) preserveSocketError(threadID int) (mayRun bool) {
	call, events := c.remainder.systemCall, int16(unix.POLLOUT)
	switch call.number {
	case unix.SYS_RECVFROM, unix.SYS_RECVMMSG:
		events = unix.POLLIN
	case unix.SYS_SENDTO, unix.SYS_SENDMMSG:
	case unix.SYS_WRITE, unix.SYS_SENDFILE:
		call.arguments[3] = 0 // These have no flags.
	default:
		return true
	}
	switch socket := inspectSocket(threadID, call.arguments[0]); {
	case socket.kind != unix.SOCK_STREAM || socket.family == unix.AF_UNIX || events == unix.POLLIN && socket.readableBytes > 0:
		return true
	case socket.readyEvents&(unix.POLLERR|unix.POLLHUP) != 0:
		return call.number == unix.SYS_RECVMMSG // That call stores its own interruption as the error.
	case socket.readyEvents&events != 0:
		return true
	case socket.isNonblocking || call.arguments[3]&unix.MSG_DONTWAIT != 0:
		return false
	}
	address := getScratchAddress(&c.registers)
	c.remainder, c.savedScratch = remainder{systemCall: systemCall{unix.SYS_PPOLL, [6]uint64{address, 1}}, isPeek: true}, make([]byte, wordBytes)
	request, _ := binary.Append(nil, binary.NativeEndian, unix.PollFd{Fd: int32(call.arguments[0]), Events: events}) // fails only for a type of variable size
	_, err := unix.PtracePeekData(threadID, uintptr(address), c.savedScratch)
	if err == nil {
		_, err = unix.PtracePokeData(threadID, uintptr(address), request)
	}
	return err == nil
}

// interruptOverdueCalls ends the injected calls whose deadline has passed, and returns when to call it again.
// Such a call is entered first, so it still returns whatever has arrived during a stop.
func (c continuations) interruptOverdueCalls() time.Duration {
	delay, now := time.Duration(math.MaxInt64), readMonotonicClock()
	for threadID, pending := range c {
		if pending.timeout == nil {
			continue
		}
		delay = min(delay, max(freezePollInterval, pending.timeout.deadline-now))
		if now < pending.timeout.deadline {
			continue
		}
		if !hasTracer(threadID) {
			delete(c, threadID)
		} else if pending.hasEntered {
			_ = unix.PtraceInterrupt(threadID) // fails only if the thread was killed
		}
	}
	return delay
}

// hasTracer is false for a thread that has ended, by an exit or by the exec of another.
func hasTracer(threadID int) bool {
	return sumFields(getThreadDirectory(threadID)+"/status", "TracerPid") != 0
}

// hasHandler reports whether the thread catches signal, which may be 0. A traced thread is also woken by those that it ignores.
func hasHandler(threadID int, signal unix.Signal) bool {
	if signal == 0 {
		return false
	}
	return parseSignalMask(readText(getThreadDirectory(threadID)+"/status"), "SigCgt")>>(signal-1)&1 != 0
}

// hasPendingSignal reports whether a signal that the thread does not block is queued for it or for its process.
func hasPendingSignal(threadID int) bool {
	status := readText(getThreadDirectory(threadID) + "/status")
	return (parseSignalMask(status, "SigPnd")|parseSignalMask(status, "ShdPnd"))&^parseSignalMask(status, "SigBlk") != 0
}

// parseSignalMask takes the content of /proc/PID/status.
func parseSignalMask(status, name string) uint64 {
	mask, _ := strconv.ParseUint(findStatusField(status, name), 16, 64)
	return mask
}
