package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/inputs"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The driver enforces a program's limits. These bound what a capture stores
// beyond them, since a chunk may include some holes.
const (
	maxInflation   = 3
	maxResultBytes = 2 << 30
)

// versionPlan is what a version holds besides the logs. Its state, work and outputs are those of one instant.
type versionPlan struct {
	// At most one of state and repeatedState is set.
	state         *checkpoint.Source
	repeatedState *checkpoint.Version
	workDone      int64
	// addedOutputs extends the outputs of the last version.
	addedOutputs []*umbrav1.Output
	// isSuccess adds the empty directories of the declared outputs.
	isSuccess bool
}

// pauseInstance pauses the instance, and takes over what it has staged.
func (w *workspace) pauseInstance(ctx context.Context, workDone int64) error {
	outputs, err := w.instance.Pause(ctx, workDone)
	if err != nil {
		return err
	}
	w.stagedOutputs = append(w.stagedOutputs, outputs...)
	if cooperating, isCooperating := w.instance.(driver.Cooperating); isCooperating && cooperating.MustRestart() {
		w.resumePoint, w.resumeWork = checkpoint.Version{}, 0
	}
	return nil
}

// planVersion chooses the instant that a capture of the paused instance stores: the present one, or else its resume point.
func (w *workspace) planVersion(operation *core.Operation, hasFailed bool) versionPlan {
	cooperating, isCooperating := w.instance.(driver.Cooperating)
	present := versionPlan{workDone: operation.WorkDone, addedOutputs: w.stagedOutputs}
	switch {
	case operation.Purpose == core.PurposeResult && !hasFailed:
		present.isSuccess = true
		return present
	case hasFailed && (!isCooperating || w.resumePoint == checkpoint.Version{}):
		return versionPlan{}
	case hasFailed, isCooperating && !cooperating.IsStateConsistent():
		return versionPlan{repeatedState: new(w.resumePoint), workDone: w.resumeWork}
	}
	present.state = w.state
	return present
}

// verifyInputs follows the pause or the exit of a program, and precedes every record of what it has computed.
func (w *workspace) verifyInputs(ctx context.Context, purpose core.Purpose) error {
	switch {
	case w.job.Task.Spec.Exec == nil, purpose == core.PurposePrecopy: // No job resumes from a pre-copy.
		return nil
	case purpose == core.PurposeResult:
		return w.staging.VerifyEntries(ctx, inputs.CheckContent)
	case purpose == core.PurposeHandoff: // The cell may be about to fail.
		return w.staging.VerifyEntries(ctx, inputs.CheckInodes)
	}
	return w.staging.VerifyEntries(ctx, inputs.CheckContentIfDue)
}

// captureVersion stores a version of the directories, and fills in result.
func (w *workspace) captureVersion(ctx context.Context, operation *core.Operation, result *core.Result) error {
	c, task := w.cell, operation.Task
	isPrecopy := operation.Purpose == core.PurposePrecopy
	if isPrecopy || operation.Purpose == core.PurposeHandoff {
		c.reachPoint(ctx, fault.PointReserved, task)
	}
	if operation.ExitedProgram != nil {
		if err := w.recordExit(ctx, operation); err != nil {
			return err
		}
		if w.hasUnstoredResult {
			defer w.startExitSync(ctx)()
		}
	}
	partialOutputs, err := w.prepareResult(ctx, operation, result)
	if err != nil {
		return err
	}
	if needsPrecapture(operation) {
		release, err := c.store.Precapture(ctx, checkpoint.ObjectID(w.taskID), w.state, computeMaxCaptureBytes(task.Spec), operation.IsPoint)
		defer release()
		if err != nil && ctx.Err() == nil { // The capture meets the same error, unless the job's writes caused it.
			c.agent.Logger.Warn("precapture", "cell", c.name, "id", w.taskID, "error", err)
		}
	}
	if imaging, isImaging := w.instance.(driver.Imaging); isImaging {
		imaging.PrepareImage()
		defer imaging.TrimImage()
	}
	pausedAt, endImageSave := time.Now(), func() {}
	if metered, isMetered := w.instance.(driver.Metered); isMetered && ledger.HasProcessLayout(task.Spec) {
		endImageSave = w.need.excludeImageSave(metered)
	}
	resume := sync.OnceFunc(func() {
		endImageSave()
		w.instance.Resume()
		if task.Spec.Exec != nil {
			result.PausedTime = time.Since(pausedAt).Milliseconds()
		}
	})
	defer resume()
	if err := w.pauseInstance(ctx, operation.WorkDone); err != nil {
		return err
	}
	plan := w.planVersion(operation, operation.HasFailed || result.Failure != "")
	if plan.state != nil || plan.isSuccess {
		if err := w.verifyInputs(ctx, operation.Purpose); err != nil {
			return err
		}
	}
	plan.addedOutputs, result.OutputsAheadCount = slices.Concat(plan.addedOutputs, partialOutputs), uint64(len(partialOutputs))
	request := checkpoint.CaptureRequest{
		Object: checkpoint.ObjectID(w.taskID), Version: getVersion(operation.Content), State: plan.state, RepeatStateOf: plan.repeatedState,
		Result: w.result, MaxBytes: computeMaxCaptureBytes(task.Spec), OnRead: resume, IsRecoveryPoint: operation.IsPoint,
	}
	if ledger.HasProcessLayout(task.Spec) {
		request.StableDirectory = driver.ImageDirectoryName
	}
	if isPrecopy {
		resume()
	} else {
		request.AppendOnly, request.AddedDigests = w.capturedOutputs, map[string]string{}
		// No job resumes from either version, so the directories of two runs never mix.
		request.KeepsEmptyDirectories = plan.isSuccess || len(partialOutputs) > 0
		for _, output := range plan.addedOutputs {
			request.AddedDigests[output.Name] = output.Digest
		}
		if request.Metadata, err = json.Marshal(snapshotLabel{
			LastProducerID: ledger.FindLastProducerID(task.Spec), FailedDependencyMask: ledger.EncodeFailedDependencies(task.Spec),
			Tenant: task.Tenant, RequestID: task.RequestId, WorkDone: plan.workDone, OutputCount: operation.OutputCount + uint64(len(plan.addedOutputs)),
			OutputsAheadCount: result.OutputsAheadCount, Image: w.describeImage(ctx, operation, request), Exit: describeExit(operation.Exit, result),
			Ancestry: operation.Ancestry, NewOutputs: operation.ListLabelOutputs(plan.addedOutputs),
		}); err != nil {
			return err
		}
	}
	snapshot, err := c.captureAndSendParts(ctx, operation, request, result)
	if errors.Is(err, os.ErrPermission) && task.Spec.Exec != nil {
		return fmt.Errorf("%w: %w", driver.ErrJobFailed, err) // The job has made one of its files unreadable.
	} else if err != nil {
		return err
	}
	if !isPrecopy {
		result.Outputs, result.UnsavedWork = plan.addedOutputs, operation.WorkDone-plan.workDone
		w.lastVersion, w.hasUnstoredResult = snapshot.Version, false
		if len(plan.addedOutputs) > 0 {
			w.stagedOutputs = nil
		}
		if snapshot.State.Exists() {
			w.resumePoint, w.resumeWork = snapshot.Version, plan.workDone
		}
	}
	if operation.Purpose == core.PurposeResult {
		request.OnRead, request.AddedDigests, request.ExpectedResult = nil, nil, &snapshot.Result.Digest
		w.resultRepair = &request
	}
	if plan.isSuccess && operation.ExitedProgram != nil {
		w.writeResultRecord(operation.ExitedProgram.Task, snapshot)
	}
	c.recordCopyEvent(umbrav1.JobEventKind_JOB_EVENT_KIND_COPY_VERIFIED, snapshot)
	result.Content = describeSnapshot(snapshot)
	return nil
}

// prepareResult completes the outcome of a program in result, if the operation captures its result. If the program has
// exited with status 0 but without one of its declared outputs, it returns those of the others that no version holds yet.
func (w *workspace) prepareResult(ctx context.Context, operation *core.Operation, result *core.Result) (partialOutputs []*umbrav1.Output, err error) {
	if w.hasFailureFiles && !operation.HasFailed { // An update has revoked the job's timeout.
		if err := os.RemoveAll(filepath.Join(w.job.ResultDirectory, driver.FailureDirectoryName)); err != nil {
			return nil, err
		}
		w.hasFailureFiles = false
	}
	if succeeding, isSucceeding := w.instance.(driver.Succeeding); isSucceeding && operation.Purpose == core.PurposeResult && !operation.HasFailed {
		succeeding.MarkSuccess()
	}
	cooperating, isCooperating := w.instance.(driver.Cooperating)
	if !isCooperating || operation.Purpose != core.PurposeResult {
		return nil, nil
	}
	if !operation.HasFailed {
		declared, err := cooperating.StageDeclaredOutputs(ctx)
		if err == nil || driver.IsExhaustion(err) || ctx.Err() != nil {
			return nil, err
		}
		result.Failure = "commit outputs: " + err.Error()
		partialOutputs = slices.DeleteFunc(declared, func(output *umbrav1.Output) bool { return w.capturedOutputs.HasFile(output.Name) })
	}
	if keeping, isKeeping := w.instance.(driver.FailureKeeping); isKeeping {
		keeping.KeepFailureFiles(ctx)
		w.hasFailureFiles = true
	}
	result.SuspectedCellFault, err = w.findSpaceShortage()
	return partialOutputs, err
}

// describeExit returns what the label of a result says of exit, which is nil for any other version.
func describeExit(exit *ledgerpb.StoredExit, result *core.Result) *ledgerpb.StoredExit {
	if exit == nil {
		return nil
	}
	stored := ledger.CopyMessage(exit)
	stored.Failure, stored.SuspectsCell = cmp.Or(exit.Failure, core.SanitizeMessage(result.Failure)), result.SuspectedCellFault != ""
	return stored
}

// needsPrecapture reports whether the operation pauses a program that could otherwise run, to capture its state.
func needsPrecapture(operation *core.Operation) bool {
	spec := operation.Task.Spec
	return operation.Purpose >= core.PurposePeriodic && spec.Exec != nil && ledger.GetPresentMode(operation.Task) != umbrav1.CheckpointMode_CHECKPOINT_MODE_EXPLICIT
}

func computeMaxCaptureBytes(spec *ledgerpb.Spec) int64 {
	if spec.Exec == nil {
		return 0
	}
	return maxInflation*ledger.GetCheckpointBytes(spec) + maxResultBytes
}

// describeImage returns the image in the state tree that request captures or repeats. It is nil except in process mode.
func (w *workspace) describeImage(ctx context.Context, operation *core.Operation, request checkpoint.CaptureRequest) *ledgerpb.Image {
	if !ledger.HasProcessLayout(w.job.Task.Spec) {
		return nil
	}
	var image *ledgerpb.Image
	var failure string
	imaging, isImaging := w.instance.(driver.Imaging)
	if isImaging {
		image, failure = imaging.DescribeImage()
	}
	if request.RepeatStateOf != nil {
		snapshot, _ := w.cell.store.GetSnapshot(request.Object, *request.RepeatStateOf) // The capture fails without it, unless it is the empty tree.
		image = describeSnapshot(snapshot).Image
	} else if image != nil {
		failure = w.findTargetRefusal(ctx, operation, imaging)
	}
	return &ledgerpb.Image{EngineId: image.GetEngineId(), IsOptional: image.GetIsOptional(), Failure: core.SanitizeMessage(failure)}
}
