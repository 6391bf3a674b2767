package sandbox

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/initprocess"
)

// Offsets in the kernel's struct seccomp_data. Both supported architectures are little-endian.
const (
	numberOffset       = 0
	architectureOffset = 4
	argumentsOffset    = 16
	// x32Bit marks the calls of the x32 ABI, which share the architecture of amd64.
	x32Bit = 0x40000000
	// fileSetattrNumber is the call that does the same as FS_IOC_FSSETXATTR.
	fileSetattrNumber = 469
)

// preallocationRequests are the ioctls that allocate past the end of a file: FS_IOC_RESVSP,
// FS_IOC_RESVSP64, FS_IOC_ZERO_RANGE, and FS_IOC_FSSETXATTR through an extent size hint.
var preallocationRequests = []uint32{0x40305828, 0x4030582a, 0x40305839, 0x401c5820}

// filter describes the system calls that a job may make.
type filter struct {
	architecture              uint32
	storageBytes, memoryBytes int64
	// hasListener is set if an interceptor answers calls.
	hasListener bool
	// hasCgroup is set if the kernel counts the job's memory, and gives its sessions one CPU weight.
	hasCgroup bool
	// hasEngine is set if the filter applies to an engine, which has its own, and makes other calls than its job.
	hasEngine bool
}

// canListen reports whether a filter can have a listener. A thread has at most one, and the agent's container may have taken it.
var canListen = sync.OnceValue(func() bool {
	result := make(chan bool)
	go func() {
		runtime.LockOSThread() // The filter ends with the thread.
		program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}}
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(program)))
		if errno == 0 {
			unix.Close(int(listener))
		}
		result <- errno != unix.EBUSY
	}()
	return <-result
})

func newFilter(config setup) (filter, error) {
	architecture, isSupported := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	if !isSupported {
		return filter{}, fmt.Errorf("no system call filter for GOARCH=%s", runtime.GOARCH)
	}
	return filter{
		architecture: architecture, storageBytes: config.StorageBytes, memoryBytes: config.MemoryBytes,
		hasListener: config.Engine == nil && canListen(), hasCgroup: config.Cgroup != nil, hasEngine: config.Engine != nil,
	}, nil
}

// addInstallation adds the calls with which a process restricts itself. The listener, if any, gets its lowest free descriptor.
func (f filter) addInstallation(script *initprocess.Script) error {
	instructions, err := bpf.Assemble(f.buildProgram())
	if err != nil {
		return err
	}
	raw := make([]unix.SockFilter, len(instructions))
	for index, instruction := range instructions {
		raw[index] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	var flags int
	if f.hasListener {
		flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER
	}
	script.AddCall("prctl", unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	script.AddCall("seccomp", unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, &unix.SockFprog{Len: uint16(len(raw)), Filter: &raw[0]})
	return nil
}

// block is a sequence of instructions that jumps nowhere beyond its end.
type block = []bpf.Instruction

func returnVerdict(verdict uint32) block { return block{bpf.RetConstant{Val: verdict}} }

// returnErrno skips the call. An errno of 0 makes it succeed.
func returnErrno(errno unix.Errno) block {
	return returnVerdict(unix.SECCOMP_RET_ERRNO | uint32(errno))
}

func loadWord(offset uint32) block { return block{bpf.LoadAbsolute{Off: offset, Size: 4}} }

// loadArgument loads the low half of an argument, which is all that the kernel reads of an int.
func loadArgument(index uint32) block { return loadWord(argumentsOffset + 8*index) }

// branchIf runs body if the loaded word compares to value by condition.
func branchIf(condition bpf.JumpTest, value uint32, body ...block) block {
	instructions := slices.Concat(body...)
	return append(block{bpf.JumpIf{Cond: condition, Val: value, SkipFalse: uint8(len(instructions))}}, instructions...)
}

// matchAny runs body, each path of which must return, if the loaded word is one of values.
func matchAny(values []uint32, body ...block) (program block) {
	for _, value := range values {
		program = append(program, branchIf(bpf.JumpEqual, value, body...)...)
	}
	return program
}

// interceptOr passes a call to the interceptor, or runs fallback if there is none.
func (f filter) interceptOr(fallback block) block {
	if f.hasListener {
		return returnVerdict(unix.SECCOMP_RET_USER_NOTIF)
	}
	return fallback
}

func (f filter) buildProgram() block {
	allow := returnVerdict(unix.SECCOMP_RET_ALLOW)
	schedulingVerdict, memoryFileVerdict := f.interceptOr(allow), f.interceptOr(returnErrno(unix.ENOSYS))
	if f.hasCgroup {
		schedulingVerdict, memoryFileVerdict = allow, allow
	}
	if f.hasEngine {
		return slices.Concat(loadWord(architectureOffset), branchIf(bpf.JumpNotEqual, f.architecture, allow),
			loadWord(numberOffset), branchIf(bpf.JumpEqual, unix.SYS_FALLOCATE, f.buildFallocateRule()), allow)
	}
	return slices.Concat(
		loadWord(architectureOffset), branchIf(bpf.JumpNotEqual, f.architecture, returnVerdict(unix.SECCOMP_RET_KILL_PROCESS)),
		loadWord(numberOffset), branchIf(bpf.JumpGreaterOrEqual, x32Bit, returnErrno(unix.ENOSYS)),
		matchAny([]uint32{
			// A thread that has a tracer cannot be frozen, and asynchronous I/O continues while its job is.
			unix.SYS_PTRACE, unix.SYS_IO_URING_SETUP, unix.SYS_IO_SETUP,
			// The freezer must see the flags of a clone, and the supervisor every page. C libraries fall back to clone.
			unix.SYS_CLONE3, unix.SYS_MEMFD_SECRET,
			// These expose much of the kernel, or state that no namespace separates.
			unix.SYS_BPF, unix.SYS_PERF_EVENT_OPEN, unix.SYS_USERFAULTFD, unix.SYS_SYSLOG, unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY,
		}, returnErrno(unix.ENOSYS)),
		// A checkpoint omits extended attributes, so the job sees a file system without them.
		matchAny([]uint32{unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_SETXATTRAT, fileSetattrNumber}, returnErrno(unix.EOPNOTSUPP)),
		matchAny([]uint32{unix.SYS_SETSID, unix.SYS_SCHED_SETAFFINITY}, schedulingVerdict),
		branchIf(bpf.JumpEqual, unix.SYS_MEMFD_CREATE, memoryFileVerdict),
		branchIf(bpf.JumpEqual, unix.SYS_FLOCK, f.interceptOr(allow)),
		// A job that is the agent's user could otherwise lower the limits of process 1, the only one in its namespace that is not its own.
		branchIf(bpf.JumpEqual, unix.SYS_PRLIMIT64, loadArgument(0), branchIf(bpf.JumpEqual, 1, returnErrno(unix.EPERM)), allow),
		// Some families, such as AF_VSOCK, ignore the network namespace. Name resolution lists addresses through netlink.
		matchAny([]uint32{unix.SYS_SOCKET, unix.SYS_SOCKETPAIR},
			loadArgument(0), matchAny([]uint32{unix.AF_UNIX, unix.AF_INET, unix.AF_INET6}, allow),
			branchIf(bpf.JumpEqual, unix.AF_NETLINK, loadArgument(2), branchIf(bpf.JumpEqual, unix.NETLINK_ROUTE, allow)),
			returnErrno(unix.EAFNOSUPPORT)),
		branchIf(bpf.JumpEqual, unix.SYS_IOCTL, loadArgument(1), matchAny(preallocationRequests, returnErrno(unix.EOPNOTSUPP)), allow),
		branchIf(bpf.JumpEqual, unix.SYS_FALLOCATE, f.buildFallocateRule()),
		allow)
}

// buildFallocateRule keeps a job from allocating past the end of a file, where its storage is not
// counted, and from filling the disk with one call between two checks of its storage.
func (f filter) buildFallocateRule() block {
	const modeIndex, lengthIndex = 1, 3
	allow, refuse := returnVerdict(unix.SECCOMP_RET_ALLOW), returnErrno(unix.EDQUOT)
	var memoryRule block
	if f.memoryBytes > 0 {
		// No stop interrupts an allocation in memory, so without a cgroup it would take the host's before a check could kill the job.
		memoryRule = branchIfAbove(lengthIndex, f.memoryBytes, f.interceptOr(allow))
	}
	return slices.Concat(
		loadArgument(modeIndex), branchIf(bpf.JumpBitsSet, unix.FALLOC_FL_PUNCH_HOLE, allow),
		branchIf(bpf.JumpEqual, unix.FALLOC_FL_KEEP_SIZE, returnErrno(0)), // It changes neither content nor size.
		branchIf(bpf.JumpBitsSet, unix.FALLOC_FL_KEEP_SIZE, returnErrno(unix.EOPNOTSUPP)),
		branchIfAbove(lengthIndex, f.storageBytes, f.interceptOr(refuse)), // The file may be in memory.
		memoryRule, allow)
}

// branchIfAbove runs body, which must return, if the 64 bits of an argument exceed value.
func branchIfAbove(index uint32, value int64, body block) block {
	return slices.Concat(loadWord(argumentsOffset+8*index+4), branchIf(bpf.JumpGreaterThan, uint32(value>>32), body),
		branchIf(bpf.JumpEqual, uint32(value>>32), loadArgument(index), branchIf(bpf.JumpGreaterThan, uint32(value), body)))
}
