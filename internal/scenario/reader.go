package scenario

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
)

// maxLineBytes admits a limit event that names each of MaxCellCount cells.
const maxLineBytes = 16 << 20

// Reader parses a scenario one line at a time, in constant memory.
type Reader struct {
	// Fleet is the scenario's first line.
	Fleet Fleet

	name       string
	scanner    *bufio.Scanner
	closer     io.Closer
	lineNumber int
	order      orderChecker
}

// Open opens a plain or gzip-compressed scenario file and reads its fleet line.
// A relative tle_file is looked up beside the scenario and then in the working
// directory; Fleet holds its absolute path.
func Open(path string) (*Reader, error) {
	file, err := textfile.Open(path)
	if err != nil {
		return nil, err
	}
	reader, err := NewReader(file, path)
	if err == nil && reader.Fleet.Orbits != nil && reader.Fleet.Orbits.TLEFile != "" {
		reader.Fleet.Orbits.TLEFile, err = resolvePath(filepath.Dir(path), reader.Fleet.Orbits.TLEFile)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	reader.closer = file
	return reader, nil
}

func resolvePath(scenarioDirectory, path string) (string, error) {
	adjacentPath := filepath.Join(scenarioDirectory, path)
	if _, err := os.Stat(adjacentPath); err == nil && !filepath.IsAbs(path) {
		path = adjacentPath
	}
	return filepath.Abs(path)
}

// NewReader reads the fleet line from source. Errors begin with name.
func NewReader(source io.Reader, name string) (*Reader, error) {
	reader := &Reader{name: name, scanner: bufio.NewScanner(textfile.NewReader(source)), closer: io.NopCloser(nil)}
	reader.scanner.Buffer(make([]byte, 64<<10), maxLineBytes)
	line, err := reader.readLine()
	if errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: the file is empty, expected a fleet line", name)
	}
	if err == nil {
		reader.Fleet, err = parseFleet(line)
	}
	if err != nil {
		return nil, reader.wrapError(err)
	}
	return reader, nil
}

// Next returns the next event, or io.EOF after the last one. A file without an
// end event is an error, because it may have been truncated.
func (r *Reader) Next() (Event, error) {
	line, err := r.readLine()
	if errors.Is(err, io.EOF) {
		if r.order.ended {
			return nil, io.EOF
		}
		err = errors.New(`the last line is not an "end" event`)
	}
	if err != nil {
		return nil, r.wrapError(err)
	}
	event, err := parseEvent(line)
	if err == nil {
		err = r.order.check(event, &r.Fleet)
	}
	if err != nil {
		return nil, r.wrapError(err)
	}
	return event, nil
}

// Events iterates over the remaining events. It stops after yielding an error.
func (r *Reader) Events() iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for {
			event, err := r.Next()
			if errors.Is(err, io.EOF) || !yield(event, err) || err != nil {
				return
			}
		}
	}
}

// Close closes the file that Open opened.
func (r *Reader) Close() error { return r.closer.Close() }

func (r *Reader) readLine() ([]byte, error) {
	for r.scanner.Scan() {
		r.lineNumber++
		if line := bytes.TrimSpace(r.scanner.Bytes()); len(line) > 0 {
			return line, nil
		}
	}
	if err := r.scanner.Err(); err != nil {
		r.lineNumber++
		if errors.Is(err, bufio.ErrTooLong) {
			return nil, fmt.Errorf("the line is longer than %d bytes", maxLineBytes)
		}
		return nil, err
	}
	return nil, io.EOF
}

func (r *Reader) wrapError(err error) error {
	return fmt.Errorf("%s: line %d: %w", r.name, r.lineNumber, err)
}

// orderChecker validates the events of one scenario in sequence.
type orderChecker struct {
	previousAt float64
	ended      bool
}

func (c *orderChecker) check(event Event, fleet *Fleet) error {
	at := event.getHeader().At
	if c.ended {
		return fmt.Errorf(`a %q event follows the "end" event`, event.getType())
	}
	if err := checkRange("at", at, 0, maxSeconds); err != nil {
		return err
	}
	if at < c.previousAt {
		return fmt.Errorf("at is %g after an event at %g, expected events sorted by at", at, c.previousAt)
	}
	c.previousAt = at
	_, c.ended = event.(*End)
	return event.validate(fleet)
}

type fleetLine struct {
	Type string `json:"type"`
	Fleet
}

func parseFleet(line []byte) (Fleet, error) {
	var header Header
	if err := json.Unmarshal(line, &header); err != nil {
		return Fleet{}, describeJSONError(err)
	}
	if header.Type != "fleet" {
		return Fleet{}, fmt.Errorf(`type is %q, expected "fleet" on the first line`, header.Type)
	}
	parsed := fleetLine{Fleet: NewFleet(0, 0)}
	parsed.ApprovalThresholdWatts = 0
	if err := decodeStrictly(line, &parsed); err != nil {
		return Fleet{}, err
	}
	return parsed.Fleet, parsed.Validate()
}

// ParseFleet parses the JSON of a fleet line, as FormatFleet writes it.
func ParseFleet(line string) (Fleet, error) { return parseFleet([]byte(line)) }

var eventConstructors = map[string]func() Event{
	"submit":  func() Event { return new(Submit) },
	"ingest":  func() Event { return new(Ingest) },
	"cancel":  func() Event { return new(Cancel) },
	"approve": func() Event { return new(Approve) },
	"limit":   func() Event { return new(Limit) },
	"link":    func() Event { return new(Link) },
	"degrade": func() Event { return new(Degrade) },
	"recover": func() Event { return new(Recover) },
	"quota":   func() Event { return new(Quota) },
	"fault":   func() Event { return new(Fault) },
	"end":     func() Event { return new(End) },
}

func parseEvent(line []byte) (Event, error) {
	// The pointers are the required fields whose zero value is valid.
	var probe struct {
		Type            string   `json:"type"`
		At              *float64 `json:"at"`
		DeadlineSeconds *float64 `json:"deadline_seconds"`
		Approved        *bool    `json:"approved"`
	}
	if err := json.Unmarshal(line, &probe); err != nil {
		return nil, describeJSONError(err)
	}
	newEvent, ok := eventConstructors[probe.Type]
	if !ok {
		return nil, fmt.Errorf("unknown type %q: expected submit, ingest, cancel, approve, limit, link, degrade, recover, quota, fault or end", probe.Type)
	}
	event := newEvent()
	switch err := decodeStrictly(line, event); {
	case err != nil:
		return nil, err
	case probe.At == nil:
		return nil, errors.New("at is missing")
	case probe.Type == "submit" && probe.DeadlineSeconds == nil:
		return nil, errors.New("deadline_seconds is missing")
	case probe.Type == "approve" && probe.Approved == nil:
		return nil, errors.New("approved is missing")
	}
	return event, nil
}

func decodeStrictly(line []byte, target any) error {
	decode := func(line []byte) error {
		decoder := json.NewDecoder(bytes.NewReader(line))
		decoder.DisallowUnknownFields()
		return decoder.Decode(target)
	}
	err := decode(line)
	if _, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
		err = decode(integerFieldPattern.ReplaceAllFunc(line, rewriteWholeNumber))
	}
	if err != nil {
		return describeJSONError(err)
	}
	return nil
}

var integerFieldPattern = regexp.MustCompile(`"(platforms|cells_per_platform|state_bytes|output_bytes|size_bytes|weight)"\s*:\s*[-+.\deE]+`)

// rewriteWholeNumber spells 2e7 and 20000000.0 as 20000000. JSON has one type
// of number, but encoding/json decodes only the last form into an integer.
func rewriteWholeNumber(field []byte) []byte {
	key, number, _ := strings.Cut(string(field), ":")
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || value != math.Trunc(value) {
		return field
	}
	return fmt.Appendf(nil, "%s:%.0f", key, value)
}

// describeJSONError rewrites the errors of encoding/json that name Go types.
func describeJSONError(err error) error {
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if typeError.Field == "" {
			return fmt.Errorf("the line is a JSON %s, expected an object", typeError.Value)
		}
		field := typeError.Field[strings.LastIndex(typeError.Field, ".")+1:]
		if typeError.Type == reflect.TypeFor[[]Input]() {
			return fmt.Errorf("%s is a JSON %s, expected an array of objects", field, typeError.Value)
		}
		return fmt.Errorf("%s is a JSON %s, expected %s", field, typeError.Value, describeKind(typeError.Type.Kind()))
	}
	if _, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("expected one JSON object on each line: %w", err)
	}
	return errors.New(strings.TrimPrefix(err.Error(), "json: "))
}

func describeKind(kind reflect.Kind) string {
	return map[reflect.Kind]string{
		reflect.Int: "a whole number", reflect.Int64: "a whole number", reflect.Float64: "a number", reflect.Bool: "true or false",
		reflect.String: "a string", reflect.Slice: "an array of strings", reflect.Struct: "an object",
	}[kind]
}

// ReadEvents opens the scenario at path, and yields its events as Reader.Events does.
func ReadEvents(path string) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		reader, err := Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer reader.Close()
		reader.Events()(yield)
	}
}
