package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/durable"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/driver"
)

const (
	// syncMarkerName is a file with the SHA-256 digest of the exitRecord for which the job's files have been synced.
	syncMarkerName = "exit.synced"
	// exitSyncDelay exceeds the capture of a small result, whose files then never reach the disk twice.
	exitSyncDelay = 50 * time.Millisecond
	// syncRangeBytes bounds the writes for which the end of a capture waits.
	syncRangeBytes = 32 << 20
)

// startExitSync makes the exitRecord valid after a power loss, beside the capture of the result. That capture copies, hashes
// and packs the outputs before it syncs them, which takes several times as long. The returned function ends the sync.
func (w *workspace) startExitSync(ctx context.Context) (stop func()) {
	isStaged, capturedOutputs := map[string]bool{}, w.capturedOutputs
	for _, output := range w.stagedOutputs {
		isStaged[output.Name] = true
	}
	isRecordedOutput := func(name string) bool { return isStaged[name] || capturedOutputs.HasFile(name) }
	ctx, cancel := context.WithCancel(ctx)
	var syncer sync.WaitGroup
	syncer.Go(func() {
		if wait.Sleep(ctx, exitSyncDelay) {
			w.syncExit(ctx, isRecordedOutput)
		}
	})
	return func() {
		cancel()
		syncer.Wait()
	}
}

// syncExit is syncExitedJob for the workspace. After a failure, the record still outlasts its agent.
func (w *workspace) syncExit(ctx context.Context, isRecordedOutput func(name string) bool) {
	w.cell.agent.Disk.DelaySync()
	if err := syncExitedJob(ctx, w.directory, isRecordedOutput); err != nil && ctx.Err() == nil {
		w.cell.agent.Logger.Warn("sync the files of an exited job", "cell", w.cell.name, "id", w.taskID, "error", err)
	}
}

// syncExitedJob syncs a workspace's directory, except the outputs that its capture is adding, and then writes the marker.
func syncExitedJob(ctx context.Context, directory string, isRecordedOutput func(name string) bool) error {
	record, err := os.ReadFile(filepath.Join(directory, exitRecordName))
	if err != nil {
		return err
	}
	outputPrefix := filepath.Join(filepath.Base(locateDirectories(directory).ResultDirectory), driver.OutputDirectoryName) + "/"
	err = filetree.Walk(directory, func(entry *filetree.Entry, err error) error {
		isFile := entry.Status.Mode&unix.S_IFMT == unix.S_IFREG
		if err != nil || !isFile && !entry.IsDirectory() {
			return err
		}
		if name, isOutput := strings.CutPrefix(entry.Parent.JoinPath(entry.Name), outputPrefix); isFile && isOutput && !isRecordedOutput(name) {
			return nil
		}
		err = entry.Call("sync", func(parent int) error { return syncEntry(ctx, parent, entry) })
		if errors.Is(err, fs.ErrNotExist) { // a temporary file of the capture
			return nil
		}
		return err
	})
	jobsDirectory := filepath.Dir(directory)
	if err := errors.Join(err, durable.SyncDirectory(jobsDirectory), durable.SyncDirectory(filepath.Dir(jobsDirectory))); err != nil {
		return err
	}
	digest := sha256.Sum256(record)
	return durable.WriteFile(filepath.Join(directory, syncMarkerName), digest[:], 0o600)
}

// syncEntry syncs a file or a directory in ranges, so that the end of ctx interrupts a large file.
func syncEntry(ctx context.Context, parent int, entry *filetree.Entry) error {
	descriptor, err := unix.Openat(parent, entry.Name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	for offset := int64(0); err == nil && ctx.Err() == nil && !entry.IsDirectory() && offset+syncRangeBytes < entry.Status.Size; offset += syncRangeBytes {
		err = unix.SyncFileRange(descriptor, offset, syncRangeBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	return unix.Fsync(descriptor)
}

// isExitSynced reports whether a workspace's directory has the marker of the exitRecord that is encoded as record.
func isExitSynced(directory string, record []byte) bool {
	marker, _ := os.ReadFile(filepath.Join(directory, syncMarkerName)) // Most directories have none.
	digest := sha256.Sum256(record)
	return slices.Equal(marker, digest[:])
}

// removeSyncMarker precedes the replacement of an exitRecord, which a power loss could undo. The old one would repeat the sequence of the next capture.
func removeSyncMarker(directory string) error {
	err := os.Remove(filepath.Join(directory, syncMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, durable.SyncDirectory(directory))
}
