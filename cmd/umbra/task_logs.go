package main

import (
	"fmt"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/units"
)

func newTaskLogsCommand() *cobra.Command {
	var follow bool
	command := &cobra.Command{
		Use:     "logs REQUEST_ID",
		Short:   "Print a job's stdout to standard output, and its stderr to standard error",
		Example: "  umbra task logs mosaic-17 --follow",
		Args:    cobra.ExactArgs(1),
		RunE: runConnected(connectAsTenant, func(command *cobra.Command, cluster *connection, arguments []string) error {
			return cluster.ReadLogs(command.Context(), cluster.tenant, arguments[0], follow, func(piece *umbrav1.ReadLogsResponse) error {
				return printLogPiece(command, piece)
			})
		}),
	}
	command.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the task has finished")
	return command
}

func printLogPiece(command *cobra.Command, piece *umbrav1.ReadLogsResponse) error {
	output := command.OutOrStdout()
	if isJSONRequested(command) {
		return printJSON(output, piece)
	}
	if piece.DroppedBytes > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "umbra: %s of %s are no longer kept\n", units.FormatBytes(piece.DroppedBytes), formatEnum(piece.Stream))
	}
	if piece.Stream == umbrav1.LogStream_LOG_STREAM_STDERR {
		output = command.ErrOrStderr()
	}
	data := piece.Data
	if isTerminalWriter(output) {
		data = replaceControlBytes(data)
	}
	_, err := output.Write(data)
	return err
}

// replaceControlBytes keeps a job's text from sending escape sequences to a terminal.
func replaceControlBytes(data []byte) []byte {
	replaced := make([]byte, 0, len(data))
	for _, value := range data {
		if value < ' ' && value != '\n' && value != '\r' && value != '\t' {
			replaced = append(replaced, '^', '@'+value)
		} else {
			replaced = append(replaced, value)
		}
	}
	return replaced
}
