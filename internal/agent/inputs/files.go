package inputs

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// A job may be another user than the agent, so these functions set each mode whatever the umask.

func createRoot(directory string) (*os.Root, error) {
	if err := errors.Join(os.MkdirAll(directory, 0o755), os.Chmod(directory, 0o755)); err != nil {
		return nil, err
	}
	return os.OpenRoot(directory)
}

func createDirectories(root *os.Root, name string) error {
	if info, err := root.Lstat(name); err == nil && info.IsDir() {
		return nil
	}
	if err := root.MkdirAll(name, 0o755); err != nil {
		return err
	}
	for ; name != "."; name = path.Dir(name) {
		if err := root.Chmod(name, 0o755); err != nil {
			return err
		}
	}
	return nil
}

func createFile(root *os.Root, name string, flags int, mode os.FileMode) (*os.File, error) {
	if err := createDirectories(root, path.Dir(name)); err != nil {
		return nil, err
	}
	file, err := root.OpenFile(name, os.O_RDWR|os.O_CREATE|flags, mode)
	if err != nil {
		return nil, err
	}
	if err := file.Chmod(mode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// linkTree makes name in root a copy of source, a file or a tree, whose files are hard links. It continues an earlier call.
func linkTree(source string, root *os.Root, name string) error {
	if err := createDirectories(root, path.Dir(name)); err != nil {
		return err
	}
	return filepath.WalkDir(source, func(sourcePath string, file fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := name + sourcePath[len(source):]
		if file.IsDir() {
			return createDirectories(root, target)
		}
		// link(2) does not follow a symlink.
		if err := os.Link(sourcePath, filepath.Join(root.Name(), target)); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return nil
	})
}
