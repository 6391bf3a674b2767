package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

// readContactModel returns the links of two platforms whose ground links have the given contacts from 10 s to endSeconds.
func readContactModel(t *testing.T, fleetFields, contacts, endSeconds string) (*LinkModel, error) {
	path := filepath.Join(t.TempDir(), "contacts.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"type":"fleet","platforms":2,"cells_per_platform":1`+fleetFields+`}
{"at":10,"type":"link","link":"ground","bits_per_second":8000,"planned":true,"contacts":{`+contacts+`}}
{"at":`+endSeconds+`,"type":"end"}`), 0o600))
	outline, err := ReadOutline(path)
	if err != nil {
		return nil, err
	}
	return outline.NewLinkModel()
}

func TestPlansOmitMissedAndLateContacts(t *testing.T) {
	const s = time.Second
	expectedSteps := []LinkStep{{10 * s, 0}, {20 * s, 8000}, {25 * s, 0}, {40 * s, 8000}, {45 * s, 0}, {50 * s, 8000}}
	for faults, expectedGaps := range map[string][]Gap{
		"":                                    {{10 * s, 20 * s}, {25 * s, 40 * s}, {45 * s, 50 * s}},
		`,"late_fraction":1,"late_seconds":2`: {{10 * s, 22 * s}, {25 * s, 42 * s}, {45 * s, 50 * s}},
		`,"missed_fraction":1`:                {{10 * s, 50 * s}},
	} {
		model, err := readContactModel(t, "", `"share":0.25,"period_seconds":20`+faults, "50")
		require.NoError(t, err)
		if gaps := model.ListGaps(LinkGround, 1, 50*s); !reflect.DeepEqual(gaps, expectedGaps) {
			t.Errorf("gaps with %q = %v, expected %v", faults, gaps, expectedGaps)
		}
		if steps := model.ListPlannedSteps(LinkGround, 1, 100); !reflect.DeepEqual(steps, expectedSteps) {
			t.Errorf("steps with %q = %v, expected %v", faults, steps, expectedSteps)
		}
	}
}

// At 550 km, a pass lasts at most 12.2 minutes above the horizon, and 7.9 minutes above 10 degrees. An orbit inclined by 53 degrees never sees the pole.
func TestPassesOverGroundStationsMatchTheirGeometry(t *testing.T) {
	const runTime = 3 * 24 * time.Hour
	for station, expectedMinutes := range map[string][2]float64{
		`"latitude_degrees":50,"longitude_degrees":8`:                            {12, 13},
		`"latitude_degrees":50,"longitude_degrees":8,"min_elevation_degrees":10`: {7.8, 8.5},
		`"latitude_degrees":90,"longitude_degrees":0`:                            {0, 0},
	} {
		model, err := readContactModel(t, `,"orbits":{}`, `"ground_stations":[{`+station+`}]`, "259200")
		require.NoError(t, err)
		var longestPass time.Duration
		gaps := model.ListGaps(LinkGround, 0, runTime)
		for index, gap := range gaps[1:] {
			longestPass = max(longestPass, gap.Start-gaps[index].End)
		}
		if longestPass.Minutes() < expectedMinutes[0] || longestPass.Minutes() > expectedMinutes[1] {
			t.Errorf("longest pass over {%s} = %v, expected %v minutes", station, longestPass, expectedMinutes)
		}
	}
}

func TestInvalidContactsAreRefusedWithTheirField(t *testing.T) {
	for contacts, expected := range map[string]string{
		`"share":0.5`: "contacts.period_seconds is 0",
		`"share":0.5,"period_seconds":9,"late_fraction":0.1`: "contacts.late_seconds is 0",
		`"ground_stations":[{"latitude_degrees":91}]`:        "contacts.ground_stations[0].latitude_degrees is 91",
		`"ground_stations":[{}]`:                             "needs orbits",
		`"share":0.5,"period_seconds":1`:                     "more than 10000 gaps",
	} {
		if _, err := readContactModel(t, "", contacts, "1000000"); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s = %v, expected %q", contacts, err, expected)
		}
	}
}
