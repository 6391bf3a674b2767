package sandbox

import (
	"cmp"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver"
	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

// The paths that a command sees.
const (
	// WorkingDirectory is the only writable path that is not in memory.
	WorkingDirectory = "/umbra/state"
	// ExecutablePath is the binary that started the sandbox.
	ExecutablePath = "/umbra/bin/umbra"
	// SocketPath is the socket of package jobapi.
	SocketPath = "/umbra/job.sock"

	temporaryDirectory = "/tmp"
	// With an engine, SocketPath links to guestSocketPath, whose requests pass through mailboxDirectory.
	guestSocketPath  = "/dev/job.sock"
	mailboxDirectory = "/umbra/mailbox"
	// epochLinkPath is a symlink to Engine.Epoch in decimal. Unlike a file, it cannot be open in an image.
	epochLinkPath = "/umbra/.epoch"
	// libraryDirectory is the directory of Spec.Loader.
	libraryDirectory = "/umbra/lib"
)

const (
	// supervisorName, as argv[0], makes the binary run as the supervisor.
	supervisorName = "umbra-sandbox"
	// connectionDescriptor is the supervisor's end of the connection. A message on that is either up to maxRenewalCount
	// leaseRenewals, or one byte with the sandboxFileCount files of a new sandbox: its control socket, stdin, stdout and stderr.
	connectionDescriptor = 3
	maxRenewalCount      = 256
	sandboxFileCount     = 4

	// leaseRenewalInterval is how often the supervisor is told Spec.GetLeaseExpiry.
	leaseRenewalInterval = 500 * time.Millisecond

	// The command runs as jobID. On the host it is the caller, or nobodyID if the
	// caller is root.
	jobID    = 1000
	nobodyID = 65534

	// MaxProcessCount bounds the processes and threads of a sandbox.
	MaxProcessCount = 4096
	// kernelMarginBytes is for the kernel's memory on behalf of a small job.
	kernelMarginBytes = 2 << 20
)

// ExitFileName appears in Engine.MailboxDirectory once the command has ended.
const ExitFileName = "exit"

// Spec describes a sandbox, with or without an engine. It is the first JSON message on the control socket.
type Spec struct {
	// Command is looked up in the PATH of Environment, inside the sandbox.
	Command     []string
	Environment []string
	// StateDirectory is mounted at WorkingDirectory.
	StateDirectory string
	// RootDirectory, if set, replaces the host's system directories. It is mounted read-only.
	RootDirectory string
	// ReadOnlyMounts maps paths in the sandbox to files or directories of the host.
	ReadOnlyMounts map[string]string
	// SharedDirectory, if set, contains those of RootDirectory and ReadOnlyMounts that other sandboxes mount too.
	SharedDirectory string
	// StorageBytes bounds the data in StateDirectory.
	StorageBytes int64
	// ExemptsOverhead omits directories and the unused ends of blocks from StorageBytes, up to an eighth of the disk's free space.
	ExemptsOverhead bool
	// MemoryBytes bounds anonymous and shared memory, /tmp, page tables, and the buffers of pipes and sockets.
	MemoryBytes int64
	// CoreCount is the CPU limit that the job sees, whatever its share and core limit are. It defaults to all cores.
	CoreCount int
	// Cgroup, if set, is a result of [cgroup.Claim]. The sandbox then gets a cgroup below it.
	Cgroup cgroup.Paths
	// AllowNetwork shares the host's network. Otherwise there is only loopback.
	AllowNetwork bool
	// Executable is mounted at ExecutablePath. It defaults to the caller's.
	Executable string
	// Start sets Loader to the host's dynamic loader if the executable needs it, since RootDirectory may lack one.
	Loader string
	// Engine, if set, runs the command under gVisor, which can save its processes.
	Engine *Engine
	// GetLeaseExpiry returns the time at which the supervisor suspends the job by itself:
	// a caller that has stalled can neither enforce a limit nor stop a fenced job.
	GetLeaseExpiry func() time.Time `json:"-"`
	// ServiceAccount, if set, has the caller's work for the job.
	ServiceAccount *ServiceAccount `json:"-"`
}

func (s Spec) getCoreCount() int { return cmp.Or(s.CoreCount, runtime.NumCPU()) }

// getThreadLimit allows for an engine, which has a process and a few threads for each process of the job.
func (s Spec) getThreadLimit() int64 {
	if s.Engine != nil {
		return 4*MaxProcessCount + 256
	}
	return MaxProcessCount
}

// computeKernelMemoryLimit returns the limit of the sandbox's cgroup. mayHandleImage is set while an engine may save or restore an image.
func (s Spec) computeKernelMemoryLimit(mayHandleImage bool) int64 {
	engineBytes := s.MemoryBytes + guestMarginBytes + engineMarginBytes + engineHelperBytes
	switch {
	case s.Engine == nil:
		return s.MemoryBytes + kernelMarginBytes
	case mayHandleImage:
		return imageMemoryFactor * engineBytes
	}
	return engineBytes
}

// Engine describes the gVisor instance of a sandbox.
type Engine struct {
	// Path is that of runsc.
	Path string
	// ImageDirectory, if set, holds the files of an image, from which the job continues. They are deleted once it does.
	ImageDirectory string
	// RestoreTimeout, if positive, bounds the time for which the restore runs.
	RestoreTimeout time.Duration
	// MemoryExtents, which may be incomplete, is what that image fills of the job's memory file.
	MemoryExtents []Extent
	// MailboxDirectory, Notifications and MaxBodyBytes are those of the mailbox.Proxy that serves SocketPath.
	MailboxDirectory string
	Notifications    *os.File `json:"-"`
	MaxBodyBytes     int64
	// Epoch is the answer to jobapi.EpochPath.
	Epoch uint64
}

// setup is Spec with what the supervisor cannot determine by itself.
type setup struct {
	Spec
	// OwnerID is the job's user and group ID in the supervisor's namespace.
	OwnerID   int
	SandboxID uint64
}

// lease has values of readMonotonicClock. They are absolute, so that a lease gains nothing from waiting in a socket.
type lease struct{ ReadAt, ExpiresAt time.Duration }

func readLease(getLeaseExpiry func() time.Time) lease {
	// In this order, a stall between the two clock readings shortens the lease.
	now := readMonotonicClock()
	return lease{now, now + time.Until(getLeaseExpiry())}
}

type leaseRenewal struct {
	SandboxID uint64
	Lease     lease
}

// directive is every later message to the supervisor. Each replaces the previous one.
type directive struct {
	// Share is the fraction of the host's cores that the job may use.
	Share float64
	// IsHeld stops the job although it has a share.
	IsHeld bool
	// IsHalted stops a job without a share, which otherwise may keep the least CPU quota.
	IsHalted bool
	// CoreLimit, if positive, bounds the CPU time that the job uses in a second.
	CoreLimit float64
	// ServiceTime is the total of Spec.ServiceAccount, in whole batches.
	ServiceTime time.Duration
	// IsWatched has the usage reported every watchedUsageInterval, whether or not the job runs.
	IsWatched bool
	// Lease stops the job when it expires.
	Lease lease
	// PauseNumber, if nonzero, stops the job, and is reported once it is quiescent.
	PauseNumber uint64
	// Signal, when it first is nonzero, is sent to the command, or prevents its start.
	Signal unix.Signal
}

// readMonotonicClock returns a time that the supervisor shares with its caller,
// since a sandbox has no time namespace.
func readMonotonicClock() time.Duration { return readClock(unix.CLOCK_MONOTONIC) }

func readClock(clockID int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clockID, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}

// event is a message from the supervisor. The first one ends the setup.
type event struct {
	SetupError  string        `json:",omitempty"`
	InitID      int           `json:",omitempty"`
	PauseNumber uint64        `json:",omitempty"`
	Usage       *driver.Usage `json:",omitempty"`
	Exit        *Exit         `json:",omitempty"`
	// SupervisorTime is the supervisor's CPU time that no job is charged with.
	SupervisorTime time.Duration
	// IsIdle says that Usage holds until the next one, which follows within maxUsageAge once the job runs.
	IsIdle bool `json:",omitempty"`
	// HasCommandEnded announces Exit, which follows a last measurement of the state directory.
	HasCommandEnded bool `json:",omitempty"`
	// Share, CoreLimit and Signal are those of the directive in effect.
	Share, CoreLimit float64
	Signal           unix.Signal
	IsEngineLaunched bool
}

// Exit is how a command ended.
type Exit struct {
	// Code is the exit status, or 128 plus the number of the fatal signal.
	Code int
	// Failure is nonempty if the command could not start, or broke a limit.
	Failure string
	// IsOutOfMemory is set if that limit was Spec.MemoryBytes.
	IsOutOfMemory bool
	// IsHostFault is set if the host, and not the job, caused the end. The job may succeed if it runs again.
	IsHostFault bool
	// IsEngineFault is set if the engine has failed, and IsLaunchFault too if that was before the job ran.
	IsEngineFault, IsLaunchFault bool
}
