package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

// Sandbox is a running supervisor. It is safe for concurrent use.
type Sandbox struct {
	spec             Spec
	supervisor       *exec.Cmd
	cgroup           *cgroup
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
	isEngineLaunched bool
	wasSignalled     bool
	lastPauseNumber  uint64
	paused           chan struct{} // closed when directive.PauseNumber is reported
}

// Start creates a sandbox. The command starts with the first positive share.
// The caller may close stdout and stderr once Start has returned.
func Start(ctx context.Context, spec Spec, stdout, stderr *os.File) (*Sandbox, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	spec.Executable = cmp.Or(spec.Executable, executable)
	if spec.RootDirectory != "" {
		spec.Loader = findLoader()
	}
	control, remoteControl, err := createControlSocket()
	if err != nil {
		return nil, err
	}
	attributes, ownerID := buildSupervisorAttributes(spec.AllowNetwork)
	s := newSandbox(control, &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{supervisorName}, Env: []string{"GOMAXPROCS=2"},
		Stdout: stdout, Stderr: stderr, ExtraFiles: []*os.File{remoteControl}, SysProcAttr: attributes,
	})
	s.spec = spec
	marginBytes := int64(supervisorMarginBytes)
	if spec.Engine != nil {
		s.supervisor.Stdin = spec.Engine.Notifications
		marginBytes += guestMarginBytes + engineMarginBytes
	}
	err = s.startSupervisor(spec.MemoryBytes, marginBytes)
	remoteControl.Close()
	if err != nil {
		control.Close()
		return nil, err
	}
	if spec.Engine != nil {
		s.cgroup.scaleLimit(imageMemoryFactor)
	}
	decoder := json.NewDecoder(control)
	err = s.awaitSetup(ctx, decoder, setup{Spec: spec, OwnerID: ownerID})
	go s.receiveEvents(decoder)
	if err != nil {
		s.Kill()
		return nil, fmt.Errorf("set up sandbox: %w", err)
	}
	go s.sendDirectives(spec.GetLeaseExpiry)
	return s, nil
}

func newSandbox(control *os.File, supervisor *exec.Cmd) *Sandbox {
	return &Sandbox{
		supervisor: supervisor, control: control, directiveChanged: wait.NewSignal(),
		commandEnded: make(chan struct{}), done: make(chan struct{}), measurement: event{Usage: &driver.Usage{}},
	}
}

func createControlSocket() (local, remote *os.File, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return os.NewFile(uintptr(descriptors[0]), "control"), os.NewFile(uintptr(descriptors[1]), "control"), nil
}

func (s *Sandbox) startSupervisor(memoryBytes, marginBytes int64) (err error) {
	s.cgroup, err = createCgroup(memoryBytes, marginBytes)
	if err != nil {
		return fmt.Errorf("create cgroup: %w", err)
	}
	if attributes := s.supervisor.SysProcAttr; s.cgroup != nil {
		attributes.UseCgroupFD, attributes.CgroupFD = true, int(s.cgroup.directory.Fd())
	}
	if err := s.supervisor.Start(); err != nil {
		s.cgroup.remove()
		return fmt.Errorf("create namespaces (are user namespaces enabled?): %w", err)
	}
	return nil
}

// buildSupervisorAttributes makes the supervisor root in its own user namespace.
// An ordinary user can map only itself. Root maps every ID, so that the job can
// be nobody.
func buildSupervisorAttributes(allowNetwork bool) (attributes *syscall.SysProcAttr, ownerID int) {
	isRoot, idCount := os.Geteuid() == 0, 1
	if isRoot {
		idCount, ownerID = nobodyID+1, nobodyID
	}
	attributes = &syscall.SysProcAttr{
		Setsid:      true,
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS | unix.CLONE_NEWCGROUP,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: idCount}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: idCount}},

		GidMappingsEnableSetgroups: isRoot,
	}
	if isRoot {
		attributes.GidMappings[0].HostID = 0
		attributes.Credential = &syscall.Credential{}
	}
	if !allowNetwork {
		attributes.Cloneflags |= unix.CLONE_NEWNET
	}
	return attributes, ownerID
}

func (s *Sandbox) awaitSetup(ctx context.Context, decoder *json.Decoder, request setup) error {
	stop := context.AfterFunc(ctx, func() { s.control.Close() })
	defer stop()
	if err := json.NewEncoder(s.control).Encode(request); err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	var first event
	if err := decoder.Decode(&first); err != nil {
		return errors.Join(context.Cause(ctx), err)
	}
	if first.SetupError != "" {
		return errors.New(first.SetupError)
	}
	return nil
}

func (s *Sandbox) receiveEvents(decoder *json.Decoder) {
	defer close(s.done)
	recordCommandEnd := sync.OnceFunc(func() { close(s.commandEnded) })
	defer recordCommandEnd()
	var exit *Exit
	for exit == nil {
		var received event
		if decoder.Decode(&received) != nil {
			break
		}
		exit = received.Exit
		s.mutex.Lock()
		if received.IsEngineLaunched && !s.isEngineLaunched {
			s.cgroup.scaleLimit(1)
		}
		if received.PauseNumber != 0 && received.PauseNumber == s.directive.PauseNumber {
			close(s.paused)
		}
		if received.Usage != nil {
			s.measurement = received
		}
		s.isEngineLaunched, s.wasSignalled = received.IsEngineLaunched, received.Signal != 0
		s.mutex.Unlock()
		if received.HasCommandEnded {
			recordCommandEnd()
		}
	}
	s.control.Close()
	// Process 1 is reaped only after every other process of its namespace.
	err := s.supervisor.Wait()
	unexpected := &Exit{Code: killedCode, Failure: fmt.Sprintf("the sandbox ended unexpectedly: %v", err)}
	// No process of the job can send SIGKILL to process 1.
	status, _ := s.supervisor.ProcessState.Sys().(syscall.WaitStatus)
	unexpected.IsHostFault = status.Signal() == unix.SIGKILL
	s.exit = *cmp.Or(s.cgroup.findViolation(), exit, unexpected)
	s.cgroup.remove()
}

func (s *Sandbox) sendDirectives(getLeaseExpiry func() time.Time) {
	encoder, renewal := json.NewEncoder(s.control), time.NewTicker(leaseRenewalInterval)
	defer renewal.Stop()
	for {
		select {
		case <-s.directiveChanged:
		case <-renewal.C:
		case <-s.done:
			return
		}
		s.mutex.Lock()
		current := s.directive
		s.mutex.Unlock()
		// In this order, a stall between the two clock readings shortens the lease.
		current.ExpiresAt = readMonotonicClock() + time.Until(getLeaseExpiry())
		if encoder.Encode(current) != nil {
			return
		}
	}
}

func (s *Sandbox) updateDirective(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	s.directiveChanged.Notify()
}

// SetShare sets the fraction of the time that the job runs, from 0 to 1. It does
// not block.
func (s *Sandbox) SetShare(share float64) {
	s.updateDirective(func() { s.directive.Share = share })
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

// GetUsage returns the last measurement, which is at most a second old, and whether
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
	_ = s.supervisor.Process.Kill() // fails only if it has exited
	<-s.done
}
