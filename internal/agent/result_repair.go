package agent

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const resultRecordName = "result.json"

// resultRecord lets the next agent process repair a stored success from the job's directories.
// It is not synced, because a repair commits only a tree with the recorded digest.
type resultRecord struct {
	// Task is ExitedProgram.Task.
	Task     *ledgerpb.Task     `json:"task"`
	Version  checkpoint.Version `json:"version"`
	Metadata []byte             `json:"metadata"`
	Digest   checkpoint.Digest  `json:"digest"`
}

// writeResultRecord follows the capture of snapshot, the result of a program that has succeeded.
func (w *workspace) writeResultRecord(task *ledgerpb.Task, snapshot checkpoint.Snapshot) {
	encoded, err := json.Marshal(resultRecord{Task: task, Version: snapshot.Version, Metadata: snapshot.Metadata, Digest: snapshot.Result.Digest})
	if err == nil {
		err = os.WriteFile(filepath.Join(w.directory, resultRecordName), encoded, 0o600)
	}
	if w.hasResultRecord = err == nil; err != nil {
		w.cell.agent.Logger.Warn("record result", "cell", w.cell.name, "id", w.taskID, "error", err)
	}
}

// reopenStoredResult recreates the workspace in directory if it holds the result of one of savedExits, and returns its task, or else nil.
func (c *cell) reopenStoredResult(directory string, savedExits []*ledgerpb.ExitReport) *ledgerpb.Task {
	var record resultRecord
	encoded, err := os.ReadFile(filepath.Join(directory, resultRecordName))
	if err != nil || json.Unmarshal(encoded, &record) != nil || record.Task.GetSpec() == nil {
		return nil
	}
	if !slices.ContainsFunc(savedExits, func(exit *ledgerpb.ExitReport) bool {
		return exit.Instance.TaskId == record.Task.Id && slices.Equal(exit.Result.GetContent().GetResultTree(), record.Digest[:])
	}) {
		return nil
	}
	w := c.getWorkspace(record.Task.Id)
	w.job.Task, w.epoch, w.hasResultRecord = record.Task, record.Task.Epoch, true
	w.resultRepair = &checkpoint.CaptureRequest{
		Object: checkpoint.ObjectID(w.taskID), Version: record.Version, Result: w.result, Metadata: record.Metadata, ExpectedResult: &record.Digest,
	}
	return record.Task
}

// repairResult rewrites what the store has lost of a task's result from the job's directories. It returns damageErr if no retry
// can do that. The version and its digests stay the same, so the saved exit remains valid.
func (c *cell) repairResult(ctx context.Context, taskID uint64, damageErr error) error {
	c.mutex.Lock()
	w := c.workspaces[taskID]
	c.mutex.Unlock()
	if w == nil || w.resultRepair == nil {
		return damageErr
	}
	_, err := c.store.Capture(ctx, *w.resultRepair)
	c.agent.Logger.Warn("repair a damaged result", "cell", c.name, "id", taskID, "error", err)
	c.suspectObject(checkpoint.ObjectID(taskID))
	if err == nil || driver.IsExhaustion(err) {
		return err
	}
	return damageErr
}
