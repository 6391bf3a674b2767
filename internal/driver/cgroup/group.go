package cgroup

import (
	"cmp"
	"crypto/rand"
	"errors"
	"maps"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/opencontainers/cgroups"
	"github.com/opencontainers/cgroups/fs"
	"github.com/opencontainers/cgroups/fs2"
	"golang.org/x/sys/unix"
)

// The kernel's bounds of a CPU quota are minQuota and maxPeriod.
const (
	// Period is the time over which the kernel enforces a core limit of at least a hundredth.
	Period    = 100 * time.Millisecond
	maxPeriod = time.Second
	minQuota  = time.Millisecond
	// NoCoreLimit, as the argument of [Group.SetCoreLimit], removes the limit.
	NoCoreLimit = -1
)

// Group is the cgroup of one job. It is safe for concurrent use.
type Group struct {
	Paths   Paths
	manager cgroups.Manager
	// cpuUsage stays open, because it is read for idle jobs too.
	cpuUsage *os.File
	// Only version 1 needs these counters. The second is that of the Parent, which has no limit.
	oomEvents, ancestorOOMEvents oomCounter

	mutex sync.Mutex
	// ownOOMCount is the difference of what the two counters have returned.
	ownOOMCount int64
	coreLimit   float64
}

// CreateGroup returns an empty group without a core limit, in which at most maxThreadCount threads can exist.
func (p *Parent) CreateGroup(memoryBytes, maxThreadCount int64) (*Group, error) {
	g := &Group{Paths: p.paths.locateChild(groupPrefix + rand.Text()), coreLimit: NoCoreLimit}
	err := g.createDirectories()
	if err == nil {
		err = errors.Join(g.setResources(cgroups.Resources{PidsLimit: &maxThreadCount}), g.configureMemory(memoryBytes))
	}
	if err != nil {
		return nil, errors.Join(err, g.Remove())
	}
	return g, nil
}

func (g *Group) createDirectories() error {
	// The library's Apply is not used, because it also writes to the ancestors of a cgroup of version 2.
	for _, directory := range g.Paths.listDirectories() {
		if err := os.Mkdir(directory, 0o755); err != nil {
			return err
		}
	}
	var managerErr, usageErr error
	if config := (&cgroups.Cgroup{Resources: &cgroups.Resources{}}); g.Paths.IsUnified() {
		g.manager, managerErr = fs2.NewManager(config, g.Paths[Unified])
		g.cpuUsage, usageErr = cgroups.OpenFile(g.Paths[Unified], "cpu.stat", os.O_RDONLY)
	} else {
		g.manager, managerErr = fs.NewManager(config, g.Paths)
		g.cpuUsage, usageErr = cgroups.OpenFile(g.Paths["cpuacct"], "cpuacct.usage", os.O_RDONLY)
	}
	return errors.Join(managerErr, usageErr)
}

func (g *Group) getDirectory(controller string) string {
	return cmp.Or(g.Paths[Unified], g.Paths[controller])
}

// version1Mutex serializes the library's managers of version 1, which share their subsystems' state.
var version1Mutex sync.Mutex

func (g *Group) setResources(resources cgroups.Resources) error {
	if !g.Paths.IsUnified() {
		version1Mutex.Lock()
		defer version1Mutex.Unlock()
	}
	resources.SkipDevices = true
	return g.manager.Set(&resources)
}

// OpenEntries opens what a new process needs to enter the group. With version 2 that is the directory, for CLONE_INTO_CGROUP.
// With version 1 it is the "tasks" files, to each of which the process writes "0". A move by another process would wait for an RCU grace period.
// The caller closes files, also after an error.
func (g *Group) OpenEntries() (files []*os.File, err error) {
	if g.Paths.IsUnified() {
		directory, err := os.OpenFile(g.Paths[Unified], unix.O_PATH, 0)
		return []*os.File{directory}, err
	}
	for _, directory := range g.Paths.listDirectories() {
		file, openErr := cgroups.OpenFile(directory, "tasks", os.O_WRONLY)
		files, err = append(files, file), errors.Join(err, openErr)
	}
	return files, err
}

// SetCoreLimit bounds the group's CPU time to coreCount seconds in a second, or to the kernel's minimum of a thousandth.
// It wakes no blocked thread. A change gives the group a new period, and cancels what the group has used beyond its last one.
func (g *Group) SetCoreLimit(coreCount float64) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if coreCount == g.coreLimit {
		return nil
	}
	err := g.setResources(computeQuota(coreCount))
	if errors.Is(err, unix.EINVAL) && coreCount > 0 { // Version 1 refuses a quota above that of an ancestor, which then is the limit.
		err = g.setResources(computeQuota(NoCoreLimit))
	}
	if err == nil {
		g.coreLimit = coreCount
	}
	return err
}

func computeQuota(coreCount float64) cgroups.Resources {
	if coreCount == NoCoreLimit {
		return cgroups.Resources{CpuQuota: -1}
	}
	period := min(max(float64(Period), float64(minQuota)/coreCount), float64(maxPeriod))
	quota := max(minQuota, time.Duration(coreCount*period))
	return cgroups.Resources{CpuQuota: quota.Microseconds(), CpuPeriod: uint64(time.Duration(period).Microseconds())}
}

// ReadCPUTime returns the CPU time of all the processes that the group has had, or 0 after Remove.
func (g *Group) ReadCPUTime() time.Duration {
	var buffer [len("usage_usec 18446744073709551615\n")]byte
	var byteCount int
	useDescriptor(g.cpuUsage, func(descriptor int) { byteCount, _ = unix.Pread(descriptor, buffer[:], 0) })
	line, _, _ := strings.Cut(string(buffer[:max(0, byteCount)]), "\n")
	number, isInMicroseconds := strings.CutPrefix(line, "usage_usec ")
	count, _ := strconv.ParseInt(number, 10, 64)
	if isInMicroseconds {
		return time.Duration(count) * time.Microsecond
	}
	return time.Duration(count)
}

// useDescriptor calls use, unless file is closed.
func useDescriptor(file *os.File, use func(descriptor int)) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}

// Remove deletes a group whose processes are gone.
func (g *Group) Remove() error {
	g.cpuUsage.Close()
	g.oomEvents.file.Close()
	g.ancestorOOMEvents.file.Close()
	return cgroups.RemovePaths(maps.Clone(g.Paths))
}
