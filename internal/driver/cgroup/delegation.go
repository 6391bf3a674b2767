// Package cgroup limits and meters jobs with control groups of version 1 or 2.
//
// It creates cgroups only below the agent's own:
//
//	OWN/agent/              the agent and its supervisor (version 2 only)
//	OWN/umbra-jobs-RANDOM/  a [Parent], which its supervisor keeps locked
//	    job-RANDOM/         a [Group]
package cgroup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/opencontainers/cgroups"
	"golang.org/x/sys/unix"
)

const (
	// MountPoint holds the hierarchy of version 2, or a directory for each hierarchy of version 1.
	MountPoint = "/sys/fs/cgroup"
	// Unified is the only controller of the Paths of version 2.
	Unified = ""
)

var version1Controllers = []string{"cpu", "cpuacct", "memory", "pids"}

// Paths maps each controller to the directory of one cgroup. Controllers may share a directory.
type Paths map[string]string

// IsUnified reports whether p is of version 2.
func (p Paths) IsUnified() bool { return p[Unified] != "" }

func (p Paths) listDirectories() []string { return slices.Compact(slices.Sorted(maps.Values(p))) }

func (p Paths) locateChild(name string) Paths {
	child := Paths{}
	for controller, directory := range p {
		child[controller] = filepath.Join(directory, name)
	}
	return child
}

// FindOwnPaths returns the cgroup of this process. With version 1, it has those of controllers that are mounted.
func FindOwnPaths(controllers ...string) Paths {
	paths := Paths{}
	memberships, err := cgroups.ParseCgroupFile("/proc/self/cgroup")
	if err != nil || !cgroups.PathExists(MountPoint) {
		return paths
	}
	if cgroups.IsCgroup2UnifiedMode() {
		paths[Unified] = filepath.Join(MountPoint, memberships[Unified])
	} else {
		for _, controller := range controllers {
			paths[controller], _ = cgroups.GetOwnCgroupPath(controller) // "" does not exist.
		}
	}
	maps.DeleteFunc(paths, func(_, directory string) bool { return !cgroups.PathExists(directory) })
	return paths
}

// Claim returns the cgroup in which this process was started, or why the process may not create cgroups below that.
// With version 2, it moves the process into a child. It must precede the start of any other process.
var Claim = sync.OnceValues(func() (Paths, error) {
	own := FindOwnPaths(version1Controllers...)
	if own.IsUnified() {
		return own, claimUnified(own[Unified])
	}
	for _, controller := range version1Controllers {
		if own[controller] == "" {
			return nil, fmt.Errorf("the %s controller is not mounted", controller)
		}
		if err := unix.Access(own[controller], unix.W_OK); err != nil {
			return nil, fmt.Errorf("cgroup %s is not delegated: %w", own[controller], err)
		}
	}
	return own, nil
})

func claimUnified(directory string) error {
	if _, err := unix.Getxattr(directory, "user.delegate", nil); err != nil {
		return fmt.Errorf("cgroup %s is not delegated: it lacks the attribute user.delegate", directory)
	}
	if members, _ := cgroups.GetPids(directory); !slices.Equal(members, []int{os.Getpid()}) {
		return fmt.Errorf("cgroup %s has other processes", directory)
	}
	// A cgroup that divides its resources among children may hold no process itself.
	leaf := filepath.Join(directory, "agent")
	return errors.Join(os.MkdirAll(leaf, 0o755), cgroups.WriteCgroupProc(leaf, os.Getpid()), enableControllers(directory))
}

func enableControllers(directory string) error {
	return cgroups.WriteFile(directory, "cgroup.subtree_control", "+cpu +memory +pids")
}
