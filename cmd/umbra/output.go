package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// addJSONFlag adds --json to command and its subcommands.
func addJSONFlag(command *cobra.Command) {
	command.PersistentFlags().Bool("json", false, "print JSON, one object on each line")
}

func isJSONRequested(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool("json") // A command without the flag prints text.
	return isSet
}

// printJSON writes value as one line. A protobuf message follows the API's JSON mapping.
func printJSON(output io.Writer, value any) error {
	if message, ok := value.(proto.Message); ok {
		encoded, err := protojson.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(encoded)
	}
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printResult prints value as JSON if --json is set, and otherwise the rows that addRows adds.
func printResult(command *cobra.Command, value any, addRows func(*table)) error {
	if isJSONRequested(command) {
		return printJSON(command.OutOrStdout(), value)
	}
	rows := newTable(command.OutOrStdout())
	addRows(rows)
	return rows.flush()
}

// table aligns rows of text in columns.
type table struct{ writer *tabwriter.Writer }

// newTable returns a table that starts with a row of headers, if there are any.
func newTable(output io.Writer, headers ...any) *table {
	rows := &table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
	if len(headers) > 0 {
		rows.addRow(headers...)
	}
	return rows
}

// addRow adds a row. Without values it adds a blank line, after which columns are aligned anew.
func (t *table) addRow(values ...any) {
	fields := make([]string, len(values))
	for i, value := range values {
		fields[i] = escapeText(fmt.Sprint(value))
	}
	fmt.Fprintln(t.writer, strings.TrimRight(strings.Join(fields, "\t"), "\t"))
}

// addField adds a row of a label and its value, unless the value is empty.
func (t *table) addField(label, value string) {
	if value != "" {
		t.addRow(label+":", value)
	}
}

func (t *table) flush() error { return t.writer.Flush() }

// escapeText spells out control characters, so that a user's text cannot move
// the cursor, recolor the terminal or forge a row.
func escapeText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// formatTime returns a time in UTC to the second, or "" for an unset one.
func formatTime(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return ""
	}
	return timestamp.AsTime().Format(time.RFC3339)
}

// formatCount returns a count with its noun, as in "1 cell" and "2 cells".
func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return strconv.Itoa(count) + " " + noun + "s"
}

// printResponse returns err if it is not nil, and otherwise calls printResult.
func printResponse(command *cobra.Command, response any, err error, addRows func(*table)) error {
	if err != nil {
		return err
	}
	return printResult(command, response, addRows)
}

// printOutcome returns err if it is not nil, and otherwise prints response as JSON or as one formatted line.
func printOutcome(command *cobra.Command, response proto.Message, err error, format string, arguments ...any) error {
	return printResponse(command, response, err, func(rows *table) { rows.addRow(fmt.Sprintf(format, arguments...)) })
}
