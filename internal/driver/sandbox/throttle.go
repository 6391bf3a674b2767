package sandbox

import (
	"math"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
)

const (
	// A throttled job gets its CPU time within each throttlePeriod.
	throttlePeriod = cgroup.Period
	// A job that reaches its core limit is held to this share of it, so that
	// its bursts keep its average over a few seconds within the limit.
	sustainedCoreShare = 0.95
	// A job counts as throttled between two measurements if it has used throttledShare of its rate. Those are not aligned with throttlePeriod.
	throttledShare = 0.75
	// quotaRemovalDelay is how long a stop may wait for a job that has used up its quota. A thread must run in order to stop.
	quotaRemovalDelay = 5 * time.Millisecond
	// quotaSlack is what a job may use beyond its quota because the kernel checks that only at its timer's ticks.
	quotaSlack = 20 * time.Millisecond
	// maxCPUCount is the most that Linux supports.
	maxCPUCount = 8192
)

// computeRate returns the cores that the job may use on average, or cgroup.NoCoreLimit.
func (d directive) computeRate() float64 {
	rate := math.Inf(1)
	if d.Share < 1 {
		rate = d.Share * float64(runtime.NumCPU())
	}
	if d.CoreLimit > 0 && d.CoreLimit <= float64(countHostCPUs()) {
		rate = min(rate, sustainedCoreShare*d.CoreLimit)
	}
	if math.IsInf(rate, 1) {
		return cgroup.NoCoreLimit
	}
	return rate
}

// countHostCPUs bounds the CPUs that a job can use. runtime.NumCPU counts only this process's affinity mask, which a job can widen.
var countHostCPUs = sync.OnceValue(func() int {
	ranges := strings.TrimSpace(readText(gvisor.CPUDirectory + "/present"))
	lastCPU, err := strconv.Atoi(ranges[strings.LastIndexAny(ranges, "-,")+1:])
	if err != nil {
		return maxCPUCount
	}
	return max(lastCPU+1, runtime.NumCPU())
})

// throttle meters a job's CPU time, and holds it to a rate.
type throttle interface {
	// attachCommand precedes the exec of the job's first process.
	attachCommand(processID int)
	// measureCPUTime returns the total of all the processes that the job has had.
	measureCPUTime() time.Duration
	// applyRate takes a result of computeRate, and the total that other processes have spent on the job.
	// It reports whether the job may run, and when to call it again if the job stays idle.
	applyRate(rate float64, serviceTime time.Duration) (mayRun bool, delay time.Duration, err error)
	// beginStop precedes each attempt to stop the job. The next applyRate ends the stop.
	beginStop()
	close()
}

// quotaThrottle leaves both to the kernel, and never asks for a stop.
type quotaThrottle struct {
	group *cgroup.Group
	// budget takes back the service time, and what a job gains from frequent pauses or changes of its rate, each of which renews its quota.
	budget cpuBudget

	mutex sync.Mutex
	// removal is non-nil during a stop.
	removal *time.Timer
}

func (*quotaThrottle) attachCommand(int) {}

func (t *quotaThrottle) measureCPUTime() time.Duration { return t.group.ReadCPUTime() }

func (t *quotaThrottle) applyRate(rate float64, serviceTime time.Duration) (mayRun bool, delay time.Duration, err error) {
	t.close()
	delay = noTimeout
	if rate == cgroup.NoCoreLimit {
		t.budget = cpuBudget{}
	} else if rate > 0 {
		t.budget.slack = scaleDuration(throttlePeriod, rate) + quotaSlack
		if t.budget.recordUsage(readMonotonicClock(), t.measureCPUTime()+serviceTime, rate); t.budget.isExhausted {
			rate, delay = 0, t.budget.computeDelay(0)
		}
	}
	return true, delay, t.group.SetCoreLimit(rate)
}

func (t *quotaThrottle) beginStop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removal != nil {
		return
	}
	t.removal = time.AfterFunc(quotaRemovalDelay, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.removal != nil {
			_ = t.group.SetCoreLimit(cgroup.NoCoreLimit) // A failure only delays the stop.
		}
	})
}

func (t *quotaThrottle) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.removal != nil {
		t.removal.Stop()
		t.removal = nil
	}
}

// stopThrottle is for a job without a cgroup. It samples the job's processes, and has the job stopped while it is over its budget.
type stopThrottle struct {
	meter  cpuMeter
	budget cpuBudget
	// isAwaitingActivity is set if the last applyRate has left it to the activityWatcher to notice that the job runs.
	isAwaitingActivity bool
}

func (t *stopThrottle) attachCommand(processID int) {
	t.meter.clock, _ = openTaskClock(processID) // On a host that forbids it, the samples alone count.
}

func (t *stopThrottle) measureCPUTime() time.Duration {
	t.meter.measure()
	return t.meter.total
}

func (t *stopThrottle) applyRate(rate float64, serviceTime time.Duration) (mayRun bool, delay time.Duration, _ error) {
	if rate == cgroup.NoCoreLimit {
		t.budget = cpuBudget{}
		return true, noTimeout, nil
	}
	startedAt := readMonotonicClock()
	// The time for which the job was idle must not pay for what it has used since.
	if idleUntil := startedAt - memoryCheckInterval; t.isAwaitingActivity && idleUntil > t.budget.updatedAt {
		t.budget.recordUsage(idleUntil, t.budget.usedTime, t.budget.rate)
	}
	threadCount, previousTime := t.meter.measure(), t.budget.usedTime
	t.budget.recordUsage(startedAt, t.meter.total+serviceTime, rate)
	if t.isAwaitingActivity = t.budget.isIdle && t.budget.usedTime == previousTime; t.isAwaitingActivity {
		return true, noTimeout, nil
	}
	delay = t.budget.computeDelay(min(threadCount, countHostCPUs()))
	return !t.budget.isExhausted, max(delay, cpuCheckCostRatio*(readMonotonicClock()-startedAt)), nil
}

func (*stopThrottle) beginStop() {}

func (t *stopThrottle) close() { t.meter.clock.file.Close() }
