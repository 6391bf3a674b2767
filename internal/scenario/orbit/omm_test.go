package orbit

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

const (
	ommHeader = "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,NORAD_CAT_ID,TIME_SYSTEM"
	ommRow    = "KOBALT 1,2027-01-07T12:00:00.000000,15.05,.00015,53,120.5,90,270,100001,UTC"
	ommAsTLE  = `KOBALT 1
1 A0001U 27001A   27007.50000000  .00000000  00000+0  10000-4 0  9996
2 A0001  53.0000 120.5000 0001500  90.0000 270.0000 15.05000000   105`
)

// formatOMM formats each keyword of ommHeader with its value.
func formatOMM(format string) (text string) {
	values := strings.Split(ommRow, ",")
	for index, keyword := range strings.Split(ommHeader, ",") {
		text += fmt.Sprintf(format, keyword, values[index])
	}
	return text
}

func TestEachFormOfAnOMMGivesTheOrbitOfItsTLE(t *testing.T) {
	expected := require.Value(ReadElements(strings.NewReader(ommAsTLE + "\n" + ommAsTLE)))
	withStrings := "{" + formatOMM("%q: %q, ") + `"DECAY_DATE": null}`
	withNumbers := require.Value(json.Marshal(map[string]any{
		"OBJECT_NAME": "KOBALT 1", "EPOCH": "2027-007T12:00:00Z", "MEAN_MOTION": 15.05, "ECCENTRICITY": 0.00015,
		"INCLINATION": 53, "RA_OF_ASC_NODE": 120.5, "ARG_OF_PERICENTER": 90, "MEAN_ANOMALY": 270,
	}))
	for name, text := range map[string]string{
		"CSV":         ommHeader + "\n" + ommRow + "\n" + ommRow,
		"spreadsheet": "\ufeffOrbits\r\n" + strings.NewReplacer(",", ";", "7T", "7 ").Replace(ommHeader+"\r\n"+ommRow+"\r\n\r\n"+ommRow),
		"JSON":        fmt.Sprintf("[%s, %s]", withStrings, withNumbers),
		"JSON lines":  fmt.Sprintf("%s\n%s\n", withStrings, withNumbers),
		"XML":         `<?xml version="1.0"?><ndm>` + strings.Repeat("<omm><body>"+formatOMM("<%s> %s </%[1]s>\n")+"</body></omm>", 2) + "</ndm>",
		"KVN":         strings.Repeat("CCSDS_OMM_VERS = 2.0\nCOMMENT a = b\nCOMMENT a = b\n"+strings.Replace(formatOMM("%s = %s\n"), "= 53", "= 53 [deg]", 1), 2),
	} {
		if actual, err := ReadElements(strings.NewReader(text)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: elements = %v, error %v, expected %v", name, actual, err, expected)
		}
	}
}

func TestInvalidOMMNamesTheCause(t *testing.T) {
	replaceInSecondRow := func(old, replacement string) string {
		return ommHeader + "\n" + ommRow + "\n" + strings.Replace(ommRow, old, replacement, 1)
	}
	for text, expected := range map[string]string{
		replaceInSecondRow(",53,", ",253,"):              `OMM 2: line 3: inclination is "253"`,
		replaceInSecondRow("2027-01-07T", "01/07/2027 "): `EPOCH is "01/07/2027`,
		replaceInSecondRow("UTC", "TAI"):                 `TIME_SYSTEM is "TAI"`,
		`[{"EPOCH": "2027-01-07T12:00:00"}]`:             "MEAN_MOTION is missing",
		"<ndm><omm>":                                     "unexpected EOF",
		"[{":                                             "unexpected EOF",
		"[]":                                             "no element set found",
	} {
		if _, err := ReadElements(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReadElements(%q) error = %v, expected %q", text, err, expected)
		}
	}
}
