package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// controlTimeout bounds a restart or a call to a fault socket.
const controlTimeout = 30 * time.Second

// activeFault is a fault between its start and its end.
type activeFault struct {
	*scenario.Fault
	processes []*devcluster.Process
	start     time.Duration
}

// keepsProcessDead reports whether the target does not run for the length of the fault.
func (f *activeFault) keepsProcessDead() bool {
	isServerCorruption := f.Action == scenario.ActionCorrupt && f.processes[0].Role == devcluster.RoleServer
	return f.Action == scenario.ActionKill || f.Action == scenario.ActionWipe || isServerCorruption
}

// isDown reports whether a server with the fault cannot be counted on for a quorum.
func (f *activeFault) isDown() bool {
	switch f.Action {
	case scenario.ActionSlowDisk:
		return f.DelaySeconds >= 1
	case scenario.ActionClockOffset:
		return scenario.ToDuration(f.OffsetSeconds).Abs() >= time.Second
	case scenario.ActionCorrupt:
		return f.keepsProcessDead()
	}
	return f.Action != scenario.ActionRollback && f.Action != scenario.ActionCorruptTransfer
}

// faultSet holds the active faults. Faults may overlap on one process, so none
// undoes its own effect: each start and end brings the process to the state that
// all of its active faults together imply.
type faultSet struct {
	*run
	mutex  sync.Mutex
	active []*activeFault
	// processLocks maps a *devcluster.Process to its *processLock.
	processLocks sync.Map
}

// processLock serializes the changes to a process and to its disk.
type processLock struct {
	sync.Mutex
	// diskLossCount counts the wipes and rollbacks of the disk.
	diskLossCount int
}

func (s *faultSet) getProcessLock(process *devcluster.Process) *processLock {
	lock, _ := s.processLocks.LoadOrStore(process, new(processLock))
	return lock.(*processLock)
}

func newFaultSet(r *run) *faultSet {
	return &faultSet{run: r}
}

func (s *faultSet) listFaults(processName string) []*activeFault {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.active), func(active *activeFault) bool {
		return !slices.ContainsFunc(active.processes, func(process *devcluster.Process) bool { return process.Name == processName })
	})
}

func (s *faultSet) isAffected(processName string) bool { return len(s.listFaults(processName)) > 0 }

func (s *faultSet) isDown(processName string) bool {
	return slices.ContainsFunc(s.listFaults(processName), (*activeFault).isDown)
}

// begin injects a fault. It returns nil if there is no process to inject it into.
func (s *faultSet) begin(ctx context.Context, event *scenario.Fault, processes []*devcluster.Process) *activeFault {
	if len(processes) == 0 {
		s.AddError(fmt.Errorf("the fault %s at %g s has no process for its target %s", event.Action, event.At, event.Target))
		return nil
	}
	active := &activeFault{event, processes, s.GetTime()}
	s.mutex.Lock()
	s.active = append(s.active, active)
	s.mutex.Unlock()
	s.printNote("%s %s", event.Action, describeTarget(active))
	s.changeProcesses(active, func(process *devcluster.Process) error {
		if err := s.applyFaults(ctx, process, false); err != nil {
			return err
		}
		switch event.Action {
		case scenario.ActionWipe:
			s.getProcessLock(process).diskLossCount++
			return filetree.Remove(process.DataDirectory)
		case scenario.ActionCorrupt:
			return corruptDisk(process)
		case scenario.ActionRollback:
			return s.copyDisk(ctx, process, active)
		}
		return nil
	})
	return active
}

func describeTarget(active *activeFault) string {
	var names []string
	for _, process := range active.processes {
		names = append(names, process.Name)
	}
	if len(names) > 5 || active.Target == names[0] {
		return active.Target
	}
	if active.Target == "" {
		return names[0]
	}
	return fmt.Sprintf("%s (%s)", active.Target, strings.Join(names, ", "))
}

// endOnTime ends the fault after its for_seconds, unless ctx ends first. active may be nil.
func (s *faultSet) endOnTime(ctx context.Context, active *activeFault) {
	if active == nil {
		return
	}
	var length time.Duration
	if active.ForSeconds != nil {
		length = scenario.ToDuration(*active.ForSeconds)
	} else if active.Action != scenario.ActionWipe && active.Action != scenario.ActionCorrupt {
		return
	}
	if s.sleepUntil(ctx, active.start+length) {
		s.end(ctx, active)
	}
}

func (s *faultSet) end(ctx context.Context, active *activeFault) {
	s.removeFault(active)
	record := history.Fault{Action: active.Action, Interval: history.Interval{Start: active.start}, IsDown: active.isDown(), IsRestart: active.keepsProcessDead()}
	if active.Action == scenario.ActionRollback {
		record.Start, record.IsDown, record.IsRestart = s.GetTime(), true, true
	}
	s.changeProcesses(active, func(process *devcluster.Process) error {
		if active.Action == scenario.ActionRollback {
			process.Kill()
			s.getProcessLock(process).diskLossCount++
			if err := restoreDisk(process, active); err != nil {
				return err
			}
		}
		return s.applyFaults(ctx, process, record.IsRestart)
	})
	s.printNote("end of %s %s", active.Action, describeTarget(active))
	s.recordFault(record, active.processes...)
	if active.Action == scenario.ActionCorruptTransfer {
		s.requireCorruptedWrites(ctx, active)
	}
}

// requireCorruptedWrites fails a run in which the fault had no effect, since such a run shows nothing.
func (s *faultSet) requireCorruptedWrites(ctx context.Context, active *activeFault) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), controlTimeout)
	defer cancel()
	var writeCount int64
	for _, process := range active.processes {
		counters, _ := process.GetController().ReadCounters(ctx) // A dead process counts as 0.
		writeCount += counters.CorruptedWrites
	}
	if s.printNote("%s has sent %d corrupt batches of chunks", active.Target, writeCount); writeCount == 0 {
		s.AddError(fmt.Errorf("%s sent no chunk during the fault %s, so none was corrupted", active.Target, active.Action))
	}
}

func (s *faultSet) removeFault(active *activeFault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.active = slices.DeleteFunc(s.active, func(other *activeFault) bool { return other == active })
}

// healAll ends the faults that last to the end of the run, so that the final
// reads have a quorum. A dead agent of a cluster that is about to stop stays dead.
func (s *faultSet) healAll(ctx context.Context) {
	var group sync.WaitGroup
	for _, active := range slices.Clone(s.active) {
		if s.ConfigPath == "" && active.keepsProcessDead() && active.processes[0].Role == devcluster.RoleAgent {
			s.recordFault(history.Fault{Action: active.Action, Interval: history.Interval{Start: active.start}, IsDown: true, IsRestart: true}, active.processes...)
		} else {
			group.Go(func() { s.end(ctx, active) })
		}
	}
	group.Wait()
}

// recordFault writes a fault of processes that ends now.
func (s *faultSet) recordFault(record history.Fault, processes ...*devcluster.Process) {
	for _, process := range processes {
		record.Nodes = append(record.Nodes, process.Cells...)
		if process.Role == devcluster.RoleServer {
			record.Nodes = append(record.Nodes, process.Name)
		}
	}
	record.End = s.GetTime()
	s.WriteRecord(history.Record{Fault: &record})
}

// changeProcesses applies change to all the fault's processes at once.
func (s *faultSet) changeProcesses(active *activeFault, change func(*devcluster.Process) error) {
	var group sync.WaitGroup
	for _, process := range active.processes {
		group.Go(func() {
			lock := s.getProcessLock(process)
			lock.Lock()
			defer lock.Unlock()
			if err := change(process); err != nil {
				s.AddError(fmt.Errorf("%s of %s: %w", active.Action, process.Name, err))
			}
		})
	}
	group.Wait()
}

// applyFaults brings the process to the state that its active faults imply.
func (s *faultSet) applyFaults(ctx context.Context, process *devcluster.Process, mayRestart bool) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), controlTimeout)
	defer cancel()
	faults := s.listFaults(process.Name)
	if slices.ContainsFunc(faults, (*activeFault).keepsProcessDead) {
		process.Kill()
		return nil
	}
	state := mergeStates(faults)
	if s.DiskBytes > 0 {
		if err := process.SetDiskFull(state.DiskFull); err != nil {
			return err
		}
		state.DiskFull = false
	}
	isPaused := slices.ContainsFunc(faults, func(active *activeFault) bool { return active.Action == scenario.ActionPause })
	return s.controlProcess(ctx, process, state, isPaused, mayRestart)
}

func (s *faultSet) controlProcess(ctx context.Context, process *devcluster.Process, state fault.State, isPaused, mayRestart bool) error {
	if process.FindProcessID() == 0 {
		if !mayRestart {
			return nil
		}
		if err := process.Start(ctx); err != nil {
			return err
		}
		if s.ConfigPath != "" {
			if err := s.cluster.SaveConfig(); err != nil {
				return err
			}
		}
	}
	// A paused process gets its injected state when the pause ends.
	if isPaused {
		process.SendSignal(syscall.SIGSTOP)
		return nil
	}
	process.SendSignal(syscall.SIGCONT)
	return process.GetController().SetState(ctx, state)
}

func mergeStates(faults []*activeFault) fault.State {
	state := fault.State{ReachableHost: observerHost}
	for _, active := range faults {
		isIsolation := active.Action == scenario.ActionIsolate
		state.BlockInbound = state.BlockInbound || isIsolation && active.Direction != scenario.DirectionOutbound
		state.BlockOutbound = state.BlockOutbound || isIsolation && active.Direction != scenario.DirectionInbound
		state.DiskFull = state.DiskFull || active.Action == scenario.ActionFullDisk
		state.CorruptTransfers = state.CorruptTransfers || active.Action == scenario.ActionCorruptTransfer
		state.SyncDelay += scenario.ToDuration(active.DelaySeconds)
		state.ClockOffset += scenario.ToDuration(active.OffsetSeconds)
	}
	return state
}

// handleExit records a process that ended by itself as a crash. No fault excuses one.
func (s *faultSet) handleExit(process *devcluster.Process, err error) {
	s.printNote("%v", err)
	s.AddCrash(errors.Join(err, errors.New(process.ReadLogTail())))
}
