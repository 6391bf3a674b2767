package exec

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/jobapi"
	"github.com/kobalt-orbital/umbra/internal/joblog"
	"github.com/kobalt-orbital/umbra/internal/sandbox"
)

const (
	logSaveTimeout = 5 * time.Second

	restartNotice = "umbra: the job had resumed from a state that it did not checkpoint, so it starts again from an empty one; " +
		"set " + jobapi.CheckpointModeVariable + "=" + jobapi.AutomaticCheckpoints + " if it can resume from any instant\n"
)

// instance implements [driver.Instance].
//
// Three things write to the directories that a checkpoint captures, and Pause
// halts each: the job's processes (stopped by the sandbox), its log pipes
// (drained once the job has stopped), and the staging of outputs (held back by
// the gate).
type instance struct {
	job     driver.Job
	sandbox *sandbox.Sandbox
	logs    []*logPipe
	outputs *outputSet
	socket  *socketServer
	gate    pauseGate
	points  *consistentPoints
	// hasMetExhaustion is set once a call of the job has failed because the agent lacked a resource.
	hasMetExhaustion atomic.Bool

	// ctx ends on Stop.
	ctx      context.Context
	cancel   context.CancelFunc
	finished chan struct{}
}

func startInstance(ctx context.Context, job driver.Job, spec sandbox.Spec) (_ *instance, err error) {
	i := &instance{job: job, finished: make(chan struct{})}
	i.ctx, i.cancel = context.WithCancel(context.WithoutCancel(ctx))
	defer func() {
		if err != nil {
			i.cancel()
			i.releaseResources()
		}
	}()
	if i.outputs, err = openOutputSet(job, spec.StorageBytes); err != nil {
		return nil, err
	}
	if i.points, err = loadConsistentPoints(job); err != nil {
		return nil, err
	}
	logDirectory := filepath.Join(job.ResultDirectory, driver.LogDirectoryName)
	if err := os.MkdirAll(logDirectory, 0o700); err != nil {
		return nil, err
	}
	for _, stream := range []string{joblog.Stdout, joblog.Stderr} {
		pipe, err := openLogPipe(logDirectory, stream, job.Task.Epoch)
		if err != nil {
			return nil, err
		}
		defer pipe.writeEnd.Close()
		i.logs = append(i.logs, pipe)
	}
	if i.socket, err = startSocketServer(i); err != nil {
		return nil, err
	}
	if i.sandbox, err = sandbox.Start(ctx, spec, i.logs[0].writeEnd, i.logs[1].writeEnd); err != nil {
		return nil, err
	}
	i.points.applyShare = i.sandbox.SetShare
	go i.awaitExit()
	return i, nil
}

// releaseResources waits for the last writes to the result directory.
func (i *instance) releaseResources() {
	if i.socket != nil {
		i.socket.close()
	}
	for _, pipe := range i.logs {
		pipe.close()
	}
}

func (i *instance) awaitExit() {
	defer close(i.finished)
	ended := i.sandbox.Wait()
	i.releaseResources()
	exit := driver.Exit{Code: int32(ended.Code), Failure: ended.Failure}
	var err error
	if exit == (driver.Exit{}) {
		err = i.outputs.spoolDeclared(i.ctx, i.job.StateDirectory, i.job.Task.Spec.OutputPaths)
	} else if i.points.mustRestart() || exit.Failure == "" && i.hasMetExhaustion.Load() {
		exit = driver.Exit{Interrupted: true}
	} else {
		i.saveLogsForRetry()
	}
	// One step, so that no Pause returns the declared outputs before the exit is known.
	_ = i.gate.runUnpaused(i.ctx, func() error { // fails only after Stop
		if err == nil && exit == (driver.Exit{}) {
			err = i.outputs.stageSpooled()
		}
		if driver.IsExhaustion(err) {
			exit = driver.Exit{Interrupted: true}
		} else if err != nil {
			exit.Failure = "commit outputs: " + err.Error()
		}
		i.job.Host.NotifyExit(exit)
		return nil
	})
}

// saveLogsForRetry commits the logs of a failed attempt with the previous state.
// The result of an attempt is kept only if it is the last.
func (i *instance) saveLogsForRetry() {
	if task := i.job.Task; task.FailedAttempts+1 < task.Spec.MaxAttempts {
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
	for _, pipe := range i.logs {
		pipe.drain()
	}
	i.points.recordPause(i.sandbox.HasFailed())
	return i.outputs.takeStaged(), nil
}

// IsStateConsistent implements [driver.Cooperating].
func (i *instance) IsStateConsistent() bool { return i.points.isConsistent() }

// MustRestart implements [driver.Cooperating].
func (i *instance) MustRestart() bool { return i.points.mustRestart() }

// commitCheckpoint commits the state and the spooled outputs. Once they are
// staged it no longer depends on the caller, whose ctx bounds only the wait before.
func (i *instance) commitCheckpoint(ctx context.Context) error {
	var mustRestart bool
	err := i.gate.runUnpaused(ctx, func() (err error) {
		if mustRestart, err = i.points.enter(); err != nil {
			return err
		}
		if mustRestart {
			i.logs[1].writeNotice(restartNotice)
			return nil
		}
		if err = i.outputs.stageSpooled(); err != nil {
			i.points.leave()
		}
		return err
	})
	if err != nil {
		return err
	}
	err = i.job.Host.RequestCheckpoint(i.ctx)
	if mustRestart {
		i.sandbox.Kill()
		return errors.New("the job is restarting")
	}
	i.points.leave()
	return err
}

func (i *instance) Resume() {
	i.gate.setPaused(false)
	i.sandbox.Resume()
}

func (i *instance) Stop() {
	i.cancel()
	i.sandbox.Kill()
	<-i.finished
}

// pauseGate keeps changes to the result directory out of a pause.
type pauseGate struct {
	mutex   sync.Mutex
	resumed chan struct{} // non-nil during a pause
}

// setPaused waits for a change in progress.
func (g *pauseGate) setPaused(isPaused bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isPaused && g.resumed == nil {
		g.resumed = make(chan struct{})
	} else if !isPaused && g.resumed != nil {
		close(g.resumed)
		g.resumed = nil
	}
}

// runUnpaused calls change outside any pause.
func (g *pauseGate) runUnpaused(ctx context.Context, change func() error) error {
	for ctx.Err() == nil {
		g.mutex.Lock()
		resumed := g.resumed
		if resumed == nil {
			defer g.mutex.Unlock()
			return change()
		}
		g.mutex.Unlock()
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
	return errors.Join(errors.New("the job is being stopped"), context.Cause(ctx))
}
