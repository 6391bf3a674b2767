package exec

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/device"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/driver/mailbox"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	logSaveTimeout = 5 * time.Second

	fallbackNotice = "umbra: the job failed whenever it resumed from its last checkpoint, so it starts again from an empty state\n"
)

// instance implements [driver.Instance].
//
// Pause halts what changes the files that a checkpoint captures: the job's processes
// (stopped by the sandbox), its log pipes (drained once the job has stopped), and
// the responses to its requests (held back by the gate).
type instance struct {
	job     driver.Job
	sandbox *sandbox.Sandbox
	// account has the agent's work on the job's logs and requests.
	account *sandbox.ServiceAccount
	logs    []*logPipe
	outputs *outputSet
	gate    pauseGate
	points  *consistentPoints
	// workingDirectory is on the host.
	workingDirectory string
	// process is nil without the engine.
	process *processMode
	// devices is nil for a job without any.
	devices *device.Claim
	// stopRequests waits for the job's requests in progress.
	stopRequests func()
	// hasExhaustionError is set once a call of the job, or its save, has failed because the agent lacked a resource.
	hasExhaustionError atomic.Bool
	// isSignalled is set once the stop signal is sent. A job that gets it may exit
	// with any exit status, so the instance no longer decides the task's outcome.
	isSignalled atomic.Bool
	// forcedExit is the exit of a job that the driver has killed, or nil.
	forcedExit atomic.Pointer[driver.Exit]

	// ctx ends on Stop.
	ctx      context.Context
	cancel   context.CancelFunc
	finished chan struct{}
}

func (d *Driver) startInstance(ctx context.Context, job driver.Job) (_ *instance, err error) {
	i := &instance{job: job, account: sandbox.NewServiceAccount(), finished: make(chan struct{})}
	i.ctx, i.cancel = context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		if err != nil {
			i.cancel()
			i.releaseResources()
		}
	}()
	if job.Task.Spec.Resources != nil {
		if i.devices, err = d.config.Devices.ClaimDevices(ctx, job.Task); err != nil {
			return nil, fmt.Errorf("%w: %w", driver.ErrHostFault, err)
		}
	}
	spec := d.buildSandboxSpec(job)
	spec.ServiceAccount = i.account
	var imageErr error
	i.process, imageErr = d.prepareProcessMode(job, &spec)
	if errors.Is(imageErr, errImageRejected) {
		// The instance ends before its command starts, and reports why like any other.
		spec.Engine, spec.Executable = nil, ""
	} else if imageErr != nil {
		return nil, imageErr
	}
	i.workingDirectory = spec.StateDirectory
	i.outputs, err = openOutputSet(job, spec.StorageBytes)
	if err != nil {
		return nil, err
	}
	i.outputs.account = i.account
	if err := os.RemoveAll(locateFailureDirectory(job)); err != nil {
		return nil, err
	}
	i.points, err = loadConsistentPoints(job)
	if err != nil {
		return nil, err
	}
	logDirectory := filepath.Join(job.ResultDirectory, driver.LogDirectoryName)
	if err := os.MkdirAll(logDirectory, 0o700); err != nil {
		return nil, err
	}
	for _, stream := range []string{joblog.Stdout, joblog.Stderr} {
		pipe, err := openLogPipe(logDirectory, stream, job.Task.Epoch, i.account)
		if err != nil {
			return nil, err
		}
		defer pipe.writeEnd.Close()
		i.logs = append(i.logs, pipe)
	}
	if fault := job.Task.EngineFault; fault != nil && (fault.LeavesEngine || job.Task.Checkpoint.GetIsStateAbandoned()) {
		i.logs[1].writeNotice("umbra: " + fault.Reason + "\n")
	} else if job.Task.Checkpoint.GetIsStateAbandoned() {
		i.logs[1].writeNotice(fallbackNotice)
	}
	if err := i.startSandbox(ctx, spec); err != nil {
		return nil, err
	}
	go i.awaitExit()
	if imageErr != nil {
		i.killWithExit(newEngineExit(&ledgerpb.EngineFault{Reason: imageErr.Error(), IsRestoreFailure: true}))
	}
	return i, nil
}

// startSandbox sets sandbox, and stopRequests unless it fails first.
func (i *instance) startSandbox(ctx context.Context, spec sandbox.Spec) (err error) {
	var mailboxDirectory *os.Root
	var notifications *os.File
	var restoredRequests []string
	if spec.Engine == nil {
		i.stopRequests, err = i.serveSocket(&spec)
	} else {
		var openErr error
		mailboxDirectory, openErr = os.OpenRoot(spec.Engine.MailboxDirectory)
		if openErr == nil {
			restoredRequests = mailbox.ListRequests(mailboxDirectory)
		}
		notifications, spec.Engine.Notifications, err = os.Pipe()
		defer spec.Engine.Notifications.Close()
		err = errors.Join(err, openErr)
	}
	if err == nil {
		i.sandbox, err = sandbox.Start(ctx, spec, i.logs[0].writeEnd, i.logs[1].writeEnd)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", driver.ErrHostFault, err) // Nothing of the job has run yet.
	}
	i.points.applyShare = i.applyShare
	if spec.Engine != nil {
		i.stopRequests = i.serveMailbox(mailboxDirectory, restoredRequests, notifications)
	}
	return nil
}

func (i *instance) applyShare(share float64, isHeld bool) {
	i.sandbox.SetHeld(isHeld)
	i.sandbox.SetShare(share)
	if i.devices != nil {
		i.devices.SetRunning(share > 0, i.endForDeviceDraw)
	}
}

// releaseResources waits for the last writes to the result directory.
func (i *instance) releaseResources() {
	if i.devices != nil {
		i.devices.Release()
	}
	if i.stopRequests != nil {
		i.stopRequests()
	}
	for _, pipe := range i.logs {
		pipe.close()
	}
}

func (i *instance) awaitExit() {
	defer close(i.finished)
	i.sandbox.WaitForCommand()
	i.notifyEnd()
	ended := i.sandbox.Wait()
	i.releaseResources()
	exit := driver.Exit{Code: int32(ended.Code), Failure: ended.Failure, IsOutOfMemory: ended.IsOutOfMemory}
	engineFault := i.findEngineFault(ended)
	_, wasSignalled := i.sandbox.GetCommandStatus()
	switch forced := i.forcedExit.Load(); {
	case forced != nil:
		exit = *forced
	case engineFault != nil:
		exit = newEngineExit(engineFault)
	case ended.IsHostFault:
		exit.Interrupted = true
	case wasSignalled && exit.Failure == "":
		_ = i.job.Host.RequestCheckpoint(i.ctx) // fails only once the instance is stopped
		exit = driver.Exit{Interrupted: true, IsPlanned: true}
	case exit == driver.Exit{}:
	case exit.Failure == "" && i.hasExhaustionError.Load():
		exit = driver.Exit{Interrupted: true}
	default:
		i.saveLogsForRetry()
	}
	if i.ctx.Err() == nil {
		i.job.Host.NotifyExit(exit)
	}
}

// notifyEnd tells the host if the command has ended, unless it has responded to its stop signal.
func (i *instance) notifyEnd() {
	if hasEnded, wasSignalled := i.sandbox.GetCommandStatus(); hasEnded && !wasSignalled && i.ctx.Err() == nil {
		i.job.Host.NotifyEnd()
	}
}

// StageDeclaredOutputs implements [driver.Cooperating].
func (i *instance) StageDeclaredOutputs(ctx context.Context) ([]*umbrav1.Output, error) {
	return i.outputs.stageDeclared(ctx, i.workingDirectory, i.job.Task.Spec.OutputPaths)
}

// killWithExit kills the job, which then ends with exit.
func (i *instance) killWithExit(exit driver.Exit) {
	i.forcedExit.CompareAndSwap(nil, &exit)
	i.sandbox.Kill()
}

// saveLogsForRetry commits the logs of a failed attempt with the previous state.
// The result of an attempt is kept only if it is the last. A job with recovery points leaves its logs on its
// cell instead, since acknowledging its last point would replace the checkpoint to which it can fall back.
func (i *instance) saveLogsForRetry() {
	if task := i.job.Host.GetTask(); task.FailedAttempts+1 < task.Spec.MaxAttempts && task.Recovery.GetLocalInterval() == 0 && len(ledger.GetPoints(task)) == 0 {
		ctx, cancel := context.WithTimeout(i.ctx, logSaveTimeout)
		defer cancel()
		_ = i.job.Host.RequestCheckpoint(ctx) // the exit matters more than its logs
	}
}

func (i *instance) SetPowerShare(share float64) { i.points.setShare(share) }

func (i *instance) Pause(ctx context.Context, _ int64) ([]*umbrav1.Output, error) {
	i.gate.setPaused(true)
	if err := i.sandbox.Pause(ctx); err != nil {
		return nil, err
	}
	i.notifyEnd()
	if i.process != nil {
		i.points.wasConsistent.Store(i.saveImage(ctx)) // Any state with an image is consistent.
	} else {
		i.points.recordPause(i.hasFailed())
	}
	if i.isDamaged() {
		i.points.wasConsistent.Store(false)
	}
	for _, pipe := range i.logs {
		if err := pipe.drain(func(fileName string) []byte { return i.job.Host.ReadSavedLog(ctx, fileName) }); err != nil {
			return nil, err
		}
	}
	// The state may record a finished PUT as done, so no checkpoint holds one without the other.
	if hasEnded, _ := i.sandbox.GetCommandStatus(); !hasEnded && !i.IsStateConsistent() {
		return nil, nil
	}
	return i.outputs.takeStaged(), nil
}

// hasFailed reports whether the command has failed, other than in response to its stop signal.
func (i *instance) hasFailed() bool {
	_, wasSignalled := i.sandbox.GetCommandStatus()
	return i.sandbox.HasFailed() && !wasSignalled
}

// isDamaged reports whether a limit, the host or the driver has ended the job. Its state is then none to resume from, even within a call.
func (i *instance) isDamaged() bool { return i.sandbox.HasFailed() && i.sandbox.Wait().Failure != "" }

// SendStopSignal implements [driver.Cooperating].
func (i *instance) SendStopSignal() {
	i.isSignalled.Store(true)
	i.sandbox.Signal(unix.SignalNum(i.job.Task.Spec.StopSignal))
}

// IsStateConsistent implements [driver.Cooperating].
func (i *instance) IsStateConsistent() bool {
	return i.points.wasConsistent.Load() && i.forcedExit.Load() == nil
}

// MustRestart implements [driver.Cooperating].
func (i *instance) MustRestart() bool { return i.points.wasRestarting.Load() }

// commitCheckpoint commits the state and the staged outputs. Once the job is
// held it no longer depends on the caller, whose ctx bounds only the wait before.
func (i *instance) commitCheckpoint(ctx context.Context, isLocal bool) error {
	var mustRestart bool
	isLastCall := i.isSignalled.Load()
	err := i.gate.runUnpaused(ctx, func() (err error) {
		if mustRestart, err = i.points.beginRequest(); mustRestart {
			i.logs[1].writeNotice(restartNotice)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := i.requestVersion(isLocal && !mustRestart && !isLastCall); err != nil {
		i.killWithoutExit() // The instance is being stopped, so the job never runs again.
		return err
	}
	// A last call is answered only if the move was aborted, and the job may exit next.
	if mustRestart || isLastCall {
		i.killWithExit(driver.Exit{Interrupted: true, IsPlanned: isLastCall})
		return errors.New("the job is restarting")
	}
	i.points.endRequest()
	return nil
}

func (i *instance) Resume() {
	i.gate.setPaused(false)
	i.sandbox.Resume()
}

// killWithoutExit kills the job, and reports no exit.
func (i *instance) killWithoutExit() {
	i.cancel()
	i.sandbox.Kill()
}

func (i *instance) Stop() {
	i.killWithoutExit()
	<-i.finished
}

var _ driver.Metered = (*instance)(nil)

func (i *instance) SetCoreLimit(coreCount float64) { i.sandbox.SetCoreLimit(coreCount) }

func (i *instance) SetWatched(isWatched bool) { i.sandbox.SetWatched(isWatched) }

func (i *instance) Halt() { i.sandbox.Halt() }

func (i *instance) GetUsage() (usage driver.Usage, hasEnded bool) { return i.sandbox.GetUsage() }
