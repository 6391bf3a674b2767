package sandbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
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
	throttlePeriod     = 100 * time.Millisecond
	freezePollInterval = time.Millisecond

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
	// violations receives the limit violations. The first wins.
	violations chan Exit
	// childSignals receives SIGCHLD, for each exit and each ptrace stop.
	childSignals chan os.Signal
	freezer      freezer

	order               order
	commandPID          int
	startedAt           time.Time // zero until the command starts
	reportedPauseNumber uint64
}

func runSupervisor() {
	runtime.LockOSThread() // for the freezer
	// Handled signals are reset by exec, whereas the job would inherit ignored ones.
	signal.Notify(make(chan os.Signal, 1))
	control := os.NewFile(controlDescriptor, "control")
	decoder := json.NewDecoder(control)
	s := &supervisor{
		encoder: json.NewEncoder(control), orders: make(chan order), violations: make(chan Exit, 1), childSignals: make(chan os.Signal, 1),
	}
	signal.Notify(s.childSignals, unix.SIGCHLD)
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
		case received := <-s.orders:
			if received.Signal != s.order.Signal {
				_ = unix.Kill(-1, received.Signal) // fails only if the job has no process
			}
			s.order = received
		case <-timer.C:
		case <-s.childSignals:
			if exit := s.collectChildren(); exit != nil {
				return *exit
			}
			continue
		case exit := <-s.violations:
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
	if s.order.PauseNumber != 0 || s.order.Share <= 0 || readMonotonicClock() >= s.order.ExpiresAt {
		return s.holdJob()
	}
	if s.startedAt.IsZero() {
		if err := s.startCommand(); err != nil {
			return 0, &Exit{Code: notStartedCode, Failure: fmt.Sprintf("start command: %v", err)}
		}
		s.startedAt = time.Now()
	}
	elapsed := time.Since(s.startedAt) % throttlePeriod
	if runTime := time.Duration(s.order.Share * float64(throttlePeriod)); elapsed < runTime {
		s.freezer.thaw()
		return runTime - elapsed, nil
	}
	delay, exit := s.holdJob()
	return min(delay, throttlePeriod-elapsed), exit
}

// holdJob keeps the job stopped, and reports a pause once it has taken effect.
func (s *supervisor) holdJob() (time.Duration, *Exit) {
	if err := s.freezer.freeze(); err != nil {
		return 0, &Exit{Code: killedCode, Failure: err.Error()}
	}
	if !s.freezer.isQuiescent {
		return freezePollInterval, nil
	}
	if s.order.PauseNumber != 0 && s.order.PauseNumber != s.reportedPauseNumber {
		s.reportedPauseNumber = s.order.PauseNumber
		s.sendEvent(event{PauseNumber: s.order.PauseNumber})
	}
	return math.MaxInt64, nil // Only an order changes anything.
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
	// The filter belongs to the thread that forks, which therefore is not the freezer's.
	forked := make(chan error)
	go func() {
		runtime.LockOSThread()
		forked <- s.forkCommand(path)
	}()
	if err := <-forked; err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	go s.setup.monitorMemory(s.violations)
	go s.setup.monitorStorage(s.violations)
	return nil
}

func (s *supervisor) forkCommand(path string) (err error) {
	if err := installFilter(s.setup.StorageBytes); err != nil {
		return err
	}
	mapping := []syscall.SysProcIDMap{{ContainerID: jobID, HostID: s.setup.OwnerID, Size: 1}}
	s.commandPID, err = syscall.ForkExec(path, s.setup.Command, &syscall.ProcAttr{
		Env: s.setup.Environment, Files: []uintptr{0, 1, 2},
		Sys: &syscall.SysProcAttr{
			Setsid: true, Cloneflags: unix.CLONE_NEWUSER, UidMappings: mapping, GidMappings: mapping,
			Credential: &syscall.Credential{Uid: jobID, Gid: jobID, NoSetGroups: true},
		},
	})
	return err
}

// collectChildren reaps orphans and records ptrace stops. It returns the command's exit, or nil.
func (s *supervisor) collectChildren() *Exit {
	for {
		var status unix.WaitStatus
		switch pid, _ := unix.Wait4(-1, &status, unix.WALL|unix.WNOHANG, nil); {
		case pid <= 0:
			return nil
		case status.Stopped():
			s.freezer.recordStop(pid, status)
		case pid == s.commandPID:
			exit := &Exit{Code: status.ExitStatus()}
			if status.Signaled() {
				exit.Code = signalCodeBase + int(status.Signal())
			}
			// A short job may break the limit between two checks.
			return cmp.Or(s.setup.checkStorage(), exit)
		}
	}
}
