package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

const (
	defaultRunWatts    = 100
	defaultRunDuration = 10 * time.Minute
	// defaultRunSlack is the default deadline, less the duration.
	defaultRunSlack     = 24 * time.Hour
	cancellationTimeout = 15 * time.Second
	// runOutageTimeout is for how long the command waits for a cluster that does not answer, once its task exists.
	runOutageTimeout = 2 * time.Minute
)

func newRunCommand() *cobra.Command {
	command := addTenantFlag(newClientGroup("run [FILE] [flags] -- COMMAND...", "Run a command on the fleet as if it were local",
		"  umbra run -- uname -a\n  umbra run --upload names.txt --output sorted.txt -- sort -o sorted.txt /umbra/inputs/names.txt"))
	command.Long = `Submit one task, print its logs as they arrive, download its outputs to the present directory,
and exit with its exit status. SIGINT, SIGTERM, SIGHUP and a closed pipe cancel the task.

Flags override a task file, which overrides the defaults of 'umbra tenant defaults'. Without any of them, a task
has 100W besides the draw of its devices, for 10m, with a day to spare before the deadline.`
	var hasDefaultPower bool
	var defaults *umbrav1.RunDefaults
	readTasks := addTaskSourceFlags(command, func(task *taskfile.Task) {
		hasDefaultPower = task.Spec.PowerWatts == 0
		setRunDefaults(task, defaults)
	})
	uploadPaths := command.Flags().StringArray("upload", nil, "local `file` that the job finds under the same relative path in /umbra/inputs")
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		response, err := cluster.Tenants.GetRunDefaults(command.Context(), &umbrav1.GetRunDefaultsRequest{Tenant: cluster.tenant})
		if err != nil {
			return fmt.Errorf("read the defaults of tenant %q: %w", cluster.tenant, err)
		}
		defaults = response.Defaults
		requests, err := readTasks(arguments)
		if err != nil {
			return err
		}
		if len(requests) != 1 || requests[0].Spec.GetExec() == nil {
			return newUsageError("expected exactly one task, with a command; use 'umbra task submit' for others")
		}
		request := requests[0]
		if err := checkOutputDirectories(request.Spec.OutputPaths); err != nil {
			return err
		}
		if hasDefaultPower {
			if err := addDevicePower(command.Context(), cluster, request.Spec); err != nil {
				return err
			}
		}
		for _, path := range *uploadPaths {
			name, err := uploadByContent(command.Context(), cluster, path)
			if err != nil {
				return fmt.Errorf("--upload %s: %w", path, err)
			}
			request.Spec.Inputs = append(request.Spec.Inputs, &umbrav1.Input{Artifact: name, Path: filepath.ToSlash(path)})
		}
		return runTask(command, cluster, request)
	})
	return command
}

// runTask is followNewTask, and cancels the task after a signal or a write to a closed pipe. No other failure does, since the job is healthy.
func runTask(command *cobra.Command, cluster *connection, request *taskfile.Task) error {
	// With a handler, a write to a closed pipe fails instead of ending the process. The signal itself means nothing, since a closed socket raises it too.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, interrupt := context.WithCancel(command.Context())
	defer interrupt()
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		var stop context.CancelFunc
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	task, err := submitDespiteInterrupt(ctx, command, cluster, request)
	if err == nil && ctx.Err() == nil {
		result := make(chan error, 1)
		go func() { result <- followNewTask(command, cluster, request, task, interrupt) }() // A write to a full pipe cannot be cancelled.
		select {
		case err = <-result:
			if err == nil {
				return nil
			}
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		cancelAbandonedTask(command, cluster, request.RequestID)
		return ctx.Err()
	}
	return err
}

// submitDespiteInterrupt awaits the answer for up to cancellationTimeout after the end of ctx, since a cancellation could overtake
// an abandoned submission. It leaves ctx as the context of command.
func submitDespiteInterrupt(ctx context.Context, command *cobra.Command, cluster *connection, request *taskfile.Task) (*umbrav1.Task, error) {
	submitContext, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cancellationTimeout, abandon) })()
	command.SetContext(submitContext)
	defer command.SetContext(ctx)
	requests := []*taskfile.Task{request}
	tasks, err := submitTasks(command, cluster, requests)
	if err == nil {
		return tasks[0], nil
	}
	if ctx.Err() != nil {
		fmt.Fprintf(command.ErrOrStderr(), "umbra: task %q may yet be submitted: %s\n", request.RequestID, describeError(err))
	}
	return nil, markUnsafeRetry(requests, err)
}

// checkOutputDirectories fails if downloadAsNewFiles would refuse the directory of one of patterns, as it does a symlink that leaves the present directory.
func checkOutputDirectories(patterns []string) error {
	if len(patterns) == 0 {
		return nil
	}
	root, err := os.OpenRoot(".")
	if err != nil {
		return err
	}
	defer root.Close()
	for _, pattern := range patterns {
		directory := filepath.Dir(pattern)
		if info, err := os.Stat(pattern); err == nil && info.IsDir() { // A symlink to a file is replaced.
			directory = pattern
		}
		if _, err := root.Stat(directory); filepath.IsLocal(pattern) && err != nil && !errors.Is(err, os.ErrNotExist) {
			return newUsageError("--output %s cannot be downloaded: %v; a symlink on its path must be relative, and stay inside the present directory", pattern, err)
		}
	}
	return nil
}

// downloadAsNewFiles writes a task's outputs to the present directory. A file that already has the right
// content gets a new modification time too, since Make would otherwise run its recipe again.
func downloadAsNewFiles(ctx context.Context, cluster *connection, requestID string) error {
	outputs, err := cluster.ListOutputsWithDirectories(ctx, cluster.tenant, requestID)
	if err != nil || len(outputs) == 0 {
		return err
	}
	if err := cluster.DownloadOutputs(ctx, cluster.tenant, requestID, outputs, ".", nil); err != nil {
		return err
	}
	now := time.Now()
	for _, output := range outputs {
		if err := os.Chtimes(output.Name, now, now); err != nil {
			return err
		}
	}
	return nil
}

func setRunDefaults(task *taskfile.Task, defaults *umbrav1.RunDefaults) {
	task.Spec.PowerWatts = cmp.Or(task.Spec.PowerWatts, defaults.GetPowerWatts(), defaultRunWatts)
	defaultDuration := defaults.GetDuration()
	if limit := task.Spec.MaxDuration; limit != nil && (defaultDuration == nil || limit.AsDuration() < defaultDuration.AsDuration()) {
		defaultDuration = limit
	}
	task.Spec.Duration = cmp.Or(task.Spec.Duration, defaultDuration, durationpb.New(defaultRunDuration))
	task.Spec.MemoryBytes = cmp.Or(task.Spec.MemoryBytes, defaults.GetMemoryBytes())
	task.Spec.StateBytes = cmp.Or(task.Spec.StateBytes, defaults.GetStateBytes())
	task.Spec.Image = cmp.Or(task.Spec.Image, defaults.GetImage())
	task.SetDefaultDeadline(task.Spec.Duration.AsDuration() + defaultRunSlack)
}

// addDevicePower raises the power of spec by what its devices draw on the cells where that is highest.
func addDevicePower(ctx context.Context, cluster *connection, spec *umbrav1.TaskSpec) error {
	if len(spec.Resources) == 0 {
		return nil
	}
	var deviceWatts float64
	for platform, err := range cluster.ListPlatforms(ctx) {
		if err != nil {
			return err
		}
		for _, class := range platform.CellClasses {
			deviceWatts = max(deviceWatts, class.Devices.GetPowerWatts()*math.Ceil(spec.Resources[class.Devices.GetKind()]))
		}
	}
	spec.PowerWatts += deviceWatts
	return nil
}

// uploadByContent stores a file under a name that follows from its content, so that it is sent only once.
func uploadByContent(ctx context.Context, cluster *connection, path string) (name string, err error) {
	if !filepath.IsLocal(path) {
		return "", newUsageError("expected a relative path inside the present directory")
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	sizeBytes, err := io.Copy(digest, file)
	if err != nil {
		return "", err
	}
	name = fmt.Sprintf("sha256-%x", digest.Sum(nil))
	_, err = cluster.UploadArtifact(ctx, cluster.tenant, name, file, sizeBytes, nil)
	return name, err
}

// followNewTask prints the logs of task, the answer to request, and downloads its outputs. It calls interrupt if it cannot print because a pipe is closed.
func followNewTask(command *cobra.Command, cluster *connection, request *taskfile.Task, task *umbrav1.Task, interrupt func()) (err error) {
	requests := []*taskfile.Task{request}
	if task.State == umbrav1.TaskState_TASK_STATE_REJECTED {
		return newRunError(task)
	}
	follower := *cluster
	if follower.Client, err = client.New(cluster.config, client.Options{Token: cluster.token, RetryTimeout: runOutageTimeout}); err != nil {
		return err
	}
	defer follower.Close()
	ctx, droppedBytes := command.Context(), int64(0)
	err = follower.ReadLogs(ctx, cluster.tenant, request.RequestID, true, func(piece *umbrav1.ReadLogsResponse) error {
		// droppedBytes counts the standard output that the cell discarded before it was read.
		if piece.Stream == umbrav1.LogStream_LOG_STREAM_STDOUT {
			droppedBytes += piece.DroppedBytes
		}
		err := printLogPiece(command, piece)
		if errors.Is(err, syscall.EPIPE) {
			interrupt()
		}
		return err
	})
	if err == nil {
		task, err = follower.Wait(ctx, cluster.tenant, request.RequestID, nil)
	}
	switch {
	case err != nil:
		return markUnsafeRetry(requests, fmt.Errorf("task %q was not cancelled, and 'umbra task logs --follow' follows it again: %w", request.RequestID, err))
	case task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED:
		return newRunError(task)
	}
	if err := downloadAsNewFiles(ctx, &follower, task.RequestId); err != nil || droppedBytes == 0 {
		return markUnsafeRetry(requests, err)
	}
	return fmt.Errorf("task %q succeeded, but %d bytes of its standard output are missing; write large results to an --output file", task.RequestId, droppedBytes)
}

func cancelAbandonedTask(command *cobra.Command, cluster *connection, requestID string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), cancellationTimeout)
	defer cancel()
	_, err := cluster.Tasks.CancelTask(ctx, &umbrav1.CancelTaskRequest{Tenant: cluster.tenant, RequestId: requestID})
	if err != nil && status.Code(err) != codes.NotFound {
		fmt.Fprintf(command.ErrOrStderr(), "umbra: task %q could not be cancelled: %s\n", requestID, describeError(err))
	}
}

// newRunError has the exit status of the job, or exitTaskFailed if the task has ended without one.
func newRunError(task *umbrav1.Task) error {
	message := fmt.Sprintf("task %q is %s", task.RequestId, formatEnum(task.State))
	switch task.State {
	case umbrav1.TaskState_TASK_STATE_REJECTED:
		message += ": " + task.Decision.GetReason().GetMessage()
	case umbrav1.TaskState_TASK_STATE_FAILED:
		message += ": " + cmp.Or(task.Failure, fmt.Sprint("exit status ", task.GetExitCode()))
		if code := task.GetExitCode(); 0 < code && code < 256 {
			return jobExitError{exitError{errors.New(message), int(code)}}
		}
	}
	return exitError{errors.New(message), exitTaskFailed}
}
