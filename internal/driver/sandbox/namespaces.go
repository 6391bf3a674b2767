package sandbox

import (
	"cmp"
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
	entries, err := listRootEntries(config.Spec)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.isWritable {
			continue
		}
		if err := changeOwner(entry.source, config.OwnerID); err != nil {
			return err
		}
	}
	if err := enterNewRoot(config.Spec, entries); err != nil {
		return err
	}
	// The job's own user namespace is the only one, so it cannot gain capabilities. An engine
	// nests another in it, and has a process and a few threads for each process of the job.
	namespaceCount, threadCount := "1", uint64(maxThreadCount)
	if config.Engine != nil {
		namespaceCount, threadCount = "3", 4*maxThreadCount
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
		os.WriteFile("/proc/sys/user/max_user_namespaces", []byte(namespaceCount), 0),
		// Under memory pressure, the kernel kills a job before the agent.
		os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0),
		lowerLimit(unix.RLIMIT_NPROC, threadCount, threadCount),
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

func enterNewRoot(spec Spec, entries map[string]rootEntry) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	if err := coverSharedDirectories(spec); err != nil {
		return err
	}
	// An image or the inputs may have more entries than a process has descriptors, so those are cloned one at a time.
	shared, err := os.OpenFile(cmp.Or(spec.SharedDirectory, "/"), unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer shared.Close()
	findSharedName := func(entry rootEntry) (string, bool) {
		name, hasPrefix := strings.CutPrefix(entry.source, spec.SharedDirectory+"/")
		return name, hasPrefix && spec.SharedDirectory != ""
	}
	mounts := map[string]*os.File{}
	for target, entry := range entries {
		if _, isShared := findSharedName(entry); entry.isSymlink || isShared {
			continue
		}
		mount, err := cloneMount(unix.AT_FDCWD, entry.source, !entry.isWritable)
		if err != nil {
			return fmt.Errorf("mount %s: %w", entry.source, err)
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
	if err := populateRoot(spec); err != nil {
		return err
	}
	// A mount precedes those inside it.
	for _, target := range slices.Sorted(maps.Keys(entries)) {
		var err error
		if entry := entries[target]; entry.isSymlink {
			err = os.Symlink(entry.source, "."+target)
		} else if name, isShared := findSharedName(entry); isShared {
			err = bindMount(shared, name, "."+target, !entry.isWritable)
		} else {
			err = attachMount(mounts[target], "."+target)
		}
		if err != nil {
			return fmt.Errorf("mount %s: %w", target, err)
		}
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

func bindMount(parent *os.File, source, target string, isReadOnly bool) error {
	mount, err := cloneMount(int(parent.Fd()), source, isReadOnly)
	if err != nil {
		return err
	}
	defer mount.Close()
	return attachMount(mount, target)
}

// cloneMount returns a detached bind mount of source, which may be relative to parentDescriptor, and the mounts below it.
func cloneMount(parentDescriptor int, source string, isReadOnly bool) (*os.File, error) {
	descriptor, err := unix.OpenTree(parentDescriptor, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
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
	} else if _, statErr := os.Lstat(target); statErr != nil {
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
