package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

func newTaskSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit [FILE...] [flags] [-- COMMAND...]",
		Short: "Submit tasks and print their decisions",
		Long: "Submit tasks and print their decisions.\n\n" + taskSourceHelp + `

Submitting a task with an ID again returns the existing task, so an interrupted submission
can be repeated. A relative deadline counts from the first submission: a repeated one
does not change it, and says so.`,
		Example: `  umbra task submit --id hello --power 120W --duration 10s --deadline 1h --wait -- echo hello
  umbra task submit --power 300W --min-power 100W --duration 90m --deadline 6h --state 20MB --synthetic
  umbra task submit tiles.yaml --label campaign=arctic
  umbra task submit --id tile --array 200 --power 50W --duration 1m --deadline 6h -- sh -c 'echo $UMBRA_ARRAY_INDEX'`,
	}
	readTasks := addTaskSourceFlags(command)
	shouldWait := command.Flags().Bool("wait", false, "wait until the tasks finish, and exit with 3 unless all succeed")
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		requests, err := readTasks(arguments)
		if err != nil {
			return err
		}
		tasks, submitError := submitTasks(command, cluster, requests)
		if *shouldWait && submitError == nil {
			latest, err := waitForTasks(command, cluster, tasks)
			for index, task := range latest {
				tasks[index] = cmp.Or(task, tasks[index])
			}
			if err != nil {
				return errors.Join(printTasks(command, tasks), markUnsafeRetry(requests, err))
			}
		}
		return errors.Join(printTasks(command, tasks), markUnsafeRetry(requests, submitError), checkNoneFailed(tasks))
	})
	return command
}

// markUnsafeRetry replaces the exit code that invites a retry, if that would submit a task again under another ID.
func markUnsafeRetry(requests []*taskfile.Task, err error) error {
	index := slices.IndexFunc(requests, (*taskfile.Task).HasGeneratedID)
	if err == nil || index < 0 || classifyError(err) != exitUnavailable {
		return err
	}
	const format = "%w\nrepeating the command would submit each task without an id again, although %q may exist"
	return exitError{fmt.Errorf(format, err, requests[index].RequestID), exitFailure}
}

// removeMutualDependencies removes the dependencies of requests on each other, since a plan submits none of them.
func removeMutualDependencies(requests []*taskfile.Task) {
	isPlanned := map[string]bool{}
	for _, request := range requests {
		isPlanned[request.RequestID] = true
	}
	for _, request := range requests {
		spec := proto.CloneOf(request.Spec)
		spec.DependsOn = slices.DeleteFunc(spec.DependsOn, func(requestID string) bool { return isPlanned[requestID] })
		spec.Inputs = slices.DeleteFunc(spec.Inputs, func(input *umbrav1.Input) bool { return input.Task != "" && isPlanned[input.Task] })
		if len(spec.DependsOn) == 0 && !slices.ContainsFunc(spec.Inputs, func(input *umbrav1.Input) bool { return input.Task != "" }) {
			spec.MinSucceededFraction = nil
		}
		request.Spec = spec
	}
}

func newTaskPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "plan [FILE...] [flags] [-- COMMAND...]",
		Short:   "Show the decision that a task would get now, and submit nothing",
		Long:    "Show the decision that each task would get now, on its own, and submit nothing.\n\n" + taskSourceHelp,
		Example: "  umbra task plan --power 1.5kW --duration 2h --deadline 3h --synthetic",
	}
	readTasks := addTaskSourceFlags(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		requests, err := readTasks(arguments)
		if err != nil {
			return err
		}
		removeMutualDependencies(requests)
		responses, err := callConcurrently(len(requests), func(index int) (*umbrav1.PlanTaskResponse, error) {
			response, err := cluster.Tasks.PlanTask(command.Context(), &umbrav1.PlanTaskRequest{Tenant: cluster.tenant, Spec: requests[index].Spec})
			if err != nil {
				return nil, addOrigin(requests[index], err)
			}
			return response, nil
		})
		if err != nil {
			return err
		}
		rejectedCount := 0
		for index, response := range responses {
			request := requests[index]
			if response.Decision.GetOutcome() == umbrav1.Outcome_OUTCOME_REJECTED {
				rejectedCount++
			}
			err = printResult(command, response, func(rows *table) {
				if index > 0 {
					rows.addRow()
				}
				rows.addField("Source", request.Origin)
				rows.addField("Request", describeRequest(request.Spec))
				addDecisionFields(rows, response.Decision, time.Now())
				addReservation(rows, response.Reservation)
			})
			if err != nil {
				return err
			}
		}
		if rejectedCount > 0 {
			return exitError{fmt.Errorf("%s would be rejected", formatCount(rejectedCount, "task")), exitTaskFailed}
		}
		return nil
	})
	return command
}

// submitTasks returns the tasks that the cluster acknowledged, and an error about the others.
func submitTasks(command *cobra.Command, cluster *connection, tasks []*taskfile.Task) ([]*umbrav1.Task, error) {
	ctx := command.Context()
	endLocks, err := lockArrays(ctx, cluster, tasks)
	if err != nil {
		return nil, err
	}
	defer endLocks(true)
	tasks, arrayErr := omitConflictingArrays(ctx, cluster, tasks)
	requests := make([]*umbrav1.SubmitTaskRequest, len(tasks))
	for i, task := range tasks {
		requests[i] = &umbrav1.SubmitTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestID, Spec: task.Spec}
	}
	results, err := cluster.SubmitMany(ctx, requests)
	// Any other error is also in the results that it affects.
	if status.Code(err) == codes.InvalidArgument && !slices.ContainsFunc(results, func(result client.SubmitResult) bool { return result.Err == nil }) {
		return nil, errors.Join(arrayErr, err)
	}
	retrySpecs := make([]*umbrav1.TaskSpec, len(tasks))
	defer reportUnchangedTimes(command.ErrOrStderr(), tasks, retrySpecs)
	submitted, err := callConcurrently(len(tasks), func(i int) (*umbrav1.Task, error) {
		result := results[i]
		if status.Code(result.Err) == codes.AlreadyExists && tasks[i].HasRelativeTimes() {
			result, retrySpecs[i] = resubmitTask(ctx, cluster, tasks[i])
		}
		if result.Err != nil {
			return nil, addOrigin(tasks[i], fmt.Errorf("submit %q: %w", tasks[i].RequestID, result.Err))
		}
		return addSpec(ctx, cluster, result.Task, tasks[i].Spec)
	})
	return submitted, errors.Join(arrayErr, err)
}

// redactedValue is what a server returns for the value of a secret.
const redactedValue = "[redacted]"

// addSpec completes a task from a batch, whose results omit the spec, as GetTask would return it.
func addSpec(ctx context.Context, cluster *connection, task *umbrav1.Task, submitted *umbrav1.TaskSpec) (*umbrav1.Task, error) {
	if task.Spec != nil {
		return task, nil
	}
	if task.Decision.GetVersion() > 1 {
		// An update or a requeue may have changed it.
		response, err := cluster.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestId})
		return response.GetTask(), addTaskID("read", task.RequestId, err)
	}
	task.Spec = proto.CloneOf(submitted)
	secrets := task.Spec.GetExec().GetSecrets()
	for name := range secrets {
		secrets[name] = redactedValue
	}
	return task, nil
}

// resubmitTask repeats a submission with the absolute times of the first one. The
// server compares the rest. It also returns the spec that the server took, or nil.
func resubmitTask(ctx context.Context, cluster *connection, task *taskfile.Task) (client.SubmitResult, *umbrav1.TaskSpec) {
	existing, err := cluster.Tasks.GetTask(ctx, &umbrav1.GetTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestID})
	if err != nil {
		return client.SubmitResult{Err: err}, nil
	}
	spec := task.GetRetrySpec(existing.Task.Spec)
	response, err := cluster.Tasks.SubmitTask(ctx, &umbrav1.SubmitTaskRequest{Tenant: cluster.tenant, RequestId: task.RequestID, Spec: spec})
	if err != nil {
		return client.SubmitResult{Err: err}, nil
	}
	return client.SubmitResult{Task: response.Task}, spec
}

// reportUnchangedTimes names the times in which the tasks that have a retry spec differ from their requests.
func reportUnchangedTimes(output io.Writer, tasks []*taskfile.Task, retrySpecs []*umbrav1.TaskSpec) {
	const maxNamedTasks = 5
	repeatedCount := 0
	for index, kept := range retrySpecs {
		if kept == nil {
			continue
		}
		repeatedCount++
		if repeatedCount > maxNamedTasks {
			continue
		}
		task := tasks[index]
		if !proto.Equal(kept.Deadline, task.Spec.Deadline) {
			fmt.Fprintf(output, "Task %q already exists. Its deadline was not changed, and remains %s.\n", task.RequestID, formatTime(kept.Deadline))
		}
		if !proto.Equal(kept.EarliestStart, task.Spec.EarliestStart) {
			fmt.Fprintf(output, "Task %q already exists. Its earliest start was not changed, and remains %s.\n", task.RequestID, formatTime(kept.EarliestStart))
		}
	}
	if repeatedCount > maxNamedTasks {
		fmt.Fprintf(output, "The deadline and the earliest start were not changed for %s either.\n", formatCount(repeatedCount-maxNamedTasks, "other existing task"))
	}
}
