package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	cgroupMountPoint = "/sys/fs/cgroup"
	// supervisorMarginBytes is for the supervisor, and for the kernel's memory on behalf of the job.
	supervisorMarginBytes = 64 << 20
)

// claimCgroup returns the directory in which each sandbox gets a cgroup. That is
// the process's own cgroup, if systemd has delegated it (Delegate=yes), so a job
// never leaves the subtree in which its agent was started.
var claimCgroup = sync.OnceValues(func() (string, error) {
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", err
	}
	_, path, _ := strings.Cut(string(membership), "0::")
	directory, processID := filepath.Join(cgroupMountPoint, strings.TrimSpace(path)), strconv.Itoa(os.Getpid())
	if _, err := unix.Getxattr(directory, "user.delegate", nil); err != nil {
		return "", fmt.Errorf("%s is not a delegated cgroup of version 2", directory)
	}
	if members, _ := os.ReadFile(directory + "/cgroup.procs"); strings.TrimSpace(string(members)) != processID {
		return "", fmt.Errorf("cgroup %s has other processes", directory)
	}
	// A cgroup that divides its memory among children may hold no process itself.
	err = errors.Join(os.MkdirAll(directory+"/agent", 0o755), writeControlFile(directory+"/agent/cgroup.procs", processID))
	// With the CPU controller, the agent and each job get equal shares, however many threads they have.
	_ = writeControlFile(directory+"/cgroup.subtree_control", "+cpu")
	return directory, errors.Join(err, writeControlFile(directory+"/cgroup.subtree_control", "+memory"))
})

// CheckCgroups returns why the kernel will not enforce Spec.MemoryBytes, or nil.
// The supervisor's polling then does so alone.
func CheckCgroups() error {
	_, err := claimCgroup()
	return err
}

func writeControlFile(path, value string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(value)
	return errors.Join(err, file.Close())
}

// cgroup bounds the memory of one sandbox. A nil cgroup bounds nothing.
type cgroup struct {
	directory   *os.File
	memoryBytes int64
	// limitBytes is memoryBytes and the margin.
	limitBytes int64
}

// createCgroup returns nil if the process has no delegated cgroup.
func createCgroup(memoryBytes, marginBytes int64) (*cgroup, error) {
	if CheckCgroups() != nil {
		return nil, nil
	}
	parent, _ := claimCgroup()
	path, err := os.MkdirTemp(parent, "job-")
	if err != nil {
		return nil, err
	}
	_ = writeControlFile(path+"/memory.swap.max", "0") // A kernel without swap lacks the file.
	c := &cgroup{memoryBytes: memoryBytes, limitBytes: memoryBytes + marginBytes}
	err = errors.Join(writeControlFile(path+"/memory.oom.group", "1"),
		writeControlFile(path+"/memory.max", strconv.FormatInt(c.limitBytes, 10)))
	if err == nil {
		c.directory, err = os.Open(path)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return c, nil
}

// scaleLimit sets the limit to factor times limitBytes.
func (c *cgroup) scaleLimit(factor int64) {
	if c != nil {
		_ = writeControlFile(c.directory.Name()+"/memory.max", strconv.FormatInt(factor*c.limitBytes, 10)) // fails only after remove
	}
}

// findViolation returns the exit of a sandbox that the kernel has killed at its limit, or nil.
func (c *cgroup) findViolation() *Exit {
	if c == nil {
		return nil
	}
	events, _ := os.ReadFile(c.directory.Name() + "/memory.events")
	if text := string(events); text == "" || strings.Contains(text, "\noom 0\n") || strings.Contains(text, "\noom_kill 0\n") {
		return nil
	}
	return &Exit{Code: killedCode, Failure: fmt.Sprintf("the kernel killed the job for exceeding its memory_bytes=%d", c.memoryBytes)}
}

// remove deletes a cgroup whose processes are gone.
func (c *cgroup) remove() {
	if c != nil {
		c.directory.Close()
		os.Remove(c.directory.Name())
	}
}
