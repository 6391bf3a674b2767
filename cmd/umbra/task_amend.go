package main

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

// addChangeFlags adds the flags of the fields that a task may change. The returned function reads their values.
func addChangeFlags(command *cobra.Command) (getChanges func() *umbrav1.TaskChanges) {
	changed := taskfile.NewTask(time.Now())
	usages := map[string]string{
		"deadline":     "new `time` by which the job must finish: 6h from now, or 2027-01-07T18:00:00Z",
		"priority":     "new `class`: critical, standard or batch",
		"max-duration": "new `duration` after which the job fails",
	}
	for _, field := range taskfile.Fields() {
		if usage, isChangeable := usages[field.Name]; isChangeable {
			command.Flags().Func(field.Name, usage, func(value string) error { return changed.Set(field, value) })
		}
	}
	completeFlag(command, "priority", listEnumNames[umbrav1.Priority]()...)
	return func() *umbrav1.TaskChanges {
		return &umbrav1.TaskChanges{Deadline: changed.Spec.Deadline, Priority: changed.Spec.Priority, MaxDuration: changed.Spec.MaxDuration}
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
	getChanges, filter := addChangeFlags(command), addFilterFlags(command)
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
committed outputs, and gets its attempts again. A task is requeued after those that it depends on.`,
		Example:           "  umbra task requeue mosaic-17 --deadline 6h\n  umbra task requeue --group arctic",
		ValidArgsFunction: completeRequestIDs,
	}
	getChanges, filter := addChangeFlags(command), addFilterFlags(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		selected, err := selectTasks(command, cluster, arguments, filter)
		if err != nil {
			return err
		}
		selected = slices.DeleteFunc(selected, func(task *umbrav1.Task) bool {
			return len(arguments) == 0 && task.State != umbrav1.TaskState_TASK_STATE_FAILED && task.State != umbrav1.TaskState_TASK_STATE_REJECTED
		})
		var requeued []*umbrav1.Task
		// A task is refused while its dependency has not been requeued, so each pass that succeeds for some may enable others.
		for {
			passed, err := callConcurrently(len(selected), func(index int) (*umbrav1.Task, error) {
				requestID := selected[index].RequestId
				response, err := cluster.Tasks.RequeueTask(command.Context(), &umbrav1.RequeueTaskRequest{Tenant: cluster.tenant, RequestId: requestID, Changes: getChanges()})
				if err == nil {
					selected[index] = nil
				}
				return response.GetTask(), addTaskID("requeue", requestID, err)
			})
			requeued = append(requeued, passed...)
			if err == nil || len(passed) == 0 {
				return errors.Join(printTasks(command, requeued), err)
			}
			selected = slices.DeleteFunc(selected, func(task *umbrav1.Task) bool { return task == nil })
		}
	})
	return command
}
