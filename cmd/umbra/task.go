package main

import (
	"slices"
	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func newTaskCommand() *cobra.Command {
	return addTenantFlag(newClientGroup("task", "Submit, inspect, cancel and approve tasks",
		"  umbra task submit --id hello --power 120W --duration 10s --deadline 1h --wait -- echo hello\n  umbra task get hello",
		newTaskSubmitCommand(), newTaskPlanCommand(), newTaskGetCommand(), newTaskExplainCommand(), newTaskHistoryCommand(),
		newTaskListCommand(), newTaskWatchCommand(), newTaskWaitCommand(), newTaskCancelCommand(),
		newTaskUpdateCommand(), newTaskRequeueCommand(), newTaskLogsCommand(), newTaskOutputsCommand(),
		newTaskApprovalCommand("approve", "Approve tasks, which are then decided afresh", true),
		newTaskApprovalCommand("deny", "Deny tasks that need approval", false)))
}

func newTaskGetCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "get ID",
		Short:             "Show a task's state, decision, checkpoint and usage",
		Example:           "  umbra task get mosaic-17",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeRequestIDs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Tasks.GetTask(command.Context(), &umbrav1.GetTaskRequest{Tenant: cluster.tenant, RequestId: arguments[0]})
			return printResponse(command, response.GetTask(), err, func(rows *table) {
				addTaskDetails(rows, response.Task, time.Now())
				addContactWarning(command.Context(), cluster, rows, response.Task)
			})
		}),
	}
}

func newTaskExplainCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "explain ID",
		Short:             "Show what a task waits for now, when it should run, and what would fit sooner",
		Example:           "  umbra task explain mosaic-17",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeRequestIDs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Tasks.ExplainTask(command.Context(), &umbrav1.ExplainTaskRequest{Tenant: cluster.tenant, RequestId: arguments[0]})
			return printResponse(command, response, err, func(rows *table) {
				task, outlook := response.Task, response.Outlook
				now := time.Now()
				if outlook == nil {
					outlook = task.Decision
				}
				rows.addField("Task", task.RequestId)
				rows.addField("State", formatState(task))
				addDecisionFields(rows, outlook, now)
				rows.addField("Deadline", formatTimeFrom(task.Spec.GetDeadline(), now))
				rows.addField("Checkpoint", describeCheckpoint(task, now))
				addReservation(rows, slices.Concat(task.Reservation, task.Lease))
			})
		}),
	}
}

func newTaskHistoryCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "history ID",
		Short:             "List a task's decisions, oldest first",
		Example:           "  umbra task history mosaic-17",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeRequestIDs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Tasks.ListDecisions(command.Context(), &umbrav1.ListDecisionsRequest{Tenant: cluster.tenant, RequestId: arguments[0]})
			return printResponse(command, response, err, func(rows *table) {
				rows.addRow("VERSION", "DECIDED", "OUTCOME", "CELL", "START", "CODE", "REASON")
				for _, decision := range response.Decisions {
					rows.addRow(decision.Version, formatTime(decision.DecidedAt), formatEnum(decision.Outcome), decision.Cell,
						formatTime(decision.Window.GetStart()), formatEnum(decision.Reason.GetCode()), decision.Reason.GetMessage())
				}
			})
		}),
	}
}
