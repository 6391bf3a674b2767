package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

const (
	defaultRunWatts    = 100
	defaultRunDuration = 10 * time.Minute
	// defaultRunSlack is the default deadline, less the duration.
	defaultRunSlack     = 24 * time.Hour
	cancellationTimeout = 15 * time.Second
)

func newRunCommand() *cobra.Command {
	command := addTenantFlag(newClientGroup("run [FILE] [flags] -- COMMAND...", "Run a command on the fleet as if it were local",
		"  umbra run -- uname -a\n  umbra run --upload names.txt --output sorted.txt -- sort -o sorted.txt /umbra/inputs/names.txt"))
	command.Long = `Submit one task, print its logs as they arrive, download its outputs to the present directory,
and exit with its exit status. SIGINT and SIGTERM cancel the task.

The defaults are 100W for 10m, with a day to spare before the deadline. A task file replaces them, and flags override that.`
	readTasks := addTaskSourceFlags(command, setRunDefaults)
	uploadPaths := command.Flags().StringArray("upload", nil, "local `file` that the job finds under the same relative path in /umbra/inputs")
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		requests, err := readTasks(arguments)
		if err != nil {
			return err
		}
		if len(requests) != 1 || requests[0].Spec.GetExec() == nil {
			return newUsageError("expected exactly one task, with a command; use 'umbra task submit' for others")
		}
		request := requests[0]
		for _, path := range *uploadPaths {
			name, err := uploadByContent(command.Context(), cluster, path)
			if err != nil {
				return fmt.Errorf("--upload %s: %w", path, err)
			}
			request.Spec.Inputs = append(request.Spec.Inputs, &umbrav1.Input{Artifact: name, Path: filepath.ToSlash(path)})
		}
		task, err := followNewTask(command, cluster, request)
		if err != nil {
			// The task of a refused submission belongs to another command.
			if code := status.Code(err); code != codes.AlreadyExists && code != codes.InvalidArgument {
				cancelAbandonedTask(command, cluster, request.RequestID)
			}
			return err
		}
		if task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED {
			return newRunError(task)
		}
		outputs, err := cluster.ListOutputsWithDirectories(command.Context(), cluster.tenant, task.RequestId)
		if err != nil || len(outputs) == 0 {
			return err
		}
		return cluster.DownloadOutputs(command.Context(), cluster.tenant, task.RequestId, outputs, ".", nil)
	})
	return command
}

func setRunDefaults(task *taskfile.Task) {
	task.Spec.PowerWatts = cmp.Or(task.Spec.PowerWatts, defaultRunWatts)
	task.Spec.Duration = cmp.Or(task.Spec.Duration, task.Spec.MaxDuration, durationpb.New(defaultRunDuration))
	task.SetDefaultDeadline(task.Spec.Duration.AsDuration() + defaultRunSlack)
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

// followNewTask submits request, prints its logs, and returns the finished task.
func followNewTask(command *cobra.Command, cluster *connection, request *taskfile.Task) (*umbrav1.Task, error) {
	tasks, err := submitTasks(command, cluster, []*taskfile.Task{request})
	if err != nil {
		return nil, err
	}
	if tasks[0].State == umbrav1.TaskState_TASK_STATE_REJECTED {
		return tasks[0], nil
	}
	printPiece := func(piece *umbrav1.ReadLogsResponse) error { return printLogPiece(command, piece) }
	if err := cluster.ReadLogs(command.Context(), cluster.tenant, request.RequestID, true, printPiece); err != nil {
		return nil, err
	}
	return cluster.Wait(command.Context(), cluster.tenant, request.RequestID, nil)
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
			return exitError{errors.New(message), int(code)}
		}
	}
	return exitError{errors.New(message), exitTaskFailed}
}
