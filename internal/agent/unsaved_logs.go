package agent

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
)

// getLogDirectory returns the directory, which need not exist, with the logs of one
// instance of the task with the given id. Epoch 0 selects the last.
func (c *cell) getLogDirectory(id checkpoint.ObjectID, epoch uint64) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w := c.workspaces[uint64(id)]; w != nil && (epoch == w.epoch || epoch == 0) {
		return getLogDirectory(w.job)
	}
	return c.store.GetLogDirectory(id)
}

// keepLogs stores the logs in directory. Without their markers it stores none, since a reader would take a restored prefix for a whole log.
func (c *cell) keepLogs(id checkpoint.ObjectID, directory string) error {
	if err := joblog.MarkRestored(directory, c.store.GetLogDirectory(id)); err != nil {
		return err
	}
	return c.store.KeepLogs(id, directory)
}

// keepOrphanedLogs moves the logs in the directory of an instance that ended with the previous
// process into the store. They are deleted from there unless the schedule names them.
func (c *cell) keepOrphanedLogs(directory string) {
	job := locateDirectories(directory)
	id, parseErr := strconv.ParseUint(filepath.Base(directory), 10, 64)
	// Directories that were only prepared for a move have no scratch directory.
	if _, err := os.Stat(job.ScratchDirectory); err != nil || parseErr != nil {
		return
	}
	if err := errors.Join(joblog.MarkCrash(getLogDirectory(job)), c.keepLogs(checkpoint.ObjectID(id), getLogDirectory(job))); err != nil {
		c.agent.Logger.Warn("keep logs", "cell", c.name, "id", id, "error", err)
	}
}
