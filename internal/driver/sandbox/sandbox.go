package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

const maxUsageAge = time.Second

// Sandbox is the caller's side of one job of the supervisor. It is safe for concurrent use.
type Sandbox struct {
	spec Spec
	// initID and initHandle are those of the sandbox's process 1.
	initID           int
	initHandle       processHandle
	control          *os.File
	directiveChanged wait.Signal
	// commandEnded is closed no later than done.
	commandEnded chan struct{}
	done         chan struct{}
	exit         Exit // valid once done is closed

	mutex     sync.Mutex
	directive directive
	// measurement is the last event with a usage.
	measurement      event
	measuredAt       time.Time
	isEngineLaunched bool
	wasSignalled     bool
	lastPauseNumber  uint64
	paused           chan struct{} // closed when directive.PauseNumber is reported
}

// Start creates a sandbox. The command starts with the first positive share.
// The caller may close stdout and stderr once Start has returned.
func Start(ctx context.Context, spec Spec, stdout, stderr *os.File) (*Sandbox, error) {
	return sharedConnection.startSandbox(ctx, spec, stdout, stderr)
}

func (c *connection) startSandbox(ctx context.Context, spec Spec, stdout, stderr *os.File) (*Sandbox, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	spec.Executable = cmp.Or(spec.Executable, executable)
	if spec.RootDirectory != "" {
		spec.Loader = findLoader()
	}
	stdin, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer stdin.Close()
	if spec.Engine != nil {
		stdin = spec.Engine.Notifications
	}
	control, remoteControl, err := createSocketPair(unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	sandboxID, supervisor, err := c.addSandbox([...]*os.File{remoteControl, stdin, stdout, stderr}, spec.GetLeaseExpiry)
	remoteControl.Close()
	if err != nil {
		control.Close()
		return nil, err
	}
	s := newSandbox(spec, control)
	decoder := json.NewDecoder(control)
	err = s.awaitSetup(ctx, decoder, setup{Spec: spec, OwnerID: getOwnerID(), SandboxID: sandboxID})
	go func() {
		s.receiveEvents(decoder, supervisor)
		c.removeSandbox(sandboxID)
	}()
	if err != nil {
		s.Kill()
		return nil, fmt.Errorf("set up sandbox: %w", err)
	}
	go s.sendDirectives()
	return s, nil
}

func newSandbox(spec Spec, control *os.File) *Sandbox {
	if spec.ServiceAccount == nil {
		spec.ServiceAccount = NewServiceAccount()
	}
	return &Sandbox{
		spec: spec, control: control, directiveChanged: wait.NewSignal(),
		commandEnded: make(chan struct{}), done: make(chan struct{}), measurement: event{Usage: &driver.Usage{}},
	}
}

func (s *Sandbox) awaitSetup(ctx context.Context, decoder *json.Decoder, request setup) error {
	stop := context.AfterFunc(ctx, s.requestKill)
	var first event
	err := json.NewEncoder(s.control).Encode(request)
	if err == nil {
		err = decoder.Decode(&first)
	}
	if isCancelled := !stop(); isCancelled || err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	if first.SetupError != "" {
		return errors.New(first.SetupError)
	}
	s.initID = first.InitID
	s.initHandle, err = openProcess(first.InitID)
	return err
}

// requestKill ends the stream of directives.
func (s *Sandbox) requestKill() {
	if connection, err := s.control.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_WR) }) // fails only if the sandbox has ended
	}
}

func (s *Sandbox) receiveEvents(decoder *json.Decoder, supervisor *supervisorProcess) {
	defer close(s.done)
	defer s.spec.ServiceAccount.isClosed.Store(true)
	recordCommandEnd := sync.OnceFunc(func() { close(s.commandEnded) })
	defer recordCommandEnd()
	var exit *Exit
	for exit == nil {
		var received event
		if decoder.Decode(&received) != nil {
			break
		}
		exit = received.Exit
		supervisor.unchargedTime.Store(int64(received.SupervisorTime))
		s.mutex.Lock()
		if received.PauseNumber != 0 && received.PauseNumber == s.directive.PauseNumber {
			close(s.paused)
		}
		if received.Usage != nil {
			s.measurement, s.measuredAt = received, time.Now()
		}
		s.isEngineLaunched, s.wasSignalled = received.IsEngineLaunched, received.Signal != 0
		s.mutex.Unlock()
		if received.HasCommandEnded {
			recordCommandEnd()
		}
	}
	s.control.Close()
	s.exit = *cmp.Or(exit, &lostExit)
	if exit == nil {
		s.cleanUpAfterSupervisor()
	}
	s.initHandle.Close()
}

// cleanUpAfterSupervisor does what a supervisor that has died could not.
func (s *Sandbox) cleanUpAfterSupervisor() {
	s.initHandle.sendKill()
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		s.initHandle.awaitExit()
	}()
	// The supervisor may release its lock on the cgroups after its sockets. Their quotas delay the exit.
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, throttlePeriod)
		cgroup.RemoveAbandoned(s.spec.Cgroup)
	}
}

func (s *Sandbox) sendDirectives() {
	for encoder := json.NewEncoder(s.control); ; {
		select {
		case <-s.directiveChanged:
		case <-s.spec.ServiceAccount.hasGrown:
		case <-s.done:
			return
		}
		s.mutex.Lock()
		current := s.directive
		s.mutex.Unlock()
		current.Lease, current.ServiceTime = readLease(s.spec.GetLeaseExpiry), s.spec.ServiceAccount.getUsedTime().Truncate(serviceBatch)
		if encoder.Encode(current) != nil {
			return
		}
	}
}

func (s *Sandbox) updateDirective(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.spec.ServiceAccount.setRate(s.directive.computeRate())
	s.directiveChanged.Notify()
}

// SetShare sets the fraction of the host's cores that the job may use, from 0 to 1. With a share of 0,
// a job in a cgroup keeps a thousandth of a core, so that none of its system calls is interrupted. It does not block.
func (s *Sandbox) SetShare(share float64) {
	s.updateDirective(func() { s.directive.Share, s.directive.IsHalted = share, s.directive.IsHalted && share == 0 })
}

// Halt stops a job without a share completely, until it has a share again. It does not block.
func (s *Sandbox) Halt() {
	s.updateDirective(func() { s.directive.IsHalted = true })
}

// SetHeld stops or continues a job that has a share. It does not block.
func (s *Sandbox) SetHeld(isHeld bool) {
	s.updateDirective(func() { s.directive.IsHeld = isHeld })
}

// Pause returns once every thread of the job is stopped or gone. The job stays
// stopped until Resume, also if Pause fails.
func (s *Sandbox) Pause(ctx context.Context) error {
	var paused chan struct{}
	s.updateDirective(func() {
		if s.directive.PauseNumber == 0 {
			s.lastPauseNumber++
			s.directive.PauseNumber, s.paused = s.lastPauseNumber, make(chan struct{})
		}
		paused = s.paused
	})
	select {
	case <-paused:
	case <-s.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// Resume ends a pause.
func (s *Sandbox) Resume() {
	s.updateDirective(func() { s.directive.PauseNumber = 0 })
}

// SetCoreLimit bounds the job's CPU time to coreCount seconds in a second, averaged over
// a few seconds. There is no bound while coreCount is 0. It does not block.
func (s *Sandbox) SetCoreLimit(coreCount float64) {
	s.updateDirective(func() { s.directive.CoreLimit = coreCount })
}

// SetWatched has the usage measured twice in each period of the core limit. It does not block.
func (s *Sandbox) SetWatched(isWatched bool) {
	s.updateDirective(func() { s.directive.IsWatched = isWatched })
}

// GetUsage returns the last measurement, which is at most maxUsageAge old, and whether
// the sandbox has ended. It does not block.
func (s *Sandbox) GetUsage() (usage driver.Usage, hasEnded bool) {
	select {
	case <-s.done:
		hasEnded = true
	default:
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage = *s.measurement.Usage
	if s.measurement.IsIdle {
		usage.Age += max(0, time.Since(s.measuredAt)-maxUsageAge)
	}
	usage.PrecedesGrant = s.measurement.Share != s.directive.Share || s.measurement.CoreLimit != s.directive.CoreLimit
	return usage, hasEnded
}

// Signal sends signal to the command's process. A stopped job handles it when it resumes. A command that has not started
// never does, and ends as if signal had killed it. Signal does not block, and only its first call has an effect.
func (s *Sandbox) Signal(signal syscall.Signal) {
	s.updateDirective(func() { s.directive.Signal = cmp.Or(s.directive.Signal, signal) })
}

// HasFailed reports whether the command has ended other than with success.
func (s *Sandbox) HasFailed() bool {
	select {
	case <-s.done:
		return s.exit != Exit{}
	default:
		return false
	}
}

// GetCommandStatus reports whether the command has ended, and whether Signal had taken effect until then. It does not block.
func (s *Sandbox) GetCommandStatus() (hasEnded, wasSignalled bool) {
	select {
	case <-s.commandEnded:
		hasEnded = true
	default:
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return hasEnded, s.wasSignalled
}

// WaitForCommand returns once the command has ended, which may be seconds before Wait does.
func (s *Sandbox) WaitForCommand() { <-s.commandEnded }

// Wait returns once every process of the sandbox is gone.
func (s *Sandbox) Wait() Exit {
	<-s.done
	return s.exit
}

// Kill ends every process of the sandbox, and waits for that.
func (s *Sandbox) Kill() {
	s.requestKill()
	<-s.done
}
