package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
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
		cancelled, err := callConcurrently(len(selected), func(i int) (*umbrav1.Task, error) {
			response, err := cluster.Tasks.CancelTask(command.Context(), &umbrav1.CancelTaskRequest{Tenant: cluster.tenant, RequestId: selected[i].RequestId})
			return response.GetTask(), addTaskID("cancel", selected[i].RequestId, err)
		})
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
