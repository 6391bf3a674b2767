package scenario

import (
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const (
	sampleAlibabaTrace = `name,cpu_milli,memory_mib,num_gpu,gpu_milli,gpu_spec,qos,pod_phase,creation_time,deletion_time,scheduled_time
pod-a,8000,1024,1,500,,LS,Running,100,700,110
pod-b,4000,2048,2,1000,,BE,Failed,200,260,200
pod-c,1000,512,0,0,,Guaranteed,Pending,300,400,
`
	sampleSWFTrace = `; Version: 2.2
1  0 5 600 16 -1 1024 16 900 -1 1 7 1 -1 0 -1 -1 -1
2 30 0  45 -1 -1   -1  4 100  2 1 -1 1 -1 2 -1 -1 -1 ; requested values only
3 60 0  -1 -1 -1   -1  4 100 -1 5 7 1 -1 2 -1 -1 -1
`
)

func TestAlibabaTraceVariantsGiveTheSameJobs(t *testing.T) {
	expected := Trace{SkippedCount: 1, Jobs: []TraceJob{
		{TaskKey{"", "pod-a"}, 100, 590, 210, 1 << 30, PriorityStandard, 0},
		{TaskKey{"", "pod-b"}, 200, 60, 630, 2 << 30, PriorityBatch, 0},
	}}
	header, rows, _ := strings.Cut(sampleAlibabaTrace, "\n")
	for name, text := range map[string]string{
		"clean":           sampleAlibabaTrace,
		"spreadsheet":     "\ufeffsep=;\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(sampleAlibabaTrace) + ";;;;\r\n",
		"tabs and CR":     strings.NewReplacer(",", "\t", "\n", "\r").Replace(sampleAlibabaTrace),
		"title and case":  "Pods of \"May\n\n" + strings.ToUpper(header) + "\n" + strings.ToLower(rows),
		"spaces":          strings.ReplaceAll(sampleAlibabaTrace, ",", " , "),
		"data frame":      strings.NewReplacer(",110\n", ",110.0\n", "8000", "8.00E+03").Replace(sampleAlibabaTrace),
		"repeated header": sampleAlibabaTrace + header,
	} {
		actual, err := ReadAlibabaTrace(strings.NewReader(text))
		if diff := cmp.Diff(expected, actual); err != nil || diff != "" {
			t.Errorf("%s: error %v, trace (-expected +actual):\n%s", name, err, diff)
		}
	}
}

func TestReadSWFTrace(t *testing.T) {
	expected := Trace{SkippedCount: 1, Jobs: []TraceJob{
		{TaskKey{"user-7", "job-1"}, 0, 600, 120, 16 << 20, PriorityStandard, 900},
		{TaskKey{"", "job-2"}, 30, 45, 30, 8 << 10, PriorityBatch, 100},
	}}
	actual, err := ReadSWFTrace(strings.NewReader(sampleSWFTrace))
	if diff := cmp.Diff(expected, actual); err != nil || diff != "" {
		t.Errorf("error %v, trace (-expected +actual):\n%s", err, diff)
	}
}

func TestTraceErrorsNameTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct {
		read                     func(io.Reader) (Trace, error)
		text, old, new, expected string
	}{
		{ReadAlibabaTrace, sampleAlibabaTrace, "qos", "class", `has the columns ["qos"]`},
		{ReadAlibabaTrace, sampleAlibabaTrace, "gpu_spec", "qos", `line 1: the header has two columns named "qos"`},
		{ReadAlibabaTrace, sampleAlibabaTrace, "8000", "8.000", `line 2: cpu_milli is "8.000"`},
		{ReadAlibabaTrace, sampleAlibabaTrace, "8000", "8,000", "line 2: the row has 12 fields"},
		{ReadAlibabaTrace, sampleAlibabaTrace, "pod-b", "pod-a", `line 3: job "pod-a" is already on line 2`},
		{ReadAlibabaTrace, sampleAlibabaTrace, "260", "100", "line 3: deletion_time is before scheduled_time"},
		{ReadSWFTrace, sampleSWFTrace, " 600 ", " ", "line 2: the line has 17 fields"},
		{ReadSWFTrace, sampleSWFTrace, " 600 ", " NaN ", `line 2: field 4 is "NaN"`},
	} {
		if _, err := test.read(strings.NewReader(strings.Replace(test.text, test.old, test.new, 1))); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("replacing %q by %q: error = %v, expected %q", test.old, test.new, err, test.expected)
		}
	}
}

func TestConvertTraceReachesTheOfferedLoad(t *testing.T) {
	var jobs []TraceJob
	for i := range 300 {
		jobs = append(jobs, TraceJob{TaskKey{"", fmt.Sprint("job-", i)}, float64(1000 * (i * 7 % 300)), float64(100 + i), 200, 0, PriorityBatch, 0})
	}
	options := NewImportOptions()
	options.Fleet.Platforms, options.Fleet.CellsPerPlatform, options.CopyCount = 2, 2, 2
	scenario, err := ConvertTrace(jobs, options)
	if err != nil {
		t.Fatal(err)
	}

	bound, err := ComputeBound(writeScenario(t, scenario))

	if load := bound.Offered / bound.Budget; err != nil || math.Abs(load-1.2) > 0.005 || bound.Feasible != bound.Offered {
		t.Errorf("bound = %+v, error %v, expected a load of 1.2 that is all feasible", bound, err)
	}
	if count := len(listEvents[*Submit](scenario)); count != 600 {
		t.Errorf("task count = %d, expected 600", count)
	}
}

func FuzzTraceImport(f *testing.F) {
	f.Add(sampleAlibabaTrace)
	f.Add(sampleSWFTrace)
	options := ImportOptions{Fleet: NewFleet(1, 1), DurationSeconds: 100, CopyCount: 1, StateScale: 1e-6}
	f.Fuzz(func(t *testing.T, text string) {
		for _, read := range []func(io.Reader) (Trace, error){ReadAlibabaTrace, ReadSWFTrace} {
			if trace, err := read(strings.NewReader(text)); err == nil && len(trace.Jobs) > 0 {
				scenario, err := ConvertTrace(trace.Jobs, options)
				if err != nil {
					t.Fatal(err)
				}
				formatScenario(t, scenario)
			}
		}
	})
}
