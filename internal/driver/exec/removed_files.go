package exec

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/cpulimit"
	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
)

// An image has a copy of each file that its job uses and has removed from its state directory, from a save until the end of its capture.
const (
	removedDirectoryName = "removed"
	copyStepBytes        = 4 << 20
)

func (i *image) copyRemovedFiles(paused *sandbox.Sandbox) error {
	links, err := paused.ListRemovedFiles()
	if err := errors.Join(err, i.deleteRemovedFiles()); err != nil || len(links) == 0 {
		return err
	}
	directory := filepath.Join(i.directory, removedDirectoryName)
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	for inode, link := range links {
		if err := copySparseFile(link, filepath.Join(directory, strconv.FormatUint(inode, 10))); err != nil {
			return err
		}
	}
	return nil
}

func (i *image) deleteRemovedFiles() error {
	return filetree.Remove(filepath.Join(i.directory, removedDirectoryName))
}

// stageRemovedFiles precedes a restore. An earlier start that has failed may have moved the files already.
func (i *image) stageRemovedFiles(workingDirectory string) error {
	source, target := filepath.Join(i.directory, removedDirectoryName), filepath.Join(workingDirectory, gvisor.RemovedFilesDirectoryName)
	if _, err := os.Lstat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	info, err := os.Stat(workingDirectory)
	if err != nil {
		return err
	}
	// The job may have made its directory read-only.
	return errors.Join(os.Chmod(workingDirectory, 0o700), filetree.Remove(target), os.Rename(source, target), os.Chmod(workingDirectory, info.Mode()))
}

func copySparseFile(sourcePath, targetPath string) (err error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	size, err := source.Seek(0, io.SeekEnd)
	for offset := int64(0); err == nil; {
		start, startErr := source.Seek(offset, unix.SEEK_DATA)
		if errors.Is(startErr, unix.ENXIO) {
			return target.Truncate(size)
		}
		end, endErr := source.Seek(start, unix.SEEK_HOLE)
		if err := errors.Join(startErr, endErr); err != nil {
			return err
		}
		offset = min(end, start+copyStepBytes)
		cpulimit.Process.Wait(int(offset - start))
		_, err = io.Copy(io.NewOffsetWriter(target, start), io.NewSectionReader(source, start, offset-start))
	}
	return err
}
