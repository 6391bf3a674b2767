package sandbox

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// coverSharedDirectory gives the job inodes of its own for the inputs and images that other jobs see too, because a file
// lock belongs to an inode. Those never change, unlike the host's system directories. An engine keeps its job's locks to itself.
// device is that of the overlay, or 0 without one.
func coverSharedDirectory(spec Spec) (device uint64, err error) {
	if spec.Engine != nil || spec.SharedDirectory == "" {
		return 0, nil
	}
	// The kernel refuses a lower layer that would uncover what a mount of the host hides.
	if err := mountOverlay(spec.SharedDirectory); errors.Is(err, unix.EINVAL) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("mount an overlay on %s: %w", spec.SharedDirectory, err)
	}
	var status unix.Stat_t
	err = unix.Stat(spec.SharedDirectory, &status)
	return status.Dev, os.NewSyscallError("stat", err)
}

// mountOverlay covers directory with a read-only view of itself. Such an overlay needs two layers, so the second is an empty tmpfs.
func mountOverlay(directory string) error {
	content, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer content.Close()
	if err := mountFileSystem("tmpfs", directory, ""); err != nil {
		return err
	}
	empty, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer empty.Close()
	// Without xino, files and directories would be on different devices.
	options := fmt.Sprintf("lowerdir=/proc/self/fd/%d:/proc/self/fd/%d,xino=on", content.Fd(), empty.Fd())
	if err := unix.Mount("overlay", directory, "overlay", unix.MS_RDONLY, options); err != nil {
		return errors.Join(err, unix.Unmount(directory, unix.MNT_DETACH))
	}
	return nil
}
