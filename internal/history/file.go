package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/klauspost/compress/gzip"
)

// Records are encoded and decoded in chunks of about these sizes, several at a time.
const (
	maxChunkRecords = 256
	chunkBytes      = 1 << 20
)

// Writer appends records to a history file. It encodes them in the background,
// so that recording does not add to the latency that it measures.
type Writer struct {
	records  chan Record
	result   chan error
	evidence *evidenceTracker
}

// Create starts the history at path with the given header.
func Create(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	writer := &Writer{records: make(chan Record, 1<<15), result: make(chan error, 1), evidence: newEvidenceTracker()}
	go func() { writer.result <- errors.Join(writeRecords(file, writer.records), file.Close()) }()
	header.Version = FormatVersion
	writer.Write(Record{Header: &header})
	return writer, nil
}

func writeRecords(file io.Writer, records <-chan Record) error {
	compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	for lines := range mapInOrder(gatherRecords(records), encodeLines) {
		if err = cmp.Or(err, lines.err); err == nil {
			_, err = compressor.Write(lines.data)
		}
	}
	return errors.Join(err, compressor.Close())
}

// gatherRecords yields the records that are queued, up to maxChunkRecords at a time.
func gatherRecords(records <-chan Record) iter.Seq[[]Record] {
	return func(yield func([]Record) bool) {
		for first := range records {
			gathered := []Record{first}
			for range min(len(records), maxChunkRecords-1) {
				gathered = append(gathered, <-records)
			}
			if !yield(gathered) {
				return
			}
		}
	}
}

// chunk is whole lines of a history, and the error that follows them.
type chunk struct {
	data    []byte
	records []*Record
	err     error
}

func encodeLines(records []Record) chunk {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	for index := range records {
		if err := encoder.Encode(&records[index]); err != nil {
			return chunk{err: err}
		}
	}
	return chunk{data: buffer.Bytes()}
}

// Write queues a record, which the caller must not change afterwards. It is
// safe for concurrent use. Close reports a failed write.
func (w *Writer) Write(record Record) {
	w.evidence.addRecord(record)
	w.records <- record
}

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
	lineNumber, hasEnded := 1, false
	for lines := range mapInOrder(readChunks(bufio.NewReaderSize(decompressor, chunkBytes)), decodeLines) {
		for _, record := range lines.records {
			if err := checkOrder(record, lineNumber == 1, hasEnded); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if err := visit(record); err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
			lineNumber, hasEnded = lineNumber+1, record.End != nil
		}
		if lines.err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, lines.err)
		}
	}
	if !hasEnded {
		return errors.New("the end record is missing: the run did not finish")
	}
	return nil
}

func checkOrder(record *Record, isFirst, hasEnded bool) error {
	switch {
	case isFirst != (record.Header != nil) || hasEnded:
		return errors.New("expected one header record first and one end record last")
	case isFirst && record.Header.Version != FormatVersion:
		return fmt.Errorf("format version is %d, expected %d", record.Header.Version, FormatVersion)
	}
	return nil
}

func readChunks(reader *bufio.Reader) iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		for {
			var lines chunk
			for lines.err == nil && len(lines.data) < chunkBytes {
				var line []byte
				line, lines.err = reader.ReadBytes('\n')
				lines.data = append(lines.data, line...)
			}
			isLast := lines.err != nil
			if errors.Is(lines.err, io.EOF) {
				lines.err = nil
			}
			if !yield(lines) || isLast {
				return
			}
		}
	}
}

func decodeLines(lines chunk) chunk {
	decoder := json.NewDecoder(bytes.NewReader(lines.data))
	decoder.DisallowUnknownFields()
	for {
		record := new(Record)
		if err := decoder.Decode(record); errors.Is(err, io.EOF) {
			return lines
		} else if err != nil {
			return chunk{records: lines.records, err: cmp.Or(lines.err, err)}
		}
		lines.records = append(lines.records, record)
	}
}
