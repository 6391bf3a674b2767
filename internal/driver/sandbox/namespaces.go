package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/filetree"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

// The new root is assembled at stagingRoot. Any directory would do, because the
// sources of the mounts are opened before it is covered.
const stagingRoot = "/tmp"

// namespaces is the environment of one job. A thread of the supervisor builds it, and stays in it.
type namespaces struct {
	init       *initprocess.Process
	initHandle processHandle
	tree       *processTree
	// freeDescriptor is the lowest that process 1 does not use.
	freeDescriptor int
	// overlayDevice is the result of coverSharedDirectory.
	overlayDevice uint64
	calls         chan func()
	released      chan struct{}
}

// createNamespaces starts process 1 in the job's root file system. group may be nil.
func createNamespaces(config setup, group *cgroup.Group, standardFiles [3]*os.File) (*namespaces, error) {
	n, created := &namespaces{calls: make(chan func()), released: make(chan struct{})}, make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine, and process 1 with the thread.
		created <- n.enterNamespaces(config, group, standardFiles)
		for {
			select {
			case call := <-n.calls:
				call()
			case <-n.released:
				return
			}
		}
	}()
	if err := <-created; err != nil {
		n.release()
		return nil, err
	}
	return n, nil
}

// runInside runs call with the job's root, working directory, IPC objects and network, unless n is released. call must not block.
func (n *namespaces) runInside(call func()) {
	done := make(chan struct{})
	select {
	case n.calls <- func() { call(); close(done) }:
		<-done
	case <-n.released:
	}
}

// release kills the processes of n, and waits for that.
func (n *namespaces) release() {
	n.initHandle.sendKill()
	n.initHandle.awaitExit()
	close(n.released)
	if n.initHandle.Close() == nil {
		n.init.Release()
	}
}

func (n *namespaces) enterNamespaces(config setup, group *cgroup.Group, standardFiles [3]*os.File) error {
	flags := unix.CLONE_FS | unix.CLONE_NEWNS | unix.CLONE_NEWIPC | unix.CLONE_NEWUTS
	if !config.AllowNetwork {
		flags |= unix.CLONE_NEWNET
	}
	if err := unix.Unshare(flags); err != nil {
		return os.NewSyscallError("unshare", err)
	}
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
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	if n.overlayDevice, err = coverSharedDirectory(config.Spec); err != nil {
		return err
	}
	if err := buildRoot(config.Spec, group, entries); err != nil {
		return err
	}
	// The kernel mounts a new /proc only while another is visible.
	if err := n.startInit(group, standardFiles); err != nil {
		return err
	}
	if err := enterRoot(); err != nil {
		return err
	}
	if !config.AllowNetwork {
		if err := enableLoopback(); err != nil {
			return fmt.Errorf("enable loopback: %w", err)
		}
	}
	return errors.Join(os.NewSyscallError("sethostname", unix.Sethostname([]byte("umbra"))), os.Chdir(WorkingDirectory))
}

func (n *namespaces) startInit(group *cgroup.Group, standardFiles [3]*os.File) (err error) {
	config := initprocess.Config{StandardFiles: standardFiles, AddSetup: func(script *initprocess.Script) {
		// A job that is the agent's user could otherwise lower the supervisor's priority through /proc/1.
		script.AddCall("mount /proc", unix.SYS_MOUNT, "proc", "proc", "proc", unix.MS_NOSUID|unix.MS_NODEV, "hidepid=ptraceable")
	}}
	if group != nil {
		config.ExtraFiles, err = group.OpenEntries()
		defer closeFiles(config.ExtraFiles)
	}
	if err == nil {
		n.init, err = initprocess.Start(config)
	}
	if err != nil {
		return err
	}
	n.tree, n.freeDescriptor = &processTree{initID: n.init.ID}, initprocess.FirstExtraDescriptor+len(config.ExtraFiles)
	n.initHandle, err = openProcess(n.init.ID)
	return cmp.Or(n.init.AwaitSetup(), err)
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

// buildRoot makes the job's root, without /proc, the current directory.
func buildRoot(spec Spec, group *cgroup.Group, entries map[string]rootEntry) error {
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
	// A mount with a file that is open for writing cannot become read-only, and the process 1 of another
	// job may just have inherited such a descriptor. So the files are written through a mount that is then covered.
	if err := errors.Join(writeRootFiles(spec), os.NewSyscallError("mount", unix.Mount(stagingRoot, stagingRoot, "", unix.MS_BIND, "")), os.Chdir(stagingRoot)); err != nil {
		return err
	}
	if err := mountOwnFileSystems(spec, group); err != nil {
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
	return nil
}

// enterRoot makes the current directory the read-only root.
func enterRoot() error {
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
		err = errors.Join(os.MkdirAll(filepath.Dir(target), 0o755), os.NewSyscallError("mknod", unix.Mknod(target, unix.S_IFREG|0o644, 0)))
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
