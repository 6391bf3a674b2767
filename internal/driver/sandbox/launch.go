package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

const (
	// All jobs are one user of the host, so each gets one part in userLimitDivisor of that user's limits.
	userLimitDivisor = 8
	// defaultDescriptorLimit is a job's soft RLIMIT_NOFILE, if the agent's hard one allows it.
	defaultDescriptorLimit = 65536
)

// computeUserLimits returns a job's values for the files of /proc/sys/user. Those of the supervisor's namespace show no limit, unlike /proc/sys/fs.
var computeUserLimits = sync.OnceValue(func() map[string]int64 {
	limits := map[string]int64{}
	for name, hostPath := range map[string]string{
		"max_inotify_instances": "inotify/max_user_instances", "max_inotify_watches": "inotify/max_user_watches",
		"max_fanotify_groups": "fanotify/max_user_groups", "max_fanotify_marks": "fanotify/max_user_marks",
	} {
		if hostLimit := parseInteger(strings.TrimSpace(readText("/proc/sys/fs/" + hostPath))); hostLimit > 0 {
			limits[name] = max(1, hostLimit/userLimitDivisor)
		}
	}
	return limits
})

// launchCommand starts the command or the engine, in a user namespace in which only one ID exists. An engine is root there, and
// a command is not, and so loses its capabilities. On the host both are the same user.
func (j *job) launchCommand() (err error) {
	command, environment, innerID := j.setup.Command, j.setup.Environment, jobID
	var path string
	j.runInside(func() {
		if j.engine != nil {
			environment, innerID = nil, 0
			if command, err = prepareEngineLaunch(j.setup); err != nil {
				return
			}
		}
		path, err = findCommand(command[0], environment)
	})
	if err != nil {
		return err
	}
	filter, err := newFilter(j.setup)
	if err != nil {
		return err
	}
	script := j.buildCommandScript(innerID)
	if err := errors.Join(filter.addInstallation(&script), j.forkCommand(innerID)); err != nil {
		return fmt.Errorf("%w: %w", driver.ErrHostFault, err)
	}
	if err := j.init.ExecCommand(script, path, command, environment); err != nil {
		return err
	}
	if j.engine != nil {
		j.engine.beginLaunch(j.ctx, j.commandPID, j.setup.Engine.MemoryExtents)
	}
	if !filter.hasListener {
		return nil
	}
	// Until its exec, the command shared the descriptors of process 1.
	listener, err := duplicateDescriptor(&openFile{processID: j.tree.initID, descriptor: j.freeDescriptor})
	if err != nil {
		return fmt.Errorf("%w: take the listener of the system call filter: %w", driver.ErrHostFault, err)
	}
	j.interceptor = newInterceptor(j.namespaces, listener, j.setup, j.account)
	go j.interceptor.serveCalls(j.ctx)
	return nil
}

// forkCommand sets commandPID to a process that waits for its exec.
func (j *job) forkCommand(innerID int) error {
	if err := j.init.ForkCommand(j.group != nil && j.group.Paths.IsUnified()); err != nil {
		return err
	}
	childIDs := listChildren(j.tree.initID)
	if len(childIDs) != 1 {
		return fmt.Errorf("process 1 has children %v, expected one (does the kernel have CONFIG_PROC_CHILDREN?)", childIDs)
	}
	j.commandPID = childIDs[0]
	if j.engine == nil {
		j.throttle.attachCommand(j.commandPID)
	}
	directory, mapping := getProcDirectory(j.commandPID), fmt.Sprintln(innerID, j.setup.OwnerID, 1)
	return errors.Join(
		writeText(directory+"/uid_map", mapping), writeText(directory+"/setgroups", "deny"), writeText(directory+"/gid_map", mapping),
		// Under memory pressure, the kernel kills a job before the agent.
		writeText(directory+"/oom_score_adj", "1000"),
	)
}

func (j *job) buildCommandScript(innerID int) (script initprocess.Script) {
	if j.group != nil && !j.group.Paths.IsUnified() {
		for descriptor := initprocess.FirstExtraDescriptor; descriptor < j.freeDescriptor; descriptor++ {
			script.AddCall("enter cgroup", unix.SYS_WRITE, descriptor, "0", 1)
		}
	}
	script.AddCall("unshare", unix.SYS_UNSHARE, unix.CLONE_NEWCGROUP)
	script.AddCall("setsid", unix.SYS_SETSID)
	// Without a further user namespace, the job cannot gain capabilities. An engine nests its own.
	namespaceCount := "0"
	if j.engine != nil {
		namespaceCount = "2"
	}
	script.AddWrite("/proc/sys/user/max_user_namespaces", namespaceCount, j.freeDescriptor)
	for name, limit := range computeUserLimits() {
		script.AddWrite("/proc/sys/user/"+name, strconv.FormatInt(limit, 10), j.freeDescriptor)
	}
	script.AddCall("setresgid", unix.SYS_SETRESGID, innerID, innerID, innerID)
	script.AddCall("setresuid", unix.SYS_SETRESUID, innerID, innerID, innerID)
	for resource, limit := range computeResourceLimits(j.setup.Spec) {
		script.AddCall("prlimit", unix.SYS_PRLIMIT64, 0, resource, &limit, 0)
	}
	// One thread of the agent or the supervisor outweighs 340 of the job's.
	script.AddCall("sched_setscheduler", unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_IDLE, new(int32))
	return script
}

// computeResourceLimits returns the job's limits, each within the supervisor's hard one.
func computeResourceLimits(spec Spec) map[int]unix.Rlimit {
	limits := map[int]unix.Rlimit{}
	lowerLimit := func(resource int, soft, hard, divisor uint64) {
		var present unix.Rlimit
		_ = unix.Getrlimit(resource, &present) // fails only for an unknown resource
		limits[resource] = unix.Rlimit{Cur: min(soft, present.Max/divisor), Max: min(hard, present.Max/divisor)}
	}
	lowerLimit(unix.RLIMIT_NPROC, uint64(spec.getThreadLimit()), uint64(spec.getThreadLimit()), 1)
	lowerLimit(unix.RLIMIT_NOFILE, defaultDescriptorLimit, unix.RLIM_INFINITY, 1)
	lowerLimit(unix.RLIMIT_SIGPENDING, unix.RLIM_INFINITY, unix.RLIM_INFINITY, userLimitDivisor)
	lowerLimit(unix.RLIMIT_MSGQUEUE, unix.RLIM_INFINITY, unix.RLIM_INFINITY, 2) // The host's default holds only nine queues.
	lowerLimit(unix.RLIMIT_CORE, 0, 0, 1)
	// With these, the job cannot leave the scheduling policy that it starts with.
	lowerLimit(unix.RLIMIT_NICE, 0, 0, 1)
	lowerLimit(unix.RLIMIT_RTPRIO, 0, 0, 1)
	return limits
}

// findCommand looks name up in the PATH of environment.
func findCommand(name string, environment []string) (string, error) {
	if strings.Contains(name, "/") {
		return exec.LookPath(name)
	}
	var searchPath string
	for _, variable := range environment {
		if value, isPath := strings.CutPrefix(variable, "PATH="); isPath {
			searchPath = value
		}
	}
	for _, directory := range filepath.SplitList(searchPath) {
		if path, err := exec.LookPath(cmp.Or(directory, ".") + "/" + name); err == nil {
			return path, nil
		}
	}
	return "", &exec.Error{Name: name, Err: exec.ErrNotFound}
}
