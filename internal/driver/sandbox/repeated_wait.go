package sandbox

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const endedThreadCheckInterval = time.Minute

// repeatedWait is a call with a timeout that a stop has ended with EINTR, and that the kernel has restarted with its whole timeout.
type repeatedWait struct {
	// tag identifies the call in the registers of its thread.
	tag     int32
	timeout *callTimeout
	// switchCount is the thread's count of voluntary context switches at its last stop.
	switchCount int64
	// checkAt is the value of readMonotonicClock at which the call needs a stop, if it still blocks.
	checkAt time.Duration
}

// repeatedWaits completes the timed waits of processes with several threads. Their threads must not stay traced, because the kernel
// discards no ignored signal of a traced thread, and may interrupt another thread's call for it. The first stop after its deadline ends a wait.
type repeatedWaits struct {
	byThreadID map[int]*repeatedWait
	lastTag    int32
}

// repeatCall changes the registers of a stopped thread so that its call restarts.
func (w *repeatedWaits) repeatCall(threadID int, registers *unix.PtraceRegs, timeout *callTimeout) {
	if w.byThreadID == nil {
		w.byThreadID = map[int]*repeatedWait{}
	}
	w.lastTag = w.lastTag%math.MaxInt32 + 1
	w.byThreadID[threadID] = &repeatedWait{tag: w.lastTag, timeout: timeout}
	setCallTag(registers, w.lastTag)
	setCallResult(registers, restartUnlessHandled)
}

// findTimeout returns the timeout of a stopped thread's call if repeatCall has restarted that, and otherwise forgets the thread.
func (w *repeatedWaits) findTimeout(threadID int, registers *unix.PtraceRegs) *callTimeout {
	if wait := w.byThreadID[threadID]; wait != nil && wait.tag == getCallTag(registers) {
		return wait.timeout
	}
	delete(w.byThreadID, threadID)
	return nil
}

// recordResumption precedes the detachment from a thread that stopped at stoppedAt.
func (w *repeatedWaits) recordResumption(threadID int, stoppedAt time.Duration) {
	if wait := w.byThreadID[threadID]; wait != nil {
		wait.timeout.recordStop(stoppedAt)
		wait.switchCount, _ = readSwitchCount(threadID)
		// Within this margin a throttled job stops anyway, and a short wait ends by its own timeout.
		wait.checkAt = max(wait.timeout.deadline, readMonotonicClock()) + throttlePeriod
	}
}

// checkDeadlines reports whether a call still blocks after its deadline, and returns when to call it again.
func (w *repeatedWaits) checkDeadlines() (isOverdue bool, delay time.Duration) {
	delay, now := math.MaxInt64, readMonotonicClock()
	for threadID, wait := range w.byThreadID {
		if now >= wait.checkAt {
			switch switchCount, _ := readSwitchCount(threadID); switchCount {
			case 0: // The thread has ended.
				delete(w.byThreadID, threadID)
			case wait.switchCount, wait.switchCount + 1: // The sleep is one switch.
				return true, 0
			}
			// The thread may have stopped in the call, or woken spuriously. Only its tag shows that the call has ended.
			wait.checkAt = now + endedThreadCheckInterval
		}
		delay = min(delay, wait.checkAt-now)
	}
	return false, delay
}
