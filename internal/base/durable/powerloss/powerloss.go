// Package powerloss shows tests what a directory tree may hold after a power loss.
//
// The code under test writes to the real file system, and calls [Disk.Sync] instead of
// fsync. The model promises no more than POSIX does: a file has the content of its last
// sync, and a directory has the entries of its last sync with any subset of the later changes.
package powerloss

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
)

// Disk tracks the durable state of the tree under one directory.
type Disk struct {
	t     testing.TB
	check func(directory string) error

	mutex sync.Mutex
	root  *inode
	// inodes are indexed by device and number. Each stays open, so that its number is not reused.
	inodes map[[2]uint64]*inode
}

// inode is the durable state of a file or a directory.
type inode struct {
	// path leads to the inode through its open descriptor, also after a rename or an unlink.
	path        string
	isDirectory bool
	content     []byte
	entries     map[string]*inode
}

// change is an entry that differs from its durable state. A nil target is a removal.
type change struct {
	directory *inode
	name      string
	target    *inode
}

// NewDisk returns a disk for root, an empty directory. The test fails if check
// returns an error for a directory that holds what a power loss might leave of root.
func NewDisk(t testing.TB, root string, check func(directory string) error) *Disk {
	d := &Disk{t: t, check: check, inodes: map[[2]uint64]*inode{}}
	var err error
	if d.root, err = d.openInode(root); err != nil {
		t.Fatal(err)
	}
	return d
}

func getDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func (d *Disk) openInode(path string) (*inode, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	status := info.Sys().(*syscall.Stat_t)
	key := [2]uint64{status.Dev, status.Ino}
	if known := d.inodes[key]; known != nil {
		return known, file.Close()
	}
	d.t.Cleanup(func() { file.Close() })
	d.inodes[key] = &inode{path: getDescriptorPath(file), isDirectory: info.IsDir()}
	return d.inodes[key], nil
}

// listEntries returns the present entries of directory. Other goroutines may be changing them.
func (d *Disk) listEntries(directory *inode) (map[string]*inode, error) {
	listed, err := os.ReadDir(directory.path)
	entries := map[string]*inode{}
	for _, entry := range listed {
		if child, openErr := d.openInode(filepath.Join(directory.path, entry.Name())); openErr == nil {
			entries[entry.Name()] = child
		} else if !errors.Is(openErr, fs.ErrNotExist) {
			return nil, openErr
		}
	}
	if errors.Is(err, fs.ErrNotExist) { // The directory has been removed.
		err = nil
	}
	return entries, err
}

// Sync is a durable.Syncer. It checks a power loss just before the sync takes effect.
func (d *Disk) Sync(file *os.File) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkImages("before the sync of " + file.Name())
	synced, err := d.openInode(getDescriptorPath(file))
	switch {
	case err != nil:
	case !synced.isDirectory:
		synced.content, err = os.ReadFile(synced.path)
	case d.isInTree(synced):
		synced.entries, err = d.listEntries(synced)
	}
	return err
}

// isInTree reports whether directory is the root or below it.
func (d *Disk) isInTree(directory *inode) bool {
	rootPath, rootErr := os.Readlink(d.root.path)
	path, err := os.Readlink(directory.path)
	relative, relativeErr := filepath.Rel(rootPath, path)
	return errors.Join(rootErr, err, relativeErr) == nil && filepath.IsLocal(relative)
}

// CheckPowerLoss checks a power loss now. moment describes it in a failure.
func (d *Disk) CheckPowerLoss(moment string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkImages(moment)
}

// checkImages checks the images with none of the unsynced changes, with all, with each alone, and with all but each.
func (d *Disk) checkImages(moment string) {
	if d.t.Failed() {
		return
	}
	changes, err := d.listChanges(d.root)
	subsets := [][]change{nil, changes}
	for index := range changes {
		subsets = append(subsets, changes[index:index+1], slices.Delete(slices.Clone(changes), index, index+1))
	}
	for _, persisted := range subsets {
		if err == nil {
			err = d.checkImage(persisted)
		}
	}
	if err != nil {
		d.t.Errorf("power loss %s: %v", moment, err)
	}
}

func (d *Disk) listChanges(directory *inode) ([]change, error) {
	present, err := d.listEntries(directory)
	if err != nil {
		return nil, err
	}
	entries := maps.Clone(present)
	maps.Copy(entries, directory.entries)
	var changes []change
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if present[name] != directory.entries[name] {
			changes = append(changes, change{directory, name, present[name]})
		}
		if entries[name].isDirectory {
			nested, err := d.listChanges(entries[name])
			if err != nil {
				return nil, err
			}
			changes = append(changes, nested...)
		}
	}
	return changes, nil
}

func (d *Disk) checkImage(persisted []change) error {
	image, err := os.MkdirTemp("", "power-loss-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(image)
	if err := writeImage(image, d.root, persisted); err != nil {
		return err
	}
	if err := d.check(image); err != nil {
		names := make([]string, len(persisted))
		for index, c := range persisted {
			names[index] = c.name
		}
		return fmt.Errorf("%w, with the unsynced changes of %q", err, names)
	}
	return nil
}

func writeImage(path string, node *inode, persisted []change) error {
	if !node.isDirectory {
		return os.WriteFile(path, node.content, 0o600)
	}
	entries := map[string]*inode{}
	maps.Copy(entries, node.entries)
	for _, c := range persisted {
		if c.directory == node {
			entries[c.name] = c.target
		}
	}
	err := os.MkdirAll(path, 0o700)
	for name, child := range entries {
		if err == nil && child != nil {
			err = writeImage(filepath.Join(path, name), child, persisted)
		}
	}
	return err
}
