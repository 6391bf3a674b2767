package exec

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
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

	mutex sync.Mutex
	// saved and failure are as of the last pause. failureCount counts the pauses with a failure.
	saved        *ledgerpb.Image
	failure      error
	failureCount int
}

// prepareProcessMode adapts spec to a task in process mode, and returns nil if the job is to run without the engine.
func (d *Driver) prepareProcessMode(job driver.Job, spec *sandbox.Spec) (*processMode, error) {
	task := job.Task
	if !ledger.HasProcessLayout(task.Spec) {
		return nil, nil
	}
	if ledger.GetPresentMode(task) != umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS { // An earlier release has taken the job out of the engine.
		spec.StateDirectory = locateWorkingDirectory(job.StateDirectory)
		if manifest, err := readManifest(job.StateDirectory); !manifest.IsOptional && !errors.Is(err, fs.ErrNotExist) {
			return nil, errors.New("the job has left process mode, and its checkpoint needs its image")
		}
		return nil, errors.Join(removeImage(job.StateDirectory, job.ScratchDirectory), os.MkdirAll(spec.StateDirectory, 0o700))
	}
	e := d.engine.Load()
	if e == nil {
		return nil, fmt.Errorf("%w: process mode is unavailable: %w", driver.ErrHostFault, d.engineErr)
	}
	opened, err := e.openImage(job.StateDirectory, job.ScratchDirectory, task.Spec.Exec.Secrets, spec)
	spec.Engine.Epoch = task.Epoch
	return &processMode{engineID: e.Id, image: opened}, err
}

// PrepareStart implements [driver.Preparing].
func (d *Driver) PrepareStart(job driver.Job) {
	if e := d.engine.Load(); e != nil && ledger.GetPresentMode(job.Task) == umbrav1.CheckpointMode_CHECKPOINT_MODE_PROCESS {
		_, _, _ = e.unpackImage(job.StateDirectory, filepath.Join(job.ScratchDirectory, restoreDirectoryName), job.Task.Spec.Exec.Secrets) // Start repeats it, and reports a failure.
	}
}

// CheckImage implements [driver.Preparing].
func (d *Driver) CheckImage(requirements []byte) error {
	e := d.engine.Load()
	if e == nil {
		return d.engineErr
	}
	var manifest imageManifest
	if err := json.Unmarshal(requirements, &manifest); err != nil {
		return err
	}
	return e.checkManifest(manifest)
}

// ReadImageRequirements implements [driver.Imaging].
func (i *instance) ReadImageRequirements() ([]byte, error) {
	return os.ReadFile(filepath.Join(i.process.image.directory, manifestFileName))
}

// PrepareImage implements [driver.Imaging].
func (i *instance) PrepareImage() {
	if i.process != nil && i.sandbox.IsEngineRunning() {
		i.process.image.storeRunningPages(i.sandbox)
	}
}

// TrimImage implements [driver.Imaging].
func (i *instance) TrimImage() {
	if i.process != nil {
		_ = i.process.image.deleteRemovedFiles() // The next save tries again.
	}
}

// saveImage completes a pause, and reports whether the job can resume from the state directory.
func (i *instance) saveImage(ctx context.Context) (isConsistent bool) {
	p := i.process
	for attempt := 1; i.sandbox.IsEngineRunning(); attempt++ {
		err := p.image.save(ctx, i.sandbox)
		if err == nil {
			p.recordSave(&ledgerpb.Image{EngineId: p.engineID}, nil)
			return true
		}
		if attempt == maxSaveAttempts || driver.IsExhaustion(err) || i.points.isInRequest() || i.resumeForRetry(ctx) != nil {
			p.recordSave(nil, fmt.Errorf("the job's processes could not be saved: %w", err))
			return false
		}
	}
	p.recordSave(nil, nil)
	return false
}

func (i *instance) resumeForRetry(ctx context.Context) error {
	i.sandbox.Resume()
	time.Sleep(saveRetryDelay)
	return i.sandbox.Pause(ctx)
}

func (p *processMode) recordSave(saved *ledgerpb.Image, failure error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.saved, p.failure = saved, failure
	if failure != nil {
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
	if i.process.failure != nil {
		failure = i.process.failure.Error()
	}
	return i.process.saved, failure
}

// commitImage answers a call: it returns once a checkpoint of the job within that call is acknowledged.
// If isRestored, the instance began within the call. The checkpoint of a failed save
// repeats that state or a later one, so it commits the call too.
func (i *instance) commitImage(ctx context.Context, isRestored, isLocal bool) error {
	p := i.process
	err := i.gate.runUnpaused(ctx, func() error {
		_, err := i.points.beginRequest()
		return err
	})
	if err != nil {
		return err
	}
	// A restored mailbox delivers its call before the engine has started the job, and a pause then saves no image.
	for !i.sandbox.IsEngineRunning() {
		if _, hasEnded := i.sandbox.GetUsage(); hasEnded {
			break
		}
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	for {
		p.mutex.Lock()
		failureCount := p.failureCount
		p.mutex.Unlock()
		if err := i.requestVersion(isLocal); err != nil {
			i.killWithoutExit()
			return err
		}
		p.mutex.Lock()
		failure, hasFailed := p.failure, p.failureCount > failureCount
		p.mutex.Unlock()
		if hasFailed && failure == nil && !isRestored {
			continue // A later save has succeeded, and the acknowledged version may be that of either.
		}
		i.points.endRequest()
		if hasFailed && driver.IsExhaustion(failure) {
			i.hasExhaustionError.Store(true)
		}
		if hasFailed && !isRestored {
			return fmt.Errorf("nothing was committed: %w", failure)
		}
		return nil
	}
}

func newEngineExit(fault *ledgerpb.EngineFault) driver.Exit {
	fault.Reason = strings.ToValidUTF8(fault.Reason, "\uFFFD") // It may quote a file name, and protobuf refuses an invalid string.
	return driver.Exit{Interrupted: true, Failure: fault.Reason, EngineFault: fault}
}

// findEngineFault returns the fault of a job that the engine has ended, or nil.
func (i *instance) findEngineFault(ended sandbox.Exit) *ledgerpb.EngineFault {
	switch {
	case i.process == nil:
	case ended.IsLaunchFault && i.process.image.isRestored:
		return &ledgerpb.EngineFault{Reason: fmt.Sprintf("%v: %s", errImageRejected, ended.Failure), IsRestoreFailure: true}
	case ended.IsEngineFault:
		return &ledgerpb.EngineFault{Reason: ended.Failure}
	}
	return nil
}
