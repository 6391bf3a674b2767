package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

func newTaskCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "cancel {ID... | --group NAME | --label KEY=VALUE}",
		Short:             "Cancel tasks by ID, or a tenant's unfinished tasks that match a filter",
		Example:           "  umbra task cancel mosaic-17\n  umbra task cancel --group arctic\n  umbra task cancel --label campaign=arctic --state pending",
		ValidArgsFunction: completeRequestIDs,
	}
	filter := addFilterFlags(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		if len(arguments) == 0 {
			if isDone, err := cancelMatchingTasks(command, cluster, filter); isDone || err != nil {
				return err
			}
		}
		selected, err := selectTasks(command, cluster, arguments, filter)
		if err != nil {
			return err
		}
		selected = slices.DeleteFunc(selected, func(task *umbrav1.Task) bool { return client.IsFinished(task.State) })
		cancelled, err := cancelInOrder(command.Context(), cluster.Tasks, selected)
		return errors.Join(printTaskTable(command, cancelled), err)
	})
	return command
}

func newTaskApprovalCommand(name, summary string, isApproved bool) *cobra.Command {
	return &cobra.Command{
		Use: name + " ID...", Short: summary, Args: cobra.MinimumNArgs(1), ValidArgsFunction: completeRequestIDs,
		Example: "  umbra task list --outcome needs_approval\n  umbra task " + name + " --tenant korin-survey mosaic-17",
		RunE: runConnected(connectAsApprover, func(command *cobra.Command, cluster *connection, arguments []string) error {
			tasks, err := callConcurrently(len(arguments), func(i int) (*umbrav1.Task, error) {
				response, err := cluster.Tasks.ApproveTask(command.Context(),
					&umbrav1.ApproveTaskRequest{Tenant: cluster.tenant, RequestId: arguments[i], Approved: isApproved})
				return response.GetTask(), addTaskID(name, arguments[i], err)
			})
			return errors.Join(printTaskTable(command, tasks), err)
		}),
	}
}

// connectAsApprover is connectAsOperator with the same default tenant as connectAsTenant.
func connectAsApprover(command *cobra.Command) (*connection, error) {
	cluster, err := connectAsOperator(command)
	if err == nil && cluster.tenant == "" {
		cluster.tenant = selectDefaultTenant(cluster.config)
	}
	return cluster, err
}

func addTaskID(action, requestID string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %q: %w", action, requestID, err)
}

// maxListedCancellations is the number of cancelled tasks above which text output has only their count.
const maxListedCancellations = 100

// cancelMatchingTasks cancels in one call, after which none of the tasks starts. It returns
// false if the filter depends on the tasks' state, or a server lacks the call.
func cancelMatchingTasks(command *cobra.Command, cluster *connection, flags *filterFlags) (isDone bool, err error) {
	filter, err := flags.newFilter(cluster.tenant, nil)
	if err != nil || flags.isEmpty() || len(filter.States)+len(filter.Outcomes) > 0 || filter.Cell != "" {
		return false, err
	}
	response, err := cluster.Tasks.CancelTasks(command.Context(), &umbrav1.CancelTasksRequest{
		Tenant: filter.Tenant, Group: filter.Group, Labels: filter.Labels, RequestIdPrefix: filter.RequestIdPrefix,
	})
	switch code := status.Code(err); {
	case code == codes.Unimplemented || code == codes.FailedPrecondition:
		return false, nil
	case err != nil:
		return true, err
	case response.CancelledCount == 0:
		for _, err := range cluster.ListTasks(command.Context(), filter) {
			return true, err
		}
		return true, errNoMatch
	case response.CancelledCount > maxListedCancellations && !isJSONRequested(command):
		_, err = fmt.Fprintf(command.OutOrStdout(), "Cancelled %s.\n", formatCount(int(response.CancelledCount), "task"))
		return true, err
	}
	filter.States = []umbrav1.TaskState{umbrav1.TaskState_TASK_STATE_CANCELLED}
	tasks, err := collectTasks(command.Context(), cluster, filter)
	tasks = slices.DeleteFunc(tasks, func(task *umbrav1.Task) bool { return task.FinishedAt.AsTime().Before(response.StartedAt.AsTime()) })
	return true, errors.Join(printTaskTable(command, tasks), err)
}

// addChangeFlags adds the flags of the fields that a task may change. The returned function reads their values.
func addChangeFlags(command *cobra.Command, canResize bool) (getChanges func() *umbrav1.TaskChanges) {
	changed := taskfile.NewTask(time.Now())
	usages := map[string]string{
		"deadline":     "new `time` by which the job must finish: 6h from now, or 2027-01-07T18:00:00Z",
		"priority":     "new `class`: critical, standard or batch",
		"max-duration": "new `duration` after which the job fails",
	}
	if canResize {
		usages["power"], usages["memory"], usages["state"] = "new `power` that the job draws", "new `size` of the job's memory", "new `size` of the job's state directory"
	}
	for _, field := range taskfile.Fields() {
		if usage, isChangeable := usages[field.Name]; isChangeable {
			// The filter has the flag --state.
			command.Flags().Func(strings.Replace(field.Name, "state", "state-bytes", 1), usage, func(value string) error { return changed.Set(field, value) })
		}
	}
	completeFlag(command, "priority", listEnumNames[umbrav1.Priority]()...)
	return func() *umbrav1.TaskChanges {
		spec := changed.Spec
		return &umbrav1.TaskChanges{
			Deadline: spec.Deadline, Priority: spec.Priority, MaxDuration: spec.MaxDuration,
			PowerWatts: spec.PowerWatts, MemoryBytes: spec.MemoryBytes, StateBytes: spec.StateBytes,
		}
	}
}

func newTaskUpdateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "update {ID... | --group NAME | --label KEY=VALUE}",
		Short:             "Change the deadline, priority or time limit of unfinished tasks",
		Long:              "Change the deadline, priority or time limit of unfinished tasks. Each gets a new decision.\nA change that would get a task rejected is refused, and leaves the task as it was.",
		Example:           "  umbra task update mosaic-17 --deadline 12h\n  umbra task update --group arctic --priority batch",
		ValidArgsFunction: completeRequestIDs,
	}
	getChanges, filter := addChangeFlags(command, false), addFilterFlags(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		changes := getChanges()
		if changes.Deadline == nil && changes.Priority == 0 && changes.MaxDuration == nil {
			return newUsageError("expected --deadline, --priority or --max-duration")
		}
		selected, err := selectTasks(command, cluster, arguments, filter)
		if err != nil {
			return err
		}
		selected = slices.DeleteFunc(selected, func(task *umbrav1.Task) bool { return client.IsFinished(task.State) })
		updated, err := callConcurrently(len(selected), func(index int) (*umbrav1.Task, error) {
			requestID := selected[index].RequestId
			response, err := cluster.Tasks.UpdateTask(command.Context(), &umbrav1.UpdateTaskRequest{Tenant: cluster.tenant, RequestId: requestID, Changes: changes})
			return response.GetTask(), addTaskID("update", requestID, err)
		})
		return errors.Join(printTasks(command, updated), err)
	})
	return command
}

func newTaskRequeueCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "requeue {ID... | --group NAME | --label KEY=VALUE}",
		Short: "Continue failed or rejected tasks from their last checkpoints",
		Long: `Continue failed or rejected tasks from their last checkpoints. Each keeps its ID and its
committed outputs, and gets its attempts again. A task is requeued after the selected tasks
that it depends on, and not at all if one of those cannot be.`,
		Example:           "  umbra task requeue mosaic-17 --deadline 6h --memory 8GB\n  umbra task requeue --group arctic",
		ValidArgsFunction: completeRequestIDs,
	}
	getChanges, filter := addChangeFlags(command, true), addFilterFlags(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		selected, err := selectTasks(command, cluster, arguments, filter)
		if err != nil {
			return err
		}
		selected = slices.DeleteFunc(selected, func(task *umbrav1.Task) bool {
			return len(arguments) == 0 && task.State != umbrav1.TaskState_TASK_STATE_FAILED && task.State != umbrav1.TaskState_TASK_STATE_REJECTED
		})
		requeued, err := requeueInOrder(command.Context(), cluster.Tasks, selected, getChanges())
		return errors.Join(printTasks(command, requeued), err)
	})
	return command
}
