package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

func newTaskWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [ID...]",
		Short: "Print each change to tasks until interrupted, or until the named tasks finish",
		Example: `  umbra task watch mosaic-17
  umbra task watch --label campaign=arctic --json`,
		ValidArgsFunction: completeRequestIDs,
	}
	flags := addFilterFlags(command)
	cursor := command.Flags().String("cursor", "", "resume after the `cursor` that an earlier watch printed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 || *cursor != "" {
			return runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
				filter, err := flags.newFilter(cluster.tenant, arguments)
				if err != nil {
					return err
				}
				return watchFilter(command, cluster, &umbrav1.WatchTasksRequest{Filter: filter, Cursor: *cursor})
			})(command, arguments)
		}
		return runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, _ []string) error {
			selected, err := selectTasks(command, cluster, arguments, flags)
			if err != nil {
				return err
			}
			var printErr error
			_, err = cluster.WaitMany(command.Context(), cluster.tenant, listRequestIDs(selected), func(task *umbrav1.Task) {
				printErr = cmp.Or(printErr, printTaskChange(command, task, time.Now()))
			})
			return cmp.Or(err, printErr)
		})(command, arguments)
	}
	return command
}

func watchFilter(command *cobra.Command, cluster *connection, request *umbrav1.WatchTasksRequest) error {
	cursor := request.Cursor
	var unavailableShards []uint32
	for response, err := range cluster.Watch(command.Context(), request) {
		if err != nil {
			if cursor != "" && status.Code(err) != codes.OutOfRange {
				fmt.Fprintln(command.ErrOrStderr(), "Resume with --cursor", formatShellCommand([]string{cursor}))
			}
			return err
		}
		for _, commit := range response.Commits {
			for _, task := range commit.Tasks {
				if err := printTaskChange(command, task, commit.Time.AsTime()); err != nil {
					return err
				}
			}
		}
		if len(response.UnavailableShards) > 0 && !slices.Equal(response.UnavailableShards, unavailableShards) {
			fmt.Fprintf(command.ErrOrStderr(), "The shards %v are unavailable; their changes follow when they return.\n", response.UnavailableShards)
		}
		cursor, unavailableShards = response.Cursor, response.UnavailableShards
	}
	return nil
}

func printTaskChange(command *cobra.Command, task *umbrav1.Task, at time.Time) error {
	return printResult(command, task, func(rows *table) {
		description := describeStatus(task)
		if sequence := task.Checkpoint.GetSequence(); sequence > 0 && !client.IsFinished(task.State) {
			description += fmt.Sprint(", checkpoint ", sequence)
		}
		rows.addRow(at.UTC().Format(time.TimeOnly), task.Tenant+"/"+task.RequestId, description)
	})
}

func newTaskWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "wait {ID... | --group NAME | --label KEY=VALUE}",
		Short:             "Wait until tasks finish, and exit with 3 unless all succeed",
		Example:           "  umbra task wait --label campaign=arctic --timeout 2h",
		ValidArgsFunction: completeRequestIDs,
	}
	flags := addFilterFlags(command)
	applyTimeout := addTimeoutFlag(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		defer applyTimeout()()
		tasks, err := selectTasks(command, cluster, arguments, flags)
		if err == nil {
			tasks, err = waitForTasks(command, cluster, tasks)
		}
		if err != nil {
			return err
		}
		return errors.Join(printTasks(command, tasks), checkNoneFailed(tasks))
	})
	return command
}

// addTimeoutFlag adds --timeout. The returned function applies it to the command's context.
func addTimeoutFlag(command *cobra.Command) (applyTimeout func() context.CancelFunc) {
	var timeout time.Duration
	command.Flags().Var(newDurationValue(&timeout), "timeout", "stop waiting after this time, and exit with 6 (default: never)")
	return func() context.CancelFunc {
		if timeout == 0 {
			return func() {}
		}
		// A timer, unlike a deadline, leaves the client's own retry timeout in force.
		ctx, cancel := context.WithCancelCause(command.Context())
		timer := time.AfterFunc(timeout, func() { cancel(exitError{fmt.Errorf("timed out after %v", timeout), exitUnavailable}) })
		command.SetContext(ctx)
		return func() { timer.Stop() }
	}
}

// waitForTasks returns the final state of tasks, and reports progress on standard error.
func waitForTasks(command *cobra.Command, cluster *connection, tasks []*umbrav1.Task) ([]*umbrav1.Task, error) {
	progress, lastLine := rate.Sometimes{Interval: time.Second}, ""
	printLine := func(line string) {
		if line != lastLine {
			fmt.Fprintln(command.ErrOrStderr(), time.Now().UTC().Format(time.TimeOnly), escapeText(line))
		}
		lastLine = line
	}
	finishedCount := 0
	return cluster.WaitMany(command.Context(), cluster.tenant, listRequestIDs(tasks), func(task *umbrav1.Task) {
		if client.IsFinished(task.State) {
			finishedCount++
		}
		if len(tasks) == 1 {
			printLine(task.RequestId + " " + describeStatus(task))
		} else {
			progress.Do(func() { printLine(fmt.Sprintf("%d of %d tasks finished", finishedCount, len(tasks))) })
		}
	})
}

func listRequestIDs(tasks []*umbrav1.Task) []string {
	requestIDs := make([]string, len(tasks))
	for index, task := range tasks {
		requestIDs[index] = task.RequestId
	}
	return requestIDs
}
