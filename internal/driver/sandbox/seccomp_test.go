package sandbox

import (
	"encoding/binary"
	"testing"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/base/require"
)

const allowed = unix.SECCOMP_RET_ALLOW

func failsWith(errno unix.Errno) uint32 { return unix.SECCOMP_RET_ERRNO | uint32(errno) }

// evaluateFilter returns the verdict on a call, which is never made.
func evaluateFilter(t *testing.T, f filter, architecture, number uint32, arguments ...uint64) uint32 {
	t.Helper()
	machine, err := bpf.NewVM(f.buildProgram())
	require.NoError(t, err)
	// The virtual machine loads each word in network byte order.
	data := make([]byte, argumentsOffset+6*8)
	binary.BigEndian.PutUint32(data[numberOffset:], number)
	binary.BigEndian.PutUint32(data[architectureOffset:], architecture)
	for index, argument := range arguments {
		binary.BigEndian.PutUint32(data[argumentsOffset+8*index:], uint32(argument))
		binary.BigEndian.PutUint32(data[argumentsOffset+8*index+4:], uint32(argument>>32))
	}
	verdict, err := machine.Run(data)
	require.NoError(t, err)
	return uint32(verdict)
}

func TestFilterVerdicts(t *testing.T) {
	const storageBytes = 5<<32 + 1000
	f := filter{architecture: unix.AUDIT_ARCH_X86_64, storageBytes: storageBytes, hasListener: true}
	for _, test := range []struct {
		name      string
		number    uint32
		arguments []uint64
		expected  uint32
	}{
		{"write", unix.SYS_WRITE, nil, allowed},
		{"x32 write", x32Bit | unix.SYS_WRITE, nil, failsWith(unix.ENOSYS)},
		{"ptrace", unix.SYS_PTRACE, nil, failsWith(unix.ENOSYS)},
		{"io_setup", unix.SYS_IO_SETUP, nil, failsWith(unix.ENOSYS)},
		{"io_uring_setup", unix.SYS_IO_URING_SETUP, nil, failsWith(unix.ENOSYS)},
		{"clone", unix.SYS_CLONE, nil, allowed},
		{"clone3", unix.SYS_CLONE3, nil, failsWith(unix.ENOSYS)},
		{"memfd_secret", unix.SYS_MEMFD_SECRET, nil, failsWith(unix.ENOSYS)},
		{"request_key", unix.SYS_REQUEST_KEY, nil, failsWith(unix.ENOSYS)},
		{"setxattr", unix.SYS_SETXATTR, nil, failsWith(unix.EOPNOTSUPP)},
		{"setsid", unix.SYS_SETSID, nil, unix.SECCOMP_RET_USER_NOTIF},
		{"sched_setaffinity", unix.SYS_SCHED_SETAFFINITY, nil, unix.SECCOMP_RET_USER_NOTIF},
		{"memfd_create", unix.SYS_MEMFD_CREATE, nil, unix.SECCOMP_RET_USER_NOTIF},
		{"own limits", unix.SYS_PRLIMIT64, []uint64{0}, allowed},
		{"supervisor's limits", unix.SYS_PRLIMIT64, []uint64{1}, failsWith(unix.EPERM)},
		{"terminal ioctl", unix.SYS_IOCTL, []uint64{1, unix.TCGETS}, allowed},
		{"reservation ioctl", unix.SYS_IOCTL, []uint64{3, 1<<32 | 0x4030582a}, failsWith(unix.EOPNOTSUPP)},
		{"fallocate at the limit", unix.SYS_FALLOCATE, []uint64{3, 0, 0, storageBytes}, allowed},
		{"fallocate with a larger low word", unix.SYS_FALLOCATE, []uint64{3, 0, 0, 4<<32 + 2000}, allowed},
		{"fallocate over the limit", unix.SYS_FALLOCATE, []uint64{3, 0, 0, storageBytes + 1}, unix.SECCOMP_RET_USER_NOTIF},
		{"fallocate with a smaller low word", unix.SYS_FALLOCATE, []uint64{3, 0, 0, 6 << 32}, unix.SECCOMP_RET_USER_NOTIF},
		{"hole", unix.SYS_FALLOCATE, []uint64{3, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, 0, 6 << 32}, allowed},
		{"preallocation", unix.SYS_FALLOCATE, []uint64{3, unix.FALLOC_FL_KEEP_SIZE, 0, 1}, failsWith(0)},
		{"zeros past the end", unix.SYS_FALLOCATE, []uint64{3, unix.FALLOC_FL_ZERO_RANGE | unix.FALLOC_FL_KEEP_SIZE, 0, 1}, failsWith(unix.EOPNOTSUPP)},
	} {
		if verdict := evaluateFilter(t, f, f.architecture, test.number, test.arguments...); verdict != test.expected {
			t.Errorf("%s: verdict = %#x, expected %#x", test.name, verdict, test.expected)
		}
	}
	if verdict := evaluateFilter(t, f, unix.AUDIT_ARCH_I386, unix.SYS_WRITE); verdict != unix.SECCOMP_RET_KILL_PROCESS {
		t.Errorf("another architecture: verdict = %#x, expected a kill", verdict)
	}
}

func TestFilterWithoutListenerInterceptsNothing(t *testing.T) {
	for number, expected := range map[uint32]uint32{unix.SYS_SETSID: allowed, unix.SYS_SCHED_SETAFFINITY: allowed, unix.SYS_MEMFD_CREATE: failsWith(unix.ENOSYS)} {
		if verdict := evaluateFilter(t, filter{}, 0, number); verdict != expected {
			t.Errorf("call %d: verdict = %#x, expected %#x", number, verdict, expected)
		}
	}
	if verdict := evaluateFilter(t, filter{storageBytes: 1000}, 0, unix.SYS_FALLOCATE, 3, 0, 0, 1001); verdict != failsWith(unix.EDQUOT) {
		t.Errorf("fallocate over the limit: verdict = %#x, expected EDQUOT", verdict)
	}
}

func TestFilterAllowsOnlyTheSocketFamiliesThatJobsNeed(t *testing.T) {
	const familyCount, protocolCount = 64, 32
	for _, number := range []uint32{unix.SYS_SOCKET, unix.SYS_SOCKETPAIR} {
		for family := range uint64(familyCount) {
			for protocol := range uint64(protocolCount) {
				expected := failsWith(unix.EAFNOSUPPORT)
				if family == unix.AF_UNIX || family == unix.AF_INET || family == unix.AF_INET6 || family == unix.AF_NETLINK && protocol == unix.NETLINK_ROUTE {
					expected = allowed
				}
				// The kernel ignores the high half of an int.
				if verdict := evaluateFilter(t, filter{}, 0, number, unix.AF_UNIX<<32|family, unix.SOCK_STREAM, protocol); verdict != expected {
					t.Fatalf("call %d, family %d, protocol %d: verdict = %#x, expected %#x", number, family, protocol, verdict, expected)
				}
			}
		}
	}
}
