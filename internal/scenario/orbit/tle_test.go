package orbit

import (
	"math"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const (
	firstLine  = "1 90001U 27001A   27007.50000000  .00000000  00000+0  10000-4 0  9995"
	secondLine = "2 90001  53.0000 120.5000 0001500  90.0000 270.0000 15.05000000   104"
	sampleTLE  = "KOBALT 1\n" + firstLine + "\n" + secondLine + "\n"
)

func readOne(t *testing.T, text string) Elements {
	t.Helper()
	satellites, err := ReadElements(strings.NewReader(text))
	if err != nil || len(satellites) != 1 {
		t.Fatalf("ReadElements = %v, %v, expected one satellite", satellites, err)
	}
	return satellites[0]
}

func TestReadTLEParsesColumns(t *testing.T) {
	actual := readOne(t, sampleTLE)

	if expected := time.Date(2027, time.January, 7, 12, 0, 0, 0, time.UTC); actual.Name != "KOBALT 1" || !actual.Epoch.Equal(expected) {
		t.Errorf("name and epoch = %q, %v, expected KOBALT 1, %v", actual.Name, actual.Epoch, expected)
	}
	for name, values := range map[string][2]float64{
		"inclination":  {actual.Inclination / radiansPerDegree, 53},
		"node":         {actual.AscendingNode / radiansPerDegree, 120.5},
		"eccentricity": {actual.Eccentricity, 0.00015},
		"perigee":      {actual.ArgumentOfPerigee / radiansPerDegree, 90},
		"anomaly":      {actual.MeanAnomaly / radiansPerDegree, 270},
		"mean motion":  {actual.MeanMotion * 86400 / (2 * math.Pi), 15.05},
	} {
		if math.Abs(values[0]-values[1]) > 1e-9 {
			t.Errorf("%s = %g, expected %g", name, values[0], values[1])
		}
	}
}

func TestReadTLEAcceptsSavedVariants(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleTLE)
	expected := readOne(t, sampleTLE)
	for name, text := range map[string]string{
		"CRLF and padding": strings.ReplaceAll(sampleTLE, "\n", "   \r\n"),
		"CR":               strings.ReplaceAll(sampleTLE, "\n", "\r"),
		"byte order mark":  "\ufeff" + sampleTLE,
		"UTF-16":           utf16,
		"blank lines":      "\n# comment\n" + strings.ReplaceAll(sampleTLE, "\n", "\n\n"),
		"three-line form":  "0 " + strings.TrimSpace(sampleTLE),
	} {
		if actual := readOne(t, text); actual != expected {
			t.Errorf("%s: elements = %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestReadTLENamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":         "no element set found",
		firstLine:  "line 1: the file ends before line 2",
		secondLine: "line 1: line 2 of an element set does not follow a line 1",
		strings.Replace(sampleTLE, "120.5", "120.6", 1):                                       "line 3: checksum",
		strings.ReplaceAll(sampleTLE, "  ", " "):                                              "line 2: the element line has",
		firstLine + "\n2 90002  53.0000 120.5000 0001500  90.0000 270.0000 15.05000000   105": "catalog number",
		firstLine + "\n2 90001  53.0000 120.5000 0001500  90.0000 270.0000 00.00000000   103": "mean motion",
	} {
		if _, err := ReadElements(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ReadElements(%q) error = %v, expected %q", text, err, expected)
		}
	}
}

func TestReadTLEFileReadsPublishedCatalogs(t *testing.T) {
	for name, expectedCount := range map[string]int{"iridium-next.tle": 80, "starlink.tle": 10746} {
		if satellites, err := ReadElementsFile(getReferencePath(t, name)); err != nil || len(satellites) != expectedCount {
			t.Errorf("%s: %d satellites, error %v, expected %d", name, len(satellites), err, expectedCount)
		}
	}
}

func FuzzReadTLE(f *testing.F) {
	f.Add(sampleTLE)
	f.Fuzz(func(t *testing.T, text string) {
		satellites, _ := ReadElements(strings.NewReader(text))
		for _, satellite := range satellites {
			position := satellite.getPosition(satellite.Epoch.Add(time.Hour))
			if radius := math.Sqrt(position.dot(position)); !(radius > 0 && radius < 1e8) {
				t.Errorf("radius = %g km for %+v, expected a finite one", radius, satellite)
			}
		}
	})
}
