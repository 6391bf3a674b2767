package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A throttled job runs for its share of each throttlePeriod.
	throttlePeriod    = 100 * time.Millisecond
	pausePollInterval = time.Millisecond
	// A stopped job can wake itself with a timer that sends SIGCONT. It is killed
	// when maxWakeCount periods of one suspension find it running.
	maxWakeCount = 10

	signalCodeBase = 128
	killedCode     = signalCodeBase + int(unix.SIGKILL)
	notStartedCode = 127
)

// Any binary that can start a sandbox must also be able to supervise one, so the
// switch is here and not in main.
func init() {
	if os.Args[0] == supervisorName && os.Getpid() == 1 {
		runSupervisor()
		os.Exit(0)
	}
}

// supervisor is process 1 of a sandbox.
type supervisor struct {
	setup   setup
	encoder *json.Encoder
	orders  chan order
	// exits receives the command's exit and the limit violations. The first wins.
	exits chan Exit

	order               order
	orderedAt           time.Time
	startedAt           time.Time // zero until the command starts
	isStopped           bool
	reportedPauseNumber uint64
	wakeCount           int
}

func runSupervisor() {
	// Handled signals are reset by exec, whereas the job would inherit ignored ones.
	signal.Notify(make(chan os.Signal, 1))
	control := os.NewFile(controlDescriptor, "control")
	decoder := json.NewDecoder(control)
	s := &supervisor{encoder: json.NewEncoder(control), orders: make(chan order), exits: make(chan Exit, 1)}
	err := decoder.Decode(&s.setup)
	if err == nil {
		err = isolate(s.setup)
	}
	if err != nil {
		s.sendEvent(event{SetupError: err.Error()})
		return
	}
	s.sendEvent(event{})
	go func() {
		for {
			var received order
			if decoder.Decode(&received) != nil {
				os.Exit(1)
			}
			s.orders <- received
		}
	}()
	exit := s.superviseJob()
	s.sendEvent(event{Exit: &exit})
}

func (s *supervisor) sendEvent(e event) {
	if s.encoder.Encode(e) != nil {
		os.Exit(1)
	}
}

func (s *supervisor) superviseJob() Exit {
	timer := time.NewTimer(throttlePeriod)
	for {
		select {
		case s.order = <-s.orders:
			s.orderedAt = time.Now()
		case <-timer.C:
		case exit := <-s.exits:
			return exit
		}
		delay, exit := s.followOrder()
		if exit != nil {
			return *exit
		}
		timer.Reset(delay)
	}
}

// followOrder runs or stops the job, and returns when to call it again.
func (s *supervisor) followOrder() (time.Duration, *Exit) {
	if s.order.PauseNumber != 0 || s.order.Share <= 0 || time.Since(s.orderedAt) > leaseTimeout {
		return s.holdJob()
	}
	if s.startedAt.IsZero() {
		if err := s.startCommand(); err != nil {
			return 0, &Exit{Code: notStartedCode, Failure: fmt.Sprintf("start command: %v", err)}
		}
		s.startedAt = time.Now()
	}
	s.wakeCount = 0
	elapsed := time.Since(s.startedAt) % throttlePeriod
	runTime := time.Duration(s.order.Share * float64(throttlePeriod))
	if elapsed >= runTime {
		s.signalJob(unix.SIGSTOP)
		return throttlePeriod - elapsed, nil
	}
	if s.isStopped {
		s.signalJob(unix.SIGCONT)
	}
	return runTime - elapsed, nil
}

// holdJob keeps the job stopped, and reports a pause once it has taken effect.
func (s *supervisor) holdJob() (time.Duration, *Exit) {
	if !s.isStopped {
		s.signalJob(unix.SIGSTOP)
	}
	isQuiescent, isRunning := inspectThreads()
	if !isQuiescent {
		s.signalJob(unix.SIGSTOP)
	}
	if s.order.PauseNumber != 0 && s.order.PauseNumber != s.reportedPauseNumber {
		if !isQuiescent {
			return pausePollInterval, nil
		}
		s.reportedPauseNumber = s.order.PauseNumber
		s.sendEvent(event{PauseNumber: s.order.PauseNumber})
	}
	if isRunning {
		s.wakeCount++
	}
	if s.wakeCount > maxWakeCount {
		return 0, &Exit{Code: killedCode, Failure: "the job sent itself SIGCONT while it was suspended"}
	}
	return throttlePeriod, nil
}

// signalJob signals every other process. The kernel does so under the lock that
// fork takes, so no new process escapes.
func (s *supervisor) signalJob(number unix.Signal) {
	_ = unix.Kill(-1, number) // fails only if there is no process
	s.isStopped = number == unix.SIGSTOP
}

func (s *supervisor) startCommand() error {
	for _, variable := range s.setup.Environment {
		if path, isPath := strings.CutPrefix(variable, "PATH="); isPath {
			os.Setenv("PATH", path)
		}
	}
	path, err := exec.LookPath(s.setup.Command[0])
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return err
	}
	// No-new-privileges is an attribute of the thread that forks.
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	mapping := []syscall.SysProcIDMap{{ContainerID: jobID, HostID: s.setup.OwnerID, Size: 1}}
	pid, err := syscall.ForkExec(path, s.setup.Command, &syscall.ProcAttr{
		Env: s.setup.Environment, Files: []uintptr{0, 1, 2},
		Sys: &syscall.SysProcAttr{
			Setsid: true, Cloneflags: unix.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping,
			Credential: &syscall.Credential{Uid: jobID, Gid: jobID, NoSetGroups: true},
		},
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	go s.reapProcesses(pid)
	go monitorLimit(s.exits, s.setup.checkMemory, memoryCheckInterval, 1)
	go monitorLimit(s.exits, s.setup.checkStorage, storageCheckInterval, storageCheckCostRatio)
	return nil
}

// reapProcesses collects orphans until the command itself exits.
func (s *supervisor) reapProcesses(commandPID int) {
	var status unix.WaitStatus
	for pid := 0; pid != commandPID; {
		pid, _ = unix.Wait4(-1, &status, unix.WALL, nil) // fails only with EINTR
	}
	exit := Exit{Code: status.ExitStatus()}
	if status.Signaled() {
		exit.Code = signalCodeBase + int(status.Signal())
	}
	// A short job may break the limit between two checks.
	if violation := s.setup.checkStorage(); violation != nil {
		exit = *violation
	}
	s.exits <- exit
}
