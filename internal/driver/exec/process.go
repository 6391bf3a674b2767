package exec

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	// A save that the job's state prevents is tried maxSaveAttempts times, and the job runs for saveRetryDelay in between.
	maxSaveAttempts = 3
	saveRetryDelay  = 100 * time.Millisecond
)

// processMode is the part of an instance that runs under the engine.
type processMode struct {
	engineID uint64
	image    *image
	// isDefault is set if the task declared no mode. Its job then is also correct in explicit mode.
	isDefault bool

	mutex sync.Mutex
	// saved and failure are as of the last pause. failureCount counts the pauses with a failure.
	saved        *ledgerpb.Image
	failure      string
	failureCount int
	// isResumePointOptional is set if the last consistent state needs no image.
	isResumePointOptional bool
	hasCalled             bool
	// leavingReason is set if the job is to leave the engine after its next call.
	leavingReason string
	// runTime is how long the job had power until shareChangedAt, and saveTime how long its saves took.
	share             float64
	shareChangedAt    time.Time
	runTime, saveTime time.Duration
}

// prepareProcessMode adapts spec to a task in process mode, and returns nil if the job is to run without the engine.
func (d *Driver) prepareProcessMode(job driver.Job, spec *sandbox.Spec) (*processMode, error) {
	task := job.Task
	if !ledger.HasProcessLayout(task.Spec) {
		return nil, nil
	}
	if ledger.GetPresentMode(task) != umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS {
		spec.StateDirectory = locateWorkingDirectory(job.StateDirectory)
		if manifest, err := readManifest(job.StateDirectory); !manifest.IsOptional && !errors.Is(err, fs.ErrNotExist) {
			return nil, errors.New("the job has left process mode, and its checkpoint needs its image")
		}
		return nil, errors.Join(removeImage(job.StateDirectory, job.ScratchDirectory), os.MkdirAll(spec.StateDirectory, 0o700))
	}
	if d.engine == nil {
		return nil, fmt.Errorf("%w: process mode is unavailable: %w", driver.ErrHostFault, d.engineErr)
	}
	opened, err := d.engine.openImage(job.StateDirectory, job.ScratchDirectory, spec)
	return &processMode{
		engineID: d.engine.Id, image: opened, isDefault: task.Spec.IsModeDefault,
		isResumePointOptional: opened.manifest.IsOptional || !opened.isRestored,
	}, err
}

func (p *processMode) recordShare(share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.share > 0 {
		p.runTime += time.Duration(p.share * float64(now.Sub(p.shareChangedAt)))
	}
	p.share, p.shareChangedAt = share, now
}

// PrepareStart implements [driver.Preparing].
func (d *Driver) PrepareStart(job driver.Job) {
	if d.engine != nil && ledger.GetPresentMode(job.Task) == umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS {
		_, _ = d.engine.unpackImage(job.StateDirectory, filepath.Join(job.ScratchDirectory, restoreDirectoryName)) // Start repeats it, and reports a failure.
	}
}

// PrepareImage implements [driver.Imaging].
func (i *instance) PrepareImage() {
	if i.process != nil && i.sandbox.IsEngineRunning() {
		i.process.image.storeRunningPages(i.sandbox)
	}
}

// saveImage completes a pause, and reports whether the job can resume from the state directory.
func (i *instance) saveImage(ctx context.Context) (isConsistent bool) {
	p, startedAt := i.process, time.Now()
	var isOptional bool
	var err error
	for attempt := 1; ; attempt++ {
		if !i.sandbox.IsEngineRunning() {
			p.recordSave(nil, "", 0)
			return false
		}
		isOptional = p.isDefault && i.points.isInRequest()
		err = p.image.save(ctx, i.sandbox, isOptional)
		if err == nil || attempt == maxSaveAttempts || driver.IsExhaustion(err) || i.points.isInRequest() || i.resumeForRetry(ctx) != nil {
			break
		}
	}
	if err == nil {
		p.recordSave(&ledgerpb.Image{EngineId: p.engineID, IsOptional: isOptional}, "", time.Since(startedAt))
		return true
	}
	failure := "the job's processes could not be saved: " + err.Error()
	// The files are a state that the job has chosen. A later image starts a new directory.
	if isOptional && os.RemoveAll(p.image.directory) == nil {
		p.image.forgetPages()
		p.recordSave(&ledgerpb.Image{IsOptional: true}, failure, time.Since(startedAt))
		return true
	}
	p.recordSave(nil, failure, time.Since(startedAt))
	return false
}

func (i *instance) resumeForRetry(ctx context.Context) error {
	i.sandbox.Resume()
	time.Sleep(saveRetryDelay)
	return i.sandbox.Pause(ctx)
}

func (p *processMode) recordSave(saved *ledgerpb.Image, failure string, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.saved, p.failure = saved, failure
	p.saveTime += duration
	if saved != nil {
		p.isResumePointOptional = saved.IsOptional
	} else if failure != "" {
		p.failureCount++
	}
}

// DescribeImage implements [driver.Imaging].
func (i *instance) DescribeImage() (image *ledgerpb.Image, failure string) {
	if i.process == nil {
		return nil, ""
	}
	i.process.mutex.Lock()
	defer i.process.mutex.Unlock()
	return i.process.saved, i.process.failure
}

// commitImage answers a call: it returns once a checkpoint of the job within that call is acknowledged.
func (i *instance) commitImage(ctx context.Context) error {
	p := i.process
	err := i.gate.runUnpaused(ctx, func() error {
		_, err := i.points.beginRequest()
		return err
	})
	if err != nil {
		return err
	}
	p.mutex.Lock()
	p.hasCalled = true
	failureCount := p.failureCount
	p.mutex.Unlock()
	if err := i.job.Host.RequestCheckpoint(i.ctx); err != nil {
		i.killWithoutExit()
		return err
	}
	p.mutex.Lock()
	leavingReason, failure, hasFailed := p.leavingReason, p.failure, p.failureCount > failureCount
	p.mutex.Unlock()
	if leavingReason != "" {
		i.killWithExit(newEngineExit(&ledgerpb.EngineFault{Reason: leavingReason, LeavesEngine: true}))
	}
	i.points.endRequest()
	if hasFailed {
		return fmt.Errorf("nothing was committed: %s", failure)
	}
	return nil
}

func newEngineExit(fault *ledgerpb.EngineFault) driver.Exit {
	fault.Reason = strings.ToValidUTF8(fault.Reason, "\uFFFD") // It may quote a file name, and protobuf refuses an invalid string.
	return driver.Exit{Interrupted: true, Failure: fault.Reason, EngineFault: fault}
}

// canDisableEngine reports whether the job could continue in explicit mode without repeating a committed output.
func (i *instance) canDisableEngine() bool {
	p := i.process
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isDefault && (p.isResumePointOptional || i.outputs.isEmpty())
}

// findEngineFault returns the fault of a job that the engine has or may have ended, or nil.
func (i *instance) findEngineFault(ended sandbox.Exit) *ledgerpb.EngineFault {
	switch {
	case i.process == nil:
	case ended.IsLaunchFault && i.process.image.isRestored:
		return &ledgerpb.EngineFault{Reason: fmt.Sprintf("%v: %s", errImageRejected, ended.Failure), IsRestoreFailure: true}
	case ended.IsEngineFault:
		return &ledgerpb.EngineFault{Reason: ended.Failure, LeavesEngine: i.canDisableEngine()}
	case !i.canDisableEngine():
	case ended.IsOverMemory:
		return &ledgerpb.EngineFault{Reason: "in process mode " + ended.Failure, LeavesEngine: true}
	case ended.UnsupportedCalls != "":
		reason := fmt.Sprintf("the job exited with exit_code=%d after system calls that process mode lacks: %.200s", ended.Code, ended.UnsupportedCalls)
		return &ledgerpb.EngineFault{Reason: reason, LeavesEngine: true}
	}
	return nil
}
