package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newScheduleCommand() *cobra.Command {
	return addTenantFlag(newClientGroup("schedule", "Submit tasks by cron, once an orbit, or when an artifact arrives", "  umbra schedule list",
		newScheduleCreateCommand(), newScheduleGetCommand(), newScheduleListCommand(), newScheduleDeleteCommand()))
}

// addPairsFlag adds a flag that may be repeated, and whose values of the form KEY=VALUE go to pairs.
func addPairsFlag(command *cobra.Command, pairs *map[string]string, name, usage string) {
	command.Flags().Func(name, usage+", as `KEY=VALUE`", func(pair string) error { return taskfile.MergePairs(pairs, []string{pair}) })
}

func newScheduleCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create NAME [FILE...] [flags] [-- COMMAND...]",
		Short: "Submit tasks at each occurrence of a trigger",
		Long: "Submit tasks at each occurrence of a trigger. Their deadlines count from the start of each run.\n" +
			"With --on-artifact, the input $artifact is the one that has arrived.\n\n" + taskSourceHelp,
		Example: `  umbra schedule create nightly pipeline.yaml --cron '30 2 * * *' --time-zone Europe/Berlin --overlap skip
  umbra schedule create calibrate --orbit p0 --platform p0 --power 50W --duration 1m --deadline 1h -- ./calibrate
  umbra schedule create process pipeline.yaml --on-artifact kind=raw`,
	}
	trigger := &umbrav1.Trigger{}
	request := &umbrav1.CreateScheduleRequest{Schedule: &umbrav1.Schedule{Trigger: trigger}}
	flags := command.Flags()
	flags.StringVar(&trigger.Cron, "cron", "", "`expression` with five fields, or such as @daily")
	flags.Func("every", "`duration` between two runs", func(text string) error {
		interval, err := units.ParseDuration(text)
		trigger.Cron = fmt.Sprint("@every ", interval)
		return err
	})
	flags.StringVar(&trigger.OrbitPlatform, "orbit", "", "run whenever this `platform` leaves an eclipse")
	addPairsFlag(command, &trigger.ArtifactLabels, "on-artifact", "run for each new artifact with this label")
	command.MarkFlagsOneRequired("cron", "every", "orbit", "on-artifact")
	command.MarkFlagsMutuallyExclusive("cron", "every", "orbit", "on-artifact")
	flags.StringVar(&trigger.TimeZone, "time-zone", "", "`zone` of --cron, such as Europe/Berlin (default: UTC)")
	flags.Func("overlap", "`policy` while the previous run is unfinished: allow, skip or wait (default: allow)", func(text string) (err error) {
		request.Schedule.Overlap, err = parseEnum[umbrav1.OverlapPolicy]("the policy", text)
		return err
	})
	flags.Func("catch-up", "`policy` for the times that have passed in an outage or a wait: all, latest or none (default: all)", func(text string) (err error) {
		trigger.CatchUp, err = parseEnum[umbrav1.CatchUpPolicy]("the policy", text)
		return err
	})
	flags.BoolVar(&request.Replace, "replace", false, "replace the schedule of this name, if there is one")
	unnamedCount := 0
	readTasks := addTaskSourceFlags(command, func(task *taskfile.Task) {
		if task.RequestID == "" { // A random ID would make each creation differ.
			unnamedCount++
			task.RequestID = fmt.Sprint("task", unnamedCount)
		}
	})
	command.Args = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 || command.ArgsLenAtDash() == 0 {
			return newUsageError("expected the NAME of the schedule")
		}
		return nil
	}
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		tasks, err := readTasks(arguments[1:])
		if err != nil {
			return err
		}
		request.Tenant, request.Schedule.Name = cluster.tenant, arguments[0]
		for _, task := range tasks {
			scheduled, err := task.ToScheduledTask()
			if err != nil {
				return exitError{addOrigin(task, err), exitUsage}
			}
			request.Schedule.Tasks = append(request.Schedule.Tasks, scheduled)
		}
		response, err := cluster.Schedules.CreateSchedule(command.Context(), request)
		return printSchedule(command, cluster, response.GetSchedule(), err)
	})
	return command
}

func newScheduleGetCommand() *cobra.Command {
	return &cobra.Command{
		Use: "get NAME", Short: "Show a schedule and its last runs", Example: "  umbra schedule get nightly", Args: cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Schedules.GetSchedule(command.Context(), &umbrav1.GetScheduleRequest{Tenant: cluster.tenant, Name: arguments[0]})
			return printSchedule(command, cluster, response.GetSchedule(), err)
		}),
	}
}

func newScheduleListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List schedules", Example: "  umbra schedule list", Args: cobra.NoArgs,
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, _ []string) error {
			response, err := cluster.Schedules.ListSchedules(command.Context(), &umbrav1.ListSchedulesRequest{Tenant: cluster.tenant})
			if err != nil {
				return err
			}
			return printList(command, iterateSlice(response.Schedules), []any{"NAME", "TRIGGER", "NEXT", "RUNS", "SKIPPED", "LAST RESULT"}, func(schedule *umbrav1.Schedule) []any {
				lastResult := describeLastRuns(command.Context(), cluster, schedule)
				return []any{schedule.Name, describeTrigger(schedule.Trigger), formatTime(schedule.NextTime) + describeDelay(schedule), schedule.RunCount, schedule.SkippedCount, lastResult}
			})
		}),
	}
}

func newScheduleDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use: "delete NAME", Short: "Delete a schedule; the tasks that it has submitted continue", Example: "  umbra schedule delete nightly", Args: cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			response, err := cluster.Schedules.DeleteSchedule(command.Context(), &umbrav1.DeleteScheduleRequest{Tenant: cluster.tenant, Name: arguments[0]})
			return printOutcome(command, response, err, "Deleted %s", arguments[0])
		}),
	}
}

func describeTrigger(trigger *umbrav1.Trigger) string {
	switch {
	case trigger.Cron != "":
		return fmt.Sprintf("%s (%s)", trigger.Cron, trigger.TimeZone)
	case trigger.OrbitPlatform != "":
		return "each orbit of " + trigger.OrbitPlatform
	}
	return "each artifact with " + formatLabels(trigger.ArtifactLabels)
}

// describeDelay explains a next run that is in the past.
func describeDelay(schedule *umbrav1.Schedule) string {
	if schedule.Overlap == umbrav1.OverlapPolicy_OVERLAP_POLICY_WAIT && schedule.NextTime != nil && time.Since(schedule.NextTime.AsTime()) > time.Second {
		return ", waits for the previous run"
	}
	return ""
}

// submittedResult describes a run of which no task has failed so far.
const submittedResult = "submitted"

// describeRunResult reads the run's tasks, because the schedule records only their submission.
func describeRunResult(ctx context.Context, cluster *connection, schedule *umbrav1.Schedule, run *umbrav1.ScheduleRun) string {
	if run.Skipped {
		return "skipped"
	} else if run.Error != "" {
		return run.Error
	}
	for task, err := range cluster.ListTasks(ctx, &umbrav1.TaskFilter{
		Tenant: cluster.tenant, Labels: map[string]string{"schedule": schedule.Name, "run": run.Id},
		States: []umbrav1.TaskState{umbrav1.TaskState_TASK_STATE_FAILED, umbrav1.TaskState_TASK_STATE_REJECTED},
	}) {
		if err != nil {
			return "submitted; its tasks could not be read"
		}
		return task.RequestId + " " + strings.ToLower(formatEnum(task.State))
	}
	return submittedResult
}

// describeLastRuns adds the result of the previous run if that shows a problem, since the last may not have ended.
func describeLastRuns(ctx context.Context, cluster *connection, schedule *umbrav1.Schedule) string {
	runs := schedule.RecentRuns
	if len(runs) == 0 {
		return ""
	}
	result := describeRunResult(ctx, cluster, schedule, runs[len(runs)-1])
	if len(runs) > 1 && result == submittedResult && !runs[len(runs)-2].Skipped {
		if previous := describeRunResult(ctx, cluster, schedule, runs[len(runs)-2]); previous != submittedResult {
			return result + "; previous run: " + previous
		}
	}
	return result
}

func printSchedule(command *cobra.Command, cluster *connection, schedule *umbrav1.Schedule, err error) error {
	return printResponse(command, schedule, err, func(rows *table) {
		rows.addField("Schedule", schedule.Name)
		rows.addField("Trigger", describeTrigger(schedule.Trigger))
		rows.addField("Overlap", strings.ToLower(formatEnum(schedule.Overlap)))
		rows.addField("Catch up", strings.ToLower(formatEnum(schedule.Trigger.CatchUp)))
		rows.addField("Next run", formatTimeFrom(schedule.NextTime, time.Now())+describeDelay(schedule))
		if len(schedule.Tasks) > 0 {
			rows.addField("Each run", formatCount(len(schedule.Tasks), "task"))
		}
		rows.addField("Runs", fmt.Sprintf("%d submitted, %d skipped", schedule.RunCount, schedule.SkippedCount))
		if len(schedule.RecentRuns) > 0 {
			rows.addRow()
			rows.addRow("RUN", "STARTED", "ARTIFACT", "RESULT")
		}
		for _, run := range schedule.RecentRuns {
			rows.addRow(markEmptyValues([]any{run.Id, formatTime(run.StartedAt), run.Artifact, describeRunResult(command.Context(), cluster, schedule, run)})...)
		}
	})
}
