package checkpoint

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
)

const logDirectoryName = "logs"

// GetLogDirectory returns the directory to which KeepLogs moves an object's logs.
func (s *Store) GetLogDirectory(id ObjectID) string {
	return filepath.Join(s.getObjectDirectory(id), logDirectoryName)
}

// KeepLogs durably links the files of directory, the logs of a job that ended
// without a result, into an object. They are deleted with it, and not replicated.
func (s *Store) KeepLogs(id ObjectID, directory string) error {
	files, err := plainDirectory(directory).listFiles()
	if err != nil {
		return err
	}
	destination := s.GetLogDirectory(id)
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	for _, info := range files {
		// An earlier instance may have left the same file, of which this one restored a prefix.
		keptPath := filepath.Join(destination, info.Path)
		if kept, err := os.Stat(keptPath); err == nil && kept.Size() >= info.Size {
			continue
		}
		if err := os.Remove(keptPath); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		file, err := os.Open(filepath.Join(directory, info.Path))
		if err != nil {
			return err
		}
		if err := errors.Join(s.sync(file), file.Close(), os.Link(file.Name(), keptPath)); err != nil {
			return err
		}
	}
	return errors.Join(s.sync.SyncDirectory(destination), s.sync.SyncDirectory(s.getObjectDirectory(id)), s.syncParents())
}

// plainDirectory is a tree that only the agent writes. Its files may grow.
type plainDirectory string

func (d plainDirectory) close() {}

func (d plainDirectory) listFiles() ([]FileInfo, error) {
	var files []FileInfo
	err := fs.WalkDir(os.DirFS(string(d)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			files = append(files, FileInfo{path, info.Size()})
		}
		return nil
	})
	return files, classifyMissingFile(err)
}

func (d plainDirectory) iterateFiles() (iter.Seq[FileInfo], error) {
	files, err := d.listFiles()
	return slices.Values(files), err
}

func (d plainDirectory) readFile(_ context.Context, path string, offset int64, destination io.Writer) error {
	file, err := os.OpenInRoot(string(d), path)
	if err != nil {
		return classifyMissingFile(err)
	}
	defer file.Close()
	_, err = io.Copy(destination, io.NewSectionReader(file, offset, MaxTreeBytes))
	return err
}

// removeAllButLogs empties the object's directory, and removes it unless it holds logs.
func (o *object) removeAllButLogs() error {
	names, err := listDirectory(o.directory)
	if err == nil && !slices.Contains(names, logDirectoryName) {
		return os.RemoveAll(o.directory)
	}
	for _, name := range names {
		if name != logDirectoryName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(o.directory, name)))
		}
	}
	return err
}
