package orbit

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
)

const tleLineLength = 69

// readTLE reads two-line element sets, each with or without a name line. It
// ignores blank lines, lines that start with '#' and the space around a line,
// and verifies every checksum.
func readTLE(source io.Reader) ([]Elements, error) {
	var parser tleParser
	scanner := bufio.NewScanner(source)
	lineNumber := 0
	for scanner.Scan() {
		lineNumber++
		if err := parser.addLine(strings.TrimSpace(scanner.Text())); err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	switch {
	case scanner.Err() != nil:
		return nil, fmt.Errorf("line %d: %w", lineNumber+1, scanner.Err())
	case parser.firstLine != "":
		return nil, fmt.Errorf("line %d: the file ends before line 2 of an element set", lineNumber)
	case len(parser.satellites) == 0:
		return nil, errors.New(`no element set found: expected pairs of lines that start with "1 " and "2 "`)
	}
	return parser.satellites, nil
}

type tleParser struct {
	satellites []Elements
	name       string
	firstLine  string
	epoch      time.Time
}

func (p *tleParser) addLine(line string) (err error) {
	switch {
	case line == "" || line[0] == '#':
		return nil
	case p.firstLine != "":
		return p.addSecondLine(line)
	case strings.HasPrefix(line, "1 "):
		if err := checkTLELine(line); err != nil {
			return err
		}
		p.firstLine = line
		p.epoch, err = parseEpoch(line)
		return err
	case strings.HasPrefix(line, "2 "):
		return errors.New("line 2 of an element set does not follow a line 1")
	case len(line) >= tleLineLength:
		return fmt.Errorf(`the line has %d characters, expected a name or an element line that starts with "1 "`, len(line))
	}
	p.name = strings.TrimPrefix(line, "0 ")
	return nil
}

func (p *tleParser) addSecondLine(line string) error {
	if !strings.HasPrefix(line, "2 ") {
		return errors.New(`expected line 2 of an element set, which starts with "2 "`)
	}
	if err := checkTLELine(line); err != nil {
		return err
	}
	if line[2:7] != p.firstLine[2:7] {
		return fmt.Errorf("catalog number is %q, expected %q as on line 1", line[2:7], p.firstLine[2:7])
	}
	elements, err := parseElements(elementTexts{
		inclination: line[8:16], ascendingNode: line[17:25], eccentricity: "0." + line[26:33],
		argumentOfPerigee: line[34:42], meanAnomaly: line[43:51], meanMotion: line[52:63],
	})
	elements.Name, elements.Epoch = cmp.Or(p.name, strings.TrimSpace(line[2:7])), p.epoch
	p.satellites, p.name, p.firstLine = append(p.satellites, elements), "", ""
	return err
}

func checkTLELine(line string) error {
	if len(line) != tleLineLength {
		return fmt.Errorf("the element line has %d characters, expected %d in fixed columns", len(line), tleLineLength)
	}
	sum := 0
	for _, character := range []byte(line[:tleLineLength-1]) {
		if character >= '0' && character <= '9' {
			sum += int(character - '0')
		} else if character == '-' {
			sum++
		}
	}
	if checksum := line[tleLineLength-1]; int(checksum) != '0'+sum%10 {
		return fmt.Errorf("checksum is %q, expected %d", checksum, sum%10)
	}
	return nil
}

func parseEpoch(line string) (time.Time, error) {
	year, yearError := parseField("epoch year", line[18:20], 0, 99)
	day, dayError := parseField("epoch day", line[20:32], 0, 367)
	century := 2000
	if year >= 57 { // The first satellite was launched in 1957.
		century = 1900
	}
	yearStart := time.Date(century+int(year), time.January, 1, 0, 0, 0, 0, time.UTC)
	return yearStart.Add(time.Duration((day - 1) * float64(24*time.Hour))), errors.Join(yearError, dayError)
}
