package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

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
