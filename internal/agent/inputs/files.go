package inputs

import (
	"cmp"
	"errors"
	"os"
	"path"
	"sort"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// fixedTime is the modification time of every entry of an input, except the regular files of an archive. It is the
// same on each cell, earlier than anything that a job writes, and within the range of a ZIP file.
var fixedTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// A job may be another user than the agent, so these functions set each mode whatever the umask.

func createRoot(directory string) (*os.Root, error) {
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.Chmod(directory, 0o755)); err != nil {
		return nil, err
	}
	return os.OpenRoot(directory)
}

// splitMissing splits name into its longest prefix that is a directory, and the remaining components.
func splitMissing(root *os.Root, name string) (existing string, missing []string) {
	components := strings.Split("./"+name, "/")
	isMissing := func(lastIndex int) bool {
		info, err := root.Stat(path.Join(components[:lastIndex+1]...))
		return err != nil || !info.IsDir()
	}
	if !isMissing(len(components) - 1) {
		return name, nil
	}
	existingCount := max(1, sort.Search(len(components), isMissing))
	return path.Join(components[:existingCount]...), components[existingCount:]
}

func createDirectories(root *os.Root, name string) error {
	existing, missing := splitMissing(root, name)
	return createChain(root, existing, missing)
}

// createChain creates each directory of baseNames inside the previous one, beginning in parentName.
func createChain(root *os.Root, parentName string, baseNames []string) error {
	if len(baseNames) == 0 {
		return nil
	}
	parent, err := root.OpenRoot(parentName)
	for index := 0; err == nil && index < len(baseNames); index++ {
		previous, baseName := parent, baseNames[index]
		// Another input of the task may be creating the same directory.
		if err = previous.MkdirAll(baseName, 0o755); err == nil {
			err = previous.Chmod(baseName, 0o755)
		}
		if err == nil {
			parent, err = previous.OpenRoot(baseName)
		}
		previous.Close()
	}
	if err != nil {
		return err
	}
	return parent.Close()
}

// createFile requires the parent of name to exist.
func createFile(root *os.Root, name string, flags int, mode os.FileMode) (*os.File, error) {
	file, err := root.OpenFile(name, os.O_RDWR|os.O_CREATE|flags, mode)
	if err != nil {
		return nil, err
	}
	if err := file.Chmod(mode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// setFixedTimes gives fixedTime to directory, and to the directories and symlinks below it.
func setFixedTimes(directory string) error {
	timestamp := unix.NsecToTimespec(fixedTime.UnixNano())
	return filetree.Walk(directory, func(entry *filetree.Entry, err error) error {
		if err != nil || entry.Status.Mode&unix.S_IFMT == unix.S_IFREG || entry.Status.Mtim == timestamp {
			return err
		}
		return entry.Call("utimensat", func(parent int) error {
			return unix.UtimesNanoAt(parent, entry.Name, []unix.Timespec{timestamp, timestamp}, unix.AT_SYMLINK_NOFOLLOW)
		})
	})
}

// createMountPoints creates an empty directory or file in directory for each key of isDirectory.
func createMountPoints(directory string, isDirectory map[string]bool) error {
	root, err := createRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for name := range isDirectory {
		if isDirectory[name] {
			err = createDirectories(root, name)
		} else {
			err = cmp.Or(createDirectories(root, path.Dir(name)), root.WriteFile(name, nil, 0o644))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
