package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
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
		if len(arguments) == 0 || *cursor != "" && !flags.isEmpty() {
			return runConnected(connectAsOperator, func(command *cobra.Command, cluster *connection, _ []string) error {
				filter, err := flags.newFilter(cluster.tenant, arguments)
				if err != nil {
					return err
				}
				return watchFilter(command, cluster, &umbrav1.WatchTasksRequest{Filter: filter, Cursor: *cursor}, func(*umbrav1.WatchTasksResponse) bool { return false })
			})(command, arguments)
		}
		return runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, _ []string) error {
			selected, err := selectTasks(command, cluster, arguments, flags)
			if err != nil {
				return err
			}
			if *cursor != "" {
				return resumeTaskWatch(command, cluster, listRequestIDs(selected), *cursor)
			}
			var printErr error
			_, err = cluster.WaitManyWithCursor(command.Context(), cluster.tenant, listRequestIDs(selected), func(task *umbrav1.Task) {
				printErr = cmp.Or(printErr, printTaskChange(command, task, time.Now()))
			}, func(reached string) { *cursor = reached })
			printCursor(command, *cursor, err)
			return cmp.Or(err, printErr)
		})(command, arguments)
	}
	return command
}

// printCursor says how to resume a watch that err has ended, if that is possible.
func printCursor(command *cobra.Command, cursor string, err error) {
	if err != nil && cursor != "" && status.Code(err) != codes.OutOfRange {
		fmt.Fprintln(command.ErrOrStderr(), "Resume with --cursor", formatShellCommand([]string{cursor}))
	}
}

// resumeTaskWatch prints the changes after cursor until the tasks have finished, which they may have before it.
func resumeTaskWatch(command *cobra.Command, cluster *connection, requestIDs []string, cursor string) error {
	tasks, err := callConcurrently(len(requestIDs), func(index int) (*umbrav1.Task, error) {
		response, err := cluster.Tasks.GetTask(command.Context(), &umbrav1.GetTaskRequest{Tenant: cluster.tenant, RequestId: requestIDs[index]})
		return response.GetTask(), err
	})
	if err != nil {
		return err
	}
	unfinishedIDs := map[string]bool{}
	recordTasks := func(tasks []*umbrav1.Task) {
		for _, task := range tasks {
			unfinishedIDs[task.RequestId] = true
			if client.IsFinished(task.State) {
				delete(unfinishedIDs, task.RequestId)
			}
		}
	}
	recordTasks(tasks)
	filter := &umbrav1.TaskFilter{Tenant: cluster.tenant, RequestIds: requestIDs}
	// These follow the reads, so a watch that reaches them has printed every state that was read.
	var presentSequences []uint64
	for response, err := range cluster.Watch(command.Context(), &umbrav1.WatchTasksRequest{Filter: filter}) {
		if err != nil {
			return err
		}
		presentSequences = response.Sequences
		break
	}
	return watchFilter(command, cluster, &umbrav1.WatchTasksRequest{Filter: filter, Cursor: cursor}, func(response *umbrav1.WatchTasksResponse) bool {
		for _, commit := range response.Commits {
			recordTasks(commit.Tasks)
		}
		for shard, present := range presentSequences {
			// The highest value stands for a shard that the watch does not need.
			if present != math.MaxUint64 && (shard >= len(response.Sequences) || response.Sequences[shard] < present) {
				return false
			}
		}
		return len(unfinishedIDs) == 0
	})
}

// watchFilter prints changes until it fails, or isLast accepts the response that it has printed.
func watchFilter(command *cobra.Command, cluster *connection, request *umbrav1.WatchTasksRequest, isLast func(*umbrav1.WatchTasksResponse) bool) error {
	cursor := request.Cursor
	var unavailableShards []uint32
	for response, err := range cluster.Watch(command.Context(), request) {
		if err != nil {
			printCursor(command, cursor, err)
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
		if isLast(response) {
			break
		}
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
		if err != nil {
			return err
		}
		if tasks, err = waitForTasks(command, cluster, tasks); err != nil {
			finished := slices.DeleteFunc(tasks, func(task *umbrav1.Task) bool { return !client.IsFinished(task.GetState()) })
			return errors.Join(printTaskTable(command, finished), err)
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

// waitForTasks returns the states of tasks as WaitMany does, and reports progress on standard error.
func waitForTasks(command *cobra.Command, cluster *connection, tasks []*umbrav1.Task) ([]*umbrav1.Task, error) {
	progress, lastLine := rate.Sometimes{Interval: time.Second}, ""
	printLine := func(line string) {
		if line != lastLine {
			fmt.Fprintln(command.ErrOrStderr(), time.Now().UTC().Format(time.TimeOnly), escapeText(line))
		}
		lastLine = line
	}
	distinctIDs := slices.Compact(slices.Sorted(slices.Values(listRequestIDs(tasks))))
	seenIDs, finishedIDs := map[string]bool{}, map[string]bool{}
	return cluster.WaitMany(command.Context(), cluster.tenant, listRequestIDs(tasks), func(task *umbrav1.Task) {
		seenIDs[task.RequestId] = true
		if client.IsFinished(task.State) {
			finishedIDs[task.RequestId] = true
		} else {
			delete(finishedIDs, task.RequestId)
		}
		if len(tasks) == 1 {
			printLine(task.RequestId + " " + describeStatus(task))
		} else if len(seenIDs) == len(distinctIDs) {
			progress.Do(func() { printLine(fmt.Sprintf("%d of %d tasks finished", len(finishedIDs), len(distinctIDs))) })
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
