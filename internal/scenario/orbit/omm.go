package orbit

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
)

// ommMessage holds the values of one orbit mean-elements message (CCSDS 502.0), by keyword.
type ommMessage map[string]string

// ommReader passes each message of text to add, until either fails.
type ommReader func(text io.Reader, add func(ommMessage) error) error

var (
	requiredKeywords = []string{"EPOCH", "MEAN_MOTION", "ECCENTRICITY", "INCLINATION", "RA_OF_ASC_NODE", "ARG_OF_PERICENTER", "MEAN_ANOMALY"}
	optionalKeywords = []string{"OBJECT_NAME", "NORAD_CAT_ID", "CENTER_NAME", "TIME_SYSTEM"}
	// An epoch without a zone is in UTC. time.Parse accepts a fraction after the seconds.
	epochLayouts = []string{time.RFC3339, "2006-01-02T15:04:05", "2006-002T15:04:05Z07:00", "2006-002T15:04:05"}

	kvnPattern = regexp.MustCompile(`(?m)^\s*(CCSDS_OMM_VERS|EPOCH)\s*=`)
	csvPattern = regexp.MustCompile(`(?im)^[^#\n]*(RA_OF_ASC_NODE|MEAN[ _]MOTION)`)
)

// selectOMMReader returns the reader for a text that starts with prefix, or nil if that is no OMM.
func selectOMMReader(prefix []byte) ommReader {
	switch prefix = bytes.TrimSpace(prefix); {
	case bytes.HasPrefix(prefix, []byte("<")):
		return readXML
	case bytes.HasPrefix(prefix, []byte("[")), bytes.HasPrefix(prefix, []byte("{")):
		return readJSON
	case kvnPattern.Match(prefix):
		return readKVN
	case csvPattern.Match(prefix):
		return readCSV
	}
	return nil
}

func readOMM(text io.Reader, readMessages ommReader) (satellites []Elements, err error) {
	err = readMessages(text, func(message ommMessage) error {
		elements, err := message.convertToElements()
		if err == nil {
			satellites = append(satellites, elements)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("OMM %d: %w", len(satellites)+1, err)
	case len(satellites) == 0:
		return nil, errors.New("no element set found: expected at least one OMM")
	}
	return satellites, nil
}

func (m ommMessage) convertToElements() (Elements, error) {
	for _, keyword := range requiredKeywords {
		if m[keyword] == "" {
			return Elements{}, fmt.Errorf("%s is missing", keyword)
		}
	}
	if center, system := cmp.Or(m["CENTER_NAME"], "EARTH"), cmp.Or(m["TIME_SYSTEM"], "UTC"); !strings.EqualFold(center, "EARTH") || !strings.EqualFold(system, "UTC") {
		return Elements{}, fmt.Errorf("CENTER_NAME is %q and TIME_SYSTEM is %q, expected EARTH and UTC", center, system)
	}
	elements, err := parseElements(elementTexts{
		inclination: m["INCLINATION"], ascendingNode: m["RA_OF_ASC_NODE"], eccentricity: m["ECCENTRICITY"],
		argumentOfPerigee: m["ARG_OF_PERICENTER"], meanAnomaly: m["MEAN_ANOMALY"], meanMotion: m["MEAN_MOTION"],
	})
	elements.Name = cmp.Or(m["OBJECT_NAME"], m["NORAD_CAT_ID"])
	for _, layout := range epochLayouts {
		if epoch, layoutErr := time.Parse(layout, strings.Replace(m["EPOCH"], " ", "T", 1)); layoutErr == nil {
			elements.Epoch = epoch.UTC()
			return elements, err
		}
	}
	return elements, fmt.Errorf("EPOCH is %q, expected a time such as 2027-01-07T12:00:00", m["EPOCH"])
}

func readCSV(text io.Reader, add func(ommMessage) error) error {
	table, err := textfile.NewTable(text, strings.Fields(strings.ToLower(strings.Join(requiredKeywords, " ")))...)
	if err != nil {
		return err
	}
	for err = table.Next(); err == nil; err = table.Next() {
		message := ommMessage{}
		for _, keyword := range slices.Concat(optionalKeywords, requiredKeywords) {
			message[keyword] = table.GetField(strings.ToLower(keyword))
		}
		if err := add(message); err != nil {
			return fmt.Errorf("line %d: %w", table.GetLineNumber(), err)
		}
	}
	return ignoreEOF(err)
}

// readJSON reads objects, and arrays of them. CelesTrak writes numbers as such, and Space-Track as strings.
func readJSON(text io.Reader, add func(ommMessage) error) error {
	for decoder := json.NewDecoder(text); ; {
		var value any
		if err := decoder.Decode(&value); err != nil {
			return ignoreEOF(err)
		}
		objects, isArray := value.([]any)
		if !isArray {
			objects = []any{value}
		}
		for _, object := range objects {
			fields, _ := object.(map[string]any) // Any other value lacks the required keywords.
			message := ommMessage{}
			for keyword, value := range fields {
				if value != nil {
					message[strings.ToUpper(keyword)] = strings.TrimSpace(fmt.Sprint(value))
				}
			}
			if err := add(message); err != nil {
				return err
			}
		}
	}
}

func readXML(text io.Reader, add func(ommMessage) error) error {
	decoder, message, content := xml.NewDecoder(text), ommMessage{}, []byte(nil)
	// A file that declares UTF-16 has been decoded already.
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	for {
		token, err := decoder.Token()
		switch token := token.(type) {
		case xml.StartElement:
			content = nil
		case xml.CharData:
			content = append(content, token...)
		case xml.EndElement:
			message[token.Name.Local], content = string(bytes.TrimSpace(content)), nil
			if token.Name.Local == "omm" {
				err, message = add(message), ommMessage{}
			}
		}
		if err != nil {
			return ignoreEOF(err)
		}
	}
}

// readKVN reads lines of KEYWORD = value [unit]. A repeated keyword begins the next message.
func readKVN(text io.Reader, add func(ommMessage) error) error {
	scanner, message := bufio.NewScanner(text), ommMessage{}
	for scanner.Scan() {
		keyword, value, isPair := strings.Cut(scanner.Text(), "=")
		if keyword = strings.TrimSpace(keyword); !isPair || strings.HasPrefix(keyword, "COMMENT") {
			continue
		}
		if _, isRepeated := message[keyword]; isRepeated {
			if err := add(message); err != nil {
				return err
			}
			message = ommMessage{}
		}
		if keyword != "OBJECT_NAME" {
			value, _, _ = strings.Cut(value, "[")
		}
		message[keyword] = strings.TrimSpace(value)
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	return add(message)
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
