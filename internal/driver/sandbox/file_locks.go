package sandbox

import (
	"slices"

	"golang.org/x/sys/unix"
)

// maxHostLockCount bounds the supervisor's descriptors for the locks of one job.
const maxHostLockCount = 128

// hostFileLocks implements flock(2) within one job, for the files that it sees of the host. The kernel's lock belongs to the
// inode, which other jobs share. An overlay would give the job inodes of its own, but shows stale entries once the host changes.
type hostFileLocks struct {
	tree *processTree
	held []hostFileLock
}

type hostFileLock struct {
	// descriptor is the supervisor's duplicate of the open file that owns the lock.
	descriptor    int
	device, inode uint64
	isExclusive   bool
	// isDevice is set if the last close of the file has an effect, such as the hangup of a terminal.
	isDevice bool
}

// applyOperation is flock with LOCK_NB. It takes ownership of descriptor.
func (l *hostFileLocks) applyOperation(descriptor, operation int) error {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	requested := hostFileLock{descriptor, status.Dev, status.Ino, operation == unix.LOCK_EX, status.Mode&unix.S_IFMT == unix.S_IFCHR}
	l.releaseLocks(func(lock hostFileLock) bool { return isSameOpenFile(descriptor, unix.Getpid(), lock.descriptor) })
	if err != nil || operation == unix.LOCK_UN {
		unix.Close(descriptor)
		return err
	}
	conflicts := func(lock hostFileLock) bool {
		return lock.device == requested.device && lock.inode == requested.inode && (lock.isExclusive || requested.isExclusive)
	}
	// The supervisor does not see a close, so it looks for the owner of each lock that is in the way.
	isFull := len(l.held) >= maxHostLockCount
	l.releaseLocks(func(lock hostFileLock) bool { return (isFull || conflicts(lock)) && !l.isOpenInJob(lock.descriptor) })
	switch {
	case slices.ContainsFunc(l.held, conflicts):
		err = unix.EWOULDBLOCK
	case len(l.held) >= maxHostLockCount:
		err = unix.ENOLCK
	default:
		l.held = append(l.held, requested)
		return nil
	}
	unix.Close(descriptor)
	return err
}

func (l *hostFileLocks) hasDeviceLock() bool {
	return slices.ContainsFunc(l.held, func(lock hostFileLock) bool { return lock.isDevice })
}

// releaseClosedDevices keeps the supervisor from holding a device open after the job has closed it.
func (l *hostFileLocks) releaseClosedDevices() {
	l.releaseLocks(func(lock hostFileLock) bool { return lock.isDevice && !l.isOpenInJob(lock.descriptor) })
}

func (l *hostFileLocks) releaseLocks(matches func(hostFileLock) bool) {
	var kept []hostFileLock
	for _, lock := range l.held {
		if matches(lock) {
			unix.Close(lock.descriptor)
		} else {
			kept = append(kept, lock)
		}
	}
	l.held = kept
}

func (l *hostFileLocks) isOpenInJob(descriptor int) bool {
	hasFile := func(p process) bool {
		return slices.ContainsFunc(listDescriptors(getProcDirectory(p.id)), func(other int) bool { return isSameOpenFile(descriptor, p.id, other) })
	}
	// The first search misses a file that a process passes to a new child meanwhile.
	return slices.ContainsFunc(l.tree.listProcesses(), hasFile) || slices.ContainsFunc(l.tree.refreshListing().processes, hasFile)
}

// isSameOpenFile reports whether a descriptor of the supervisor and one of another process are duplicates.
func isSameOpenFile(descriptor, processID, otherDescriptor int) bool {
	const kcmpFile = 0
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(unix.Getpid()), uintptr(processID), kcmpFile, uintptr(descriptor), uintptr(otherDescriptor), 0)
	return errno == 0 && order == 0
}
