package sandbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver"
)

const (
	// A throttled job runs for its share of each throttlePeriod.
	throttlePeriod     = 100 * time.Millisecond
	freezePollInterval = time.Millisecond
	// usageInterval is the least time between two reports of the usage. Each renewal of the lease causes one.
	usageInterval = leaseRenewalInterval / 2
	// cpuCheckCostRatio bounds the share of a core that measuring the CPU time of very many processes takes.
	cpuCheckCostRatio = 2

	signalCodeBase = 128
	killedCode     = signalCodeBase + int(unix.SIGKILL)
	notStartedCode = 127
)

// Any binary that can start a sandbox must also be able to supervise one, so the
// switch is here and not in main.
func init() {
	removeLauncherArgument()
	if os.Args[0] == supervisorName && os.Getpid() == 1 {
		runSupervisor()
		os.Exit(0)
	}
	if len(os.Args) > 2 && os.Args[1] == guestName && os.Getpid() == 1 {
		if err := runGuest(os.Args[2:]); err != nil {
			log.Fatal(err)
		}
		os.Exit(0)
	}
}

// stopper stops and continues the job's threads.
type stopper interface {
	// freeze is repeated until the job is quiescent.
	freeze() error
	thaw()
	getStatus() (isRequested, isQuiescent bool)
}

// supervisor is process 1 of a sandbox.
type supervisor struct {
	setup      setup
	encoder    *json.Encoder
	directives chan directive
	rechecks   chan recheck
	reaper     *reaper
	// stopper is engine, unless that is nil, and otherwise freezer.
	stopper stopper
	engine  *engine
	freezer freezer
	memory  memoryMeter
	storage storageMeter
	cpu     cpuMeter
	budget  cpuBudget
	// stopNumber is 0 while the job may run, and counts its stops otherwise. One measurement holds for a whole stop.
	stopNumber              atomic.Uint64
	stopCount, measuredStop uint64
	stopEnded               sync.Cond

	directive           directive
	commandPID          int
	startedAt           time.Time // zero until the command starts
	reportedPauseNumber uint64
	pendingRechecks     []recheck
	// createdAt and reportedAt are values of readMonotonicClock.
	createdAt, reportedAt time.Duration
	// hostKillCount is countHostKills at the start of the command.
	hostKillCount int64
}

func runSupervisor() {
	runtime.LockOSThread() // for the freezer
	// Handled signals are reset by exec, whereas the job would inherit ignored ones.
	signal.Notify(make(chan os.Signal, 1))
	control := os.NewFile(controlDescriptor, "control")
	decoder := json.NewDecoder(control)
	s := &supervisor{
		encoder: json.NewEncoder(control), directives: make(chan directive), rechecks: make(chan recheck), reaper: startReaper(),
		createdAt: readMonotonicClock(), stopEnded: sync.Cond{L: new(sync.Mutex)},
	}
	err := decoder.Decode(&s.setup)
	if err == nil {
		err = setUpNamespaces(s.setup)
	}
	if err != nil {
		s.sendEvent(event{SetupError: err.Error()})
		return
	}
	s.stopper = &s.freezer
	if s.setup.Engine != nil {
		s.engine = &engine{}
		s.stopper = s.engine
	}
	s.sendEvent(event{})
	go func() {
		for {
			var received directive
			if decoder.Decode(&received) != nil {
				os.Exit(1)
			}
			s.directives <- received
		}
	}()
	exit := s.superviseJob()
	_ = unix.Kill(-1, unix.SIGKILL) // fails only if no process is left
	s.sendEvent(event{Exit: &exit, Usage: s.measureUsage()})
}

func (s *supervisor) sendEvent(e event) {
	e.Share, e.CoreLimit, e.Signal = s.directive.Share, s.directive.CoreLimit, s.directive.Signal
	e.IsEngineLaunched = s.engine != nil && s.engine.isRunning
	if s.encoder.Encode(e) != nil {
		os.Exit(1)
	}
}

func (s *supervisor) measureUsage() *driver.Usage {
	if stopNumber := s.stopNumber.Load(); stopNumber == 0 || stopNumber != s.measuredStop {
		s.measuredStop = stopNumber
		s.cpu.measure()
	}
	s.reportedAt = readMonotonicClock()
	return &driver.Usage{Age: s.reportedAt - s.createdAt, CPUTime: s.cpu.total, PeakMemoryBytes: s.memory.peakBytes.Load()}
}

func (s *supervisor) superviseJob() Exit {
	timer := time.NewTimer(throttlePeriod)
	for {
		select {
		case received := <-s.directives:
			if received.Signal != s.directive.Signal && s.commandPID != 0 {
				if exit := s.collectChildren(); exit != nil {
					return *exit
				}
				_ = sendStopSignal(s.commandPID, received.Signal) // fails only if the command has just exited
			}
			s.directive = received
		case request := <-s.rechecks:
			s.pendingRechecks = append(s.pendingRechecks, request)
		case <-timer.C:
		case <-s.reaper.hasEvents:
			if exit := s.collectChildren(); exit != nil {
				return *exit
			}
			if s.engine == nil || !s.directive.IsHeld { // The launcher's exit begins a hold.
				continue
			}
		}
		delay, exit := s.applyDirective()
		if exit != nil {
			return *exit
		}
		timer.Reset(delay)
		// The measurement must not delay a stop that is under way.
		if isRequested, isQuiescent := s.stopper.getStatus(); isRequested == isQuiescent && readMonotonicClock() >= s.reportedAt+usageInterval {
			s.sendEvent(event{Usage: s.measureUsage()})
			if !isRequested && s.engine == nil {
				s.freezer.sampler.sampleThreads()
			}
		}
	}
}

// applyDirective runs or stops the job, and returns when to call it again.
func (s *supervisor) applyDirective() (time.Duration, *Exit) {
	hasPower := s.directive.Share > 0 && readMonotonicClock() < s.directive.ExpiresAt
	// A hold does not delay the engine's launch, since the call that holds the job needs an image.
	isHeldOrPaused := s.directive.IsHeld && (s.engine == nil || s.engine.isRunning) || s.directive.PauseNumber != 0
	if s.engine != nil {
		if exit := s.engine.checkRestoreTime(s.setup.Engine.RestoreTimeout); exit != nil {
			return 0, exit
		}
		isPauseReported := s.directive.PauseNumber != 0 && s.directive.PauseNumber == s.reportedPauseNumber
		s.engine.isImageAwaited = hasPower && isHeldOrPaused && !isPauseReported
		s.engine.isSuspended = !hasPower && s.directive.PauseNumber == 0
	}
	if isHeldOrPaused || !hasPower || len(s.pendingRechecks) > 0 {
		return s.stopJob()
	}
	if s.startedAt.IsZero() {
		// A command that has not started has no handler for its stop signal, and no work to save.
		if s.directive.Signal != 0 {
			return 0, &Exit{Code: signalCodeBase + int(s.directive.Signal)}
		}
		if err := s.startCommand(); err != nil {
			return 0, &Exit{Code: notStartedCode, Failure: fmt.Sprintf("start command: %v", err), IsHostFault: driver.IsExhaustion(err)}
		}
		s.startedAt = time.Now()
	}
	// If only the waiting thread stopped, the kernel would give its signals to the others.
	if s.freezer.hasOverdueWait {
		if delay, exit := s.stopJob(); exit != nil || !s.freezer.isQuiescent {
			return delay, exit
		}
	}
	hasBudget, budgetDelay := s.checkBudget()
	elapsed := time.Since(s.startedAt) % throttlePeriod
	if runTime := scaleDuration(throttlePeriod, s.directive.Share); elapsed < runTime && hasBudget {
		s.endStop()
		s.stopper.thaw()
		return min(runTime-elapsed, budgetDelay, s.freezer.advanceThreads()), nil
	}
	delay, exit := s.stopJob()
	if !hasBudget {
		return min(delay, budgetDelay), exit
	}
	return min(delay, throttlePeriod-elapsed), exit
}

// checkBudget reports whether the job is within its core limit, and when that may change.
func (s *supervisor) checkBudget() (hasBudget bool, delay time.Duration) {
	startedAt := readMonotonicClock()
	if s.directive.CoreLimit <= 0 || s.directive.CoreLimit >= float64(runtime.NumCPU()) {
		s.budget = cpuBudget{}
		return true, math.MaxInt64
	}
	threadCount := s.cpu.measure()
	s.budget.recordUsage(startedAt, s.cpu.total, sustainedCoreShare*s.directive.CoreLimit)
	delay = s.budget.computeDelay(min(threadCount, runtime.NumCPU()))
	return !s.budget.isExhausted, max(delay, cpuCheckCostRatio*(readMonotonicClock()-startedAt))
}

// stopJob keeps the job stopped. Once that has taken effect, it runs the rechecks and reports a pause.
func (s *supervisor) stopJob() (time.Duration, *Exit) {
	if err := s.stopper.freeze(); err != nil {
		return 0, &Exit{Code: killedCode, Failure: err.Error()}
	}
	if _, isQuiescent := s.stopper.getStatus(); !isQuiescent {
		return freezePollInterval, nil
	}
	if s.stopNumber.Load() == 0 {
		s.stopCount++
		s.stopNumber.Store(s.stopCount)
	}
	if len(s.pendingRechecks) > 0 {
		request := s.pendingRechecks[0]
		if exit := request.check(); exit != nil {
			return 0, exit
		}
		s.pendingRechecks = s.pendingRechecks[1:]
		close(request.passed)
		return 0, nil
	}
	if s.directive.PauseNumber != 0 && s.directive.PauseNumber != s.reportedPauseNumber {
		// A job that has exited is quiescent too, and must not pass for one that will continue.
		if exit := s.findExit(); exit != nil {
			return 0, exit
		}
		s.reportedPauseNumber = s.directive.PauseNumber
		s.sendEvent(event{PauseNumber: s.directive.PauseNumber})
	}
	return math.MaxInt64, nil // Only a directive changes anything.
}

func (s *supervisor) endStop() {
	s.stopEnded.L.Lock()
	defer s.stopEnded.L.Unlock()
	s.stopNumber.Store(0)
	s.stopEnded.Broadcast()
}

// awaitStopEnd returns once the stop with stopNumber, which may be 0 for none, is over. Polling would draw power that a suspended job does not have.
func (s *supervisor) awaitStopEnd(stopNumber uint64) {
	s.stopEnded.L.Lock()
	defer s.stopEnded.L.Unlock()
	for stopNumber != 0 && s.stopNumber.Load() == stopNumber {
		s.stopEnded.Wait()
	}
}

// findCommand looks name up in the PATH of environment.
func findCommand(name string, environment []string) (string, error) {
	for _, variable := range environment {
		if path, isPath := strings.CutPrefix(variable, "PATH="); isPath {
			os.Setenv("PATH", path)
		}
	}
	path, err := exec.LookPath(name)
	if errors.Is(err, exec.ErrDot) {
		return path, nil
	}
	return path, err
}

func (s *supervisor) startCommand() error {
	s.hostKillCount, s.memory.limitBytes, s.memory.sharesNetwork = countHostKills(), s.setup.MemoryBytes, s.setup.AllowNetwork
	s.storage.measureBytes(s.setup.ExemptsOverhead) // The next measurement counts the job's growth from this one.
	// The filter and the scheduling policy belong to the thread that forks, which therefore is not the freezer's.
	forked := make(chan error)
	go func() {
		runtime.LockOSThread()
		forked <- s.forkCommand()
	}()
	if err := <-forked; err != nil {
		return err
	}
	go s.monitorMemory()
	go s.monitorStorage()
	return nil
}

func (s *supervisor) forkCommand() (err error) {
	if s.engine == nil {
		s.cpu.clock, _ = openTaskClock() // On a host that forbids it, the samples alone count.
	}
	if err := installFilter(s.setup); err != nil {
		return err
	}
	// One thread of the agent or the supervisor outweighs 340 of the job's.
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
		return os.NewSyscallError("sched_setattr", err)
	}
	if s.engine != nil {
		return s.launchEngine()
	}
	// A user namespace keeps its creator's soft limit as a bound, whatever limit the job sets itself.
	if err := lowerLimit(unix.RLIMIT_NPROC, MaxProcessCount, maxThreadCount); err != nil {
		return err
	}
	s.commandPID, err = forkAsJob(s.setup.Command, s.setup.Environment, 0, newUserNamespace(jobID, s.setup.OwnerID))
	return errors.Join(err, lowerLimit(unix.RLIMIT_NPROC, maxThreadCount, maxThreadCount))
}

// forkAsJob starts command without capabilities, given the attributes of a user namespace whose only ID is jobID.
func forkAsJob(command, environment []string, input uintptr, attributes *syscall.SysProcAttr) (processID int, err error) {
	path, err := findCommand(command[0], environment)
	if err != nil {
		return 0, err
	}
	processID, err = syscall.ForkExec(path, command, &syscall.ProcAttr{Env: environment, Files: []uintptr{input, 1, 2}, Sys: attributes})
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return processID, nil
}

// newUserNamespace returns the attributes of a child in its own session and user namespace, whose only ID, innerID, is ownerID outside.
func newUserNamespace(innerID, ownerID int) *syscall.SysProcAttr {
	mapping := []syscall.SysProcIDMap{{ContainerID: innerID, HostID: ownerID, Size: 1}}
	return &syscall.SysProcAttr{
		Setsid: true, Cloneflags: unix.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping,
		Credential: &syscall.Credential{Uid: uint32(innerID), Gid: uint32(innerID), NoSetGroups: true},
	}
}

func getExitCode(status unix.WaitStatus) int {
	if status.Signaled() {
		return signalCodeBase + int(status.Signal())
	}
	return status.ExitStatus()
}

// collectChildren reaps orphans and records ptrace stops. It returns the command's exit, or nil.
func (s *supervisor) collectChildren() *Exit {
	for _, event := range s.reaper.takeEvents() {
		var exit *Exit
		switch pid, status := event.id, event.status; {
		case s.engine != nil:
			exit = s.engine.recordExit(pid, status)
		case status.Stopped():
			s.freezer.recordStop(pid, status)
		case pid == s.commandPID:
			exit = &Exit{Code: getExitCode(status)}
		}
		if exit != nil {
			return s.completeExit(exit)
		}
	}
	return nil
}

// findExit is collectChildren, and also finds the exit of a command whose engine has yet to end.
func (s *supervisor) findExit() *Exit {
	if s.engine != nil {
		if exit := readGuestExit(); exit != nil {
			return s.completeExit(exit)
		}
	}
	return s.collectChildren()
}

// completeExit announces that the command has ended with exit, and returns the job's exit.
func (s *supervisor) completeExit(exit *Exit) *Exit {
	s.sendEvent(event{HasCommandEnded: true})
	// A shell passes on the status of a killed child.
	if exit.Code == killedCode && countHostKills() > s.hostKillCount {
		exit = &Exit{Code: killedCode, Failure: "the host ran out of memory, and its kernel killed the job", IsHostFault: true}
	}
	// A short job may break the limit between two checks.
	return cmp.Or(s.checkStorage(), exit)
}

// countHostKills returns how many processes the kernel has killed for lack of memory, in any cgroup.
func countHostKills() int64 { return sumFields("/proc/vmstat", "oom_kill") }
