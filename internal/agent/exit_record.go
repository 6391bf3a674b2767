package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

const (
	exitRecordName          = "exit.json"
	exitRecordFormatVersion = 1
	// lateExitTimeout bounds the wait of a shutdown for the sandbox of one program.
	lateExitTimeout = 30 * time.Second
)

// exitRecord lets the next agent process store the result of a program that has exited. Until
// startExitSync has synced the record and the job's files, it is valid only under the kernel that has cached them.
type exitRecord struct {
	Version      int    `json:"version"`
	KernelBootID string `json:"kernel_boot_id"`
	// StateBytes reveals a file system that has dropped writes without a reboot.
	StateBytes int64               `json:"state_bytes"`
	Program    *core.ExitedProgram `json:"program"`
	// The rest are fields of the workspace.
	ResumePoint    checkpoint.Version `json:"resume_point"`
	ResumeWork     int64              `json:"resume_work"`
	LastVersion    checkpoint.Version `json:"last_version"`
	StagedOutputs  []*umbrav1.Output  `json:"staged_outputs"`
	HasMetShortage bool               `json:"has_met_shortage"`
}

func readKernelBootID() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") }

func (w *workspace) getExitRecordPath() string { return filepath.Join(w.directory, exitRecordName) }

// recordExit precedes the capture of a result whose operation has an ExitedProgram.
func (w *workspace) recordExit(ctx context.Context, operation *core.Operation) (err error) {
	c := w.cell
	if w.instance == nil {
		w.job.Task = operation.Task
		if w.instance, err = c.agent.ExecDriver.(driver.Reopening).Reopen(w.job); err != nil {
			return err
		}
	}
	if err := w.verifyInputs(ctx, core.PurposeResult); err != nil {
		return err
	}
	w.staging.Release() // An eviction may have given the storage of the unpacked inputs to another task.
	if err := w.pauseInstance(ctx, operation.WorkDone); err != nil {
		return err
	}
	if err := removeSyncMarker(w.directory); err != nil {
		return err
	}
	err = w.writeExitRecord(operation.ExitedProgram)
	if w.hasUnstoredResult = err == nil; err != nil {
		c.agent.Logger.Warn("record exit", "cell", c.name, "id", w.taskID, "error", err)
		return os.RemoveAll(w.getExitRecordPath()) // An earlier record would repeat the sequence of this capture.
	}
	return nil
}

// recordLateExit records the exit of a program whose result the closed cell has not begun to capture.
func (w *workspace) recordLateExit() error {
	w.awaitEndedProgram()
	var program *core.ExitedProgram
	w.cell.applyInput(func(int64) { program = w.cell.core.FindExitedProgram(w.taskID) })
	if program != nil && !w.hasUnstoredResult {
		if err := w.recordExit(context.Background(), &core.Operation{Task: w.job.Task, WorkDone: program.Exit.WorkDone, ExitedProgram: program}); err != nil {
			return err
		}
	}
	if w.hasUnstoredResult { // A reboot may follow.
		ctx, cancel := context.WithTimeout(context.Background(), lateExitTimeout)
		defer cancel()
		w.syncExit(ctx, func(string) bool { return true })
	}
	return nil
}

// awaitEndedProgram waits for the exit of a program whose command has ended. Its sandbox closes in between, which takes seconds for many files.
func (w *workspace) awaitEndedProgram() {
	if w.instance == nil || w.job.Task.Spec.Exec == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lateExitTimeout)
	defer cancel()
	// A pause reports an end that the driver has yet to see. In process mode it would also save an image.
	if !w.hasEnded.Load() && !ledger.HasProcessLayout(w.job.Task.Spec) {
		_ = w.pauseInstance(ctx, 0) // A job that cannot be paused is stopped like any that still runs.
	}
	if w.hasEnded.Load() {
		select {
		case <-w.exited:
		case <-ctx.Done():
		}
	}
}

func (w *workspace) writeExitRecord(program *core.ExitedProgram) error {
	c, exit := w.cell, program.Exit
	c.applyInput(func(int64) { exit.Usage = cmp.Or(exit.Usage, c.measureUsage(exit.Instance)) })
	bootID, err := readKernelBootID()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(exitRecord{
		Version: exitRecordFormatVersion, KernelBootID: string(bootID), StateBytes: sumFileSizes(w.job.StateDirectory), Program: program,
		ResumePoint: w.resumePoint, ResumeWork: w.resumeWork, LastVersion: w.lastVersion, StagedOutputs: w.stagedOutputs,
		HasMetShortage: c.shortageCount.Load() > w.initialShortageCount,
	})
	if err != nil {
		return err
	}
	path := w.getExitRecordPath()
	if err := os.WriteFile(path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// sumFileSizes returns the total size of the regular files in the readable part of a directory tree.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filetree.Walk(directory, func(entry *filetree.Entry, err error) error { // The callback never fails.
		if err == nil && !entry.IsDirectory() {
			byteCount += entry.Status.Size
		}
		return nil
	})
	return byteCount
}

// recoverWorkspaces reopens the workspaces of the previous process that hold an unacknowledged
// result, and adds them to config. No instance outlives its agent, so it removes the others.
func (c *cell) recoverWorkspaces(config *core.Config) (err error) {
	entries, _ := os.ReadDir(c.getJobsDirectory()) // A cell that has run no job lacks the directory.
	bootID, _ := readKernelBootID()                // Without it, only a synced record is valid.
	for _, entry := range entries {
		directory := filepath.Join(c.getJobsDirectory(), entry.Name())
		if task := c.reopenStoredResult(directory, config.Exits); task != nil {
			config.ResultOwners = append(config.ResultOwners, task)
			continue
		}
		record, openErr := readExitRecord(directory, string(bootID))
		if openErr == nil && !slices.ContainsFunc(config.Exits, record.isSupersededBy) {
			if openErr = c.reopenWorkspace(record); openErr == nil {
				config.ExitedPrograms = append(config.ExitedPrograms, record.Program)
				continue
			}
		}
		if openErr != nil && !errors.Is(openErr, fs.ErrNotExist) {
			c.agent.Logger.Warn("reopen the directories of an exited job", "cell", c.name, "id", entry.Name(), "error", openErr)
		}
		removeExitRecord(directory)
		c.keepOrphanedLogs(directory)
		err = errors.Join(err, filetree.Remove(directory))
	}
	return err
}

// removeExitRecord begins the removal of a workspace's directory, so that the record outlasts no file that it describes.
func removeExitRecord(directory string) {
	_ = os.Remove(filepath.Join(directory, exitRecordName)) // The removal of the directory reports a failure.
}

// readExitRecord returns the record in a workspace's directory, or an error unless it is valid under the kernel with bootID.
func readExitRecord(directory, bootID string) (record exitRecord, err error) {
	encoded, err := os.ReadFile(filepath.Join(directory, exitRecordName))
	if err != nil {
		return record, err
	}
	switch err = json.Unmarshal(encoded, &record); {
	case err != nil:
		return record, err
	case record.Version != exitRecordFormatVersion || record.Program == nil || record.Program.Task.GetSpec() == nil || record.Program.Exit.GetInstance() == nil:
		return record, fmt.Errorf("%s is no record of format version %d", exitRecordName, exitRecordFormatVersion)
	case record.KernelBootID != bootID && !isExitSynced(directory, encoded):
		return record, errors.New("the host has restarted, and may have lost the job's last writes")
	}
	if stateBytes := sumFileSizes(locateDirectories(directory).StateDirectory); stateBytes != record.StateBytes {
		return record, fmt.Errorf("the job's files have %d bytes, expected %d", stateBytes, record.StateBytes)
	}
	return record, nil
}

func (r exitRecord) isSupersededBy(exit *ledgerpb.ExitReport) bool {
	return exit.Point == nil && exit.Instance.TaskId == r.Program.Task.Id && exit.Instance.Epoch >= r.Program.Task.Epoch
}

// reopenWorkspace recreates the workspace that record describes. Its next capture opens the driver instance.
func (c *cell) reopenWorkspace(record exitRecord) (err error) {
	if _, isReopening := c.agent.ExecDriver.(driver.Reopening); !isReopening {
		return fmt.Errorf("the cell cannot run exec jobs: %s", c.agent.ExecUnavailable)
	}
	task := record.Program.Task
	w := c.getWorkspace(task.Id)
	w.job.Task, w.epoch, w.hasUnstoredResult = task, task.Epoch, true
	w.resumePoint, w.resumeWork, w.lastVersion, w.stagedOutputs = record.ResumePoint, record.ResumeWork, record.LastVersion, record.StagedOutputs
	if record.HasMetShortage {
		w.initialShortageCount--
	}
	if err = w.readCapturedOutputs(); err == nil {
		err = w.removeUnrecordedOutputs()
	}
	if err != nil {
		delete(c.workspaces, task.Id)
	}
	return err
}

// removeUnrecordedOutputs removes the declared outputs that the previous process staged after
// its record, so that they are staged again. It returns an error unless the recorded ones are whole.
func (w *workspace) removeUnrecordedOutputs() error {
	directory := filepath.Join(w.job.ResultDirectory, driver.OutputDirectoryName)
	isStaged := map[string]bool{}
	for _, output := range w.stagedOutputs {
		if info, err := os.Stat(filepath.Join(directory, output.Name)); err != nil || info.Size() != output.SizeBytes {
			return fmt.Errorf("output %q lacks its %d bytes", output.Name, output.SizeBytes)
		}
		isStaged[output.Name] = true
	}
	return fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || isStaged[name] || w.capturedOutputs.HasFile(name) {
			return err
		}
		return os.Remove(filepath.Join(directory, name))
	})
}
