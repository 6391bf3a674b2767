package main

import (
	"errors"
	"fmt"

	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newTaskListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List tasks; an operator sees every tenant's unless --tenant is given",
		Example: `  umbra task list --state running --label campaign=arctic
  umbra task list --csv > usage.csv`,
		Args: cobra.NoArgs,
	}
	flags := addFilterFlags(command)
	limit := command.Flags().Uint("limit", 0, "print at most this many tasks (default: all)")
	isCSV := command.Flags().Bool("csv", false, "print CSV with each task's usage, safe to open in a spreadsheet")
	command.PreRunE = refuseCSVWithJSON
	command.RunE = runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
		filter, err := flags.newFilter(cluster.tenant, nil)
		if err != nil {
			return err
		}
		tasks := func(yield func(*umbrav1.Task, error) bool) {
			count := uint(0)
			for task, err := range cluster.ListTasks(command.Context(), filter) {
				count++
				if !yield(task, err) || count == *limit {
					return
				}
			}
		}
		if *isCSV {
			return printCSV(command.OutOrStdout(), tasks, taskCSVHeaders, formatTaskCSV)
		}
		return printList(command, tasks, taskHeaders, formatTaskRow)
	})
	return command
}

var taskHeaders = []any{"TENANT", "ID", "STATE", "CELL", "POWER", "DEADLINE", "CHECKPOINT", "DECISION", "REASON"}

func formatTaskRow(task *umbrav1.Task) []any {
	now := time.Now()
	return []any{
		task.Tenant, task.RequestId, formatState(task), task.Cell, units.FormatWatts(task.Spec.GetPowerWatts()),
		formatDistance(task.Spec.GetDeadline(), now), formatDistance(task.Checkpoint.GetCommittedAt(), now),
		formatEnum(task.Decision.GetOutcome()), formatEnum(task.Decision.GetReason().GetCode()),
	}
}

var taskCSVHeaders = []any{
	"tenant", "request_id", "state", "outcome", "reason_code", "labels", "submitted_at", "started_at", "finished_at",
	"power_watts", "duration_seconds", "energy_watt_hours", "checkpoint_bytes", "transferred_bytes", "move_count", "exit_code", "measured_energy_watt_hours",
}

func formatTaskCSV(task *umbrav1.Task) []any {
	exitCode := any("")
	if task.ExitCode != nil {
		exitCode = *task.ExitCode
	}
	return []any{
		task.Tenant, task.RequestId, formatEnum(task.State), formatEnum(task.Decision.GetOutcome()), formatEnum(task.Decision.GetReason().GetCode()),
		formatLabels(task.Spec.GetLabels()), formatTime(task.SubmittedAt), formatTime(task.StartedAt), formatTime(task.FinishedAt),
		task.Spec.GetPowerWatts(), task.Spec.GetDuration().AsDuration().Seconds(), task.EnergyWattHours,
		task.Checkpoint.GetSizeBytes(), task.TransferredBytes, task.MoveCount, exitCode, task.MeasuredEnergyWattHours,
	}
}

// printTasks prints the details of a single task, and a table of several.
func printTasks(command *cobra.Command, tasks []*umbrav1.Task) error {
	if len(tasks) == 1 {
		return printResult(command, tasks[0], func(rows *table) { addTaskDetails(rows, tasks[0], time.Now()) })
	}
	return printTaskTable(command, tasks)
}

func printTaskTable(command *cobra.Command, tasks []*umbrav1.Task) error {
	if len(tasks) == 0 {
		return nil
	}
	return printList(command, iterateSlice(tasks), taskHeaders, formatTaskRow)
}

// checkNoneFailed returns an error if a task has finished without success.
func checkNoneFailed(tasks []*umbrav1.Task) error {
	var failed []*umbrav1.Task
	for _, task := range tasks {
		switch task.State {
		case umbrav1.TaskState_TASK_STATE_FAILED, umbrav1.TaskState_TASK_STATE_CANCELLED, umbrav1.TaskState_TASK_STATE_REJECTED:
			failed = append(failed, task)
		}
	}
	if len(failed) == 0 {
		return nil
	}
	message := fmt.Sprintf("task %q is %s", failed[0].RequestId, describeStatus(failed[0]))
	if len(tasks) > 1 {
		message = fmt.Sprintf("%d of %d tasks did not succeed; %s", len(failed), len(tasks), message)
	}
	return exitError{errors.New(message), exitTaskFailed}
}
