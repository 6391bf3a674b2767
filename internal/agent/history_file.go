package agent

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// historyFileName exists from a clean exit to the next start. It has a length-delimited Report with each cell's core.Cell.ExportHistory.
const historyFileName = "history-v1"

// saveHistory lets the next process answer a restore, which may need a restart to change the servers' addresses.
func (a *agent) saveHistory() error {
	var content bytes.Buffer
	for _, c := range a.cells {
		c.mutex.Lock()
		_, err := protodelim.MarshalTo(&content, &ledgerpb.Report{Cell: c.name, Kind: &ledgerpb.Report_Inventory{Inventory: c.core.ExportHistory()}})
		c.mutex.Unlock()
		if err != nil {
			return err
		}
	}
	return durable.WriteFile(filepath.Join(a.DataDirectory, historyFileName), content.Bytes(), 0o600)
}

// loadHistory reads and removes the file of saveHistory, if there is one. It precedes the cells' sessions.
func (a *agent) loadHistory() error {
	path := filepath.Join(a.DataDirectory, historyFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for reader := bytes.NewReader(content); err == nil && reader.Len() > 0; {
		report := &ledgerpb.Report{}
		err = protodelim.UnmarshalOptions{MaxSize: int64(len(content))}.UnmarshalFrom(reader, report)
		if c := a.cellsByName[report.Cell]; err == nil && c != nil {
			c.mutex.Lock()
			c.core.ImportHistory(report.GetInventory())
			c.mutex.Unlock()
		}
	}
	return errors.Join(err, os.Remove(path))
}
