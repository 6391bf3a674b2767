package sandbox

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// coverSharedDirectories gives the job inodes of its own for the directories that other jobs see too, because a
// file lock belongs to an inode. An engine keeps its job's locks to itself.
func coverSharedDirectories(spec Spec) error {
	if spec.Engine != nil {
		return nil
	}
	for _, directory := range append(listHostPaths(spec), spec.SharedDirectory) {
		if info, err := os.Lstat(directory); err != nil || !info.IsDir() {
			continue
		}
		// The kernel refuses a lower layer that would uncover what a mount of the host hides.
		if err := mountOverlay(directory); err != nil && !errors.Is(err, unix.EINVAL) {
			return fmt.Errorf("mount an overlay on %s: %w", directory, err)
		}
	}
	return nil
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
