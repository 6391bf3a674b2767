package agent

import (
	"os"
	"path/filepath"
	"strconv"
)

func (c *cell) getScrubPositionPath() string { return filepath.Join(c.directory, "scrubbed") }

// readScrubPosition returns the id that saveScrubPosition last stored, or 0, which begins a new rotation.
func (c *cell) readScrubPosition() uint64 {
	text, _ := os.ReadFile(c.getScrubPositionPath())
	id, _ := strconv.ParseUint(string(text), 10, 64)
	return id
}

// saveScrubPosition stores the id of the object that the scrub has just read. A failure only repeats reads after a restart.
func (c *cell) saveScrubPosition(id uint64) {
	if err := os.WriteFile(c.getScrubPositionPath(), strconv.AppendUint(nil, id, 10), 0o600); err != nil {
		c.agent.Logger.Debug("save the position of the scrub", "cell", c.name, "error", err)
	}
}
