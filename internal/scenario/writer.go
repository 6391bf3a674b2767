package scenario

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
)

// Scenario is a fleet and a stream of events, sorted by time, that ends with an *End.
type Scenario struct {
	Fleet Fleet
	// Events yields the same events each time it is iterated.
	Events iter.Seq[Event]
}

// FormatFleet returns the JSON of a fleet line.
func FormatFleet(fleet Fleet) (string, error) {
	if err := fleet.Validate(); err != nil {
		return "", err
	}
	line, err := json.Marshal(fleetLine{Type: "fleet", Fleet: fleet})
	return string(line), err
}

// Write writes the scenario as JSON Lines. It refuses whatever a Reader would refuse.
func (s Scenario) Write(destination io.Writer) error {
	line, err := FormatFleet(s.Fleet)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(destination, 64<<10)
	fmt.Fprintln(buffer, line)
	encoder := json.NewEncoder(buffer)
	var order orderChecker
	for event := range s.Events {
		event.getHeader().Type = event.getType()
		if err := order.check(event, &s.Fleet); err != nil {
			return fmt.Errorf("%s event at %g: %w", event.getType(), event.getHeader().At, err)
		}
		if err := encoder.Encode(event); err != nil {
			return err
		}
	}
	if !order.ended {
		return errors.New(`the last event is not an "end" event`)
	}
	return buffer.Flush()
}

// WriteFile writes the scenario to path, compressed if the name ends in ".gz".
// On error, an existing file is unchanged.
func (s Scenario) WriteFile(path string) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if textfile.IsCompressed(path) {
		compressor := gzip.NewWriter(file)
		err = errors.Join(s.Write(compressor), compressor.Close())
	} else {
		err = s.Write(file)
	}
	if err := errors.Join(err, file.Chmod(0o644), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
