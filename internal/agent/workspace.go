package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/inputs"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/synthetic"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

var errInstanceStopped = errors.New("the instance has stopped")

// workspace is the directories and the driver instance of one task on one cell.
// It is that instance's driver.Host. The core runs a task's operations one at a
// time, which orders their accesses.
type workspace struct {
	cell      *cell
	taskID    uint64
	directory string
	job       driver.Job
	staging   *inputs.Staging
	// restorers holds that of the state tree, and then that of the result tree.
	restorers [2]*checkpoint.Restorer
	// state and result remember which files have not changed since the last capture.
	state, result *checkpoint.Source
	// arrival is the record that announced a move to this cell, or nil.
	arrival  *ledgerpb.Task
	instance driver.Instance
	// resumePoint is the last version that was restored, or captured in a consistent state.
	resumePoint checkpoint.Version
	resumeWork  int64
	// capturedOutputs is the outputs of lastVersion, the last that was restored or captured, other than
	// a pre-copy. stagedOutputs lists the later ones, which only a version of the present state may add.
	lastVersion     checkpoint.Version
	capturedOutputs *checkpoint.AppendOnlyDirectory
	stagedOutputs   []*umbrav1.Output
	// initialShortageCount is the cell's shortageCount at the creation of the workspace.
	initialShortageCount int64
	// hasUnstoredResult is set from the writing of an exitRecord until the capture of the result.
	hasUnstoredResult bool
	// hasFailureFiles is set while the result directory has the files of Spec.FailurePaths.
	hasFailureFiles bool
	// hasResultRecord is set once the directories have a resultRecord.
	hasResultRecord bool
	// resultRepair captures the stored result again, as the same version. It is nil until the result is stored.
	resultRepair *checkpoint.CaptureRequest
	// usesTransitStorage is set once the core has admitted the unpacking ahead of a move with SharesStorage.
	usesTransitStorage bool

	// hasEnded is set by NotifyEnd, and exited is signalled by NotifyExit.
	hasEnded atomic.Bool
	exited   wait.Signal
	// timeLimit is the argument of the last SetTimeLimit, or 0.
	timeLimit atomic.Int64

	// Guarded by the cell's mutex.
	epoch                 uint64
	acknowledgedRequestID uint64
	isRemoved             bool
	metered               driver.Metered
	earlierUsage          *ledgerpb.Usage
	need                  needEstimator
	// poweredTime is the milliseconds for which the instance had power before grantedAt, the time of its present share.
	poweredTime, grantedAt int64
	share                  float64
	// powerCap is the argument of the last SetPowerCap.
	powerCap int64
	// isStagingArrival is set while prepareArrival stages the inputs.
	isStagingArrival bool
	// If hasAttemptedStaging, stagingErr is the result of the last such staging.
	hasAttemptedStaging bool
	stagingErr          error
}

// getWorkspace returns the task's workspace, which it creates if necessary.
func (c *cell) getWorkspace(taskID uint64) *workspace {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w := c.workspaces[taskID]; w != nil {
		return w
	}
	directory := filepath.Join(c.getJobsDirectory(), strconv.FormatUint(taskID, 10))
	w := &workspace{cell: c, taskID: taskID, directory: directory, initialShortageCount: c.shortageCount.Load(), exited: wait.NewSignal()}
	w.job = locateDirectories(directory)
	w.job.Host = w
	w.staging = inputs.NewStaging(c.inputCache, taskInputNetwork{inputNetwork{c}, taskID})
	w.state, w.result = checkpoint.NewSource(w.job.StateDirectory), checkpoint.NewSource(w.job.ResultDirectory)
	w.restorers = [...]*checkpoint.Restorer{
		c.store.NewRestorer(checkpoint.ObjectID(taskID), checkpoint.StateTree, w.job.StateDirectory),
		c.store.NewRestorer(checkpoint.ObjectID(taskID), checkpoint.ResultTree, w.job.ResultDirectory),
	}
	c.workspaces[taskID] = w
	return w
}

// locateDirectories returns a job with only the paths below a workspace's directory.
func locateDirectories(directory string) driver.Job {
	return driver.Job{
		StateDirectory: filepath.Join(directory, "state"), ResultDirectory: filepath.Join(directory, "result"),
		ScratchDirectory: filepath.Join(directory, "scratch"),
	}
}

func getLogDirectory(job driver.Job) string {
	return filepath.Join(job.ResultDirectory, driver.LogDirectoryName)
}

// removeWorkspaces stops every instance of a closed cell whose operations have ended, and keeps the logs of programs.
func (c *cell) removeWorkspaces() (err error) {
	for _, w := range c.workspaces {
		err = errors.Join(err, w.recordLateExit())
		if !w.hasUnstoredResult && !w.hasResultRecord { // The next process stores or repairs it.
			err = errors.Join(err, w.remove(w.instance != nil && w.job.Task.Spec.Exec != nil))
		}
	}
	if c.core.HasStoredSchedule() { // The next process resumes its jobs.
		return err
	}
	return errors.Join(err, c.inputCache.Clear())
}

// prepareArrival does ahead of a move what would otherwise lengthen its pause.
func (w *workspace) prepareArrival(ctx context.Context, operation *core.Operation) error {
	w.arrival = operation.Task
	if operation.Content == nil {
		return w.stageArrival(ctx, operation.Task)
	}
	err := w.cell.agent.Disk.CheckWrite()
	for _, restorer := range w.restorers {
		if err == nil {
			err = restorer.Prepare(ctx, getVersion(operation.Content))
		}
	}
	if err == nil {
		w.prepareDriver(operation)
	}
	return errors.Join(err, w.stageArrival(ctx, operation.Task))
}

// prepareDriver lets the driver work on a whole pre-copy. Any other version is incomplete, or is about to be started.
func (w *workspace) prepareDriver(operation *core.Operation) {
	preparing, isPreparing := w.cell.agent.ExecDriver.(driver.Preparing)
	snapshot, err := w.cell.store.GetSnapshot(checkpoint.ObjectID(w.taskID), getVersion(operation.Content))
	if _, hasLabel := readLabel(snapshot); isPreparing && err == nil && !hasLabel && !snapshot.IsPart() {
		job := w.job
		job.Task = operation.Task
		preparing.PrepareStart(job)
	}
}

// startInstance restores the task's resume point, and returns what it restored.
func (w *workspace) startInstance(ctx context.Context, task *ledgerpb.Task) (*ledgerpb.Content, error) {
	c := w.cell
	c.reachPoint(ctx, fault.PointTransferred, w.arrival)
	if w.arrival.GetRequeueCount() != task.RequeueCount { // A requeue may have replaced an input.
		w.staging.Release()
	}
	restored, err := w.restoreDirectories(ctx, ledger.GetResumePoint(task))
	if err == nil {
		w.lastVersion = getVersion(restored)
		err = w.readCapturedOutputs()
	}
	if err == nil { // A move or a dispatch stages inputs long before the start.
		err = w.staging.ReleaseDamagedEntries(ctx)
	}
	if err == nil {
		err = w.stageInputs(ctx, task)
	}
	if err != nil {
		return nil, err
	}
	c.recordProducerSources(task, w.staging.ProducerSources)
	var jobDriver driver.Driver = synthetic.Driver{}
	if task.Spec.Exec != nil {
		jobDriver = c.agent.ExecDriver
		if jobDriver == nil {
			return nil, fmt.Errorf("%w: cell %s cannot run exec jobs: %s", driver.ErrHostFault, c.name, c.agent.ExecUnavailable)
		}
	}
	c.applyInput(func(int64) { w.epoch = task.Epoch })
	w.job.Task, w.resumeWork = task, ledger.GetResumePoint(task).GetWorkDone()
	w.job.CoreCount = c.computeCoreCount(task.Spec.Power)
	w.instance, err = jobDriver.Start(ctx, w.job)
	if driver.IsExhaustion(err) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", driver.ErrJobFailed, err)
	}
	w.beginMetering(task)
	c.reachPoint(ctx, fault.PointStarted, w.arrival)
	return restored, nil
}

func (w *workspace) readCapturedOutputs() (err error) {
	w.capturedOutputs, err = w.cell.store.ReadAppendOnlyDirectory(checkpoint.ObjectID(w.taskID), w.lastVersion, driver.OutputDirectoryName)
	return err
}

func (w *workspace) restoreDirectories(ctx context.Context, saved *ledgerpb.Checkpoint) (restored *ledgerpb.Content, err error) {
	if err := w.cell.agent.Disk.CheckWrite(); err != nil {
		return nil, err
	}
	if content := saved.GetContent(); ledger.HasData(content) {
		snapshot, err := w.cell.findSnapshot(checkpoint.ObjectID(w.taskID), content)
		restorers, resumePoint := w.restorers[:], snapshot.Version
		if saved.IsStateAbandoned || !snapshot.State.Exists() {
			restorers, resumePoint = restorers[1:], checkpoint.Version{}
			err = errors.Join(err, filetree.Remove(w.job.StateDirectory))
		}
		for _, restorer := range restorers {
			if err == nil {
				err = restorer.Restore(ctx, snapshot.Version)
			}
		}
		if err != nil {
			return nil, err
		}
		restored, w.resumePoint = describeSnapshot(snapshot), resumePoint
	} else {
		// The task starts from nothing, so what a failed move has prepared or a failed removal has left is void.
		err = filetree.Remove(w.directory)
	}
	outputDirectory := filepath.Join(w.job.ResultDirectory, driver.OutputDirectoryName)
	return restored, errors.Join(err, os.MkdirAll(w.job.StateDirectory, 0o700), os.MkdirAll(outputDirectory, 0o700))
}

func (w *workspace) remove(keepsLogs bool) (err error) {
	c := w.cell
	c.applyInput(func(int64) { w.isRemoved = true })
	if w.instance != nil {
		w.instance.Stop()
	}
	w.staging.Release()
	removeExitRecord(w.directory)
	if keepsLogs {
		err = c.keepLogs(checkpoint.ObjectID(w.taskID), getLogDirectory(w.job))
	}
	c.applyInput(func(int64) {
		if delete(c.workspaces, w.taskID); !c.core.HasClaim(w.taskID) {
			delete(c.inputSources, w.taskID)
		}
	})
	return errors.Join(err, filetree.Remove(w.directory))
}

// SendStopSignal implements core.Effects.
func (c *cell) SendStopSignal(taskID uint64) {
	if cooperating, isCooperating := c.workspaces[taskID].instance.(driver.Cooperating); isCooperating {
		cooperating.SendStopSignal()
	}
}

// RequestCheckpoint implements driver.Host.
func (w *workspace) RequestCheckpoint(ctx context.Context) error {
	return w.awaitVersion(ctx, w.cell.core.RequestCheckpoint)
}

// RequestLocalPoint implements driver.Host.
func (w *workspace) RequestLocalPoint(ctx context.Context) error {
	if err := w.awaitVersion(ctx, w.cell.core.RequestLocalPoint); err != nil {
		return err
	}
	if w.cell.agent.exits.flush(0) != nil { // A restart would not find the point.
		return w.RequestCheckpoint(ctx)
	}
	return nil
}

// awaitVersion makes a request of the core, and waits for its answer.
func (w *workspace) awaitVersion(ctx context.Context, request func(taskID, epoch uint64) (requestID uint64)) error {
	c := w.cell
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.agent.ctx, cancel)()
	var requestID uint64
	c.applyInput(func(int64) { requestID = request(w.taskID, w.job.Task.Epoch) })
	isAnswered := false
	err := c.waitUntil(ctx, func() bool {
		isAnswered = requestID != 0 && w.acknowledgedRequestID >= requestID
		return isAnswered || requestID == 0 || w.isRemoved
	})
	if err == nil && !isAnswered {
		return errInstanceStopped
	}
	return err
}

// ReadSavedLog implements [driver.Host].
func (w *workspace) ReadSavedLog(ctx context.Context, fileName string) (content []byte) {
	tree, err := w.cell.store.OpenResult(context.WithoutCancel(ctx), checkpoint.ObjectID(w.taskID), w.lastVersion)
	if err != nil {
		return nil
	}
	defer tree.Close()
	_ = tree.ReadFile(driver.LogDirectoryName+"/"+fileName, 0, func(data []byte) error { // A reader learns of the unread rest as a gap.
		content = append(content, data...)
		return nil
	})
	return content
}

// GetLeaseExpiry implements driver.Host.
func (w *workspace) GetLeaseExpiry() time.Time {
	lease := &w.cell.agent.lease
	expiresAt := lease.expiresAt.Load()
	if limit := w.timeLimit.Load(); limit != 0 && limit < expiresAt-timeLimitMargin {
		expiresAt = limit + timeLimitMargin
	}
	return lease.convertTime(expiresAt)
}

// GetTask implements driver.Host.
func (w *workspace) GetTask() *ledgerpb.Task {
	w.cell.mutex.Lock()
	defer w.cell.mutex.Unlock()
	return cmp.Or(w.cell.core.FindTask(w.taskID), w.job.Task)
}

// NotifyEnd implements driver.Host.
func (w *workspace) NotifyEnd() {
	c := w.cell
	w.hasEnded.Store(true)
	c.applyInput(func(now int64) { c.core.NotifyEnd(now, w.taskID, w.job.Task.Epoch) })
}

// NotifyExit implements driver.Host.
func (w *workspace) NotifyExit(exit driver.Exit) {
	c := w.cell
	c.applyInput(func(now int64) { c.core.NotifyExit(now, w.taskID, w.job.Task.Epoch, exit) })
	w.exited.Notify()
}
