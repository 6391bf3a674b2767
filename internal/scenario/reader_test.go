package scenario

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

const (
	sampleFleetLine = `{"type":"fleet","platforms":4,"cells_per_platform":8,"cell_power_watts":2000,"cell_heat_watts":1900,"safety_power_watts":200,"safety_heat_watts":200,"backplane_bits_per_second":100000000,"transfer_heat_watts":150,"approval_threshold_watts":900}` + "\n"
	sampleScenario  = sampleFleetLine + `{"at":0,"type":"quota","tenant":"korin","max_running_watts":500,"weight":2}
{"at":0.5,"type":"submit","tenant":"korin","request_id":"a","power_watts":25,"min_power_watts":15,"heat_watts":0,"duration_seconds":120,"deadline_seconds":900,"priority":"batch","state_bytes":20000000,"dirty_fraction":0,"checkpoint_interval_seconds":30,"platforms":["p3"],"cells":["p3-c7"]}
{"at":1,"type":"submit","tenant":"other","request_id":"b","power_watts":950,"duration_seconds":5,"deadline_seconds":0}
{"at":9,"type":"cancel","tenant":"korin","request_id":"a"}
{"at":12,"type":"approve","tenant":"other","request_id":"b","approved":false}
{"at":30,"type":"limit","targets":["p1","p2-c5"],"power_factor":0,"ramp_seconds":90,"notice_seconds":10,"forecast_power_factor":0.5}
{"at":40,"type":"degrade","cell":"p3-c7","fail_after_seconds":0}
{"at":45,"type":"recover","cell":"p3-c7"}
{"at":50,"type":"fault","action":"isolate","target":"move_source","for_seconds":10,"direction":"inbound","at_step":"paused"}
{"at":300,"type":"end"}
`
)

func parseScenario(text string) (Fleet, []Event, error) {
	reader, err := NewReader(strings.NewReader(text), "test.jsonl")
	if err != nil {
		return Fleet{}, nil, err
	}
	var events []Event
	for event, err := range reader.Events() {
		if err != nil {
			return Fleet{}, nil, err
		}
		events = append(events, event)
	}
	return reader.Fleet, events, nil
}

func formatScenario(t testing.TB, scenario Scenario) string {
	t.Helper()
	var output bytes.Buffer
	if err := scenario.Write(&output); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func writeScenario(t testing.TB, scenario Scenario) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "scenario.jsonl")
	if err := scenario.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSavedVariantsReadAsTheCleanFile(t *testing.T) {
	for name, text := range map[string]string{
		"clean":           sampleScenario,
		"CRLF":            strings.ReplaceAll(sampleScenario, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(sampleScenario, "\n", "\r"),
		"byte order mark": "\ufeff" + sampleScenario,
		"blank lines":     "\n" + strings.ReplaceAll(sampleScenario, "\n", " \n\n  "),
		"whole numbers":   strings.NewReplacer(`"platforms":4`, `"platforms": 4.0`, "20000000", "2e7").Replace(sampleScenario),
		"no final break":  strings.TrimSpace(sampleScenario),
	} {
		fleet, events, err := parseScenario(text)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if diff := cmp.Diff(sampleScenario, formatScenario(t, Scenario{fleet, slices.Values(events)})); diff != "" {
			t.Errorf("%s: rewritten scenario (-expected +actual):\n%s", name, diff)
		}
	}
}

func TestSubmitDistinguishesZeroFromOmitted(t *testing.T) {
	_, events, err := parseScenario(sampleScenario)
	if err != nil {
		t.Fatal(err)
	}
	listValues := func(s *Submit) []any {
		return []any{s.GetHeatWatts(), s.GetDirtyFraction(), s.GetMinPowerWatts(), s.GetPriority()}
	}
	actual := [][]any{listValues(events[1].(*Submit)), listValues(events[2].(*Submit))}
	if diff := cmp.Diff([][]any{{0.0, 0.0, 15.0, "batch"}, {950.0, 0.1, 950.0, "standard"}}, actual); diff != "" {
		t.Errorf("values (-expected +actual):\n%s", diff)
	}
}

func TestReaderNamesTheLineAndTheCause(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{sampleScenario, "", "the file is empty"},
		{sampleFleetLine, "", `line 1: type is "quota", expected "fleet"`},
		{`"platforms":4`, `"platforms":1000000`, "line 1: platforms x cells_per_platform is 8000000"},
		{`"type":"cancel"`, `"type":"abort"`, `line 5: unknown type "abort"`},
		{`"weight":2`, `"wieght":2`, `line 2: unknown field "wieght"`},
		{`"power_watts":25`, `"power_watts":"25"`, "line 3: power_watts is a JSON string"},
		{"20000000", "0.5", "line 3: state_bytes is a JSON number 0.5, expected a whole number"},
		{`"power_watts":950,`, ``, "line 4: power_watts is 0"},
		{`,"deadline_seconds":0`, ``, "line 4: deadline_seconds is missing"},
		{`,"approved":false`, ``, "line 6: approved is missing"},
		{`"at":9,`, ``, "line 5: at is missing"},
		{`"at":9,`, `"at":0.9,`, "line 5: at is 0.9 after an event at 1"},
		{`"p2-c5"`, `"p2-c8"`, `line 7: targets: unknown cell "p2-c8"`},
		{`["p3"]`, `["p03"]`, `line 3: platforms: unknown platform "p03"`},
		{`,"at_step":"paused"`, ``, "line 10: at_step is missing"},
		{`"p3-c7"}`, `"p3-c7"} {}`, "line 9: expected one JSON object on each line"},
		{`{"at":300,"type":"end"}`, ``, `the last line is not an "end" event`},
		{`"type":"recover","cell":"p3-c7"`, `"type":"end"`, `line 10: a "fault" event follows the "end" event`},
	} {
		if _, _, err := parseScenario(strings.Replace(sampleScenario, test.old, test.new, 1)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("replacing %s: error = %v, expected %q", test.old, err, test.expected)
		}
	}
}

func TestCompressedFileRoundTripsAndDetectsTruncation(t *testing.T) {
	fleet, events, _ := parseScenario(sampleScenario)
	path := filepath.Join(t.TempDir(), "scenario.jsonl.gz")
	if err := (Scenario{fleet, slices.Values(events)}).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	if err := (Scenario{fleet, slices.Values(events[:3])}).WriteFile(path); err == nil {
		t.Error("WriteFile accepted a scenario without an end event")
	}

	outline, err := ReadOutline(path)
	if err != nil || outline.SubmitCount != 2 || len(outline.Limits) != 1 || !slices.Equal(outline.Tenants, []string{"korin", "other"}) {
		t.Fatalf("ReadOutline = %+v, %v, expected the first scenario", outline, err)
	}
	if err := os.Truncate(path, 300); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadOutline(path); err == nil {
		t.Error("ReadOutline accepted a truncated file")
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sampleScenario)
	f.Fuzz(func(t *testing.T, text string) {
		fleet, events, err := parseScenario(text)
		if err != nil {
			return
		}
		written := formatScenario(t, Scenario{fleet, slices.Values(events)})
		if fleet, events, err = parseScenario(written); err != nil {
			t.Fatalf("the rewritten scenario does not parse: %v", err)
		}
		if rewritten := formatScenario(t, Scenario{fleet, slices.Values(events)}); rewritten != written {
			t.Errorf("rewritten scenario = %s, expected %s", rewritten, written)
		}
	})
}
