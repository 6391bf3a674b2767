package main

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

func newTaskLogsCommand() *cobra.Command {
	var follow bool
	command := &cobra.Command{
		Use:               "logs ID",
		Short:             "Print a job's stdout to standard output, and its stderr to standard error",
		Example:           "  umbra task logs mosaic-17 --follow",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeRequestIDs,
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
