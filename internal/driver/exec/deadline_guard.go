package exec

import (
	"fmt"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// The engine slows a job if it takes one part in runTimeDivisor of its run time, and one in
	// busyTimeDivisor of its CPU time and saves. Its timers alone take up to a quarter of the second.
	runTimeDivisor  = 10
	busyTimeDivisor = 3
	// deadlinePollInterval bounds how late guardDeadline learns of an updated deadline, or of a step of the wall clock.
	deadlinePollInterval = time.Second
)

// guardDeadline takes a job that did not ask for the engine out of it, if that delays the job at the last time at which
// it could still run again from its start. A job that is not delayed has the same time for its remaining work.
func (i *instance) guardDeadline() {
	p, host := i.process, i.job.Host
	getDelay := func() time.Duration {
		return time.Duration(ledger.ComputeLastRerunTime(host.GetTask().Spec)-host.GetLedgerTime()) * time.Millisecond
	}
	if !p.isDefault || getDelay() <= 0 && p.image.isRestored {
		return
	}
	for delay := getDelay(); delay > 0; delay = getDelay() {
		p.image.observeWallClock()
		select {
		case <-time.After(min(delay, deadlinePollInterval)):
		case <-i.finished:
			return
		}
	}
	cause := i.findDelayCause()
	if cause == "" {
		return
	}
	reason := "process mode could have cost the job its deadline: " + cause
	p.mutex.Lock()
	p.leavingReason = reason
	// A job that makes calls leaves at its next one, unless a sleep may prevent that.
	awaitsCall := p.hasCalled && !i.isClockSetBack()
	p.mutex.Unlock()
	if !awaitsCall && i.canDisableEngine() {
		i.killWithExit(newEngineExit(&ledgerpb.EngineFault{Reason: reason, LeavesEngine: true}))
	}
}

// findDelayCause says how the engine delays the job, or returns "".
func (i *instance) findDelayCause() string {
	p := i.process
	if i.isClockSetBack() {
		return "its wall clock has gone back, which prolongs a sleep by as much"
	}
	usage, _ := i.sandbox.GetUsage()
	i.points.reapplyShare()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	overhead := usage.EngineTime + p.saveTime
	if overhead*runTimeDivisor < p.runTime || overhead*busyTimeDivisor < usage.CPUTime+p.saveTime {
		return ""
	}
	return fmt.Sprintf("it took %v in %v of run time", overhead.Round(time.Millisecond), p.runTime.Round(time.Millisecond))
}

// isClockSetBack reports whether a sleep may end later than the job can afford. The engine
// ends even a relative sleep by the wall clock, whereas Linux uses the monotonic one.
func (i *instance) isClockSetBack() bool {
	return i.process.image.observeWallClock()-time.Now().UnixMilli() > i.job.Task.Spec.Duration/2
}
