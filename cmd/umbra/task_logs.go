package main

import (
	"cmp"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newTaskLogsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "logs {ID | --group NAME | --label KEY=VALUE}",
		Short:             "Print a job's stdout to standard output, and its stderr to standard error",
		Long:              "Print a job's stdout to standard output, and its stderr to standard error.\nWith a filter, print those of each task in turn, after a line with its ID.",
		Example:           "  umbra task logs mosaic-17 --follow\n  umbra task logs --group arctic --state failed",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeRequestIDs,
	}
	shouldFollow := command.Flags().BoolP("follow", "f", false, "keep printing until the task has finished")
	filter := addFilterFlags(command)
	command.RunE = runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
		tasks, err := selectTasks(command, cluster, arguments, filter)
		for _, task := range tasks {
			if !filter.isEmpty() && task.Spec.GetExec() == nil {
				continue
			}
			if !filter.isEmpty() {
				heading := &umbrav1.Task{Tenant: task.Tenant, RequestId: task.RequestId}
				err = cmp.Or(err, printResult(command, heading, func(rows *table) { rows.addRow("==> " + task.RequestId + " <==") }))
			}
			err = cmp.Or(err, cluster.ReadLogs(command.Context(), cluster.tenant, task.RequestId, *shouldFollow, func(piece *umbrav1.ReadLogsResponse) error {
				return printLogPiece(command, piece)
			}))
			if client.IsRetryable(err) || command.Context().Err() != nil {
				break
			}
		}
		return err
	})
	return command
}

func printLogPiece(command *cobra.Command, piece *umbrav1.ReadLogsResponse) error {
	output := command.OutOrStdout()
	if isJSONRequested(command) {
		return printJSON(output, piece)
	}
	if piece.Loss != "" {
		fmt.Fprintln(command.ErrOrStderr(), "umbra:", escapeText(piece.Loss))
	}
	if piece.DroppedBytes > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "umbra: %s of %s are no longer kept\n", units.FormatBytes(piece.DroppedBytes), formatEnum(piece.Stream))
	}
	if piece.Stream == umbrav1.LogStream_LOG_STREAM_STDERR {
		output = command.ErrOrStderr()
	}
	data := piece.Data
	if isTerminalWriter(output) {
		data = replaceControlCharacters(data)
	}
	_, err := output.Write(data)
	return err
}

// replaceControlCharacters keeps a job's text from sending escape sequences to a
// terminal, in their 7-bit or 8-bit form. An invalid byte, which may be half of a
// character that two pieces share, becomes U+FFFD.
func replaceControlCharacters(data []byte) []byte {
	replaced := make([]byte, 0, len(data))
	for _, character := range string(data) {
		if unicode.IsControl(character) && !strings.ContainsRune("\n\r\t", character) {
			replaced = append(replaced, escapeText(string(character))...)
		} else {
			replaced = utf8.AppendRune(replaced, character)
		}
	}
	return replaced
}
