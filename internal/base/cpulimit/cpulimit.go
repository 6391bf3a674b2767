// Package cpulimit holds a process to a rate of CPU time, by delaying only its bulk work.
//
// A limit by the kernel would stop every thread, and so delay heartbeats and the response to a power cut too.
// Here all CPU time of the process counts, but only the callers of [Limiter.Wait] pay for it.
package cpulimit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The process may save the CPU time of burstDuration, and owes at most that of debtDuration.
	burstDuration = 250 * time.Millisecond
	debtDuration  = 4 * time.Second
	pollInterval  = 20 * time.Millisecond
	// One caller proceeds in each maxDelay, so that bulk work ends even if other work takes the whole rate.
	maxDelay = 500 * time.Millisecond
	// The clocks are read once for each batchBytes of work, toward which a call counts at least minCallBytes.
	batchBytes   = 1 << 20
	minCallBytes = 16 << 10
	// costPerByte stands for the CPU time of admitted work until the clock shows it.
	costPerByte = time.Nanosecond
)

// Process is the limiter of this process. It has no limit until [Limiter.SetRate] is called.
var Process = NewLimiter(func() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) })

func readClock(clockID int32) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(clockID, &used) // fails only for an unknown clock
	return time.Duration(used.Nano())
}

// MeasureWork calls work, and returns the CPU time that it took. work occupies a thread, so it must not block for long.
func MeasureWork(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startedAt := readClock(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	return readClock(unix.CLOCK_THREAD_CPUTIME_ID) - startedAt
}

// Limiter is a token bucket of CPU time. It is safe for concurrent use.
type Limiter struct {
	getCoreCount atomic.Pointer[func() float64]
	byteCount    atomic.Int64
	// turn is a semaphore that serves the waiters in order of arrival.
	turn chan struct{}

	mutex sync.Mutex
	// clocks maps each clock to its last reading.
	clocks            map[*func() time.Duration]time.Duration
	usedTime, balance time.Duration
	// pendingCost is the estimate for the work that was admitted up to admittedAt, less the CPU time since.
	pendingCost            time.Duration
	refilledAt, admittedAt time.Time
}

// NewLimiter returns a limiter without a limit, which counts the CPU time of readClock.
func NewLimiter(readClock func() time.Duration) *Limiter {
	l := &Limiter{turn: make(chan struct{}, 1), clocks: map[*func() time.Duration]time.Duration{}, refilledAt: time.Now()}
	l.AddClock(readClock)
	return l
}

// SetRate makes the limit the seconds of CPU time a second that getCoreCount returns at each moment. Nil removes the limit.
func (l *Limiter) SetRate(getCoreCount func() float64) {
	if getCoreCount == nil {
		l.getCoreCount.Store(nil)
		return
	}
	l.getCoreCount.Store(&getCoreCount)
}

// AddClock counts the CPU time of another process, which readClock returns, until the call of removeClock.
func (l *Limiter) AddClock(readClock func() time.Duration) (removeClock func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clocks[&readClock] = readClock()
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.readClocks()
		delete(l.clocks, &readClock)
	}
}

// MeasureUsedTime returns the CPU time that the limiter has counted.
func (l *Limiter) MeasureUsedTime() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.readClocks()
	return l.usedTime
}

// Exempt deducts usedTime, which one of the clocks includes and another budget pays for.
func (l *Limiter) Exempt(usedTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedTime -= usedTime
	l.balance += usedTime
}

func (l *Limiter) readClocks() {
	for readClock, previous := range l.clocks {
		// The clock of a process that has exited reads zero.
		if used := (*readClock)() - previous; used > 0 {
			l.clocks[readClock] += used
			l.usedTime += used
			l.balance -= used
			l.pendingCost = max(0, l.pendingCost-used)
		}
	}
}

// Wait blocks until the process may work on byteCount bytes.
func (l *Limiter) Wait(byteCount int) {
	getCoreCount, countedBytes := l.getCoreCount.Load(), int64(max(byteCount, minCallBytes))
	if getCoreCount == nil || l.byteCount.Add(countedBytes)%batchBytes >= countedBytes {
		return
	}
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	for delay := time.Duration(0); !l.admitWork((*getCoreCount)(), max(byteCount, batchBytes)) && delay < maxDelay; delay += pollInterval {
		time.Sleep(pollInterval)
	}
}

func (l *Limiter) admitWork(coreCount float64, byteCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	scale := func(duration time.Duration) time.Duration { return time.Duration(coreCount * float64(duration)) }
	l.readClocks()
	l.balance = min(max(l.balance+scale(now.Sub(l.refilledAt)), -scale(debtDuration)), scale(burstDuration))
	l.refilledAt = now
	if now.Sub(l.admittedAt) >= pollInterval {
		l.pendingCost = 0
	}
	if l.balance < l.pendingCost {
		return false
	}
	l.pendingCost += time.Duration(byteCount) * costPerByte
	l.admittedAt = now
	return true
}
