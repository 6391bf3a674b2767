package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// Offsets in the kernel's struct seccomp_data. Both supported architectures are little-endian.
const (
	numberOffset       = 0
	architectureOffset = 4
	argumentsOffset    = 16
	// x32Bit marks the calls of the x32 ABI, which share the architecture of amd64.
	x32Bit = 0x40000000
)

// installFilter restricts the system calls of the calling thread and of its
// future children. The thread must stay locked, and end with its goroutine.
func installFilter(storageBytes int64) error {
	architecture, isSupported := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	if !isSupported {
		return fmt.Errorf("no system call filter for GOARCH=%s", runtime.GOARCH)
	}
	instructions, err := bpf.Assemble(buildFilter(architecture, storageBytes))
	if err != nil {
		return err
	}
	filter := make([]unix.SockFilter, len(instructions))
	for index, raw := range instructions {
		filter[index] = unix.SockFilter{Code: raw.Op, Jt: raw.Jt, Jf: raw.Jf, K: raw.K}
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program))); errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	return nil
}

func buildFilter(architecture uint32, storageBytes int64) []bpf.Instruction {
	allow := bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}
	failWith := func(errno unix.Errno) bpf.Instruction {
		return bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}
	}
	loadWord := func(offset uint32) bpf.Instruction { return bpf.LoadAbsolute{Off: offset, Size: 4} }
	// Each path of a rule's body returns.
	newRule := func(number uint32, body ...bpf.Instruction) []bpf.Instruction {
		return append([]bpf.Instruction{bpf.JumpIf{Cond: bpf.JumpEqual, Val: number, SkipFalse: uint8(len(body))}}, body...)
	}
	program := []bpf.Instruction{
		loadWord(architectureOffset), bpf.JumpIf{Cond: bpf.JumpEqual, Val: architecture, SkipTrue: 1}, bpf.RetConstant{Val: unix.SECCOMP_RET_KILL_PROCESS},
		loadWord(numberOffset), bpf.JumpIf{Cond: bpf.JumpLessThan, Val: x32Bit, SkipTrue: 1}, failWith(unix.ENOSYS),
	}
	for _, number := range []uint32{
		// A thread that has a tracer cannot be frozen, and io_uring works on while its job is.
		unix.SYS_PTRACE, unix.SYS_IO_URING_SETUP,
		// These expose much of the kernel, or state that no namespace separates.
		unix.SYS_BPF, unix.SYS_PERF_EVENT_OPEN, unix.SYS_USERFAULTFD, unix.SYS_SYSLOG, unix.SYS_KEYCTL, unix.SYS_ADD_KEY, unix.SYS_REQUEST_KEY,
	} {
		program = append(program, newRule(number, failWith(unix.ENOSYS))...)
	}
	// A checkpoint omits extended attributes, so the job sees a file system without them.
	for _, number := range []uint32{unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_SETXATTRAT} {
		program = append(program, newRule(number, failWith(unix.EOPNOTSUPP))...)
	}
	const lengthOffset = argumentsOffset + 3*8
	return slices.Concat(program,
		// A job that is the agent's user could otherwise lower the supervisor's limits.
		newRule(unix.SYS_PRLIMIT64, loadWord(argumentsOffset), bpf.JumpIf{Cond: bpf.JumpEqual, SkipTrue: 1}, failWith(unix.EPERM), allow),
		// One fallocate could fill the disk between two checks of the storage.
		newRule(unix.SYS_FALLOCATE,
			loadWord(argumentsOffset+8), bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: unix.FALLOC_FL_PUNCH_HOLE, SkipTrue: 6},
			loadWord(lengthOffset+4), bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(storageBytes >> 32), SkipTrue: 3},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(storageBytes >> 32), SkipFalse: 3},
			loadWord(lengthOffset), bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(storageBytes), SkipFalse: 1},
			failWith(unix.EDQUOT), allow),
		[]bpf.Instruction{allow})
}
