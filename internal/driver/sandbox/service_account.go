package sandbox

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

const (
	// serviceShare of a job's rate is the most that one process spends on serving it.
	serviceShare = 0.5
	// serviceBatch is the CPU time after which the job's throttle learns of its service.
	serviceBatch = 5 * time.Millisecond
)

// ServiceAccount charges a job with the CPU time that another process spends on its output, its requests and its
// system calls. That time counts toward the job's core limit and its usage. It is safe for concurrent use.
type ServiceAccount struct {
	limiter  *cpulimit.Limiter
	usedTime atomic.Int64
	// rateBits holds the float64 of the last setRate.
	rateBits atomic.Uint64
	// isClosed is set once the job has ended, and so has no power to pay with.
	isClosed atomic.Bool
	// hasGrown is notified after each serviceBatch.
	hasGrown wait.Signal
}

// NewServiceAccount returns an account for one Spec.
func NewServiceAccount() *ServiceAccount {
	a := &ServiceAccount{hasGrown: wait.NewSignal()}
	a.limiter = cpulimit.NewLimiter(a.getUsedTime)
	a.limiter.SetRate(a.getCoreLimit)
	return a
}

func (a *ServiceAccount) getCoreLimit() float64 {
	if rate := math.Float64frombits(a.rateBits.Load()); rate != cgroup.NoCoreLimit && a.isOpen() {
		return serviceShare * rate
	}
	return maxCPUCount
}

func (a *ServiceAccount) getUsedTime() time.Duration { return time.Duration(a.usedTime.Load()) }

// setRate takes a result of computeRate.
func (a *ServiceAccount) setRate(rate float64) { a.rateBits.Store(math.Float64bits(rate)) }

// Wait blocks until this process may work on byteCount bytes for the job. a may be nil.
// Whatever Charge does not measure, such as the runtime's wakeups, is held to the process's own limit.
func (a *ServiceAccount) Wait(byteCount int) {
	if a != nil {
		a.limiter.Wait(byteCount)
	}
	cpulimit.Process.Wait(byteCount)
}

// Charge calls work, which must not block for long, at the job's expense. If a is nil or its job has ended, this process pays.
func (a *ServiceAccount) Charge(work func()) {
	if !a.isOpen() {
		work()
		return
	}
	cost := cpulimit.MeasureWork(work)
	cpulimit.Process.Exempt(cost)
	if total := time.Duration(a.usedTime.Add(int64(cost))); total%serviceBatch < cost {
		a.hasGrown.Notify()
	}
}

func (a *ServiceAccount) isOpen() bool { return a != nil && !a.isClosed.Load() }
