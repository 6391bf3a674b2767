package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// corruptionSpan is how much of the start of a file is searched for written bytes.
const corruptionSpan = 1 << 20

// corruptDisk inverts a byte in each of a cell's pack files, or in each file of a server.
func corruptDisk(process *devcluster.Process) error {
	return filepath.WalkDir(process.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && (process.Role == devcluster.RoleServer || filepath.Ext(path) == ".pack") {
			err = invertByte(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // A running agent deletes files.
			return nil
		}
		return err
	})
}

// invertByte damages the middle of what was written, which in a preallocated log is followed by zeros.
func invertByte(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	content := make([]byte, corruptionSpan)
	byteCount, _ := file.ReadAt(content, 0) // A short file is read to its end.
	if content = bytes.TrimRight(content[:byteCount], "\x00"); len(content) > 0 {
		offset := len(content) / 2
		_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	}
	return err
}

func getCopyPath(process *devcluster.Process, rollback *activeFault) string {
	return fmt.Sprintf("%s.rollback-%d", process.DataDirectory, rollback.start)
}

// copyDisk takes the copy to which a rollback returns. It pauses the process meanwhile, so the copy is one that a crash could leave.
func (s *faultSet) copyDisk(ctx context.Context, process *devcluster.Process, rollback *activeFault) error {
	pause := history.Fault{Action: scenario.ActionPause, Interval: history.Interval{Start: s.GetTime()}, IsDown: true}
	process.SendSignal(syscall.SIGSTOP)
	copyErr := os.CopyFS(getCopyPath(process, rollback), os.DirFS(process.DataDirectory))
	defer s.recordFault(pause, process)
	return errors.Join(copyErr, s.applyFaults(ctx, process, false))
}

func restoreDisk(process *devcluster.Process, rollback *activeFault) error {
	if err := filetree.Remove(process.DataDirectory); err != nil {
		return err
	}
	return os.Rename(getCopyPath(process, rollback), process.DataDirectory)
}
