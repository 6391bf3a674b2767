package orbit

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
)

// formatPrefixBytes is how much of a file decides its format.
const formatPrefixBytes = 64 << 10

// ReadElementsFile reads the orbits in a file. See ReadElements.
func ReadElementsFile(path string) ([]Elements, error) {
	file, err := textfile.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	satellites, err := ReadElements(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return satellites, nil
}

// ReadElements reads two-line element sets, or orbit mean-elements messages (OMM) as CSV, JSON, XML or KVN.
func ReadElements(source io.Reader) ([]Elements, error) {
	text := bufio.NewReaderSize(textfile.NewReader(source), formatPrefixBytes)
	prefix, err := text.Peek(formatPrefixBytes)
	if err != nil && err != io.EOF {
		return nil, err
	}
	if readMessages := selectOMMReader(prefix); readMessages != nil {
		return readOMM(text, readMessages)
	}
	return readTLE(text)
}

// elementTexts holds the angles in degrees, and the mean motion in revolutions a day.
type elementTexts struct {
	inclination, ascendingNode, eccentricity, argumentOfPerigee, meanAnomaly, meanMotion string
}

// parseElements returns elements without a name and an epoch.
func parseElements(texts elementTexts) (Elements, error) {
	var errs []error
	parse := func(field, text string, minimum, maximum float64) float64 {
		value, err := parseField(field, text, minimum, maximum)
		errs = append(errs, err)
		return value
	}
	elements := Elements{
		Inclination:       parse("inclination", texts.inclination, 0, 180) * radiansPerDegree,
		AscendingNode:     parse("ascending node", texts.ascendingNode, 0, 360) * radiansPerDegree,
		Eccentricity:      parse("eccentricity", texts.eccentricity, 0, 0.9999999),
		ArgumentOfPerigee: parse("argument of perigee", texts.argumentOfPerigee, 0, 360) * radiansPerDegree,
		MeanAnomaly:       parse("mean anomaly", texts.meanAnomaly, 0, 360) * radiansPerDegree,
		MeanMotion:        parse("mean motion", texts.meanMotion, 0.01, 18) * 2 * math.Pi / 86400,
	}
	return elements, errors.Join(errs...)
}

func parseField(field, text string, minimum, maximum float64) (float64, error) {
	value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err == nil && value >= minimum && value <= maximum {
		return value, nil
	}
	return 0, fmt.Errorf("%s is %q, expected a number from %g to %g", field, text, minimum, maximum)
}
