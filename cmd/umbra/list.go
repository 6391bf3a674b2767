package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// tableBlockRows is the number of rows that are held back to align their columns.
const tableBlockRows = 10_000

// printList prints items as they arrive: one JSON object on each line if --json is set, and otherwise a table.
func printList[Item any](command *cobra.Command, items iter.Seq2[Item, error], headers []any, formatRow func(Item) []any) error {
	output := bufio.NewWriter(command.OutOrStdout())
	rows, rowCount := newTable(output), 0
	finish := func(err error) error { return errors.Join(err, rows.flush(), output.Flush()) }
	for item, err := range items {
		if err == nil && isJSONRequested(command) {
			err = printJSON(output, item)
		} else if err == nil {
			if rowCount%tableBlockRows == 0 {
				err = rows.flush()
				rows.addRow(headers...)
			}
			rows.addRow(markEmptyValues(formatRow(item))...)
		}
		rowCount++
		if err != nil {
			return finish(err)
		}
	}
	if rowCount == 0 && !isJSONRequested(command) {
		rows.addRow(headers...)
	}
	return finish(nil)
}

// markEmptyValues keeps the columns aligned, which a row that ends early would interrupt.
func markEmptyValues(values []any) []any {
	for index, value := range values {
		if value == "" {
			values[index] = "-"
		}
	}
	return values
}

func refuseCSVWithJSON(command *cobra.Command, _ []string) error {
	if isCSV, _ := command.Flags().GetBool("csv"); isCSV && isJSONRequested(command) {
		return newUsageError("--csv and --json exclude each other")
	}
	return nil
}

// printCSV prints items as RFC 4180 CSV.
func printCSV[Item any](destination io.Writer, items iter.Seq2[Item, error], headers []any, formatRow func(Item) []any) error {
	output := bufio.NewWriter(destination)
	fmt.Fprint(output, formatCSVRecord(headers))
	for item, err := range items {
		if err != nil {
			return errors.Join(err, output.Flush())
		}
		fmt.Fprint(output, formatCSVRecord(formatRow(item)))
	}
	return output.Flush()
}

// formatCSVRecord quotes all text, which encoding/csv cannot be told to do, and
// puts an apostrophe wherever a spreadsheet could begin a formula: at the start
// of the text, and after a semicolon, which is the separator in many locales.
func formatCSVRecord(values []any) string {
	fields := make([]string, len(values))
	for i, value := range values {
		switch value := value.(type) {
		case string:
			fields[i] = `"` + strings.ReplaceAll(escapeFormulas(escapeText(value)), `"`, `""`) + `"`
		case float64:
			fields[i] = units.FormatNumber(value, 6)
		default:
			fields[i] = fmt.Sprint(value)
		}
	}
	return strings.Join(fields, ",") + "\r\n"
}

var formulaStartPattern = regexp.MustCompile(`(^|;)([\pZ"]*[=+\-@＝＋－＠])`)

func iterateSlice[Item any](items []Item) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for _, item := range items {
			if !yield(item, nil) {
				return
			}
		}
	}
}

// escapeFormulas skips the pattern for most text, which would take a third of an export's time.
func escapeFormulas(text string) string {
	if first, _ := utf8.DecodeRuneInString(text); (unicode.IsLetter(first) || unicode.IsDigit(first)) && !strings.Contains(text, ";") {
		return text
	}
	return formulaStartPattern.ReplaceAllString(text, "$1'$2")
}
