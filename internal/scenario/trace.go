package scenario

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
)

// The power that an imported job draws for each resource that it requests.
const (
	wattsPerGPU  = 300
	wattsPerCore = 7.5
)

// Trace is the content of a trace file.
type Trace struct {
	Jobs []TraceJob
	// SkippedCount is the number of jobs that never ran, and so have no run time.
	SkippedCount int
}

// traceBuilder refuses a repeated job name, which a scenario would treat as a retry.
type traceBuilder struct {
	Trace
	lineByName map[string]int
}

func (b *traceBuilder) addJob(job TraceJob, lineNumber int) error {
	if firstLine, ok := b.lineByName[job.RequestID]; ok {
		return fmt.Errorf("job %q is already on line %d", job.RequestID, firstLine)
	}
	b.lineByName[job.RequestID] = lineNumber
	if job.DurationSeconds <= 0 {
		b.SkippedCount++
	} else {
		b.Jobs = append(b.Jobs, job)
	}
	return nil
}

// ReadAlibabaTrace reads a pod list of Alibaba's cluster-trace-gpu-v2023.
func ReadAlibabaTrace(source io.Reader) (Trace, error) {
	table, err := textfile.NewTable(source,
		"name", "cpu_milli", "memory_mib", "num_gpu", "gpu_milli", "qos", "creation_time", "deletion_time", "scheduled_time")
	if err != nil {
		return Trace{}, err
	}
	builder := traceBuilder{lineByName: map[string]int{}}
	for {
		if err := table.Next(); errors.Is(err, io.EOF) {
			return builder.Trace, nil
		} else if err != nil {
			return Trace{}, err
		}
		job, err := parseAlibabaJob(table)
		if err == nil {
			err = builder.addJob(job, table.GetLineNumber())
		}
		if err != nil {
			return Trace{}, fmt.Errorf("line %d: %w", table.GetLineNumber(), err)
		}
	}
}

var (
	alibabaPriorities = map[string]string{
		"guaranteed": PriorityCritical, "ls": PriorityStandard, "burstable": PriorityStandard, "be": PriorityBatch,
	}
	// wholeNumberPattern allows an exponent, and the ".0" that data frames add to
	// a column with gaps. It refuses "12.000", which is 12 or 12000 by the locale.
	wholeNumberPattern = regexp.MustCompile(`^(\d{1,12}|\d(?:\.\d+)?[eE]\+?0?\d)([.,]00?)?$`)
)

func parseAlibabaJob(table *textfile.Table) (TraceJob, error) {
	errs := []error{checkPresent("name", table.GetField("name"))}
	parse := func(column string) float64 {
		match := wholeNumberPattern.FindStringSubmatch(table.GetField(column))
		if match == nil {
			errs = append(errs, fmt.Errorf("%s is %q, expected a whole number without separators or units", column, table.GetField(column)))
			return 0
		}
		value, _ := strconv.ParseFloat(match[1], 64) // The pattern admits only numbers.
		return value
	}
	gpuCount := parse("num_gpu")
	if gpuCount == 1 {
		gpuCount = parse("gpu_milli") / 1000
	}
	job := TraceJob{
		TaskKey:        TaskKey{RequestID: table.GetField("name")},
		ArrivalSeconds: parse("creation_time"),
		PowerWatts:     wattsPerGPU*gpuCount + wattsPerCore*parse("cpu_milli")/1000,
		MemoryBytes:    parse("memory_mib") * (1 << 20),
		Priority:       alibabaPriorities[strings.ToLower(table.GetField("qos"))],
	}
	if job.Priority == "" {
		errs = append(errs, fmt.Errorf("qos is %q, expected LS, BE, Burstable or Guaranteed", table.GetField("qos")))
	}
	if table.GetField("scheduled_time") != "" {
		job.DurationSeconds = parse("deletion_time") - parse("scheduled_time")
	}
	if job.DurationSeconds < 0 && errors.Join(errs...) == nil {
		errs = append(errs, errors.New("deletion_time is before scheduled_time"))
	}
	return job, errors.Join(errs...)
}

// The fields of the Standard Workload Format that are used, counted from 0. A value of -1 is unknown.
const (
	swfJobNumber           = 0
	swfSubmitTime          = 1
	swfRunTime             = 3
	swfAllocatedProcessors = 4
	swfUsedMemory          = 6
	swfRequestedProcessors = 7
	swfRequestedTime       = 8
	swfRequestedMemory     = 9
	swfUser                = 11
	swfQueue               = 14
	swfFieldCount          = 18
)

// ReadSWFTrace reads a log in the Standard Workload Format of the Parallel Workloads Archive.
func ReadSWFTrace(source io.Reader) (Trace, error) {
	builder := traceBuilder{lineByName: map[string]int{}}
	scanner := bufio.NewScanner(textfile.NewReader(source))
	lineNumber := 0
	for scanner.Scan() {
		lineNumber++
		data, _, _ := strings.Cut(scanner.Text(), ";")
		if fields := strings.Fields(data); len(fields) > 0 {
			job, err := parseSWFJob(fields)
			if err == nil {
				err = builder.addJob(job, lineNumber)
			}
			if err != nil {
				return Trace{}, fmt.Errorf("line %d: %w", lineNumber, err)
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return Trace{}, fmt.Errorf("line %d: %w", lineNumber+1, err)
	}
	return builder.Trace, nil
}

func parseSWFJob(fields []string) (TraceJob, error) {
	if len(fields) != swfFieldCount {
		return TraceJob{}, fmt.Errorf("the line has %d fields, expected %d separated by space", len(fields), swfFieldCount)
	}
	var values [swfFieldCount]float64
	for i, text := range fields {
		value, err := strconv.ParseFloat(text, 64)
		if err != nil || checkRange("", value, -1, 1e12) != nil {
			return TraceJob{}, fmt.Errorf("field %d is %q, expected a number from -1 to 1e12", i+1, text)
		}
		values[i] = value
	}
	getFirstKnown := func(field, fallbackField int) float64 {
		if values[field] > 0 {
			return values[field]
		}
		return max(0, values[fallbackField])
	}
	processorCount := max(1, getFirstKnown(swfAllocatedProcessors, swfRequestedProcessors))
	job := TraceJob{
		TaskKey:        TaskKey{RequestID: fmt.Sprintf("job-%.0f", values[swfJobNumber])},
		ArrivalSeconds: max(0, values[swfSubmitTime]), DurationSeconds: values[swfRunTime], RequestedSeconds: max(0, values[swfRequestedTime]),
		PowerWatts:  wattsPerCore * processorCount,
		MemoryBytes: min(1e15, 1024*getFirstKnown(swfUsedMemory, swfRequestedMemory)*processorCount),
		Priority:    PriorityBatch,
	}
	if values[swfUser] >= 0 {
		job.Tenant = fmt.Sprintf("user-%.0f", values[swfUser])
	}
	if values[swfQueue] == 0 { // By the format's convention, queue 0 holds the interactive jobs.
		job.Priority = PriorityStandard
	}
	return job, nil
}
