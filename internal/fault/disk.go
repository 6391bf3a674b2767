package fault

import (
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// CheckWrite returns an error that wraps syscall.ENOSPC while State.DiskFull is set. Call it before a disk write.
func (i *Injector) CheckWrite() error {
	if i != nil && i.current.Load().DiskFull {
		return fmt.Errorf("injected fault: %w", syscall.ENOSPC)
	}
	return nil
}

// DelaySync blocks for State.SyncDelay. Call it before a disk sync.
func (i *Injector) DelaySync() {
	if i == nil {
		return
	}
	start := time.Now()
	for version := i.current.Load(); time.Since(start) < version.SyncDelay; version = i.current.Load() {
		select {
		case <-version.replaced:
		case <-time.After(version.SyncDelay - time.Since(start)):
		}
	}
}

// WrapFS returns a filesystem that calls CheckWrite and DelaySync.
func (i *Injector) WrapFS(inner vfs.FS) vfs.FS {
	if i == nil {
		return inner
	}
	return errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			return i.CheckWrite()
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
			i.DelaySync()
		}
		return nil
	}))
}
