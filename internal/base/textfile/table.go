package textfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxPreambleLines is the number of lines that may precede a table's header.
const maxPreambleLines = 20

// Table reads delimited text by column name. Columns may be in any order and
// letter case, and separated by commas, semicolons, tabs or vertical bars. Lines
// above the header, empty rows and repeated headers are skipped.
type Table struct {
	records    *csv.Reader
	header     []string
	headerLine int
	record     []string
}

// NewTable reads source up to the first line that names all of requiredColumns.
func NewTable(source io.Reader, requiredColumns ...string) (*Table, error) {
	lines := bufio.NewReaderSize(NewReader(source), 64<<10)
	missingColumns := requiredColumns
	for lineNumber := 1; lineNumber <= maxPreambleLines; lineNumber++ {
		line, err := lines.ReadSlice('\n')
		if err != nil && err != io.EOF {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		for _, separator := range ",;\t|" {
			header, _ := newRecordReader(strings.NewReader(string(line)), separator).Read() // A line that is not CSV is not the header.
			table := &Table{header: normalizeNames(header), headerLine: lineNumber}
			missing := slices.DeleteFunc(slices.Clone(requiredColumns), func(name string) bool { return slices.Contains(table.header, name) })
			if len(missing) == 0 {
				table.records = newRecordReader(lines, separator)
				return table, table.checkUniqueColumns(requiredColumns)
			}
			if len(missing) < len(missingColumns) {
				missingColumns = missing
			}
		}
	}
	return nil, fmt.Errorf("no header in the first %d lines has the columns %q", maxPreambleLines, missingColumns)
}

func newRecordReader(source io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma, reader.TrimLeadingSpace = separator, separator != '\t'
	reader.FieldsPerRecord = -1
	return reader
}

func normalizeNames(names []string) []string {
	normalized := make([]string, len(names))
	for i, name := range names {
		normalized[i] = strings.Join(strings.Fields(strings.ToLower(name)), "_")
	}
	return normalized
}

func (t *Table) checkUniqueColumns(names []string) error {
	for _, name := range names {
		column := slices.Index(t.header, name)
		if slices.Contains(t.header[column+1:], name) {
			return fmt.Errorf("line %d: the header has two columns named %q", t.headerLine, name)
		}
	}
	return nil
}

// Next advances to the next row. It returns io.EOF after the last one.
func (t *Table) Next() error {
	for {
		record, err := t.records.Read()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", t.headerLine+parseError.StartLine, parseError.Err)
		} else if err != nil {
			return err
		}
		if isBlank(record) || slices.Equal(normalizeNames(record), t.header) {
			continue
		}
		if len(record) > len(t.header) && !isBlank(record[len(t.header):]) {
			return fmt.Errorf("line %d: the row has %d fields, expected %d as in the header", t.GetLineNumber(), len(record), len(t.header))
		}
		t.record = record
		return nil
	}
}

func isBlank(fields []string) bool { return strings.TrimSpace(strings.Join(fields, "")) == "" }

// GetField returns the current row's value in a column, without surrounding space. It is empty if the table lacks the column.
func (t *Table) GetField(columnName string) string {
	if column := slices.Index(t.header, columnName); column >= 0 && column < len(t.record) {
		return strings.TrimSpace(t.record[column])
	}
	return ""
}

// GetLineNumber returns the line on which the current row starts.
func (t *Table) GetLineNumber() int {
	line, _ := t.records.FieldPos(0)
	return t.headerLine + line
}
