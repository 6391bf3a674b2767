package client

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// downloadLock decides which partial files a download writes. The owner of the lock continues those that
// an earlier download has left. Any other download, in this process or another, writes files of its own
// instead of waiting, because the owner may be stopped.
type downloadLock struct {
	root *os.Root
	// file is nil unless the download owns the lock. It exists until release, or until the next download if the process dies.
	file *os.File
	name string
	// privateSuffix is empty for the owner.
	privateSuffix string
	privateNames  []string
}

// lockDownload begins a download, below root, of the content that identity stands for.
func lockDownload(root *os.Root, identity ...any) (*downloadLock, error) {
	name := formatPartialName(identity...) + ".lock"
	file, err := root.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	isOwner, err := tryLockFile(file)
	if isOwner {
		// The previous owner may have removed the file after it was opened here.
		isOwner, err = hasName(root, file, name)
	}
	if isOwner {
		return &downloadLock{root: root, file: file, name: name}, nil
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return &downloadLock{root: root, privateSuffix: "-" + rand.Text()}, nil
}

// choosePartialName returns the name under which the download writes the file that identity stands for.
func (l *downloadLock) choosePartialName(identity ...any) string {
	name := formatPartialName(identity...) + l.privateSuffix
	if l.file == nil {
		l.privateNames = append(l.privateNames, name)
	}
	return name
}

// release ignores errors, since a leftover file is harmless.
func (l *downloadLock) release() {
	if l.file != nil {
		_ = errors.Join(l.root.Remove(l.name), l.file.Close())
	}
	for _, name := range l.privateNames {
		_ = l.root.Remove(name)
	}
}

func hasName(root *os.Root, file *os.File, name string) (bool, error) {
	opened, err := file.Stat()
	if err != nil {
		return false, err
	}
	named, err := root.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && os.SameFile(opened, named), err
}
