package sandbox

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// cpuCheckCostRatio bounds the share of a core that measuring the CPU time of very many processes takes.
	cpuCheckCostRatio = 2
	// These bound the time between two measurements of a job that is using up its budget, and of one that is not.
	minBusyCheckInterval = 2 * time.Millisecond
	minIdleCheckInterval = 20 * time.Millisecond
)

// processKey tells apart two processes that have had the same ID.
type processKey struct {
	id        int
	startTime int64
}

// processTimes is the CPU time of a process, and of the descendants that it has reaped.
type processTimes struct{ own, children time.Duration }

// cpuMeter sums the CPU time of all the processes that a job has had. A process
// that exits between two samples shows only in the times of the one that reaps it.
type cpuMeter struct {
	*namespaces
	// total is the higher of sampled and the time of clock.
	total, sampled time.Duration
	previous       map[processKey]processTimes
	// unreaped is the counted time of exited processes that no other's times include yet.
	unreaped time.Duration
	clock    taskClock
}

func (m *cpuMeter) addSample(sample map[processKey]processTimes) {
	for key, times := range m.previous {
		if _, isAlive := sample[key]; !isAlive {
			m.unreaped += times.own + times.children
		}
	}
	for key, times := range sample {
		m.sampled += times.own - m.previous[key].own
		m.unreaped -= times.children - m.previous[key].children
	}
	if m.unreaped < 0 {
		m.sampled, m.unreaped = m.sampled-m.unreaped, 0
	}
	m.previous, m.total = sample, max(m.total, m.sampled)
}

// measure updates the total, and returns the number of the job's threads.
func (m *cpuMeter) measure() (threadCount int) {
	reapedTime, _ := m.init.GetReapedUsage()
	sample := map[processKey]processTimes{{id: m.tree.initID}: {children: reapedTime}}
	// Every childTime is read before any clock, so no process is both in the sample and in its parent's times.
	for _, p := range m.tree.listProcesses() {
		if own, err := readProcessClock(p.id); err == nil {
			sample[processKey{p.id, p.startTime}] = processTimes{own, p.childTime}
			threadCount += p.threadCount
		}
	}
	m.addSample(sample)
	m.total = max(m.total, m.clock.readTime())
	return threadCount
}

func readProcessClock(processID int) (time.Duration, error) {
	const schedulerClock = 2 // as clock_getcpuclockid(3) encodes it
	var used unix.Timespec
	err := unix.ClockGettime(^int32(processID)<<3|schedulerClock, &used)
	return time.Duration(used.Nano()), err
}

// cpuBudget is a token bucket of CPU time that holds one throttlePeriod of its rate, and slack.
// What a job uses beyond it between two measurements is added to deficit, and lengthens the next stop.
type cpuBudget struct {
	// rate is in cores.
	rate  float64
	slack time.Duration
	// deficit is how far the bucket is from full.
	deficit     time.Duration
	isExhausted bool
	// isIdle is set if the job was free to run before the last update, and used less than rate.
	isIdle              bool
	updatedAt, usedTime time.Duration
}

// recordUsage accounts for the job's total usedTime at now, and applies rate from then on.
func (b *cpuBudget) recordUsage(now, usedTime time.Duration, rate float64) {
	if b.rate > 0 {
		b.deficit = max(0, b.deficit+usedTime-b.usedTime-scaleDuration(now-b.updatedAt, b.rate))
		b.isIdle = !b.isExhausted && b.deficit == 0
	}
	b.rate = rate
	b.updatedAt, b.usedTime = now, usedTime
	// A stop lasts until the bucket is full, since each one costs the supervisor two calls for every thread.
	b.isExhausted = b.getBalance() <= 0 || b.isExhausted && b.deficit > 0
}

func (b *cpuBudget) getBalance() time.Duration {
	return scaleDuration(throttlePeriod, b.rate) + b.slack - b.deficit
}

// computeDelay returns the time after which isExhausted may change, for a job that can use up to coreCount cores.
func (b *cpuBudget) computeDelay(coreCount int) time.Duration {
	if b.isExhausted {
		return time.Duration(min(float64(b.deficit)/b.rate+1, float64(time.Hour)))
	}
	if float64(coreCount) <= b.rate {
		return throttlePeriod
	}
	minDelay := minBusyCheckInterval
	if b.isIdle {
		minDelay = minIdleCheckInterval
	}
	return max(minDelay, time.Duration(min(float64(b.getBalance())/(float64(coreCount)-b.rate), float64(throttlePeriod))))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
