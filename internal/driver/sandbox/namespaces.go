package sandbox

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
)

// The new root is assembled at stagingRoot. Any directory would do, because the
// sources of the mounts are opened before it is covered.
const stagingRoot = "/tmp"

// setUpNamespaces turns the supervisor's namespaces into the job's environment.
func setUpNamespaces(config setup) error {
	unix.Umask(0o022)
	if err := changeOwner(config.StateDirectory, config.OwnerID); err != nil {
		return err
	}
	if err := enterNewRoot(config); err != nil {
		return err
	}
	if !config.AllowNetwork {
		if err := enableLoopback(); err != nil {
			return fmt.Errorf("enable loopback: %w", err)
		}
	}
	return errors.Join(
		// Whatever the agent inherited, such as an open directory, would lead outside.
		os.NewSyscallError("close_range", unix.CloseRange(controlDescriptor, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)),
		os.NewSyscallError("sethostname", unix.Sethostname([]byte("umbra"))),
		// The job's own user namespace is the only one, so it cannot gain capabilities.
		os.WriteFile("/proc/sys/user/max_user_namespaces", []byte("1"), 0),
		// Under memory pressure, the kernel kills a job before the agent.
		os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0),
		lowerLimit(unix.RLIMIT_NPROC, maxThreadCount, maxThreadCount),
		lowerLimit(unix.RLIMIT_CORE, 0, 0),
		// With these, the job cannot leave the scheduling policy that it starts with.
		lowerLimit(unix.RLIMIT_NICE, 0, 0),
		lowerLimit(unix.RLIMIT_RTPRIO, 0, 0),
		os.Chdir(WorkingDirectory),
	)
}

// lowerLimit sets the soft and hard limits of resource, each within the present hard one.
func lowerLimit(resource int, soft, hard uint64) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(resource, &limit); err != nil {
		return os.NewSyscallError("getrlimit", err)
	}
	return os.NewSyscallError("setrlimit", syscall.Setrlimit(resource, &syscall.Rlimit{Cur: min(soft, limit.Max), Max: min(hard, limit.Max)}))
}

// changeOwner gives a tree to the job. No process of the job exists yet.
func changeOwner(directory string, ownerID int) error {
	if ownerID == os.Geteuid() {
		return nil
	}
	return filetree.Walk(directory, func(entry *filetree.Entry, err error) error {
		if err != nil {
			return err
		}
		return entry.Call("chown", func(parent int) error {
			return unix.Fchownat(parent, entry.Name, ownerID, ownerID, unix.AT_SYMLINK_NOFOLLOW)
		})
	})
}

// listHostPaths returns what the job sees of the host, if the host has it.
func listHostPaths(allowNetwork bool) []string {
	paths := []string{
		"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64",
		"/etc/alternatives", "/etc/ld.so.cache", "/etc/ssl/certs",
		"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom",
	}
	if allowNetwork {
		paths = append(paths, "/etc/resolv.conf")
	}
	return paths
}

// IsVisible reports whether path, which need not exist, is in a part of the host
// that every sandbox can read.
func IsVisible(path string) bool {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return filepath.Dir(path) != path && IsVisible(filepath.Dir(path))
	}
	resolved, _ = filepath.Abs(resolved) // fails only without a working directory
	return slices.ContainsFunc(listHostPaths(true), func(visible string) bool { return strings.HasPrefix(resolved+"/", visible+"/") })
}

func enterNewRoot(config setup) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	sources := map[string]string{WorkingDirectory: config.StateDirectory, ExecutablePath: config.Executable}
	maps.Copy(sources, config.ReadOnlyMounts)
	for _, path := range listHostPaths(config.AllowNetwork) {
		if _, err := os.Stat(path); err == nil {
			sources[path] = path
		}
	}
	mounts := map[string]*os.File{}
	for target, source := range sources {
		mount, err := cloneMount(source, target != WorkingDirectory)
		if err != nil {
			return fmt.Errorf("mount %s: %w", source, err)
		}
		defer mount.Close()
		mounts[target] = mount
	}
	if err := mountFileSystem("tmpfs", stagingRoot, "mode=755"); err != nil {
		return err
	}
	if err := os.Chdir(stagingRoot); err != nil {
		return err
	}
	for target, mount := range mounts {
		if err := attachMount(mount, "."+target); err != nil {
			return fmt.Errorf("mount %s: %w", target, err)
		}
	}
	if err := populateRoot(config.MemoryBytes); err != nil {
		return err
	}
	// With both arguments ".", the old root ends up on top of the new one.
	if err := unix.PivotRoot(".", "."); err != nil {
		return os.NewSyscallError("pivot_root", err)
	}
	if err := unix.Unmount(".", unix.MNT_DETACH); err != nil {
		return os.NewSyscallError("umount", err)
	}
	return os.NewSyscallError("mount_setattr", unix.MountSetattr(unix.AT_FDCWD, "/", 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
}

// cloneMount returns a detached bind mount of source and the mounts below it.
func cloneMount(source string, isReadOnly bool) (*os.File, error) {
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
	if err != nil {
		return nil, os.NewSyscallError("open_tree", err)
	}
	attributes := &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NOSUID}
	if isReadOnly {
		attributes.Attr_set |= unix.MOUNT_ATTR_RDONLY
	}
	err = unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, attributes)
	return os.NewFile(uintptr(descriptor), source), os.NewSyscallError("mount_setattr", err)
}

func attachMount(mount *os.File, target string) error {
	info, err := mount.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		err = os.MkdirAll(target, 0o755)
	} else {
		err = errors.Join(os.MkdirAll(filepath.Dir(target), 0o755), os.WriteFile(target, nil, 0o644))
	}
	if err != nil {
		return err
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(int(mount.Fd()), "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

func mountFileSystem(kind, target, options string) error {
	if err := os.MkdirAll(target, 0o755); err != nil {
		return err
	}
	if err := unix.Mount(kind, target, kind, unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		return fmt.Errorf("mount %s on %s: %w", kind, target, err)
	}
	return nil
}

// populateRoot creates, in the current directory, what is not from the host.
func populateRoot(memoryBytes int64) error {
	return errors.Join(
		// A job that is the agent's user could otherwise lower the supervisor's priority through /proc/1.
		mountFileSystem("proc", "proc", "hidepid=ptraceable"),
		// An inode takes about 1 KiB of kernel memory.
		mountFileSystem("tmpfs", "."+temporaryDirectory, fmt.Sprintf("mode=1777,size=%d,nr_inodes=%d", memoryBytes, 16+memoryBytes/4096)),
		os.Symlink(temporaryDirectory, "dev/shm"),
		os.Symlink("/proc/self/fd", "dev/fd"),
		os.Symlink("/proc/self/fd/0", "dev/stdin"),
		os.Symlink("/proc/self/fd/1", "dev/stdout"),
		os.Symlink("/proc/self/fd/2", "dev/stderr"),
		os.MkdirAll("etc", 0o755),
		os.WriteFile("etc/passwd", fmt.Appendf(nil, "job:x:%d:%d::%s:/bin/sh\n", jobID, jobID, WorkingDirectory), 0o644),
		os.WriteFile("etc/group", fmt.Appendf(nil, "job:x:%d:\n", jobID), 0o644),
		os.WriteFile("etc/hosts", []byte("127.0.0.1 localhost umbra\n"), 0o644),
	)
}

func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
