package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

const (
	freezePollInterval = time.Millisecond
	// usageInterval is the least time between two reports of the usage.
	usageInterval        = 400 * time.Millisecond
	watchedUsageInterval = throttlePeriod / 2
	// noTimeout is the delay of a job for which only an event changes anything.
	noTimeout time.Duration = math.MaxInt64

	signalCodeBase = 128
	killedCode     = signalCodeBase + int(unix.SIGKILL)
	notStartedCode = 127
)

// lostExit is that of a sandbox that was killed from outside, or whose supervisor has died. No job can cause either.
var lostExit = Exit{Code: killedCode, Failure: "the sandbox ended unexpectedly", IsHostFault: true}

// stopper stops and continues the job's threads.
type stopper interface {
	// freeze is repeated until the job is quiescent.
	freeze() error
	thaw()
	getStatus() (isRequested, isQuiescent bool)
}

// childExit is the exit of a child of process 1.
type childExit struct {
	innerID int
	status  unix.WaitStatus
}

// job is the supervisor's side of one sandbox.
type job struct {
	supervisor *supervisor
	setup      setup
	encoder    *json.Encoder
	// ctx ends when the job must be killed.
	ctx    context.Context
	cancel context.CancelFunc

	directives chan directive
	rechecks   chan recheck
	exits      chan childExit
	hasRun     wait.Signal
	stops      *stopQueue
	watchdog   *watchdog
	// account has the supervisor's work on the job's system calls.
	account *ServiceAccount

	*namespaces
	// group is nil for a job whose limits are polled.
	group *cgroup.Group
	// stopper is engine, unless that is nil, and otherwise freezer.
	stopper  stopper
	engine   *engine
	freezer  freezer
	throttle throttle
	memory   memoryMeter
	storage  storageMeter
	fullDisk fullDiskDetector
	// interceptor is nil until the command starts, and for a filter without a listener.
	interceptor *interceptor
	// storageCheckCost is the time.Duration of CPU time that the last periodic check of the storage took.
	storageCheckCost atomic.Int64

	directive directive
	// commandPID is 0 until the command, or the engine's launcher, starts.
	commandPID          int
	reportedPauseNumber uint64
	pendingRechecks     []recheck
	// createdAt, reportedAt and sampledAt are values of readMonotonicClock.
	createdAt, reportedAt, sampledAt time.Duration
	reportedCPUTime, throttledTime   time.Duration
	// isReportDue is set from a directive, or from the use of CPU time, until a report that shows none.
	isReportDue bool
	hostKills   hostKillDetector
}

// runJob serves one control socket, and returns once nothing of its sandbox is left.
func (s *supervisor) runJob(control *os.File, standardFiles [3]*os.File) {
	defer control.Close()
	decoder := json.NewDecoder(control)
	j := &job{
		supervisor: s, encoder: json.NewEncoder(control), createdAt: readMonotonicClock(), watchdog: newWatchdog(), account: NewServiceAccount(),
		directives: make(chan directive, 1), rechecks: make(chan recheck), exits: make(chan childExit), hasRun: wait.NewSignal(),
	}
	defer j.watchdog.timer.Stop()
	j.ctx, j.cancel = context.WithCancel(context.Background())
	defer j.cancel()
	err := decoder.Decode(&j.setup)
	if err == nil && j.setup.Cgroup != nil {
		if err = j.createCgroup(); err == nil {
			defer j.group.Remove() //nolint:errcheck // The removal of its parent tries again.
		}
	}
	if err == nil {
		j.namespaces, err = createNamespaces(j.setup, j.group, standardFiles)
	}
	closeFiles(standardFiles[:])
	if err != nil {
		j.sendEvent(event{SetupError: err.Error()})
		return
	}
	defer j.release()
	defer s.addJob(j)()
	j.stops = s.reaper.addQueue(j.tree.initID)
	defer j.stops.close()
	j.connectComponents()
	j.sendEvent(event{InitID: j.tree.initID})
	go j.receiveDirectives(decoder)
	context.AfterFunc(j.ctx, j.killProcesses) // This ends any call in which superviseJob waits for the job.
	exit := j.superviseJob()
	j.throttle.measureCPUTime()
	j.cancel()
	j.killProcesses()
	j.initHandle.awaitExit()
	j.sendEvent(event{Exit: &exit, Usage: j.measureUsage()})
	j.throttle.close()
}

func (j *job) createCgroup() error {
	parent, err := j.supervisor.getCgroupParent(j.setup.Cgroup)
	if err == nil {
		j.group, err = parent.CreateGroup(j.setup.computeKernelMemoryLimit(true), j.setup.getThreadLimit())
	}
	if err != nil {
		return fmt.Errorf("create cgroup: %w", err)
	}
	return nil
}

func (j *job) connectComponents() {
	j.freezer.tree, j.stopper = j.tree, &j.freezer
	if j.setup.Engine != nil {
		j.engine = &engine{namespaces: j.namespaces}
		j.stopper = j.engine
	}
	j.throttle = &stopThrottle{meter: cpuMeter{namespaces: j.namespaces}}
	if j.group != nil {
		j.throttle = &quotaThrottle{group: j.group}
	}
	j.memory.namespaces, j.memory.limitBytes, j.memory.sharesNetwork = j.namespaces, j.setup.MemoryBytes, j.setup.AllowNetwork
	j.storage.tree, j.fullDisk.tree = j.tree, j.tree
}

func (j *job) killProcesses() {
	j.initHandle.sendKill()
	if j.group != nil {
		_ = j.group.SetCoreLimit(cgroup.NoCoreLimit) // An exit takes CPU time. This fails only once the group is removed.
	}
}

// receiveDirectives does not wait for superviseJob, so that it sees the end of the socket at any time.
func (j *job) receiveDirectives(decoder *json.Decoder) {
	defer j.cancel()
	for {
		var received directive
		if decoder.Decode(&received) != nil {
			return
		}
		j.watchdog.renewLease(received.Lease)
		select {
		case <-j.directives:
		default:
		}
		j.directives <- received
	}
}

func (j *job) sendEvent(e event) {
	e.Share, e.CoreLimit, e.Signal = j.directive.Share, j.directive.CoreLimit, j.directive.Signal
	e.IsEngineLaunched, e.SupervisorTime = j.engine != nil && j.engine.isRunning, cpulimit.Process.MeasureUsedTime()
	if j.encoder.Encode(e) != nil {
		j.cancel()
	}
}

// getServiceTime returns the CPU time that the agent and the supervisor have charged to the job.
func (j *job) getServiceTime() time.Duration {
	return j.directive.ServiceTime + j.account.getUsedTime()
}

func (j *job) measureUsage() *driver.Usage {
	cpuTime, now := j.throttle.measureCPUTime()+j.getServiceTime(), readMonotonicClock()
	elapsed := now - max(j.createdAt, j.reportedAt)
	if rate := j.directive.computeRate(); rate > 0 && cpuTime-j.reportedCPUTime >= scaleDuration(elapsed, throttledShare*rate) {
		j.throttledTime += elapsed
	}
	j.reportedCPUTime, j.reportedAt = cpuTime, now
	return &driver.Usage{
		Age: j.reportedAt - j.createdAt, CPUTime: j.reportedCPUTime, ThrottledTime: j.throttledTime,
		PeakMemoryBytes: j.memory.peakBytes.Load(), StateBytes: j.storage.usedBytes.Load(),
	}
}

// reportUsage returns when to call it again.
func (j *job) reportUsage() time.Duration {
	isRequested, isQuiescent := j.stopper.getStatus()
	// The measurement must not delay a stop that is under way.
	if !j.isReportDue || isRequested != isQuiescent {
		return noTimeout
	}
	interval := usageInterval
	if j.directive.IsWatched {
		interval = watchedUsageInterval
	}
	if delay := max(j.createdAt, j.reportedAt) + interval - readMonotonicClock(); delay > interval/8 {
		return delay
	}
	previousTime := j.reportedCPUTime
	usage := j.measureUsage()
	isIdle := usage.CPUTime == previousTime
	j.isReportDue = !isIdle || j.directive.IsWatched
	j.sendEvent(event{Usage: usage, IsIdle: !j.isReportDue})
	if !isRequested && j.engine == nil && (!j.directive.IsWatched || j.reportedAt >= j.sampledAt+usageInterval) {
		j.sampledAt = j.reportedAt
		j.freezer.sampler.sampleThreads(j.tree, j.supervisor.countJobs(), isIdle)
	}
	return interval
}

func (j *job) superviseJob() Exit {
	timer := time.NewTimer(noTimeout)
	for {
		var exit *Exit
		select {
		case <-j.ctx.Done():
			return lostExit
		case received := <-j.directives:
			exit = j.acceptDirective(received)
		case request := <-j.rechecks:
			j.pendingRechecks = append(j.pendingRechecks, request)
		case child := <-j.exits:
			exit = j.recordExit(child)
		case <-j.stops.hasStops:
			j.recordStops()
			if j.freezer.isFrozen { // The timer repeats the freeze, which visits every thread.
				continue
			}
		case <-j.hasRun:
			j.isReportDue = true
		case <-j.account.hasGrown:
			j.isReportDue = true
		case <-j.watchdog.changed:
		case <-timer.C:
		}
		var delay time.Duration
		if exit == nil {
			delay, exit = j.applyDirective()
		}
		if exit != nil {
			return *exit
		}
		timer.Reset(min(delay, j.reportUsage()))
	}
}

func (j *job) acceptDirective(received directive) *Exit {
	if received.Signal != j.directive.Signal && j.commandPID != 0 && j.engine == nil {
		if exit := j.findExit(); exit != nil {
			return exit
		}
		_ = sendStopSignal(j.commandPID, received.Signal) // fails only if the command has just exited
	}
	j.directive, j.isReportDue = received, true
	j.account.setRate(received.computeRate())
	return nil
}

func (j *job) recordStops() {
	for _, stop := range j.stops.takeStops() {
		j.freezer.recordStop(stop.threadID, stop.status)
	}
}

// applyDirective runs or stops the job, and returns when to call it again.
func (j *job) applyDirective() (time.Duration, *Exit) {
	isLeaseValid := j.watchdog.isLeaseValid()
	hasPower := j.directive.Share > 0 && isLeaseValid
	// A hold does not delay the engine's launch, since the call that holds the job needs an image.
	isHeldOrPaused := j.directive.IsHeld && (j.engine == nil || j.engine.isRunning) || j.directive.PauseNumber != 0
	if j.engine != nil {
		if exit := j.updateEngine(hasPower, isHeldOrPaused); exit != nil {
			return 0, exit
		}
	}
	// An engine's own pause interrupts no call of its job, and its timers would use up the least quota.
	suspendsByQuota := j.group != nil && j.engine == nil && j.commandPID != 0 && isLeaseValid && !j.directive.IsHalted
	// A job that is stopped already stays so, since a thaw without power would gain nothing.
	if isHeldOrPaused || len(j.pendingRechecks) > 0 || !hasPower && (!suspendsByQuota || j.freezer.isFrozen) {
		return j.stopJob()
	}
	// If only the waiting thread stopped, the kernel would give its signals to the others.
	if j.freezer.hasOverdueWait {
		if delay, exit := j.stopJob(); exit != nil || !j.freezer.isQuiescent {
			return delay, exit
		}
	}
	mayRun, throttleDelay, err := j.throttle.applyRate(j.directive.computeRate(), j.getServiceTime())
	if err != nil {
		return 0, &Exit{Code: killedCode, Failure: fmt.Sprintf("set the CPU quota: %v", err), IsHostFault: true}
	}
	if !mayRun {
		delay, exit := j.stopJob()
		return min(delay, throttleDelay), exit
	}
	// An engine needs CPU time to answer, and its job may be in debt. The next call restores the quota.
	if j.engine != nil && j.engine.isPaused {
		j.throttle.beginStop()
		throttleDelay = 0
	}
	j.stopper.thaw()
	if j.commandPID == 0 {
		return 0, j.startCommand()
	}
	return min(throttleDelay, j.freezer.advanceThreads(), j.engine.getLaunchCheckDelay()), nil
}

func (j *job) startCommand() *Exit {
	// A command that has not started has no handler for its stop signal, and no work to save.
	if j.directive.Signal != 0 {
		return &Exit{Code: signalCodeBase + int(j.directive.Signal)}
	}
	j.findMemoryKill()                              // Earlier kills are not the job's.
	j.storage.measureBytes(j.setup.ExemptsOverhead) // The next measurement counts the job's growth from this one.
	j.fullDisk.checkWrites()
	if err := j.launchCommand(); err != nil {
		return &Exit{Code: notStartedCode, Failure: fmt.Sprintf("start command: %v", err), IsHostFault: driver.IsExhaustion(err) || errors.Is(err, initprocess.ErrEnded)}
	}
	go j.receiveExits()
	j.startMonitors()
	return nil
}

func (j *job) receiveExits() {
	defer j.cancel()
	for j.init.BeginReaping(); ; {
		innerID, status, err := j.init.ReadExit()
		if err != nil {
			return
		}
		if j.engine == nil && innerID != initprocess.CommandID {
			continue
		}
		select {
		case j.exits <- childExit{innerID, status}:
		case <-j.ctx.Done():
		}
	}
}

// stopJob keeps the job stopped. Once that has taken effect, it runs the rechecks and reports a pause.
func (j *job) stopJob() (time.Duration, *Exit) {
	if j.commandPID != 0 {
		j.throttle.beginStop()
		j.recordStops()
		if err := j.stopper.freeze(); err != nil {
			return 0, &Exit{Code: killedCode, Failure: err.Error()}
		}
		if _, isQuiescent := j.stopper.getStatus(); !isQuiescent {
			return freezePollInterval, nil
		}
	}
	if len(j.pendingRechecks) > 0 {
		request := j.pendingRechecks[0]
		if exit := request.check(); exit != nil {
			return 0, exit
		}
		j.pendingRechecks = j.pendingRechecks[1:]
		close(request.passed)
		return 0, nil
	}
	if j.directive.PauseNumber != 0 && j.directive.PauseNumber != j.reportedPauseNumber {
		// A job that has exited, or is damaged, must not pass for one that will continue.
		if exit := j.findExit(); exit != nil {
			return 0, exit
		}
		if exit := j.findDamage(nil); exit != nil {
			return 0, exit
		}
		j.reportedPauseNumber = j.directive.PauseNumber
		j.sendEvent(event{PauseNumber: j.directive.PauseNumber})
	}
	return noTimeout, nil
}

func getExitCode(status unix.WaitStatus) int {
	if status.Signaled() {
		return signalCodeBase + int(status.Signal())
	}
	return status.ExitStatus()
}

// recordExit returns the job's exit if that of child ends the job.
func (j *job) recordExit(child childExit) *Exit {
	if j.engine != nil {
		exit := j.engine.recordExit(child)
		if exit == nil && child.innerID == initprocess.CommandID {
			j.sendEvent(event{}) // It has IsEngineLaunched.
		}
		return j.completeExit(exit)
	}
	return j.completeExit(&Exit{Code: getExitCode(child.status)})
}

// findExit returns the exit of a command that has ended, even if process 1 or the engine has yet to report that.
func (j *job) findExit() *Exit {
	isAlive := func(threadID int) bool { return !slices.Contains([]string{"", "Z", "X"}, readThreadState(threadID)) }
	switch {
	case j.engine != nil:
		return j.completeExit(j.engine.readGuestExit())
	case j.commandPID == 0 || slices.ContainsFunc(listThreads(j.commandPID), isAlive):
		return nil
	}
	// The threads of a running job may have changed during the listing, so the wait is bounded.
	select {
	case child := <-j.exits:
		return j.recordExit(child)
	case <-j.ctx.Done():
		return new(lostExit)
	case <-time.After(throttlePeriod):
		return j.findExit()
	}
}

// completeExit announces that the command has ended with exit, unless that is nil, and returns the job's exit.
func (j *job) completeExit(exit *Exit) *Exit {
	if exit == nil {
		return nil
	}
	j.sendEvent(event{HasCommandEnded: true})
	if j.engine == nil {
		j.memory.recordFinalPeak(j.group)
	}
	return cmp.Or(j.findDamage(exit), exit)
}
