package orbit

import (
	"encoding/csv"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// getReferencePath returns the path of a third-party file, which is not part of the repository.
func getReferencePath(t *testing.T, name string) string {
	t.Helper()
	directory := os.Getenv("UMBRA_REFERENCE_DATA")
	if directory == "" {
		t.Skip("UMBRA_REFERENCE_DATA does not name a directory of reference data")
	}
	return filepath.Join(directory, name)
}

func readReferenceRows(t *testing.T, name string) [][]string {
	t.Helper()
	file, err := os.Open(getReferencePath(t, name))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) < 2 {
		t.Fatalf("read %s: %d rows, error %v", name, len(rows), err)
	}
	return rows[1:]
}

func parseTime(t *testing.T, text string) time.Time {
	t.Helper()
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

func checkTransitionNear(t *testing.T, elements Elements, expected time.Time, isEntry bool, tolerance time.Duration) {
	t.Helper()
	transitions := elements.FindShadowTransitions(expected.Add(-tolerance), expected.Add(tolerance))
	if len(transitions) != 1 || transitions[0].IsEntry != isEntry {
		t.Fatalf("transitions within %v of %v = %v, expected one with IsEntry=%t", tolerance, expected, transitions, isEntry)
	}
	t.Logf("error of the transition at %v: %v", expected, transitions[0].Time.Sub(expected).Round(100*time.Millisecond))
}

func TestShadowMatchesPublishedSamples(t *testing.T) {
	for _, row := range readReferenceRows(t, "eclipse-samples.csv") {
		elements, at, state := readOne(t, row[4]+"\n"+row[5]), parseTime(t, row[1]), row[2]
		if state == "penumbra" {
			checkTransitionNear(t, elements, at, true, 15*time.Second)
		} else if actual := elements.IsInShadow(at); actual != (state == "shadow") {
			t.Errorf("%s: IsInShadow(%v) = %t, expected %s", row[0], at, actual, state)
		}
	}
}

// newMeanElements converts the osculating elements of a near-circular orbit at
// its ascending node, to first order in J2. Lengths are in kilometers and angles in degrees.
func newMeanElements(epoch time.Time, semiMajorAxis, eccentricity, inclination, node, perigee, trueAnomaly float64) Elements {
	sinSquared := math.Pow(math.Sin(inclination*radiansPerDegree), 2)
	oblateness := 1.5 * j2 * earthRadiusKm * earthRadiusKm / (semiMajorAxis * semiMajorAxis)
	meanAxis := semiMajorAxis * (1 - oblateness*sinSquared)
	return Elements{
		Epoch: epoch, Inclination: inclination * radiansPerDegree, AscendingNode: node * radiansPerDegree, Eccentricity: eccentricity,
		ArgumentOfPerigee: perigee * radiansPerDegree, MeanAnomaly: trueAnomaly*radiansPerDegree - 2*eccentricity*math.Sin(trueAnomaly*radiansPerDegree),
		MeanMotion: computeMeanMotion(meanAxis) * (1 + oblateness*(1-1.5*sinSquared)),
	}
}

func TestTransitionsMatchNumericalIntegration(t *testing.T) {
	const precessionSinceJ2000 = 0.33 // Degrees of right ascension, by the end of 2025.
	satellites := map[string]Elements{
		"noaa20":  newMeanElements(parseTime(t, "2025-10-31T15:04:39.427Z"), 7205.152, 0.0000981, 98.7527, 241.4+precessionSinceJ2000, 146.8615, 213.2622),
		"cygfm01": newMeanElements(parseTime(t, "2025-12-16T06:39:55.990Z"), 6799.68, 0.00101119, 34.9438, 26.3425+precessionSinceJ2000, 207.55, 152.4686),
	}
	for _, row := range readReferenceRows(t, "eclipse-intervals.csv") {
		getMidpoint := func(column int) time.Time {
			start := parseTime(t, row[column])
			return start.Add(parseTime(t, row[column+1]).Sub(start) / 2)
		}
		checkTransitionNear(t, satellites[row[0]], getMidpoint(2), true, 15*time.Second)
		checkTransitionNear(t, satellites[row[0]], getMidpoint(4), false, 15*time.Second)
	}
}

func TestEquatorialEclipseAtEquinoxMatchesGeometry(t *testing.T) {
	const radiusKm = 7000.0
	meanMotion := computeMeanMotion(radiusKm)
	// At the March equinox the Sun is at right ascension 0, where this orbit starts.
	elements := Elements{Epoch: parseTime(t, "2027-03-20T20:25:00Z"), MeanMotion: meanMotion}
	period := time.Duration(2 * math.Pi / meanMotion * 1e9)
	halfEclipse := time.Duration(math.Asin(earthRadiusKm/radiusKm) / meanMotion * 1e9)

	checkTransitionNear(t, elements, elements.Epoch.Add(period/2-halfEclipse), true, 10*time.Second)
	checkTransitionNear(t, elements, elements.Epoch.Add(period/2+halfEclipse), false, 10*time.Second)
}

func TestSunSynchronousOrbitKeepsItsAngleToTheSun(t *testing.T) {
	// A dawn-dusk orbit at 800 km and 98.6 degrees precesses by one turn a year,
	// so it has eclipses only around the June solstice. Without J2 it would have them in December too.
	elements := Elements{
		Epoch: parseTime(t, "2027-03-20T20:25:00Z"), Inclination: 98.6 * radiansPerDegree, AscendingNode: 90 * radiansPerDegree,
		MeanMotion: computeMeanMotion(earthRadiusKm + 800),
	}
	for _, days := range []int{0, 184, 275} {
		from := elements.Epoch.AddDate(0, 0, days)
		if transitions := elements.FindShadowTransitions(from, from.Add(3*time.Hour)); len(transitions) != 0 {
			t.Errorf("after %d days: transitions = %v, expected none", days, transitions)
		}
	}
}

func TestWalkerConstellationStaggersEclipses(t *testing.T) {
	satellites := GenerateWalker(40)
	for minute := 0; minute < 100; minute += 5 {
		shadowCount := 0
		for _, satellite := range satellites {
			if satellite.IsInShadow(satellite.Epoch.Add(time.Duration(minute) * time.Minute)) {
				shadowCount++
			}
		}
		if shadowCount < 8 || shadowCount > 20 {
			t.Errorf("minute %d: %d of 40 satellites are in shadow, expected 8 to 20", minute, shadowCount)
		}
	}
}
