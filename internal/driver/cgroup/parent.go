package cgroup

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/opencontainers/cgroups"
	"golang.org/x/sys/unix"
)

const parentPrefix, groupPrefix = "umbra-jobs-", "job-"

// Parent contains the groups of one supervisor. All of them together have the CPU weight of one process.
// Its directories are locked, so that another process can tell whether their owner has died.
type Parent struct {
	paths Paths
	locks []*os.File
}

// CreateParent creates a Parent in delegated, which is a result of [Claim].
func CreateParent(delegated Paths) (*Parent, error) {
	p := &Parent{paths: delegated.locateChild(parentPrefix + rand.Text())}
	for _, directory := range p.paths.listDirectories() {
		lock, err := createLockedDirectory(directory)
		if err != nil {
			return nil, errors.Join(err, p.Remove())
		}
		p.locks = append(p.locks, lock)
	}
	if p.paths.IsUnified() {
		if err := enableControllers(p.paths[Unified]); err != nil {
			return nil, errors.Join(err, p.Remove())
		}
	}
	return p, nil
}

// createLockedDirectory repeats the creation if the RemoveAbandoned of another process precedes the lock.
func createLockedDirectory(directory string) (*os.File, error) {
	for {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return nil, err
		}
		lock, err := lockDirectory(directory, unix.LOCK_EX)
		if cgroups.PathExists(directory) {
			return lock, err
		}
		lock.Close()
	}
}

func lockDirectory(directory string, operation int) (*os.File, error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), operation); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "flock", Path: directory, Err: err}, lock.Close())
	}
	return lock, nil
}

// Remove deletes p and its groups, whose processes must be gone.
func (p *Parent) Remove() error {
	err := cgroups.RemovePaths(p.paths)
	for _, lock := range p.locks {
		lock.Close()
	}
	return err
}

// RemoveAbandoned deletes each Parent in delegated whose owner has died. One with a process that has yet to exit is left for a later call.
func RemoveAbandoned(delegated Paths) {
	var abandoned []string
	for _, directory := range delegated.listDirectories() {
		for _, parent := range listChildren(directory, parentPrefix) {
			lock, err := lockDirectory(parent, unix.LOCK_EX|unix.LOCK_NB)
			if err != nil {
				continue
			}
			defer lock.Close()
			abandoned = append(abandoned, parent)
			// A killed process needs CPU time to exit. Each version has one of the two files.
			for _, group := range listChildren(parent, groupPrefix) {
				_, _ = cgroups.WriteFile(group, "cpu.max", "max"), cgroups.WriteFile(group, "cpu.cfs_quota_us", "-1")
			}
		}
	}
	for _, parent := range abandoned {
		_ = cgroups.RemovePath(parent)
	}
}

func listChildren(directory, prefix string) (paths []string) {
	entries, _ := os.ReadDir(directory) // A directory that is gone has none.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}
