package store

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpenWaitsForDiskSpace(t *testing.T) {
	fs := vfs.NewMem()
	f := openFixture(t, Config{FS: fs})
	f.putTask("a", "task", pending)
	f.close()
	var writeCount atomic.Int64
	fullFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") && writeCount.Add(1) <= 2 {
			return syscall.ENOSPC
		}
		return nil
	}))

	if task := openFixture(t, Config{FS: fullFS}).findTask("a", "task"); task == nil || writeCount.Load() <= 2 {
		t.Errorf("task = %v after %d writes of the MANIFEST, expected the task after two failed writes", task, writeCount.Load())
	}
}

func TestFailedSyncOfTheManifestIsWrittenAgain(t *testing.T) {
	fs := vfs.NewMem()
	var isFull atomic.Bool
	var rewriteCount atomic.Int64
	fullFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case !isFull.Load() || !strings.Contains(operation.Path, "MANIFEST"):
		case operation.Kind == errorfs.OpFileWriteAt:
			rewriteCount.Add(1)
		case operation.Kind == errorfs.OpFileSync && rewriteCount.Load() < 2:
			return syscall.ENOSPC
		}
		return nil
	}))
	f := openFixture(t, Config{FS: fullFS})
	f.putTask("a", "task", pending)
	isFull.Store(true)

	err := f.Flush()

	f.close()
	if task := openFixture(t, Config{FS: fs}).findTask("a", "task"); err != nil || task == nil || rewriteCount.Load() != 2 {
		t.Errorf("task = %v and error = %v after %d repeated writes, expected the task after 2", task, err, rewriteCount.Load())
	}
}

func TestFailedSyncOfTheDirectoryIsRepeated(t *testing.T) {
	fs := vfs.NewMem()
	var failureCount atomic.Int64
	fullFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if info, err := fs.Stat(operation.Path); operation.Kind == errorfs.OpFileSync && err == nil && info.IsDir() && failureCount.Add(1)%2 == 1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	openFixture(t, Config{FS: fs}).close()
	f := openFixture(t, Config{FS: fullFS})
	f.putTask("a", "task", pending)

	err := f.Flush()

	f.close()
	if task := openFixture(t, Config{FS: fs}).findTask("a", "task"); err != nil || task == nil || failureCount.Load() == 0 {
		t.Errorf("task = %v and error = %v after %d syncs of the directory, expected the task", task, err, failureCount.Load())
	}
}

func TestCloseDoesNotWaitForDiskSpace(t *testing.T) {
	fullFS := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	f := openFixture(t, Config{FS: fullFS})
	f.putTask("a", "task", pending)
	timer := time.AfterFunc(time.Minute, func() { f.stop(os.ErrDeadlineExceeded) })
	defer timer.Stop()

	if err := f.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error = %v, expected ENOSPC", err)
	}
}
