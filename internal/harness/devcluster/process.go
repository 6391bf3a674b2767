package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/fault"
)

// agentNiceness keeps hundreds of runnable agents from starving the servers and
// the simulator, which in a real fleet have machines of their own.
// A cluster of fewer than minNicedProcesses needs no such help, and any other busy program would starve its agents.
const (
	agentNiceness     = 15
	minNicedProcesses = 64
)

// The roles of a Process.
const (
	RoleServer    = "server"
	RoleAgent     = "agent"
	RoleSimulator = "simulator"
)

const (
	// stopTimeout is how long a process has between SIGTERM and SIGKILL.
	stopTimeout  = 5 * time.Second
	logTailBytes = 2000
)

// Process is one node of a cluster across its restarts. Calls that start and end it must not overlap.
type Process struct {
	client.Process
	cluster *Cluster
	// child is the latest execution that this process started.
	child atomic.Pointer[child]
	// disk is nil unless the data directory is a file system of its own.
	disk *disk
}

type child struct {
	processID      int
	isExitExpected atomic.Bool
	exited         chan struct{}
}

// GetController returns the controller of the process's injected faults.
func (p *Process) GetController() fault.Controller {
	return fault.Controller{SocketPath: p.FaultSocket}
}

// GetLogPath returns the file that holds the process's output.
func (p *Process) GetLogPath() string { return filepath.Join(p.cluster.logDirectory, p.Name+".log") }

// FindProcessID returns 0 if the process is not running. It identifies a process
// that another program started by its fault socket, never by a stored ID, which may have been reused.
func (p *Process) FindProcessID() int {
	running := p.child.Load()
	if running != nil {
		select {
		case <-running.exited:
		default:
			return running.processID
		}
	}
	processID, _ := p.GetController().FindProcessID()
	if running != nil && processID == running.processID {
		return 0 // A fork of the dead process holds its listener until it reaches exec.
	}
	return processID
}

// Start runs the process's argv, and returns once its fault socket, if it has one, accepts connections.
func (p *Process) Start(ctx context.Context) error {
	if err := p.launch(); err != nil {
		return err
	}
	for started := p.child.Load(); p.FaultSocket != ""; {
		if processID, _ := p.GetController().FindProcessID(); processID == started.processID {
			break
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-started.exited:
			return fmt.Errorf("%s exited at its start: %s", p.Name, p.ReadLogTail())
		case <-time.After(5 * time.Millisecond):
		}
	}
	return nil
}

func (p *Process) launch() error {
	if len(p.Argv) == 0 {
		return fmt.Errorf("process %s has no argv", p.Name)
	}
	if err := os.MkdirAll(p.cluster.logDirectory, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(p.GetLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Argv[0], p.Argv[1:]...)
	command.Stdout, command.Stderr = log, log
	// In its own group, the process does not get the terminal's interrupt before Stop.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if !p.cluster.isAttached {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	started := make(chan error)
	go p.runChild(command, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	return nil
}

func (p *Process) runChild(command *exec.Cmd, started chan<- error) {
	// Pdeathsig fires when the starting thread ends, so that thread must outlive the child.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		started <- err
		return
	}
	if p.Role == RoleAgent && len(p.cluster.Processes) >= minNicedProcesses {
		// A failure only leaves the agent at the normal priority.
		_ = unix.Setpriority(unix.PRIO_PGRP, command.Process.Pid, agentNiceness)
	}
	running := &child{processID: command.Process.Pid, exited: make(chan struct{})}
	p.child.Store(running)
	started <- nil
	_ = command.Wait() // ProcessState describes the result.
	close(running.exited)
	if running.isExitExpected.Load() {
		return
	}
	err := fmt.Errorf("%s ended with %s", p.Name, command.ProcessState)
	select {
	case p.cluster.earlyExit <- fmt.Errorf("%w: %s", err, p.ReadLogTail()):
	default:
	}
	if p.cluster.onExit != nil {
		p.cluster.onExit(p, err)
	}
}

// ReadLogTail returns the end of the process's output.
func (p *Process) ReadLogTail() string {
	content, err := os.ReadFile(p.GetLogPath())
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(content[max(0, len(content)-logTailBytes):]))
}

// SendSignal signals the process, if it is running.
func (p *Process) SendSignal(signal syscall.Signal) {
	if processID := p.FindProcessID(); processID > 0 {
		_ = syscall.Kill(processID, signal) // It fails only if the process has just ended.
	}
}

// Kill ends the process as a crash would, and returns once it is gone.
func (p *Process) Kill() { p.terminate(syscall.SIGKILL) }

// Stop asks the process to end, kills it if it does not, and returns once it is gone.
func (p *Process) Stop() {
	if !p.terminate(syscall.SIGTERM) {
		p.Kill()
	}
}

// terminate reports whether the process is gone. After SIGTERM it waits for at most stopTimeout.
func (p *Process) terminate(signal syscall.Signal) bool {
	running, processID := p.child.Load(), p.FindProcessID()
	if processID == 0 {
		return true
	}
	isChild := running != nil && running.processID == processID
	if isChild {
		running.isExitExpected.Store(true)
	}
	descriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return true
	}
	defer unix.Close(descriptor)
	_ = unix.PidfdSendSignal(descriptor, signal, nil, 0)
	_ = unix.PidfdSendSignal(descriptor, syscall.SIGCONT, nil, 0)
	for deadline := time.Now().Add(stopTimeout); signal == syscall.SIGKILL || time.Now().Before(deadline); {
		if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 100); readyCount > 0 {
			if isChild {
				<-running.exited
			}
			return true
		}
	}
	return false
}

// ReadProportionalSetSize returns the process's PSS in bytes, or 0 if it is not running.
func (p *Process) ReadProportionalSetSize() int64 { return p.readMemoryField("smaps_rollup", "Pss") }

// ReadPeakResidentSize returns the process's highest RSS in bytes, or 0 if it is not running.
func (p *Process) ReadPeakResidentSize() int64 { return p.readMemoryField("status", "VmHWM") }

func (p *Process) readMemoryField(fileName, field string) int64 {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", p.FindProcessID(), fileName))
	_, rest, _ := strings.Cut(string(content), "\n"+field+":")
	number, _, _ := strings.Cut(rest, "kB")
	kibibytes, _ := strconv.ParseInt(strings.TrimSpace(number), 10, 64)
	return kibibytes << 10
}
