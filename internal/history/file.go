package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/gzip"
)

// Writer appends records to a history file. It encodes them in the background,
// so that recording does not add to the latency that it measures.
type Writer struct {
	records chan Record
	result  chan error
}

// Create starts the history at path with the given header.
func Create(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	writer := &Writer{records: make(chan Record, 1<<15), result: make(chan error, 1)}
	go func() { writer.result <- errors.Join(writeRecords(file, writer.records), file.Close()) }()
	header.Version = FormatVersion
	writer.Write(Record{Header: &header})
	return writer, nil
}

func writeRecords(file io.Writer, records <-chan Record) error {
	compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := json.NewEncoder(compressor)
	for record := range records {
		if err == nil {
			err = encoder.Encode(&record)
		}
	}
	return errors.Join(err, compressor.Close())
}

// Write queues a record, which the caller must not change afterwards. It is
// safe for concurrent use. Close reports a failed write.
func (w *Writer) Write(record Record) { w.records <- record }

// Close writes end as the last record, and closes the file.
func (w *Writer) Close(end End) error {
	w.Write(Record{End: &end})
	close(w.records)
	return <-w.result
}

// readRecords calls visit with each record of a history, in order. It fails unless the history is complete.
func readRecords(file io.Reader, visit func(*Record) error) error {
	decompressor, err := gzip.NewReader(bufio.NewReaderSize(file, 1<<20))
	if err != nil {
		return fmt.Errorf("not a gzip file: %w", err)
	}
	decoder := json.NewDecoder(decompressor)
	decoder.DisallowUnknownFields()
	hasEnded := false
	for lineNumber := 1; ; lineNumber++ {
		record := new(Record)
		switch err := decoder.Decode(record); {
		case errors.Is(err, io.EOF) && hasEnded:
			return nil
		case errors.Is(err, io.EOF):
			return errors.New("the end record is missing: the run did not finish")
		case err != nil:
			return fmt.Errorf("line %d: %w", lineNumber, err)
		case (lineNumber == 1) != (record.Header != nil) || hasEnded:
			return fmt.Errorf("line %d: expected one header record first and one end record last", lineNumber)
		case lineNumber == 1 && record.Header.Version != FormatVersion:
			return fmt.Errorf("format version is %d, expected %d", record.Header.Version, FormatVersion)
		}
		hasEnded = record.End != nil
		if err := visit(record); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}
