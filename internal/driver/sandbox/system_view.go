package sandbox

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/gvisor"
)

// findSupervisorCgroup has each controller without which a JVM ignores version 1.
var findSupervisorCgroup = sync.OnceValue(func() cgroup.Paths { return cgroup.FindOwnPaths("cpu", "cpuacct", "cpuset", "memory", "pids") })

// cgroupViewPath is relative to the job's root.
const cgroupViewPath = "." + cgroup.MountPoint

// writeCgroupFiles shows the job's limits below the current directory, where runtimes look for those of a container. The files are
// constants, because a job may have no cgroup of its own, and a runtime must not size itself by a temporary throttle.
func writeCgroupFiles(spec Spec) error {
	paths := findSupervisorCgroup()
	return writeFiles(cgroupViewPath, listCgroupFiles(spec, paths.IsUnified() || len(paths) == 0))
}

// listCgroupFiles returns the content of each file with a limit, by its path in cgroup.MountPoint.
func listCgroupFiles(spec Spec, isUnified bool) map[string]string {
	period, quota := fmt.Sprint(cgroup.Period.Microseconds()), fmt.Sprint(int64(spec.getCoreCount())*cgroup.Period.Microseconds())
	memory, threads := fmt.Sprint(spec.MemoryBytes), fmt.Sprint(MaxProcessCount)
	if isUnified {
		return map[string]string{"cgroup.controllers": "cpu memory pids", "cpu.max": quota + " " + period, "memory.max": memory, "memory.high": "max", "pids.max": threads}
	}
	return map[string]string{
		"cpu/cpu.cfs_quota_us": quota, "cpu/cpu.cfs_period_us": period, "pids/pids.max": threads,
		// libuv ignores the limit unless it can read the soft one too.
		"memory/memory.limit_in_bytes": memory, "memory/memory.soft_limit_in_bytes": memory,
	}
}

// mountCgroups mounts the job's cgroups underneath those files, since a runtime finds them through /proc/self/mountinfo. group may be nil.
func mountCgroups(group *cgroup.Group) error {
	view, err := cloneMount(unix.AT_FDCWD, cgroupViewPath, true)
	if err != nil {
		return err
	}
	defer view.Close()
	paths := maps.Clone(findSupervisorCgroup())
	if group != nil {
		maps.Copy(paths, group.Paths)
	}
	isMounted := map[string]bool{}
	for _, controller := range slices.Sorted(maps.Keys(paths)) {
		if source, target := paths[controller], filepath.Join(cgroupViewPath, controller); !isMounted[source] {
			isMounted[source] = true
			if err := errors.Join(os.MkdirAll(target, 0o755), unix.Mount(source, target, "", unix.MS_BIND, "")); err != nil {
				return fmt.Errorf("mount %s: %w", source, err)
			}
		}
	}
	return attachMount(view, cgroupViewPath)
}

// writeTopologyFiles writes, below the current directory, the description of the CPUs that an engine's /sys lacks.
func writeTopologyFiles(Spec) error {
	const bitsPerMaskWord = 32
	cpuCount := runtime.NumCPU()
	formatMask := func(isSet func(cpu int) bool) string {
		words := make([]string, (cpuCount-1)/bitsPerMaskWord+1)
		for index := range words {
			var word uint32
			for bit := range min(bitsPerMaskWord, cpuCount-index*bitsPerMaskWord) {
				if isSet(index*bitsPerMaskWord + bit) {
					word |= 1 << bit
				}
			}
			words[len(words)-1-index] = fmt.Sprintf("%08x", word)
		}
		return strings.Join(words, ",")
	}
	cpuRange, packageMask := fmt.Sprint("0-", cpuCount-1), formatMask(func(int) bool { return true })
	files := map[string]any{"online": cpuRange, "possible": cpuRange, "present": cpuRange}
	for cpu := range cpuCount {
		directory := fmt.Sprintf("cpu%d/topology/", cpu)
		files[directory+"thread_siblings"] = formatMask(func(other int) bool { return other == cpu })
		files[directory+"core_siblings"], files[directory+"core_id"], files[directory+"physical_package_id"] = packageMask, cpu, 0
	}
	return writeFiles("."+gvisor.CPUDirectory, files)
}

// writeFiles gives each file, by its path in directory, one line with its value.
func writeFiles[Value any](directory string, values map[string]Value) error {
	for name, value := range values {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), writeText(path, fmt.Sprintln(value))); err != nil {
			return err
		}
	}
	return nil
}
