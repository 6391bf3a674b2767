package simulator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const journalVersion = 1

// journal is a JSON Lines file of a header and the injected changes. It is not
// synced: it outlives the simulator's process, as hardware outlives a publisher,
// and an empty file after a power loss only forgets the injected changes.
type journal struct{ path string }

type journalHeader struct {
	Version     int       `json:"version"`
	Incarnation uint64    `json:"incarnation"`
	StartTime   time.Time `json:"start_time"`
}

// journalRecord holds a change of limits or of links or, without one, a cell's health.
type journalRecord struct {
	Limit      *scenario.Limit `json:"limit,omitempty"`
	Link       *scenario.Link  `json:"link,omitempty"`
	Cell       string          `json:"cell,omitempty"`
	IsDegraded bool            `json:"degraded,omitempty"`
}

// openJournal reads the journal in directory and starts a new incarnation. That
// is the present time, so it also increases when the directory was lost.
func openJournal(directory string) (*journal, journalHeader, []journalRecord, error) {
	opened := &journal{path: filepath.Join(directory, "simulator.jsonl")}
	header, records, err := opened.read()
	if err != nil {
		return nil, header, nil, fmt.Errorf("read %s: %w", opened.path, err)
	}
	header.Incarnation = max(header.Incarnation+1, uint64(time.Now().UnixMicro()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, header, nil, err
	}
	return opened, header, records, opened.rewrite(header, records)
}

func (j *journal) read() (journalHeader, []journalRecord, error) {
	header := journalHeader{Version: journalVersion, StartTime: time.Now()}
	content, err := os.ReadFile(j.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return header, nil, err
	}
	// A last line without its line break is an interrupted append.
	decoder := json.NewDecoder(bytes.NewReader(content[:bytes.LastIndexByte(content, '\n')+1]))
	if !decoder.More() {
		return header, nil, nil
	}
	if err := decoder.Decode(&header); err != nil {
		return header, nil, err
	}
	if header.Version != journalVersion {
		return header, nil, fmt.Errorf("format version is %d, expected %d", header.Version, journalVersion)
	}
	var records []journalRecord
	for decoder.More() {
		var record journalRecord
		if err := decoder.Decode(&record); err != nil {
			return header, nil, err
		}
		records = append(records, record)
	}
	return header, records, nil
}

func (j *journal) rewrite(header journalHeader, records []journalRecord) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	err := encoder.Encode(header)
	for _, record := range records {
		err = errors.Join(err, encoder.Encode(record))
	}
	if err := errors.Join(err, os.WriteFile(j.path+".new", content.Bytes(), 0o600)); err != nil {
		return err
	}
	return os.Rename(j.path+".new", j.path)
}

func (j *journal) append(record journalRecord) error {
	file, err := os.OpenFile(j.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(record), file.Close())
}
