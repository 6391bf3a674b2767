package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

// shrinkInterval is how soon a full disk loses the space that its process frees.
const shrinkInterval = 5 * time.Millisecond

// disk is a tmpfs that holds one data directory.
type disk struct {
	directory string
	sizeBytes int64
	// stopShrinking is set while the disk is full.
	stopShrinking func()
}

// mountDisk moves the data directory to a new tmpfs at the same path.
func (p *Process) mountDisk(sizeBytes int64) error {
	original := p.DataDirectory + ".original"
	if err := errors.Join(os.MkdirAll(p.DataDirectory, 0o700), os.Rename(p.DataDirectory, original), os.Mkdir(p.DataDirectory, 0o700)); err != nil {
		return err
	}
	mounted := &disk{directory: p.DataDirectory, sizeBytes: sizeBytes}
	if err := mounted.mount(0, sizeBytes); err != nil {
		return err
	}
	p.disk = mounted
	return errors.Join(os.Chmod(p.DataDirectory, 0o700), os.CopyFS(p.DataDirectory, os.DirFS(original)), os.RemoveAll(original))
}

func (p *Process) unmountDisk() {
	if p.disk != nil {
		_ = p.SetDiskFull(false)                                 // It ends the goroutine; the size no longer matters.
		_ = syscall.Unmount(p.DataDirectory, syscall.MNT_DETACH) // The mount also ends with its namespace.
	}
}

// SetDiskFull takes all free space of the process's disk, now and whenever some
// appears, or returns it. It requires Options.DiskBytes. Calls must not overlap.
func (p *Process) SetDiskFull(isFull bool) error {
	switch d := p.disk; {
	case d == nil:
		return fmt.Errorf("%s has no disk of its own", p.Name)
	case isFull && d.stopShrinking == nil:
		d.startShrinking()
	case !isFull && d.stopShrinking != nil:
		d.stopShrinking()
		d.stopShrinking = nil
		return d.mount(syscall.MS_REMOUNT, d.sizeBytes)
	}
	return nil
}

func (d *disk) mount(flags uintptr, sizeBytes int64) error {
	if err := syscall.Mount("tmpfs", d.directory, "tmpfs", flags, fmt.Sprint("size=", sizeBytes)); err != nil {
		return fmt.Errorf("mount a tmpfs of %d bytes on %s: %w", sizeBytes, d.directory, err)
	}
	return nil
}

// startShrinking keeps the size of the file system at that of its content, which is quicker than filling it.
func (d *disk) startShrinking() {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(shrinkInterval) {
			var usage syscall.Statfs_t
			if syscall.Statfs(d.directory, &usage) == nil && usage.Bfree > 0 {
				// A size of 0 would mean no limit. The call fails if the content has just grown.
				_ = d.mount(syscall.MS_REMOUNT, max(1, int64(usage.Blocks-usage.Bfree)*usage.Bsize))
			}
		}
	})
	d.stopShrinking = func() {
		cancel()
		group.Wait()
	}
}
